package replica

import (
	"slices"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/settingssync"
)

// confirmationState is the holder's state for its settingssync.Confirmation.
type confirmationState struct {
	tracker settingssync.Tracker
	// voters are those of the range that has confirmed last.
	voters        []topology.NodeID
	verification  settingsVerification
	quorum        quorumState
	configuration configurationConfirmation
}

// GetConfirmation returns the state for the keys of GlobalKeyspace, and for everything but keys.
func (s EngineSet) GetConfirmation() settingssync.Confirmation {
	return s.SelectKeyspace(topology.GlobalKeyspace).findBestConfirmation()
}

// GetKeyspaceConfirmation returns the state for the keys of a keyspace, for which its own voters suffice.
func (s EngineSet) GetKeyspaceConfirmation(id topology.KeyspaceID) settingssync.Confirmation {
	result := s.GetConfirmation()
	if result == settingssync.Confirmed || id == topology.GlobalKeyspace {
		return result
	}
	return max(result, s.SelectKeyspace(id).findBestConfirmation())
}

// findBestConfirmation accepts any engine, because each passes its settings to the Host before it uses them.
func (s EngineSet) findBestConfirmation() settingssync.Confirmation {
	now, result := s[0].options.Clock.ReadFast().Elapsed, settingssync.Unconfirmed
	for _, e := range s {
		if result = max(result, e.confirmation.tracker.GetConfirmation(now)); result == settingssync.Confirmed {
			break
		}
	}
	return result
}

// appendConfirmationAge relays the confirmation to nodes that reach no quorum themselves.
func (e *Engine) appendConfirmationAge(payload []byte, holder *voterStream) []byte {
	confirmedAt := max(e.confirmation.tracker.GetConfirmedAt(), e.confirmation.tracker.GetRelayedAt())
	if confirmedAt == 0 || !e.isConfigurationConfirmed() || !e.needsSettingsQuorum() && holder.hasLease && !e.isSameSitePeer(holder.peer) {
		return payload
	}
	return message.ConfirmationAge(e.clock.now.Sub(confirmedAt)).AppendTo(payload)
}

func (e *Engine) isSameSitePeer(p *peer) bool {
	node := e.cluster.GetNode(p.id)
	return p != e.self && node != nil && node.Site == e.site
}

func (e *Engine) updateConfirmation() {
	e.verifySettings()
	confirmedAt, isPending := e.findRangeConfirmation()
	if e.confirmConfiguration(confirmedAt); e.needsSettingsQuorum() {
		confirmedAt, isPending = e.findQuorumConfirmation(confirmedAt, isPending)
	}
	e.confirmation.tracker.UpdateConfirmation(e.clock.now, confirmedAt, isPending, e.hasUnconfirmedSameSitePeer)
}

func (e *Engine) hasUnconfirmedSameSitePeer() bool {
	return slices.ContainsFunc(e.peerList, func(p *peer) bool {
		if p.holderStream == nil || !p.isLive || !e.isSameSitePeer(p) {
			return false
		}
		confirmedAt := p.holderStream.settingsReplies.GetConfirmedAt()
		return confirmedAt == 0 || e.clock.now.Sub(confirmedAt) > settings.ConfirmationLifetime
	})
}

// findRangeConfirmation returns when a majority of the voters of any range last confirmed the settings.
func (e *Engine) findRangeConfirmation() (confirmedAt clock.Instant, isReachable bool) {
	if confirmedAt, isReachable = e.findMajorityConfirmation(e.confirmation.voters); settingssync.NeedsRenewal(max(confirmedAt, e.confirmation.tracker.GetRelayedAt()), e.clock.now) {
		return e.chooseConfirmingVoters()
	}
	return confirmedAt, isReachable
}

// chooseConfirmingVoters finds the range whose voters have confirmed last, so that no range depends on another.
func (e *Engine) chooseConfirmingVoters() (confirmedAt clock.Instant, isPending bool) {
	if e.isKeyspaceServed.Load() && !slices.ContainsFunc(e.replicaList, func(r *replica) bool { return r.isPlaced }) { // Without a range the engine has no stream to a voter.
		e.confirmation.voters = e.cluster.GetVoters(e.options.Shard.StartRange + topology.RangeID(int(e.self.id)%e.cluster.RangeCount))
		for _, id := range e.confirmation.voters {
			e.watchPeer(id)
		}
	}
	previous := e.confirmation.voters
	confirmedAt, isPending = e.findMajorityConfirmation(previous)
	for _, r := range e.replicaList {
		if voters := r.getVoters(); !slices.Equal(voters, previous) {
			majorityAt, isReachable := e.findMajorityConfirmation(voters)
			if previous, isPending = voters, isPending || isReachable; majorityAt > confirmedAt {
				confirmedAt, e.confirmation.voters = majorityAt, voters
			}
		}
	}
	return confirmedAt, isPending
}

func (e *Engine) findMajorityConfirmation(voters []topology.NodeID) (confirmedAt clock.Instant, isReachable bool) {
	return settingssync.FindMajorityConfirmation(voters, e.clock.now, func(id topology.NodeID) (*settingssync.Replies, bool) {
		if p := e.peers[id]; p != nil && p.holderStream != nil {
			return &p.holderStream.settingsReplies, e.hasFailed(p)
		}
		return nil, false
	})
}
