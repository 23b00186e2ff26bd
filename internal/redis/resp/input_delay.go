package resp

import (
	"sync/atomic"
	"time"
)

// A wait is a transfer if it brings minTransferSize bytes in replies above maxErrorReplySize.
const (
	minTransferSize   = 256 << 10
	maxErrorReplySize = 256
)

// InputDelay sums the long waits for the cluster behind which a connection's input has been queued. They count toward
// the timeout of its writes, because a client's timeout may cover its whole pipeline. Short waits, transfers and the
// backpressure of a bulk load do not count: a healthy pipeline can have any number of them.
type InputDelay struct {
	total       time.Duration
	lastWaitEnd time.Time
	// These cover the time since the last StartInput or FinishWait.
	isExempt  atomic.Bool
	replySize atomic.Int64
}

// GetTotal returns the time to subtract from the timeout of a write that starts now.
func (d *InputDelay) GetTotal() time.Duration { return d.total }

// StartInput follows a read of the socket. mayBeBacklog is false if the input begins a new pipeline.
func (d *InputDelay) StartInput(mayBeBacklog bool) {
	if d.total > 0 && (!mayBeBacklog || time.Since(d.lastWaitEnd) > backlogPeriod) {
		d.total = 0
	}
	d.takeExemption()
}

// ExemptWait precedes a wait of a bulk load.
func (d *InputDelay) ExemptWait() { d.isExempt.Store(true) }

// FinishWait follows a wait that postpones the timeout of the later commands by duration.
func (d *InputDelay) FinishWait(duration, answerTimeout time.Duration) {
	// One shorter wait fits between answerTimeout and the client's timeout, which is a quarter longer.
	if d.takeExemption() || duration <= answerTimeout/5 {
		return
	}
	if d.lastWaitEnd = time.Now(); duration > answerTimeout/2 {
		d.total += duration
	} else {
		d.total = max(d.total, duration) // At a distant site, every healthy write can take this long.
	}
}

func (d *InputDelay) takeExemption() bool {
	isExempt := d.isExempt.Swap(false)
	return d.replySize.Swap(0) >= minTransferSize || isExempt
}

// RecordReply follows the arrival of a reply of size bytes. It is safe for concurrent use.
func (d *InputDelay) RecordReply(size int) {
	if size > maxErrorReplySize {
		d.replySize.Add(int64(size))
	}
}

// RecordSend follows a write to the client's socket, which blocks if the client reads slowly. It is safe for concurrent use.
func (d *InputDelay) RecordSend(startedAt time.Time) {
	if time.Since(startedAt) > backlogPeriod {
		d.isExempt.Store(true)
	}
}

// waitBeforeInput waits until condition holds under the mutex. It returns the duration, which is zero only without a wait.
func (p *pipeline) waitBeforeInput(condition func() bool) time.Duration {
	var startedAt time.Time
	if !p.waitUntil(func() bool {
		isMet := condition()
		if !isMet && startedAt.IsZero() {
			startedAt = time.Now()
			if p.mayExtendWrite(p.clientDeadline) || p.head != nil && !p.head.retryDeadline.IsZero() {
				p.inputDelay.ExemptWait()
			}
		}
		return isMet
	}) {
		return 0
	}
	return max(time.Since(startedAt), 1)
}

// restartTimeout makes the commands behind a wait of duration count as unread.
func (c *connection) restartTimeout(duration time.Duration) {
	c.receivedAt = time.Time{}
	c.pipeline.inputDelay.FinishWait(duration, c.server.options.AnswerTimeout)
}
