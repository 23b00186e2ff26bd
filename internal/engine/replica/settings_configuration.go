package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// SetCluster adopts a configuration if it is newer. It then spreads to the other nodes along the lease streams.
func (e *Engine) SetCluster(cluster *topology.Cluster) {
	if !cluster.IsNewerThan(e.cluster) || cluster.RangeCount != e.cluster.RangeCount || !cluster.ExtendsKeyspaces(e.cluster) {
		return
	}
	if cluster.Version <= e.cluster.Version {
		e.options.Logger.Warn("replacing a configuration that a rollback of the membership lost", "lost_version", e.cluster.Version, "version", cluster.Version)
	}
	cluster = cluster.RaiseClusterVersion(e.cluster.ClusterVersion)
	e.selectKeyspace(cluster)
	e.options.Host.SaveCluster(cluster)
	e.applyPlacement()
	e.reportReservation()
	e.applyLeaderSites()
}

// unknownNode is the last node that has proved the configuration to be old, and when it did.
type unknownNode struct {
	id     topology.NodeID
	seenAt clock.Instant
}

// ObserveUnknownNode takes a node of this cluster that has tried to connect and is not in the configuration.
func (e *Engine) ObserveUnknownNode(id topology.NodeID) {
	e.readClock()
	if id >= e.cluster.GetNextNodeID() {
		e.unknownNode = unknownNode{id, e.clock.now}
	}
}

// findNewerNode returns a running node that joined after this configuration, or zero.
func (e *Engine) findNewerNode() topology.NodeID {
	if seen := e.unknownNode; seen.id != 0 && e.clock.now.Sub(seen.seenAt) < 10*e.timing.Period && seen.id >= e.cluster.GetNextNodeID() {
		return seen.id
	}
	return 0
}

// rankEncoding is one end's state for the configuration ranks on a lease stream. A stream has no gaps, so a report
// has only the increase since the previous one, which is normally one byte.
type rankEncoding struct{ sentRank, receivedRank uint64 }

func (c *rankEncoding) encodeRank(cluster *topology.Cluster) uint64 {
	increase := cluster.GetID().Rank - c.sentRank
	c.sentRank += increase
	return increase
}

func (c *rankEncoding) decodeRank(increase uint64) uint64 {
	c.receivedRank += increase
	return c.receivedRank
}

// offerConfiguration sends the configuration to a peer that reported a lower rank.
func (e *Engine) offerConfiguration(p *peer, rank uint64) {
	if rank < e.cluster.GetID().Rank && (p.lastConfigurationSentAt == 0 || e.clock.now.Sub(p.lastConfigurationSentAt) > time.Second) {
		p.lastConfigurationSentAt = e.clock.now
		e.options.Network.Send(p.id, transport.SnapshotChannel, message.AppendConfiguration(nil, e.cluster))
	}
}
