package node

import (
	"slices"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/engine/settingssync"
)

// addEnginesToStatus merges the results of getProtocol, and describes each keyspace. Of a keyspace that this site does
// not hold, only the forwarded commands count: its state says nothing of this node's health.
func (s *server) addEnginesToStatus(result *status.Node, cluster *topology.Cluster, getProtocol func(*replica.Engine) status.Protocol) {
	shardsByKeyspace := map[topology.KeyspaceID][]status.Protocol{}
	s.callShards(func(engine *replica.Engine) {
		shardsByKeyspace[engine.GetKeyspace()] = append(shardsByKeyspace[engine.GetKeyspace()], getProtocol(engine))
	})
	var states []status.Protocol
	for id := range cluster.CountKeyspaces() {
		state, keyspace := status.MergeShards(shardsByKeyspace[id]), cluster.GetKeyspace(id)
		if !keyspace.HasSite(s.self.Site) {
			forwarding := status.Protocol{IsReady: true, ClockBoundMs: states[0].ClockBoundMs, Counters: state.Counters}
			if keyspace.MayHaveCopies(s.self.Site) { // The change that removes this site waits until it has deleted its copies.
				forwarding.MovingRangeCount = state.MovingRangeCount
			}
			states = append(states, forwarding)
			continue
		}
		if states = append(states, state); len(cluster.Keyspaces) > 0 {
			described := status.NewKeyspace(keyspace.GetName(), &state, s.settings.getKeyspaceConfirmation(id) != settingssync.Confirmed)
			for rangeID, end := cluster.GetKeyspaceRanges(id); rangeID < end; rangeID++ {
				described.StoredKeyCount += s.store.CountKeys(rangeID)
			}
			result.Keyspaces = append(result.Keyspaces, described)
		}
	}
	if len(states) > 1 { // MergeShards modifies the lists of its first element.
		result.GlobalProtocol = new(states[0])
		states[0].Peers, states[0].Blockages = slices.Clone(states[0].Peers), slices.Clone(states[0].Blockages)
	}
	result.Protocol = status.MergeShards(states)
}

// servesAnyKeyspace reports whether a node that refuses some commands still serves a whole keyspace. Its health checks then
// pass, so that they do not turn away that keyspace's clients.
func servesAnyKeyspace(state *status.Node) bool {
	return !state.IsRemoved && slices.ContainsFunc(state.Keyspaces, func(keyspace status.Keyspace) bool { return !keyspace.IsRefusing() })
}
