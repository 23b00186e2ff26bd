package changestream

import (
	"errors"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

var errUnfinishedUpgrade = errors.New("the node's cluster version is below 8; run leasekv upgrade finish with release b1d367f, or upgrade every node")

// checkVersion refuses a cluster whose leaders may record neither renewed deadlines nor inexact times. A node after wire
// version 8 has no such peer, whatever version its configuration states.
func (r ClusterReply) checkVersion() error {
	if r.WireVersion <= int(topology.ClusterVersion8) && !r.Cluster.HasClusterVersion(topology.ClusterVersion8) {
		return errUnfinishedUpgrade
	}
	return nil
}
