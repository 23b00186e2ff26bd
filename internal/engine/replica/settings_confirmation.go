package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
)

// maxSameSitePeerWait bounds the wait of a lapsed confirmation for the other nodes of the site.
const maxSameSitePeerWait = time.Second

// maxVerificationWait bounds the time for which a voter with unverified settings keeps a confirmation pending.
const maxVerificationWait = 3 * time.Second

// confirmationRenewalAge is the age from which a node looks for other sources of its confirmation.
const confirmationRenewalAge = settings.ConfirmationLifetime / 3

// Confirmation says whether a node's settings, and so its users, are current.
type Confirmation uint8

const (
	// Unconfirmed means that no quorum is reachable and has verified settings.
	Unconfirmed Confirmation = iota
	// ConfirmationPending means that the answers of the voters are due, as after a start or a pause.
	ConfirmationPending
	// Confirmed means that a quorum had no newer settings within settings.ConfirmationLifetime.
	Confirmed
)

// confirmationState is the holder's state for its Confirmation. The instants are send times of lease requests, or zero.
type confirmationState struct {
	confirmedAt, relayedAt clock.Instant
	sameSitePeerWaitEndsAt clock.Instant
	confirmingVoters       []topology.NodeID
	verification           settingsVerification
	quorum                 quorumState

	// Readers access these fields without the caller's lock.
	confirmedUntil atomic.Int64
	isPending      atomic.Bool
}

// GetConfirmation returns the best state of any engine, because each passes its settings to the Host before it uses them.
func (s EngineSet) GetConfirmation() Confirmation {
	now, result := s[0].options.Clock.ReadFast().Elapsed, Unconfirmed
	for _, e := range s {
		if int64(now) < e.leases.confirmation.confirmedUntil.Load() {
			return Confirmed
		} else if e.leases.confirmation.isPending.Load() {
			result = ConfirmationPending
		}
	}
	return result
}

// appendConfirmationAge relays the confirmation to nodes that reach no quorum themselves.
func (e *Engine) appendConfirmationAge(payload []byte, holder *voterStream) []byte {
	confirmedAt := max(e.leases.confirmation.confirmedAt, e.leases.confirmation.relayedAt)
	if confirmedAt == 0 || !e.needsSettingsQuorum() && holder.hasLease && !e.isSameSitePeer(holder.peer) {
		return payload
	}
	return message.ConfirmationAge(e.clock.now.Sub(confirmedAt)).AppendTo(payload)
}

func (e *Engine) isSameSitePeer(p *peer) bool {
	node := e.cluster.GetNode(p.id)
	return p != e.self && node != nil && node.Site == e.site
}

// recordConfirmation follows the records of an accepted reply.
func (e *Engine) recordConfirmation(s *holderStream, echoAt clock.Instant) {
	// Settings that were changed without a quorum are newer than the voter's, and lack its changes until it has merged them.
	if timestamp := uint64(s.settings.peerTimestamp); timestamp == e.settings.Timestamp ||
		timestamp < e.settings.Timestamp && int64(e.clock.now) < e.leases.confirmation.confirmedUntil.Load() {
		if s.confirmedAt = echoAt; s.hasConfirmationAge {
			e.leases.confirmation.relayedAt = max(e.leases.confirmation.relayedAt, echoAt.Add(-s.confirmationAge))
		}
		if !s.isReplyUnverified {
			s.verifiedAt = echoAt
		}
	}
	if !s.isReplyUnverified {
		s.unverifiedSince = 0
	} else if s.unverifiedSince == 0 {
		s.unverifiedSince = e.clock.now
	}
	s.hasConfirmationAge, s.isReplyUnverified = false, false
}

func (e *Engine) updateConfirmation() {
	e.verifySettings()
	confirmedAt, isPending := e.findRangeConfirmation()
	if e.needsSettingsQuorum() {
		confirmedAt, isPending = e.findQuorumConfirmation(confirmedAt, isPending)
	}
	confirmedAt = max(confirmedAt, e.leases.confirmation.relayedAt)
	switch until := confirmedAt.Add(settings.ConfirmationLifetime); {
	case confirmedAt <= e.leases.confirmation.confirmedAt || until <= e.clock.now:
	case int64(e.clock.now) >= e.leases.confirmation.confirmedUntil.Load() && e.isWaitingForSameSitePeer():
		isPending = true
	default:
		e.leases.confirmation.confirmedAt, e.leases.confirmation.sameSitePeerWaitEndsAt = confirmedAt, 0
		e.leases.confirmation.confirmedUntil.Store(int64(until))
	}
	// After a pause, readers find the value of the last tick before it.
	e.leases.confirmation.isPending.Store(isPending || !e.needsConfirmationRenewal(e.leases.confirmation.confirmedAt))
}

func (e *Engine) needsConfirmationRenewal(confirmedAt clock.Instant) bool {
	return confirmedAt == 0 || e.clock.now.Sub(confirmedAt) > confirmationRenewalAge
}

// findRangeConfirmation returns when a majority of the voters of any range last confirmed the settings.
func (e *Engine) findRangeConfirmation() (confirmedAt clock.Instant, isReachable bool) {
	if confirmedAt, isReachable = e.findMajorityConfirmation(e.leases.confirmation.confirmingVoters); e.needsConfirmationRenewal(max(confirmedAt, e.leases.confirmation.relayedAt)) {
		return e.chooseConfirmingVoters()
	}
	return confirmedAt, isReachable
}

// isWaitingForSameSitePeer exists because the majority may consist of nodes that were absent together, or of this node alone.
func (e *Engine) isWaitingForSameSitePeer() bool {
	if e.leases.confirmation.sameSitePeerWaitEndsAt == 0 {
		e.leases.confirmation.sameSitePeerWaitEndsAt = e.clock.now.Add(maxSameSitePeerWait)
	}
	return e.clock.now < e.leases.confirmation.sameSitePeerWaitEndsAt && slices.ContainsFunc(e.peerList, func(p *peer) bool {
		return p.holderStream != nil && p.isLive && e.isSameSitePeer(p) && (p.holderStream.confirmedAt == 0 || e.clock.now.Sub(p.holderStream.confirmedAt) > settings.ConfirmationLifetime)
	})
}

// chooseConfirmingVoters finds the range whose voters have confirmed last, so that no range depends on another.
func (e *Engine) chooseConfirmingVoters() (confirmedAt clock.Instant, isPending bool) {
	if !slices.ContainsFunc(e.replicaList, func(r *replica) bool { return r.isPlaced }) { // Without a range the engine has no stream to a voter.
		e.leases.confirmation.confirmingVoters = e.cluster.GetVoters(topology.RangeID(int(e.self.id) % len(e.replicas)))
		for _, id := range e.leases.confirmation.confirmingVoters {
			e.watchPeer(id)
		}
	}
	previous := e.leases.confirmation.confirmingVoters
	confirmedAt, isPending = e.findMajorityConfirmation(previous)
	for _, r := range e.replicaList {
		if voters := r.getVoters(); !slices.Equal(voters, previous) {
			majorityAt, isReachable := e.findMajorityConfirmation(voters)
			if previous, isPending = voters, isPending || isReachable; majorityAt > confirmedAt {
				confirmedAt, e.leases.confirmation.confirmingVoters = majorityAt, voters
			}
		}
	}
	return confirmedAt, isPending
}

func (e *Engine) findMajorityConfirmation(voters []topology.NodeID) (confirmedAt clock.Instant, isReachable bool) {
	instants, reachableCount := make([]clock.Instant, 0, field.MaxVoterCount), 0
	for _, id := range voters {
		if p := e.peers[id]; p != nil && p.holderStream != nil {
			s := p.holderStream
			isBlocked := s.unverifiedSince != 0 && e.clock.now.Sub(s.unverifiedSince) > maxVerificationWait
			if instants = append(instants, s.verifiedAt); !e.hasFailed(p) && !isBlocked {
				reachableCount++
			}
		}
	}
	majority := rangelog.GetMajority(len(voters))
	if len(instants) < majority {
		return 0, false
	}
	slices.Sort(instants)
	return instants[len(instants)-majority], reachableCount >= majority
}
