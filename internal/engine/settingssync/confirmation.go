package settingssync

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/settings"
)

// maxSameSitePeerWait bounds the wait of a lapsed confirmation for the other nodes of the site.
const maxSameSitePeerWait = time.Second

// RenewalAge is the age from which a node looks for other sources of its confirmation.
const RenewalAge = settings.ConfirmationLifetime / 3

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

// NeedsRenewal reports whether confirmedAt is zero or older than RenewalAge.
func NeedsRenewal(confirmedAt, now clock.Instant) bool {
	return confirmedAt == 0 || now.Sub(confirmedAt) > RenewalAge
}

// Tracker maintains the Confirmation of one engine. Its instants are send times of lease requests, or zero.
type Tracker struct {
	confirmedAt, relayedAt clock.Instant
	sameSitePeerWaitEndsAt clock.Instant

	// GetConfirmation reads these fields without the engine's lock.
	confirmedUntil atomic.Int64
	isPending      atomic.Bool
}

// MarkPending sets the state before the first UpdateConfirmation.
func (t *Tracker) MarkPending() { t.isPending.Store(true) }

// GetConfirmation is safe for concurrent use.
func (t *Tracker) GetConfirmation(now clock.Instant) Confirmation {
	switch {
	case t.isConfirmed(now):
		return Confirmed
	case t.isPending.Load():
		return ConfirmationPending
	default:
		return Unconfirmed
	}
}

func (t *Tracker) isConfirmed(now clock.Instant) bool { return int64(now) < t.confirmedUntil.Load() }

// GetConfirmedAt returns the time of the latest confirmation that UpdateConfirmation has accepted.
func (t *Tracker) GetConfirmedAt() clock.Instant { return t.confirmedAt }

// GetRelayedAt returns the time of the latest confirmation that a peer has relayed.
func (t *Tracker) GetRelayedAt() clock.Instant { return t.relayedAt }

// AcceptReply follows the records of an accepted lease reply on the stream of r and x.
func (t *Tracker) AcceptReply(r *Replies, x *Exchange, own *settings.Settings, now clock.Instant) {
	// Settings that were changed without a quorum are newer than the voter's, and lack its changes until it has merged them.
	if x.IsPeerEqual(own) || uint64(x.peerTimestamp) < own.Timestamp && t.isConfirmed(now) {
		if r.confirmedAt = r.Current.EchoAt; r.Current.HasConfirmationAge {
			t.relayedAt = max(t.relayedAt, r.confirmedAt.Add(-r.Current.ConfirmationAge))
		}
		if !r.Current.IsUnverified {
			r.verifiedAt = r.confirmedAt
		}
		if !r.Current.IsUnverified || r.Current.HasStartedIntact {
			r.intactAt = r.confirmedAt
		}
	}
	if !r.Current.IsUnverified {
		r.unverifiedSince = 0
	} else if r.unverifiedSince == 0 {
		r.unverifiedSince = now
	}
	r.Current = Reply{}
}

// UpdateConfirmation takes the time at which a quorum last confirmed the settings, and whether one is reachable. After
// a lapse it first waits while hasUnconfirmedSameSitePeer holds, because the quorum may consist of nodes that were
// absent together, or of this node alone.
func (t *Tracker) UpdateConfirmation(now, confirmedAt clock.Instant, isPending bool, hasUnconfirmedSameSitePeer func() bool) {
	confirmedAt = max(confirmedAt, t.relayedAt)
	switch until := confirmedAt.Add(settings.ConfirmationLifetime); {
	case confirmedAt <= t.confirmedAt || until <= now:
	case !t.isConfirmed(now) && now < t.startSameSitePeerWait(now) && hasUnconfirmedSameSitePeer():
		isPending = true
	default:
		t.confirmedAt, t.sameSitePeerWaitEndsAt = confirmedAt, 0
		t.confirmedUntil.Store(int64(until))
	}
	// After a pause, readers find the value of the last tick before it.
	t.isPending.Store(isPending || !NeedsRenewal(t.confirmedAt, now))
}

// startSameSitePeerWait continues a wait that has already started.
func (t *Tracker) startSameSitePeerWait(now clock.Instant) (endsAt clock.Instant) {
	t.sameSitePeerWaitEndsAt = cmp.Or(t.sameSitePeerWaitEndsAt, now.Add(maxSameSitePeerWait))
	return t.sameSitePeerWaitEndsAt
}
