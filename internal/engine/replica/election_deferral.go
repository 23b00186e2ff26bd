package replica

import "github.com/leasekv/leasekv/internal/core/consensus"

// maxDeferredAppends bounds their memory. The leader sends the rest again.
const maxDeferredAppends = 64

// startDeferral defers appends for the time in which a report leads to a vote request. It does so for at most a third of
// the time, because the reports may never become a majority, and the leader may need this voter.
func (v *voter) startDeferral() {
	e := v.replica.engine
	if v.election.deferralEndsAt == 0 || e.clock.now.Sub(v.election.deferralEndsAt) > e.timing.Period {
		v.election.deferralStartedAt = e.clock.now
	}
	v.election.deferralEndsAt = min(e.clock.now.Add(e.leases.maxRoundTrip+e.timing.GetSilenceTimeout()/2), v.election.deferralStartedAt.Add(e.timing.Period/2))
}

// deferAppend reports whether the message must wait, and keeps it if so.
func (v *voter) deferAppend(m *consensus.Message) bool {
	if m.Term != v.getTerm() || len(v.election.deferredAppends) == 0 && v.replica.engine.clock.now >= v.election.deferralEndsAt {
		return false
	}
	if len(v.election.deferredAppends) < maxDeferredAppends {
		v.election.deferredAppends = append(v.election.deferredAppends, new(*m))
	}
	v.replica.scheduleTick()
	return true
}

// resumeAppends processes the deferred appends if no election has followed the report. One of them can stop Raft.
func (v *voter) resumeAppends() (isVoting bool) {
	if deferred := v.election.deferredAppends; v.replica.engine.clock.now >= v.election.deferralEndsAt {
		v.election.deferredAppends = nil
		for _, m := range deferred {
			if v.raft != nil {
				v.receiveRaftMessage(m)
			}
		}
	}
	return v.raft != nil
}
