package transport

import (
	"fmt"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// unknownMember is a node of this deployment that has a cluster ID, and a configuration with other nodes than this node's.
type unknownMember struct {
	id        topology.NodeID
	clusterID uint64
	seenAt    time.Time
}

func (t *Transport) recordUnknownMember(message handshake) {
	if message.ClusterID != 0 && topology.CheckDeployment(message.DeploymentID, t.options.DeploymentID, message.ClusterID) == nil {
		t.unknownMember.Store(&unknownMember{message.Sender, message.ClusterID, time.Now()})
	}
}

// CheckNoClusterExists returns an error if a running cluster has recently tried to reach this node. It first gives
// such a cluster the time to redial.
func (t *Transport) CheckNoClusterExists() error {
	time.Sleep(maxRedialDelay - time.Since(t.startedAt))
	if member := t.unknownMember.Load(); member != nil && time.Since(member.seenAt) < refusalRetention {
		return fmt.Errorf("the node with ID %d has cluster ID %s and connects to this node; restart this node with the cluster's current cluster.toml",
			member.id, topology.FormatID(member.clusterID))
	}
	return nil
}
