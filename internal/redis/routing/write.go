package routing

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// The delay before a refused write is sent again is about its age, within these bounds. That of a bulk write is the first,
// because the nodes pace it.
const (
	minWriteRetryDelay = 100 * time.Millisecond
	maxWriteRetryDelay = time.Second
)

// ResendRule says what follows an attempt with an unknown outcome.
type ResendRule uint8

const (
	// ResendNever ends the write with ErrUncertain.
	ResendNever ResendRule = iota
	// ResendOnce is for commands under ONCE whose ID keys outlast Write.Deadline. At most one attempt takes effect. The write
	// ends after the deadline of every attempt, because a later write may delete an ID key.
	ResendOnce
	// ResendIdempotent is for commands that may take effect several times. The write ends after the deadline of every attempt.
	ResendIdempotent
	// ResendRecorded is for a write whose whole outcome is in one record that nothing deletes early, as under CLIENT CALL.
	// At most one attempt takes effect, and the record stops the others.
	ResendRecorded
)

func (r ResendRule) isDeduplicated() bool { return r == ResendOnce || r == ResendRecorded }

// Encoding describes the commands of an attempt: one command, or MULTI, other commands and EXEC.
type Encoding struct {
	CommandCount int
	ResendRule   ResendRule
}

// Operation is the caller's side of a Write. Its methods are called one at a time. mayHaveRun is set if an earlier attempt
// has an unknown outcome.
type Operation interface {
	// AppendAttempt appends the commands of the next attempt. It must not call the Writer.
	AppendAttempt(buffer []byte, mayHaveRun bool) ([]byte, Encoding)
	// HandleReply gets each reply that is neither a transient refusal nor uncertain. That of a transaction is the reply to
	// EXEC, or the error that aborted it. Unless it returns true, another attempt follows.
	HandleReply(reply []byte, mayHaveRun bool) (isAccepted bool)
	// Finish is the last call. From then on, no attempt can take effect after a write that starts later, at any client.
	// err is nil after an accepted reply, and otherwise wraps ErrRefused or ErrUncertain.
	Finish(err error)
}

// Write is one command or transaction. It has no order with the writes that start before its Finish.
type Write struct {
	Identity Identity
	Slot     Slot
	// Deadline is the time from which no leader accepts the write. With the zero value, attempts continue until StopWrite.
	Deadline  time.Time
	Operation Operation
	// RenewalStart, unless it is zero, is the time from which the nodes protect the write's renewals.
	RenewalStart time.Time
	// IsUrgent gives the write a link that carries no ordinary ones, and exempts it from the retry budget.
	IsUrgent bool
	// HasNoEffect is for a command that changes only the state of its connection. It leaves a node that is down, and is never uncertain.
	HasNoEffect bool
	// Reservation, if not nil, carries the only attempt.
	Reservation *Reservation

	// The mutex of the Writer guards the other fields.
	attempt    *writeAttempt // The one that is queued or awaits its reply, or nil.
	timer      *time.Timer
	triedNodes []*Node
	startedAt  instant
	// abandonedUntil is the latest deadline of an attempt that was sent, is not awaited, and could still take effect.
	retryAt, abandonedUntil instant
	// stopCause, once set, prevents further attempts.
	stopCause, lastFailure         error
	mayHaveRun                     bool
	awaitsRetryToken, hasUsedToken bool
	// isDeduplicated is set if the last attempt relies on a record or ID keys.
	isDeduplicated bool
	state          writeState
}

type writeState uint8

const (
	writeUnanswered writeState = iota
	writeInHandler             // Operation.HandleReply is running.
	writeAnswered
	writeFinished
)

// writeAttempt is a Write at one node. It is abandoned once it differs from write.attempt.
type writeAttempt struct {
	write *Write
	// The other fields are zero until it is sent. A CLIENT DEADLINE and a CLIENT START may precede it, in that order.
	Encoding
	sentAt, deadline              instant
	followsDeadline, followsStart bool
}

func (a *writeAttempt) isAwaited() bool { return a.write.attempt == a }

// advanceWrite takes the step that is due, and sets the timer for the next one.
func (w *Writer) advanceWrite(write *Write, now instant) {
	if write.state == writeInHandler || write.state == writeFinished {
		return
	}
	deadline := write.getDeadline()
	if now >= deadline && write.stopCause == nil {
		write.stopCause = context.DeadlineExceeded
	}
	if a := write.attempt; a != nil && write.stopCause != nil && now >= a.deadline {
		write.abandonAttempt(write.lastFailure)
	}
	isRunning := write.state == writeUnanswered && write.stopCause == nil
	switch {
	case write.attempt != nil && !isRunning:
		w.setTimer(write, write.attempt.deadline-now)
	case write.attempt != nil:
	case isRunning && now < write.retryAt:
		w.setTimer(write, min(write.retryAt, deadline)-now)
	case isRunning:
		if !write.Deadline.IsZero() {
			w.setTimer(write, deadline-now)
		}
		if w.admitAttempt(write, now) {
			w.queueAttempt(write, now)
		}
	case now < write.abandonedUntil:
		w.setTimer(write, write.abandonedUntil-now)
	default:
		w.finishWrite(write)
	}
}

func (write *Write) getDeadline() instant {
	if write.Deadline.IsZero() {
		return math.MaxInt64
	}
	return write.Deadline.Sub(clockOrigin)
}

func (w *Writer) setTimer(write *Write, delay time.Duration) {
	if write.timer != nil {
		write.timer.Reset(delay)
		return
	}
	write.timer = time.AfterFunc(delay, func() {
		w.acquireMutexFor(write)
		defer w.releaseMutex()
		w.advanceWrite(write, readClock())
	})
}

// abandonAttempt stops waiting for the current attempt.
func (write *Write) abandonAttempt(cause error) {
	a := write.attempt
	write.attempt, write.lastFailure = nil, selectFailure(write.lastFailure, cause)
	if a.sentAt != 0 && !write.HasNoEffect {
		write.lastFailure = cause // It explains the uncertainty.
		write.mayHaveRun, write.abandonedUntil = true, max(write.abandonedUntil, a.deadline)
	}
	if a.sentAt != 0 && a.ResendRule == ResendNever || write.Reservation != nil || IsRejection(cause) {
		write.stopAttempts(cause)
	}
}

func (write *Write) stopAttempts(cause error) {
	if write.stopCause == nil {
		write.stopCause = cause
	}
}

func (write *Write) postponeRetry(now instant) {
	delay := minWriteRetryDelay
	if !write.Identity.IsLowPriority {
		delay = min(max(now-write.startedAt, delay), maxWriteRetryDelay)
	}
	write.retryAt, write.triedNodes = now+delay/2+rand.N(delay/2), write.triedNodes[:0]
}

// handleReply releases the mutex while the Operation runs.
func (w *Writer) handleReply(a *writeAttempt, source *Node, reply []byte) {
	write, outcome := a.write, protocol.ClassifyReply(reply)
	write.attempt = nil
	if w.router.options.ReachesAllKeyspaces && bytes.HasPrefix(reply, []byte("-WRONGSITE ")) {
		outcome = protocol.Unavailable // The site has left the keyspace since its last probe.
	}
	if a.ResendRule.isDeduplicated() && write.mayHaveRun && !outcome.IsTransient() {
		// An error may come from before the ID key or the record was read. It then says nothing of the earlier attempt.
		if failure := findError(a.Encoding, reply); failure != nil {
			reply, outcome = failure, protocol.Uncertain
			if protocol.ClassifyReply(failure) != protocol.Uncertain || string(failure) == protocol.ReplyNotRetained {
				a.ResendRule = ResendNever
			}
		}
	}
	if outcome == protocol.Uncertain || outcome.IsTransient() {
		// A node sends UNCERTAIN only after the deadline of each copy of the write, so there is none to wait for.
		write.lastFailure, write.mayHaveRun = source.describeFailure(decodeError(reply)), write.mayHaveRun || outcome == protocol.Uncertain
		if outcome == protocol.Uncertain && a.ResendRule == ResendNever || write.Reservation != nil || string(reply) == protocol.ReplyLateRenewal {
			write.stopAttempts(write.lastFailure)
		} else if outcome != protocol.Unavailable {
			w.recordRefusal(a, readClock())
			write.postponeRetry(readClock())
		}
	} else {
		write.state = writeInHandler
		mayHaveRun := write.mayHaveRun
		w.releaseMutex()
		isAccepted := write.Operation.HandleReply(reply, mayHaveRun)
		w.mutex.Lock()
		if write.state, write.retryAt, write.triedNodes = writeUnanswered, 0, write.triedNodes[:0]; isAccepted {
			write.state = writeAnswered
			w.recordSuccess(a, readClock())
		}
		if isAccepted && a.ResendRule == ResendRecorded {
			write.abandonedUntil = 0
		}
	}
	w.advanceWrite(write, readClock())
}

// findError returns reply if it is an error, or else the first error among the replies of a transaction, or nil. A
// deduplication record covers the failed commands too.
func findError(encoding Encoding, reply []byte) []byte {
	candidates := [][]byte{reply}
	if encoding.CommandCount > 1 && encoding.ResendRule != ResendRecorded && protocol.Kind(reply[0]) == protocol.KindArray {
		candidates = protocol.SplitArrayReply(reply)
	}
	if index := slices.IndexFunc(candidates, protocol.IsErrorReply); index >= 0 {
		return candidates[index]
	}
	return nil
}

func (w *Writer) finishWrite(write *Write) {
	var err error
	switch {
	case write.state == writeAnswered:
	case write.mayHaveRun:
		err = describeOutcome(ErrUncertain, write.stopCause, write.lastFailure)
	default:
		err = describeOutcome(ErrRefused, write.stopCause, write.lastFailure)
	}
	if write.state = writeFinished; write.timer != nil {
		write.timer.Stop()
	}
	delete(w.writes, write)
	w.addSlotWrites(write.Slot, -1, readClock())
	w.finishedWrites = append(w.finishedWrites, finishedWrite{write.Operation, err})
}
