package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// maxRelayCount bounds how often voters pass a proposal on to the leader that they know.
const maxRelayCount = 2

// proposal is a client write on its way into the log.
type proposal struct {
	message.Proposal
	// startedAt estimates when the client sent the request, in this node's time.
	startedAt clock.Instant

	// acceptDeadline is Deadline in this node's elapsed time, or zero.
	acceptDeadline clock.Instant
	timeoutStart   timeoutStart
	// needsPauseCheck is set if the sender's clock does not rule out an earlier pause of this machine.
	needsPauseCheck, hasFailedPauseCheck bool

	receivedAt clock.Instant
	copiedTo   *peer                        // The last candidate that got a copy.
	ticket     *policy.Ticket[waitingWrite] // Nil unless it has waited for admission.
	offset     policy.DeliveryOffset        // In the commit window.
	isUrgent   bool                         // Within the rate that this leader reserves.
	request    *command.Request
	space      proposalSpace
	prepared   *preparedValues // Nil unless its arguments are compressed in advance.
	// isColdUrgentWrite exempts the entry from scheduling.
	isColdUrgentWrite bool
	// records are the request's keys as of loadedIndex, and nil until they are loaded.
	records       []storage.Record
	loadedIndex   uint64
	loadGroup     *loadGroup
	loadedSeals   rangelog.Seals
	recordBytes   int64
	isLoading     bool
	hasProbedDisk bool
	// hasUncachedScript is set while request waits for a compilation.
	hasUncachedScript bool
	// hasDeniedWrite is the Outcome.HasDeniedWrite of the last evaluation.
	hasDeniedWrite bool
	// evaluationWork is the Outcome.Work of the last evaluation, with that of the codec.
	evaluationWork int
	// entryExpansionBytes is by how many bytes the entry exceeded the request at its last evaluation.
	entryExpansionBytes int
	expansionPriority   policy.ExpansionPriority
	// isRefused marks an accepted proposal whose records have no room or whose pause check has failed, and isDropped one that has left the queue.
	isRefused, isDropped bool
	// isDiscarded marks one that is queued only for the entry of its refusal. Its origin may have had that, so no other leader may get it.
	isDiscarded bool
}

func (p *proposal) getMemorySize() int64 {
	return int64(len(p.Payload)) + p.recordBytes + rangelog.EntryOverhead
}

// sendProposal omits a copy whose deadline cannot be converted yet. The leader would refuse it as overdue, and let the origin's next write overtake it.
func (r *replica) sendProposal(target *peer, p *proposal) (isSent bool) {
	if p.acceptDeadline != 0 && r.engine.checkForPause(target, p.timeoutStart) == pauseCheckPending {
		return false
	}
	outbox := r.engine.getProposalOutbox(target)
	p.Age = r.engine.clock.now.Sub(p.startedAt) + target.roundTrip.GetEstimate()/2
	p.Deadline, p.SentAt = r.engine.encodeDeadline(target, p.acceptDeadline, p.timeoutStart), r.engine.clock.now
	*outbox = p.AppendTo(*outbox, r.id)
	return true
}

func (r *replica) receiveProposal(p *proposal) {
	e := r.engine
	v := r.voter
	if !r.isVoting() || e.leadership.proposalBytes > e.getCommandMemoryLimit(16) {
		return
	}
	if current := r.getCurrentArrival(); p.Arrival.Time == 0 || p.Arrival.Time > current.Time {
		if p.Arrival = current; p.Submission.WaitTime != 0 { // The wait at an origin without a clock now precedes the arrival.
			p.Submission.WaitTime += p.Age
		}
	}
	e.leadership.proposalBytes += p.getMemorySize()
	if p.IsResent {
		e.leadership.lastResendAt = e.clock.now
	}
	if p.needsPauseCheck {
		e.clock.pause.check.neededAt = p.receivedAt
	}
	if v.leader != nil {
		v.orderProposal(p)
	} else {
		v.proposals = append(v.proposals, p)
		v.markDirty()
	}
	r.scheduleTick()
}

// orderProposal queues the proposal for the leader's log, or drops it.
func (v *voter) orderProposal(p *proposal) {
	r := v.replica
	decision := v.leader.requests.OrderRequest(p.RequestID, p.Previous, p.AfterIndex, func() bool {
		return !r.engine.hasDeadlinePassed(p.acceptDeadline) && v.reserveCapacity(p) && v.reserveRequestSpace(p)
	})
	if decision == rangelog.AcceptedRequest {
		p.isColdUrgentWrite = v.isColdUrgentWrite(p)
		v.loadRecords(p)
		v.queueProposal(p)
		return
	}
	if decision == rangelog.RefusedRequest && !p.IsResent {
		r.sendRefusal(p)
	} else if decision == rangelog.RefusedRequest { // Its origin reports it as refused if a later request is appended.
		r.engine.recordReply(p.request, replyLeaderOverloaded)
	}
	r.engine.releaseProposal(p)
}

// releaseProposal frees the resources of a proposal that leaves this voter.
func (e *Engine) releaseProposal(p *proposal) {
	if !p.isDropped {
		p.isDropped = true
		p.leaveLoadGroup()
		e.leadership.proposalBytes -= p.getMemorySize()
		e.leadership.admission.Queue.RemoveTicket(p.ticket)
	}
}

func (r *replica) sendRefusal(p *proposal) {
	if p.space.shortage.Node == 0 || p.space.shortage.IsTransient {
		r.engine.recordReply(p.request, replyLeaderOverloaded)
	}
	outbox := r.engine.getOutbox(r.engine.getPeer(p.OriginNode), transport.RequestChannel)
	*outbox = message.Refusal{RequestID: p.RequestID, Shortage: p.space.shortage}.AppendTo(*outbox, r.id)
}

func (v *voter) dropProposals(isDropped func(*proposal) bool) {
	v.proposals = slices.DeleteFunc(v.proposals, func(p *proposal) bool {
		if !isDropped(p) {
			return false
		}
		v.replica.engine.releaseProposal(p)
		return true
	})
}

// blockedProposals describes the accepted proposals that cannot be appended yet. A later one waits for those of its origin,
// and for those of its slot, whose clients may have had UNCERTAIN.
type blockedProposals struct {
	origins []rangelog.ProcessID
	slots   map[topology.Slot]bool
}

func (b *blockedProposals) hasPredecessor(p *proposal) bool {
	return slices.Contains(b.origins, p.Origin) || b.slots[p.request.Slot]
}

func (b *blockedProposals) addOrigin(origin rangelog.ProcessID) {
	if !slices.Contains(b.origins, origin) {
		b.origins = append(b.origins, origin)
	}
}

func (b *blockedProposals) addProposal(p *proposal) {
	b.addOrigin(p.Origin)
	if b.slots == nil {
		b.slots = map[topology.Slot]bool{}
	}
	b.slots[p.request.Slot] = true
}

// processProposals proposes the queued requests, or passes them to the leader. During an election they wait.
func (v *voter) processProposals() {
	if v.leader == nil && v.hasWorkingLeader() {
		v.dropProposals(func(p *proposal) bool {
			p.RelayCount++
			if p.RelayCount <= maxRelayCount {
				v.replica.sendProposal(v.leaderPeer, p)
			}
			return true
		})
	} else if v.leaderPeer == nil && v.election.candidate != nil {
		v.copyProposals(v.election.candidate)
	}
	if !v.canPropose() || v.replica.engine.isLogBacklogFull() || v.getEntryCapacity() <= 0 || v.awaitBatch() {
		return
	}
	e := v.replica.engine
	var batch []*rangelog.Entry
	var blocked blockedProposals
	var offsets policy.CommitOffsets
	lead, stepWork, isBehindLateRenewal := v.getBatchLead(), 0, false
	blockProposal := func(p *proposal) {
		blocked.addProposal(p)
		isBehindLateRenewal = isBehindLateRenewal || v.isLateRenewal(p)
	}
	maxArrivalTime := v.admitLateRenewals()
	v.prioritizeLateRenewals()
	v.dropProposals(func(p *proposal) bool {
		if stepWork >= maxStepWork || len(batch) >= v.getEntryCapacity() {
			v.requestStep()
			return false
		}
		isUnchecked := v.awaitPauseCheck(p)
		if isUnchecked && !e.hasDeadlinePassed(p.acceptDeadline) && !v.isLateRenewal(p) {
			blocked.addOrigin(p.Origin) // The other origins' writes of a busy key do not wait.
			return false
		}
		if isBehindLateRenewal || isUnchecked || blocked.hasPredecessor(p) || p.Arrival.Time > maxArrivalTime || !v.loadRecords(p) || p.isCompressing() {
			blockProposal(p)
			return false
		}
		next, work, err := v.buildEntry(p, batch, lead)
		if err != nil {
			e.options.Host.Fail(fmt.Errorf("evaluate a request in range %d: %w", v.replica.id, err))
			return true
		}
		if stepWork += work; next == nil {
			blockProposal(p)
			v.requestStep()
			return false
		}
		batch = append(v.appendReservedEntries(batch, next.Index), next)
		e.recordProposedEntry(p, next)
		e.recordReply(p.request, next.Reply)
		e.countValueBytes(next.Writes)
		offsets.AddRequest(getFlow(p.request).Class, p.offset)
		e.leadership.admission.AdmitExpansion(e.clock.now, getFlow(p.request).Class, p.getExpansion(next), &offsets)
		return true
	})
	if len(batch) > 0 {
		v.leader.uncommitted = append(v.leader.uncommitted, admittedBatch{batch[len(batch)-1].Index, offsets})
		v.proposeEntries(batch...)
		v.adoptTrialWinner()
	}
}

// copyProposals sends the candidate the proposals that only this voter has, so that they are there when it wins.
// A candidate that has just returned also gets those that it may have missed and that may be late renewals (rule R10).
func (v *voter) copyProposals(candidate *peer) {
	now := v.replica.getCurrentArrival().Time
	for _, p := range v.proposals {
		mayBeMissed := p.copiedTo != candidate && p.receivedAt < candidate.stableSince && getFirstProtectedTime(p.Arrival) <= now
		if !p.IsResent || mayBeMissed {
			p.IsResent, p.copiedTo = true, candidate
			v.replica.sendProposal(candidate, p)
		}
	}
}

func (v *voter) getNextPosition(batch []*rangelog.Entry) storage.Position {
	return storage.Position{Term: v.getTerm(), Index: v.log.GetLastIndex() + uint64(len(batch)) + 1}
}

// appendReservedEntries fills batch up to nextIndex with the empty entries of a rangelog.WriteHistory.
func (v *voter) appendReservedEntries(batch []*rangelog.Entry, nextIndex uint64) []*rangelog.Entry {
	for v.getNextPosition(batch).Index < nextIndex {
		batch = append(batch, &rangelog.Entry{Position: v.getNextPosition(batch)})
	}
	return batch
}

// evaluateProposal returns the entry that follows the whole log, batch and its own reserved entries, or nil while it waits for the dictionaries.
func (v *voter) evaluateProposal(p *proposal, batch []*rangelog.Entry, lead time.Duration) (*rangelog.Entry, error) {
	e, request, records := v.replica.engine, p.request, v.getLatestRecords(p, batch)
	decodingWork, isPlain, err := v.decompressLoggedRecords(records)
	if !isPlain {
		return nil, err
	}
	position := v.getNextPosition(batch)
	now, when := v.applySeals(p, records, e.scheduleWrite(v.leader, p, lead))
	outcome, when := e.evaluateScheduled(request, records, now, when, position.Index)
	p.hasDeniedWrite = outcome.HasDeniedWrite
	v.refuseLateRenewal(p, records, now, &outcome, &when)
	e.refuseForeignKeys(request, &outcome, &when)
	v.limitGrowth(request, records, &outcome, &when)
	compressionCost, hasSkippedValue := v.compressWrites(p, outcome.Writes, position.Index+uint64(outcome.History.ReservedCount))
	p.evaluationWork = decodingWork + outcome.Work + compressionCost
	if !hasSkippedValue {
		v.limitCompressedGrowth(p, records, &outcome, &when)
	}
	v.limitSpace(p, &outcome, &when)
	position.Index += uint64(outcome.History.ReservedCount)
	if len(outcome.Writes) > 0 {
		v.recordArrival(p)
		v.recordReplacedExpirations(p, records, now)
	}
	v.leader.lastVisibleAt = max(v.leader.lastVisibleAt, when.VisibleAt)
	return rangelog.DecodeEntry(position, v.encodeEntry(p, when, outcome))
}
