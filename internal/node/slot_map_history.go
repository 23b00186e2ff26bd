package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// slotMapRecordFileName is the file, in both the data directory and the runtime directory, that holds a slotMapRecord.
const slotMapRecordFileName = "slot-map-history"

// newBootstrapNoticeRoute lets the node tell a new cluster from one that it joins with an emptied disk.
func (s *server) newBootstrapNoticeRoute() admin.Route {
	return admin.NewJSONRoute("POST "+admin.BootstrapNoticePath, func(_ context.Context, request admin.BootstrapRequest) (struct{}, error) {
		if s.IsReady() {
			return struct{}{}, admin.ErrAlreadyBootstrapped
		}
		if request.ProcessID != s.processID {
			return struct{}{}, fmt.Errorf("process_id is %s, expected %s", request.ProcessID, s.processID)
		}
		s.announcedClusterID.Store(request.ClusterID)
		return struct{}{}, nil
	})
}

// slotMapRecord is what a stopping node leaves to its next process.
type slotMapRecord struct {
	// ProcessID distinguishes the records of two stops.
	ProcessID string `json:"process_id"`
	ClusterID uint64 `json:"cluster_id,string"`
	// Version is that of the configuration at the stop, and Holders has the site's holders of each range.
	Version uint64              `json:"version"`
	Holders [][]topology.NodeID `json:"holders"`
	Ranges  []int               `json:"ranges"`
}

// slotMapHistory decides whether the node knows every range that a slot map has given it. It is safe for concurrent use.
type slotMapHistory struct {
	server *server
	// inherited is zero unless the previous process has left a record.
	inherited slotMapRecord
	// isInheritanceValid is set once the voters have confirmed that no membership change fell between the two processes.
	isInheritanceValid atomic.Bool
}

func (s *server) listSlotMapRecordPaths() []string {
	return []string{s.directory.GetPath(slotMapRecordFileName), filepath.Join(s.options.RuntimeDirectory, slotMapRecordFileName)}
}

// takeSlotMapHistory deletes the record before this process claims a range, so a crash leaves none. It trusts only equal
// copies in both directories, because the data directory may have been restored, or used at another host.
func (s *server) takeSlotMapHistory() (*slotMapHistory, error) {
	var copies [][]byte
	for _, path := range s.listSlotMapRecordPaths() {
		content, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := disk.RemoveFile(disk.OS{}, path); err != nil {
			return nil, err
		}
		copies = append(copies, content)
	}
	var record slotMapRecord
	if s.options.IsRestored || len(copies) < 2 || !bytes.Equal(copies[0], copies[1]) || json.Unmarshal(copies[0], &record) != nil {
		record = slotMapRecord{}
	}
	return &slotMapHistory{server: s, inherited: record}, nil
}

// checkInheritance requires a confirmed configuration.
func (h *slotMapHistory) checkInheritance() {
	if s := h.server; h.inherited.ClusterID != 0 && !h.isInheritanceValid.Load() {
		h.isInheritanceValid.Store(h.inherited.ClusterID == s.directory.GetClusterID() && h.inherited.Version == s.GetCluster().Version)
	}
}

// checkConfigurationChange precedes the adoption of next. Equal holders at a later time do not show that they never differed: a change
// can be reversed, also within the versions that a paused node skips.
func (s *server) checkConfigurationChange(next *topology.Cluster) {
	current := s.GetCluster()
	if next.Version != current.Version+1 && next.Version != current.Version ||
		!slices.EqualFunc(listHolders(current, s.self.Site), listHolders(next, s.self.Site), slices.Equal) {
		s.mayHaveMissedSlotMap.Store(true)
	}
}

// isComplete is false once a change of the site's holders has begun, because another node can advertise the
// result before this one has it.
func (h *slotMapHistory) isComplete() bool {
	s, initialHolders := h.server, h.inherited.Holders
	if clusterID := s.announcedClusterID.Load(); clusterID != 0 && clusterID == s.directory.GetClusterID() {
		initialHolders = listHolders(s.options.Config.Cluster, s.self.Site)
	} else if !h.isInheritanceValid.Load() {
		return false
	}
	return !s.mayHaveMissedSlotMap.Load() && slices.EqualFunc(listHolders(s.GetCluster(), s.self.Site), initialHolders, slices.Equal)
}

func listHolders(cluster *topology.Cluster, site string) (holders [][]topology.NodeID) {
	for rangeID := range topology.RangeID(cluster.RangeCount) {
		holders = append(holders, cluster.GetHolders(site, rangeID))
	}
	return holders
}

// saveRecord follows the last change of the slot map. Before cluster version 10, an earlier release could run next, and would not delete the record.
func (h *slotMapHistory) saveRecord(ranges []int) {
	s, cluster := h.server, h.server.GetCluster()
	if !h.isComplete() || !cluster.HasClusterVersion(topology.ClusterVersion10) {
		return
	}
	content, _ := json.Marshal(slotMapRecord{ // It has only encodable types.
		ProcessID: s.processID, ClusterID: s.directory.GetClusterID(), Version: cluster.Version, Holders: listHolders(cluster, s.self.Site), Ranges: ranges,
	})
	for _, path := range s.listSlotMapRecordPaths() {
		if err := disk.ReplaceFile(disk.OS{}, path, content, disk.PrivateFileMode); err != nil {
			s.logger.Warn("cannot save the history of the slot map, so cluster scans will have more duplicates", "error", err)
			return
		}
	}
}
