package settingssync

import (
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
	// HasStartedIntact means that it has its Raft log even so, and therefore every configuration that it has stored.
	HasStartedIntact bool
}

// Replies summarizes the replies of one lease stream.
type Replies struct {
	// Current is filled while a reply is read, and consumed by Tracker.AcceptReply.
	Current Reply

	confirmedAt     clock.Instant // The latest echo at which the voter had no newer settings.
	verifiedAt      clock.Instant // The latest such echo with verified settings.
	intactAt        clock.Instant // The latest such echo with verified settings, or with HasStartedIntact.
	unverifiedSince clock.Instant // Zero if the last reply had verified settings.
}

// GetConfirmedAt returns the latest time at which the voter had no newer settings, or zero.
func (r *Replies) GetConfirmedAt() clock.Instant { return r.confirmedAt }

// GetIntactAt is GetConfirmedAt for the replies of a voter that has lost no configuration with a disk.
func (r *Replies) GetIntactAt() clock.Instant { return r.intactAt }

// FindMajorityConfirmation returns when a majority of voters last confirmed the settings, and whether a majority can do so
// again. getReplies returns nil for a voter without a stream.
func FindMajorityConfirmation(voters []topology.NodeID, now clock.Instant, getReplies func(topology.NodeID) (_ *Replies, hasFailed bool)) (confirmedAt clock.Instant, isReachable bool) {
	if len(voters) == 0 {
		return 0, false
	}
	var instants [field.MaxVoterCount]clock.Instant
	for index, id := range voters {
		if r, _ := getReplies(id); r != nil {
			instants[index] = r.verifiedAt
		}
	}
	return rangelog.FindQuorumValue(voters, instants[:len(voters)]), rangelog.IsQuorum(voters, func(id topology.NodeID) bool {
		r, hasFailed := getReplies(id)
		return r != nil && !hasFailed && (r.unverifiedSince == 0 || now.Sub(r.unverifiedSince) <= maxVerificationWait)
	})
}
