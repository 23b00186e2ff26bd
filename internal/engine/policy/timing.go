// Package policy holds the timing decisions of the protocol: how long a grant lasts, when a voter withholds one, how
// far ahead a write is scheduled, and how fast writes are admitted.
package policy

import (
	"cmp"
	"slices"
	"time"
)

// Timing derives every timeout from the operator's lease period.
type Timing struct {
	// Period bounds the time for which a failure may stall writes.
	Period time.Duration
	// ConfirmedPeriod, unless it is zero, limits the durations that other nodes must be able to wait out (rule R11).
	ConfirmedPeriod time.Duration
}

// GetLimitedPeriod returns the period from which those durations derive.
func (t Timing) GetLimitedPeriod() time.Duration {
	return min(t.Period, cmp.Or(t.ConfirmedPeriod, t.Period))
}

// GetRenewalInterval returns the time between two lease requests of a holder.
func (t Timing) GetRenewalInterval() time.Duration { return min(t.Period/40, 50*time.Millisecond) }

// GetSlack returns the extra delay that a lease tolerates.
func (t Timing) GetSlack() time.Duration { return t.Period / 10 }

// GetSilenceTimeout returns the shortest time without a reply after which a peer counts as failed.
func (t Timing) GetSilenceTimeout() time.Duration { return t.Period / 10 }

// GetMaxRoundTrip returns the longest round trip over which a voter grants leases.
func (t Timing) GetMaxRoundTrip() time.Duration { return t.Period / 4 }

// GetMaxGrantDuration leaves half of the period for an election and the write's own round trips.
func (t Timing) GetMaxGrantDuration() time.Duration { return t.GetLimitedPeriod() / 2 }

// GetMaxCandidacy returns the time after which a candidate discards votes (rule R6).
func (t Timing) GetMaxCandidacy() time.Duration {
	return t.GetLimitedPeriod() / 2
}

// GetMaxLead bounds the time by which a write is scheduled ahead.
func (t Timing) GetMaxLead() time.Duration { return t.GetLimitedPeriod() / 2 }

// GetFailoverBudget returns the latency at which a write that has waited for an election should become visible.
// The rest of the period is for a second fault.
func (t Timing) GetFailoverBudget() time.Duration { return t.Period * 5 / 8 }

// ChooseGrantDuration returns the grant duration that a holder requests, given its round trips to the voters.
// It has full slack when one voter fails, and half of it when only the farthest majority remains. The result
// stays at current while the difference is small, because a change costs an entry in every range.
func (t Timing) ChooseGrantDuration(current time.Duration, roundTrips []time.Duration, extraSlack time.Duration) time.Duration {
	slices.Sort(roundTrips)
	farthest := roundTrips[len(roundTrips)-1]
	neededIndex := max((len(roundTrips)-1)*3/4, len(roundTrips)/2) // A lease needs both of two voters.
	needed := max(roundTrips[neededIndex]+t.GetSlack(), farthest+t.GetSlack()/2) + t.GetRenewalInterval()
	needed = min(needed+extraSlack, t.GetMaxGrantDuration()).Truncate(time.Millisecond)
	if current != 0 && (needed-current).Abs() < t.GetSlack()/3 {
		return current
	}
	return needed
}
