package settingssync

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/core/rangelog"
)

// maxVerificationWait bounds the time for which a voter with unverified settings keeps a confirmation pending.
const maxVerificationWait = 3 * time.Second

// Reply is what one lease reply states about its sender's settings.
type Reply struct {
	// EchoAt is the send time of the request that it answers.
	EchoAt clock.Instant
	// ConfirmationAge is the age of the sender's own confirmation, if HasConfirmationAge is set.
	ConfirmationAge    time.Duration
	HasConfirmationAge bool
	// IsUnverified means that the sender may have lost a change with its disk.
	IsUnverified bool
}

// Replies summarizes the replies of one lease stream.
type Replies struct {
	// Current is filled while a reply is read, and consumed by Tracker.AcceptReply.
	Current Reply

	confirmedAt     clock.Instant // The latest echo at which the voter had no newer settings.
	verifiedAt      clock.Instant // The latest such echo with verified settings.
	unverifiedSince clock.Instant // Zero if the last reply had verified settings.
}

// GetConfirmedAt returns the latest time at which the voter had no newer settings, or zero.
func (r *Replies) GetConfirmedAt() clock.Instant { return r.confirmedAt }

// FindMajorityConfirmation returns when a majority of voters last confirmed the settings, and whether a majority can do so
// again. getReplies returns nil for a voter without a stream.
func FindMajorityConfirmation(voters []topology.NodeID, now clock.Instant, getReplies func(topology.NodeID) (_ *Replies, hasFailed bool)) (confirmedAt clock.Instant, isReachable bool) {
	instants, reachableCount := make([]clock.Instant, 0, field.MaxVoterCount), 0
	for _, id := range voters {
		if r, hasFailed := getReplies(id); r != nil {
			isBlocked := r.unverifiedSince != 0 && now.Sub(r.unverifiedSince) > maxVerificationWait
			if instants = append(instants, r.verifiedAt); !hasFailed && !isBlocked {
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
