package routing

import (
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// A refusal costs a node much of what a write does. So repeating every refused write would multiply an overload, and keep it
// up after its cause has ended. Each round of retries takes a token, or waits for one until the write's deadline. While
// writes of a slot wait, its new writes do too, so the excess of a lasting overload stays in the client (journal/retry-budget.md).
const (
	maxRetryTokenCount   = 5000
	retryTokensPerSecond = 500
	// The success of an attempt also returns its own token. So the attempts in progress double with each round while all
	// succeed, and stop growing when a sixth are refused.
	tokensPerSuccess, tokensPerRefusal = 1, 4
	// The writes of a slot beyond maxFreeWriteCount need a token too. A node that a sudden load has stalled sends no refusal.
	maxFreeWriteCount = 1024
	// maxAttemptDelay is the longest wait in a node's queue. A later reply is due to an outage, which a retry may outlast.
	maxAttemptDelay = 1500 * time.Millisecond
	// attemptDelayDecayDivisor is the ratio of the elapsed time to the decrease of attemptDelay.
	attemptDelayDecayDivisor = 4
)

var errNoRetryToken = protocol.Error("TRYAGAIN the client has not sent the write, because the nodes refuse or delay other writes of its slot")

// retryBudget is that of one keyspace. The mutex of the Writer guards it.
type retryBudget struct {
	// usedTokenCount is what the bucket lacks. Refusals can raise it above maxRetryTokenCount until the next refill.
	usedTokenCount float64
	refilledAt     instant
	// attemptDelay is the recent maximum for the attempts that took a token, at most maxAttemptDelay. A first attempt's delay
	// may be that of an outage which has ended.
	attemptDelay time.Duration
	// The slots of waitingWrites take turns, so that a hot key delays only its own retries. Within a slot the newest write is
	// first, because an attempt just before its deadline is likely to end as uncertain.
	waitingWrites map[Slot][]*Write
	waitingSlots  []Slot
}

func (w *Writer) getRetryBudget(write *Write) *retryBudget {
	budget := w.retryBudgets[write.Slot.GetKeyspace()]
	if budget == nil {
		budget = &retryBudget{refilledAt: readClock(), waitingWrites: make(map[Slot][]*Write)}
		w.retryBudgets[write.Slot.GetKeyspace()] = budget
	}
	return budget
}

func (b *retryBudget) addTokens(count float64) {
	b.usedTokenCount = max(b.usedTokenCount-count, 0)
}

func (b *retryBudget) hasToken() bool { return b.usedTokenCount+1 <= maxRetryTokenCount }

// hasRetryBudget is false for urgent writes, for which the nodes reserve a rate, for bulk writes, which they pace, and for
// a write that is never repeated.
func (write *Write) hasRetryBudget() bool {
	return !write.IsUrgent && !write.Identity.IsHighPriority && !write.Identity.IsLowPriority && write.Reservation == nil
}

// admitAttempt reports whether the next attempt of write may start. Otherwise a token will call advanceWrite.
func (w *Writer) admitAttempt(write *Write, now instant) bool {
	if !write.hasRetryBudget() {
		return true
	}
	b := w.getRetryBudget(write)
	if write.retryAt == 0 && (write.hasUsedToken || len(write.triedNodes) > 0 || len(b.waitingWrites[write.Slot]) == 0 && w.slotWriteCounts[write.Slot] <= maxFreeWriteCount) {
		return true
	}
	if write.awaitsRetryToken || write.lastFailure != nil && !b.isWorthToken(write, now) {
		return false
	}
	if len(b.waitingSlots) == 0 && b.hasToken() {
		b.chargeRetry(write)
		return true
	}
	if write.lastFailure == nil {
		write.lastFailure = errNoRetryToken
	}
	if len(b.waitingWrites[write.Slot]) == 0 {
		b.waitingSlots = append(b.waitingSlots, write.Slot)
	}
	write.awaitsRetryToken, b.waitingWrites[write.Slot] = true, append(b.waitingWrites[write.Slot], write)
	return false
}

// isWorthToken is false if an attempt would probably be unanswered at the deadline, and so make a refused write uncertain.
// The first half of a write's timeout is exempt: attemptDelay may be that of an outage that has ended.
func (b *retryBudget) isWorthToken(write *Write, now instant) bool {
	return write.stopCause == nil && (write.mayHaveRun || write.getDeadline()-now > min(2*b.attemptDelay, now-write.startedAt))
}

func (b *retryBudget) chargeRetry(write *Write) {
	b.usedTokenCount++
	write.retryAt, write.awaitsRetryToken, write.hasUsedToken = 0, false, true
}

var errLateReply = protocol.Error("TRYAGAIN the client has not sent the write, because the node's reply would probably follow its deadline")

// permitBeforeDeadline reports whether the awaited attempt of write may be sent on l. Otherwise it counts as refused: its
// reply would follow those that l awaits, and an attempt that is unanswered at the deadline makes the write uncertain.
func (l *writeLink) permitBeforeDeadline(write *Write, now instant) bool {
	if len(l.inFlight) == 0 || !write.hasRetryBudget() || write.mayHaveRun {
		return true
	}
	// A shorter delay may be the latency of another range. A write that has itself queued needs a margin for a growing delay.
	if delay := now - l.inFlight[0].sentAt; delay <= maxAttemptDelay || write.getDeadline()-now > delay+min(delay, now-write.startedAt) {
		return true
	}
	write.abandonAttempt(errLateReply)
	write.postponeRetry(now)
	l.writer.advanceWrite(write, now)
	return false
}

// recordRefusal follows a reply that shows an overload.
func (w *Writer) recordRefusal(a *writeAttempt, now instant) {
	if write := a.write; write.hasRetryBudget() {
		b := w.getRetryBudget(write)
		b.addTokens(-tokensPerRefusal)
		b.recordDelay(a, now)
	}
}

func (b *retryBudget) recordDelay(a *writeAttempt, now instant) {
	if a.write.hasUsedToken {
		b.attemptDelay = max(b.attemptDelay, min(now-a.sentAt, maxAttemptDelay))
	}
}

// recordSuccess follows an accepted reply.
func (w *Writer) recordSuccess(a *writeAttempt, now instant) {
	write := a.write
	if s := w.getSlotLoad(write.Slot); s != nil {
		s.successCount++
	}
	if b := w.retryBudgets[write.Slot.GetKeyspace()]; b != nil && b.usedTokenCount > 0 {
		b.recordDelay(a, now)
		count := float64(tokensPerSuccess)
		if write.hasUsedToken {
			count++
		}
		b.addTokens(count)
		w.startWaitingRetries(b, now)
	}
}

func (w *Writer) startWaitingRetries(b *retryBudget, now instant) {
	for len(b.waitingSlots) > 0 && b.hasToken() {
		slot := b.waitingSlots[0]
		writes := b.waitingWrites[slot]
		newest := writes[len(writes)-1]
		writes[len(writes)-1], b.waitingSlots = nil, b.waitingSlots[1:]
		b.setWaitingWrites(slot, writes[:len(writes)-1])
		if b.isWorthToken(newest, now) {
			b.chargeRetry(newest)
			w.advanceWrite(newest, now)
		}
	}
}

// setWaitingWrites takes a slot that is not in waitingSlots. It drops the oldest writes as far as they have stopped.
func (b *retryBudget) setWaitingWrites(slot Slot, writes []*Write) {
	for len(writes) > 0 && writes[0].stopCause != nil {
		writes[0], writes = nil, writes[1:]
	}
	if len(writes) == 0 {
		delete(b.waitingWrites, slot)
	} else {
		b.waitingWrites[slot], b.waitingSlots = writes, append(b.waitingSlots, slot)
	}
}

// maintainRetryBudgets runs periodically. It spends the tokens of the elapsed time at once, so refusals cannot take them.
func (w *Writer) maintainRetryBudgets(now instant) {
	for _, b := range w.retryBudgets {
		slots := b.waitingSlots
		b.waitingSlots = nil
		for _, slot := range slots {
			b.setWaitingWrites(slot, b.waitingWrites[slot])
		}
		b.usedTokenCount = min(b.usedTokenCount, maxRetryTokenCount)
		b.addTokens(retryTokensPerSecond * (now - b.refilledAt).Seconds())
		b.attemptDelay = max(b.attemptDelay-(now-b.refilledAt)/attemptDelayDecayDivisor, 0)
		b.refilledAt = now
		w.startWaitingRetries(b, now)
	}
}
