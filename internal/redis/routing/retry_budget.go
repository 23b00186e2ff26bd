package routing

// Refused writes that were all repeated would multiply an overload, and keep it up after its cause has ended. So each round
// of retries takes a token, or waits for one until the write's deadline (journal/retry-budget.md).
const (
	maxRetryTokenCount   = 6000
	retryTokensPerSecond = 200
	// Tokens accumulate only while over about 85% of the attempts succeed. A backlog then drains at a rate that grows with
	// each round, because the success of a retry also returns its token.
	tokensPerSuccess, tokensPerRefusal = 0.5, 2
)

// retryBudget is that of one keyspace. The mutex of the Writer guards it.
type retryBudget struct {
	// usedTokenCount is what the bucket lacks.
	usedTokenCount float64
	refilledAt     instant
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
	b.usedTokenCount = min(max(b.usedTokenCount-count, 0), maxRetryTokenCount)
}

func (b *retryBudget) hasToken() bool { return b.usedTokenCount+1 <= maxRetryTokenCount }

// admitRetry reports whether the next attempt of write may start. Otherwise a token will call advanceWrite. The nodes reserve
// a rate for urgent writes, and pace bulk writes.
func (w *Writer) admitRetry(write *Write, now instant) bool {
	if write.retryAt == 0 || write.IsUrgent || write.Identity.IsHighPriority || write.Identity.IsLowPriority {
		return true
	}
	if write.awaitsRetryToken || !write.canRetry(now) {
		return false
	}
	b := w.getRetryBudget(write)
	if b.addTokens(-tokensPerRefusal); len(b.waitingSlots) == 0 && b.hasToken() {
		b.chargeRetry(write)
		return true
	}
	if len(b.waitingWrites[write.Slot]) == 0 {
		b.waitingSlots = append(b.waitingSlots, write.Slot)
	}
	write.awaitsRetryToken, b.waitingWrites[write.Slot] = true, append(b.waitingWrites[write.Slot], write)
	return false
}

// canRetry is false if an attempt would probably be unanswered at the deadline, and so make a refused write uncertain.
func (write *Write) canRetry(now instant) bool {
	return write.stopCause == nil && (write.mayHaveRun || now+2*write.refusalDelay < write.getDeadline())
}

func (b *retryBudget) chargeRetry(write *Write) {
	b.usedTokenCount++
	write.retryAt, write.awaitsRetryToken, write.isRetried = 0, false, true
}

// recordSuccess follows an accepted reply.
func (w *Writer) recordSuccess(write *Write, now instant) {
	if b := w.retryBudgets[write.Slot.GetKeyspace()]; b != nil && b.usedTokenCount > 0 {
		count := tokensPerSuccess
		if write.isRetried {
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
		if newest.canRetry(now) {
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
		b.addTokens(retryTokensPerSecond * (now - b.refilledAt).Seconds())
		b.refilledAt = now
		w.startWaitingRetries(b, now)
	}
}
