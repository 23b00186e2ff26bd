package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// removalFileName is the file in the data directory that holds a transport.Removal.
const removalFileName = "removed"

// stopAfterRemoval makes the node refuse commands and peers. The process stays, so that its replies name the cause.
func (s *server) stopAfterRemoval(removal transport.Removal) {
	if s.isRemoved.Swap(true) {
		return
	}
	s.logger.Error("this node has been removed from the cluster, and serves no more commands", "peer", removal.PeerName)
	go func() { _ = s.transport.Close() }() // It waits for this call.
	content, err := json.Marshal(removal)
	if err == nil {
		err = disk.ReplaceFile(s.capacity.reserve.WrapFileSystem(disk.OS{}), s.directory.GetPath(removalFileName), content, disk.PrivateFileMode)
	}
	if err != nil {
		s.Fail(fmt.Errorf("record its removal from the cluster: %w", err))
	}
}

// checkMembership returns an error unless cluster has this node, and is newer than any recorded removal.
func (s *server) checkMembership(cluster *topology.Cluster) error {
	if cluster.GetNode(s.self.ID) == nil {
		return fmt.Errorf("node %s has been removed from the cluster, as of version %d", s.self.Name, cluster.Version)
	}
	var removal transport.Removal
	content, err := os.ReadFile(s.directory.GetPath(removalFileName))
	if err == nil {
		err = json.Unmarshal(content, &removal)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return fmt.Errorf("file %q: %w", removalFileName, err)
	case removal.Rank >= cluster.GetID().Rank:
		return fmt.Errorf("node %s has been removed from the cluster, as %s reported; add it as a new node with an empty data directory",
			s.self.Name, removal.PeerName)
	}
	return nil
}
