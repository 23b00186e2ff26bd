package policy

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// ElectionState is what a voter that does not lead a range waits for.
type ElectionState uint8

const (
	// Following waits for nothing: the leader works, or no election has started.
	Following ElectionState = iota
	// Reporting waits for the reports of a majority that would vote for this voter.
	Reporting
	// Deferring waits until its deadline for the candidacy of a better voter.
	Deferring
	// Voting waits until its deadline for the result of a candidacy, its own or another's.
	Voting
)

// maxBackoffExponent bounds the doubling of the deadlines.
const maxBackoffExponent = 4

// Election replaces Raft's timeouts and PreVote at one voter of one range. A voter without a working leader reports to
// all others. The best campaigns once a majority has reported: one message delay after the failure is detected, and
// never while it is cut off. docs/policy.md has the diagram.
type Election struct {
	state ElectionState
	// The state's deadline is timeout, with the backoff, after enteredAt.
	enteredAt clock.Instant
	timeout   time.Duration
	// failureCount counts the candidacies without a winner since startedAt.
	failureCount            int
	startedAt, lastReportAt clock.Instant
}

// GetState returns the current state.
func (e *Election) GetState() ElectionState { return e.state }

// GetAge returns the time since the voter stopped following.
func (e *Election) GetAge(now clock.Instant) time.Duration { return now.Sub(e.startedAt) }

func (e *Election) enterState(now clock.Instant, state ElectionState) {
	if e.state == Following {
		e.startedAt = now
	}
	e.state, e.enteredAt = state, now
}

// ObserveLeader ends the election.
func (e *Election) ObserveLeader() { *e = Election{} }

// ObserveCandidacy gives a candidate the time to win. jitter is in [0, 1), and keeps a cycle of candidacies from repeating.
func (e *Election) ObserveCandidacy(now clock.Instant, maxRoundTrip time.Duration, jitter float64, timing Timing) {
	e.enterState(now, Voting)
	e.timeout, e.lastReportAt = time.Duration(float64(maxRoundTrip*3/2+timing.GetSilenceTimeout()/2)*(1+jitter/8)), 0
}

// AbandonCandidacy stops waiting for a candidate, which cannot win.
func (e *Election) AbandonCandidacy(now clock.Instant) {
	if e.state == Voting {
		e.enterState(now, Reporting)
		e.failureCount++
	}
}

// getDeadline doubles the timeout from the second failure on. Slow syncs or a queue of other work can delay every vote,
// and a further candidate would only add to that.
func (e *Election) getDeadline(timing Timing) clock.Instant {
	extended := e.timeout << min(max(e.failureCount-1, 0), maxBackoffExponent)
	return e.enteredAt.Add(max(e.timeout, min(extended, timing.GetMaxCandidacy()+e.timeout)))
}

// Advance is called while the voter has no working leader, at each tick and after each report of another voter.
func (e *Election) Advance(now clock.Instant, electorate Electorate, timing Timing) (shouldCampaign bool) {
	if e.state == Voting && now < e.getDeadline(timing) {
		return false
	}
	e.AbandonCandidacy(now)
	if !electorate.canWin() {
		e.enterState(now, Reporting)
	} else if e.timeout = electorate.getCampaignDelay(timing); e.state != Deferring {
		e.enterState(now, Deferring)
	}
	return e.state == Deferring && now >= e.getDeadline(timing)
}

// TakeReport reports whether a voter that has not campaigned sends its report now. It repeats that after each interval.
func (e *Election) TakeReport(now clock.Instant, interval time.Duration) bool {
	if e.state == Voting || e.lastReportAt != 0 && now.Sub(e.lastReportAt) < interval {
		return false
	}
	e.lastReportAt = now
	return true
}

const (
	minElectionWindow, maxElectionWindow = 256, 2048
	// The window grows by electionWindowStep a tick, after electionWindowDelay ticks without a backlog.
	electionWindowStep, electionWindowDelay = 32, 20
)

// ElectionWindow is the number of elections at which a node starts no more by itself. Thousands at once, as at the start
// of a cluster, would delay every vote of a busy node beyond its candidacy.
type ElectionWindow struct{ idleTickCount int }

// UpdateSize is called at each tick, and returns the new size.
func (w *ElectionWindow) UpdateSize(hasBacklog bool) int {
	if hasBacklog {
		w.idleTickCount = 0
		return 0
	}
	w.idleTickCount++
	return min(minElectionWindow+electionWindowStep*max(w.idleTickCount-electionWindowDelay, 0), maxElectionWindow)
}
