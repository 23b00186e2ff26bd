package replica

import (
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/residency"
	"github.com/leasekv/leasekv/internal/storage"
)

// Every node runs an engine for each regional keyspace, whose Engine.cluster has only the keyspace's sites. At any other site
// that engine has no range, and sends nothing unless it forwards a command.

// GetKeyspace returns the keyspace of the engine's ranges. It is safe for concurrent use.
func (e *Engine) GetKeyspace() topology.KeyspaceID { return e.options.Shard.Keyspace }

func (e *Engine) selectKeyspace(cluster *topology.Cluster) {
	e.cluster = cluster.SelectKeyspace(e.GetKeyspace())
	e.isSingleSiteCluster = len(cluster.SelectKeyspace(topology.GlobalKeyspace).Sites) == 1
	e.isKeyspaceServed.Store(e.cluster.GetKeyspace(e.GetKeyspace()).IsServedAt(e.site))
}

// CountServingEngines omits the engines of the keyspaces that this site refuses.
func (s EngineSet) CountServingEngines() (count int) {
	for _, e := range s {
		if e.isKeyspaceServed.Load() {
			count++
		}
	}
	return count
}

// isOutsideKeyspace reports whether this node's site does not store the engine's keyspace.
func (e *Engine) isOutsideKeyspace() bool {
	return !e.cluster.GetKeyspace(e.GetKeyspace()).HasSite(e.site)
}

// checkResidency returns an error reply unless the keys of request share a keyspace that this site may serve.
func (e *Engine) checkResidency(request *command.Request) error {
	err := residency.CheckRequest(e.cluster, e.site, request.Keys)
	if err == nil && e.hasForeignKey(request) { // The caller has chosen this engine under an earlier configuration.
		return residency.ErrKeyspaceInCreation
	}
	return err
}

// residentNetwork is the network of a regional keyspace's engine. It drops the messages that may have keys or values
// unless the receiver's site may have them, whatever an outdated node asks for. LeaseChannel carries only hashes of keys.
type residentNetwork struct {
	transport.Network
	engine *Engine
}

// Send implements transport.Network.
func (n residentNetwork) Send(peer topology.NodeID, channel transport.Channel, payload []byte) {
	keyspace, node := n.engine.cluster.GetKeyspace(n.engine.GetKeyspace()), n.engine.cluster.GetNode(peer)
	if channel == transport.LeaseChannel || node != nil && (keyspace.MayHaveCopies(node.Site) || channel == transport.RequestChannel && keyspace.AllowsForwarding) {
		n.Network.Send(peer, channel, payload)
	}
}

// isExpelled reports whether this node's site has left the engine's keyspace, and so gets no more entries.
func (e *Engine) isExpelled() bool {
	return !e.cluster.GetKeyspace(e.GetKeyspace()).MayHaveCopies(e.site)
}

// dropExpelledRoles ends the roles of a node that cannot learn of their end from the log, as after a restore of its disk. A configuration
// expels a site only after its voters were removed, but a crash can leave a node with one from before they were added. So a
// majority of the configured voters must be voting under the same configuration. The log then counts as lost (rule R6).
func (r *replica) dropExpelledRoles() {
	e := r.engine
	if r.voter == nil && !r.state.IsLoaded {
		return
	}
	if !e.isQuorum(e.cluster.GetVoters(r.id), func(p *peer) bool {
		return p != nil && p.holderStream != nil && p.holderStream.ranks.receivedRank == e.cluster.GetID().Rank && r.isCoveredBy(p)
	}) {
		r.requestReconciliation()
		return
	}
	if r.voter != nil {
		r.voter.remove()
		r.voterMetadata.removedAt, r.voterMetadata.successors = storage.Position{}, nil
	}
	r.discardIntents()
	r.discardState()
}
