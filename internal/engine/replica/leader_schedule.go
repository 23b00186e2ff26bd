package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// VisibilityMode selects the writes whose visibility is scheduled.
type VisibilityMode uint8

const (
	// ScheduleNone makes every write visible at its release. Reads of its keys wait until then.
	ScheduleNone VisibilityMode = iota
	// ScheduleRecent schedules writes to keys that were written in the last minute.
	ScheduleRecent
	// ScheduleAll schedules every write, so that reads do not wait.
	ScheduleAll
)

// VisibilityPolicy configures scheduled visibility.
type VisibilityPolicy struct {
	Mode VisibilityMode
	// IsUnscheduledKey, if not nil, exempts the writes to a key.
	IsUnscheduledKey func(key []byte) bool
	// IsUrgentKey, if not nil, makes the writes to a key urgent.
	IsUrgentKey func(key []byte) bool
	// ExemptsColdUrgentWrites leaves the urgent writes of cold keys unscheduled. It is false only in simulations.
	ExemptsColdUrgentWrites bool
	// LeadCoversExpiry schedules far enough ahead that reads do not wait even when a holder fails. It is off by
	// default because it about doubles the latency of every write; see journal/scheduled-visibility.md.
	LeadCoversExpiry bool
}

// maxAnswerableLead lets a write become visible before its timeout, however long the lease period is.
const maxAnswerableLead = clientTimeout / 2

// scheduler is the node-level state of scheduled visibility.
type scheduler struct {
	visibility policy.VisibilityScheduler
	// batchedVoters have proposals that wait for the next batch. isBatchOpen is set in the flush that proposes them.
	batchedVoters []*voter
	isBatchOpen   bool
}

func (e *Engine) updateLead() {
	var reports policy.LeadReports
	for _, p := range e.peerList {
		if s := p.voterStream; s != nil && s.isGranted && !s.exclusion.IsExcluded() {
			reports.AddHolder(s.lead, s.grantDuration)
		}
	}
	inputs := policy.LeadInputs{
		MaxHolderRoundTrip: e.grants.maxHolderRoundTrip, MaxVoterRoundTrip: e.leases.maxRoundTrip, FlushInterval: e.flushInterval,
		OverloadMargin: e.getOverloadLeadMargin(), MaxAnswerableLead: maxAnswerableLead,
		CoversExpiry: e.visibility.Load().LeadCoversExpiry, IsFailoverRecent: e.isFailoverRecent(), IsAtLeaderSite: e.self.isAtLeaderSite,
	}
	e.scheduler.visibility.UpdateLead(reports, inputs, e.timing)
	e.scheduler.visibility.UpdateStride(e.clock.now, e.clock.wall, inputs, e.timing)
}

func (e *Engine) maySchedule(p *proposal) bool {
	return !p.request.IsReadOnly && !p.isColdUrgentWrite && e.clock.wall.IsBounded() && len(e.cluster.Nodes) > 1 && !e.visibility.Load().hasUnscheduledKey(p.request.Keys)
}

func (p *VisibilityPolicy) hasUnscheduledKey(keys [][]byte) bool {
	return p.Mode == ScheduleNone || p.IsUnscheduledKey != nil && slices.ContainsFunc(keys, p.IsUnscheduledKey)
}

// openBatch decides whether this flush proposes the scheduled writes.
func (e *Engine) openBatch() {
	e.scheduler.isBatchOpen = e.scheduler.visibility.OpenBatch(e.clock.now, e.clock.wall, e.flushInterval, len(e.scheduler.batchedVoters) > 0)
	if e.scheduler.isBatchOpen {
		for _, v := range e.scheduler.batchedVoters {
			v.isBatched = false
			v.requestStep()
		}
		e.scheduler.batchedVoters = e.scheduler.batchedVoters[:0]
	}
}

// awaitBatch reports whether the proposals wait for a later flush.
func (v *voter) awaitBatch() bool {
	e := v.replica.engine
	if e.isExactStampExpected() || e.mayHaveUnreadRenewals() {
		return true // Each tick requests a step.
	}
	if e.scheduler.isBatchOpen || e.visibility.Load().Mode != ScheduleAll || !e.maySchedule(v.proposals[len(v.proposals)-1]) ||
		slices.ContainsFunc(v.proposals, func(p *proposal) bool { return p.isColdUrgentWrite }) {
		return false
	}
	v.joinBatch()
	return true
}

// getBatchLead returns the lead for the queued proposals. After a failover it gives up its margins as far as the time
// bound on writes needs, so reads of these keys may wait a little. No release takes less than the longest round trip.
func (v *voter) getBatchLead() time.Duration {
	e := v.replica.engine
	lead := e.scheduler.visibility.GetLead()
	for _, p := range v.proposals {
		if v.isDelayedByElection(p) {
			lead = min(lead, max(e.timing.GetFailoverBudget()-e.clock.now.Sub(p.startedAt), e.grants.maxHolderRoundTrip))
		}
	}
	return e.options.PolicyOverride.ApplyToDuration(lead, e.timing.GetMaxLead())
}

// findLastVisibleAt returns the latest time that earlier leaders, whose lead may be longer, have scheduled.
func (v *voter) findLastVisibleAt() (visibleAt int64) {
	for _, pending := range v.log.GetEntriesAfter(max(v.replica.state.Visible.Index, v.log.Base.Index)) {
		visibleAt = max(visibleAt, pending.VisibleAt)
	}
	return visibleAt
}

// scheduleWrite returns the schedule of a proposal's entry. Visibility follows log order, so the time is not
// before that of an earlier entry, which would only make reads wait.
func (e *Engine) scheduleWrite(l *leader, p *proposal, lead time.Duration) rangelog.Schedule {
	if e.needsIntentLead(p) {
		if e.isResumingWrites(l) {
			return rangelog.Schedule{}
		}
		return e.scheduleAfterIntent(lead)
	}
	if !e.maySchedule(p) || e.visibility.Load().Mode == ScheduleRecent && !e.recordRecentKeys(p.request.Keys) && !p.request.HasRelativeExpiry() {
		return rangelog.Schedule{}
	}
	visibleAt := e.scheduler.visibility.GetNextVisibleAt(e.clock.wall, lead)
	if e.hasHotKey(p.request.Keys) {
		visibleAt = e.scheduler.visibility.RoundUpToHotGrid(visibleAt, int64(e.locateRequest(p.request)))
	}
	if l.lastVisibleAt < visibleAt+int64(e.timing.GetMaxLead()) {
		visibleAt = max(visibleAt, l.lastVisibleAt)
	}
	return lease.NewSchedule(visibleAt, e.clock.wall)
}

// hasHotKey reports whether a write of keys uses the hot grid.
func (e *Engine) hasHotKey(keys [][]byte) bool {
	window := e.scheduler.visibility.GetHotKeyWindow()
	return window != 0 && slices.ContainsFunc(keys, func(key []byte) bool {
		return e.keys.activity.GetHotWriteAge(e.clock.now, uint32(rangelog.HashKey(key)), window) < window
	})
}

// evaluateScheduled evaluates request as of its scheduled time. It drops the schedule of a request that writes
// nothing, but only if the outcome is the same now: deadlines and remaining times in it depend on the time.
// A long script keeps its schedule, which spares the engine a second run.
func (e *Engine) evaluateScheduled(request *command.Request, records []storage.Record, now clock.Interval, when rangelog.Schedule, entryIndex uint64) (command.Outcome, rangelog.Schedule) {
	scheduledTime := now
	scheduledTime.Latest = max(now.Latest, when.VisibleAt)
	outcome := request.EvaluateEntry(records, scheduledTime, entryIndex)
	defer e.scripts.recordEvaluation(request, outcome.ScriptCost) // The last record sets the class, and only this run can compile.
	if len(outcome.Writes) == 0 && when != (rangelog.Schedule{}) && outcome.IsShort() {
		immediate := request.EvaluateEntry(records, now, entryIndex)
		if e.scripts.recordEvaluation(request, immediate.ScriptCost); len(immediate.Writes) == 0 && bytes.Equal(immediate.Reply, outcome.Reply) {
			return outcome, rangelog.Schedule{}
		}
	}
	return outcome, when
}

// sampleLead measures how long scheduled entries took to be committed here and released by half of the voters.
func (r *replica) sampleLead() {
	e := r.engine
	readyIndex := min(r.state.ReleasedIndex, r.state.Log.GetLastIndex())
	r.sampledIndex = max(r.sampledIndex, r.state.Visible.Index)
	r.state.Log.PrefetchEntries(r.sampledIndex, min(readyIndex, r.promises.ShowableIndex), 1)
	for ; r.sampledIndex < readyIndex; r.sampledIndex++ {
		ready := r.state.Log.GetEntry(r.sampledIndex + 1)
		if !r.promises.IsShowable(ready) {
			return
		}
		if ready.VisibleAt == 0 || ready.Term != r.leaderTerm || !e.clock.wall.IsBounded() {
			continue
		}
		// The entries with which a holder catches up after a lapse or a snapshot measure its outage, not its distance.
		// What the quorum estimate adds to the interval is omitted: a longer lead would not shorten the waits that it causes.
		delay := time.Duration(e.clock.wall.Earliest-ready.GetProposalTime()) + e.clock.reading.Wall.GetWidth()
		if delay < e.timing.Period && r.lease.IsValid(e.clock.now) && delay < e.clock.now.Sub(max(r.lease.ValidSince, e.healthMonitor.lastOutageAt.Add(e.timing.Period))) {
			r.leaderHint.lead.AddSample(ready.GetProposalTime(), delay)
		}
	}
}
