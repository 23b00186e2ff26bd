package replica

import (
	"slices"
	"sync/atomic"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/residency"
)

// Rule R13: a node may start with a configuration that lacks a keyspace, or has its former sites. So an engine sends no command
// to another site before the voters have confirmed its configuration. That never lapses, because a running node gets each change from its peers.

// configurationConfirmation is the state of that rule in one engine.
type configurationConfirmation struct {
	isConfirmed atomic.Bool
	// heldReads are routed again at each tick.
	heldReads []*operation
}

var replyConfigurationUnconfirmed = command.EncodeLoading("this node has not confirmed its configuration with the voters")

// IsConfigurationConfirmed reports whether the voters of the keyspace have had no newer configuration than this node, at any time since its start.
func (s EngineSet) IsConfigurationConfirmed(id topology.KeyspaceID) bool {
	return slices.ContainsFunc(s.SelectKeyspace(id), (*Engine).isConfigurationConfirmed)
}

func (e *Engine) isConfigurationConfirmed() bool {
	return e.confirmation.configuration.isConfirmed.Load()
}

// confirmConfiguration takes the time at which a majority of a range's voters last answered. It omits those that may have
// lost a change with their disk, and a peer relays only such a time.
func (e *Engine) confirmConfiguration(majorityAnsweredAt clock.Instant) {
	state := &e.confirmation.configuration
	if !state.isConfirmed.Load() && (max(majorityAnsweredAt, e.confirmation.tracker.GetRelayedAt()) >= max(e.startedAt, 1) || e.hasIntactMajorityAnswered()) {
		state.isConfirmed.Store(!slices.ContainsFunc(e.peerList, func(p *peer) bool { return p.isLive && e.hasNewerConfiguration(p) }))
	}
	held := state.heldReads
	state.heldReads = nil
	for _, op := range held {
		if e.clock.now > op.deadline {
			op.finish(replyConfigurationUnconfirmed, message.Refused)
		} else if op.done != nil {
			op.route()
		}
	}
}

// hasIntactMajorityAnswered covers voters that have missed the cluster's first settings. They cannot tell that from a loss of the
// file, so their settings stay unverified while another voter is down. But their logs are intact, so they have lost no configuration.
func (e *Engine) hasIntactMajorityAnswered() bool {
	hasAnswered := func(p *peer) bool {
		return p != nil && p.holderStream != nil && p.holderStream.settingsReplies.GetIntactAt() >= max(e.startedAt, 1)
	}
	return len(e.confirmation.voters) > 0 && e.isQuorum(e.confirmation.voters, hasAnswered) ||
		slices.ContainsFunc(e.replicaList, func(r *replica) bool { return e.isQuorum(r.getVoters(), hasAnswered) })
}

func (e *Engine) hasNewerConfiguration(p *peer) bool {
	return p.holderStream != nil && p.holderStream.ranks.receivedRank > e.cluster.GetID().Rank
}

// checkPathResidency reports whether the operation may be sent to path now, which is this node for a proposal. Otherwise it holds or refuses the operation.
func (op *operation) checkPathResidency(path *peer) bool {
	r, e := op.replica, op.replica.engine
	if err := op.checkKeys(); err != nil {
		op.finish(command.AppendError(nil, err), message.Refused)
		return false
	}
	switch {
	case e.isConfigurationConfirmed() && !e.mayHaveLeftKeyspace(path) || e.isSameSitePeer(path): // Such a peer has its own check.
		return true
	case !e.isConfigurationConfirmed() && !r.hasLiveMajority() && !r.mayRegainMajority():
		op.refuse()
	case op.needsEntry:
		r.holdWrite(op)
	default:
		e.confirmation.configuration.heldReads = append(e.confirmation.configuration.heldReads, op)
	}
	return false
}

// mayHaveLeftKeyspace reports whether a target of forwards has yet to show that it has no newer configuration, which could exclude its site.
func (e *Engine) mayHaveLeftKeyspace(p *peer) bool {
	keyspace := e.cluster.GetKeyspace(e.GetKeyspace())
	return keyspace != nil && p != e.self && (e.hasNewerConfiguration(p) || p.EchoAt == 0 && !keyspace.AllowsForwarding)
}

// checkKeys returns an error reply if the configuration has changed since the operation's start, or since that of its sender.
func (op *operation) checkKeys() error {
	switch e := op.replica.engine; {
	case !e.cluster.HasKeyspaceRules() || op.request.IsExpiry():
		return nil
	case op.hop == message.FromClient:
		return e.checkResidency(op.request)
	case e.hasForeignKey(op.request):
		return residency.ErrKeyspaceInCreation
	default:
		return nil
	}
}
