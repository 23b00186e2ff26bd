package routing

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// A node takes minDialCount concurrent dials, and one more for each handshakeCPUTime that a dial spends in round trips.
	// More would take its CPU from the requests that free the existing links.
	minDialCount, maxDialCount = 2, 256
	dialRoundTripCount         = 4
	// dialBudgetSize is divided among the concurrent dials.
	dialBudgetSize = maxDialCount * maxDialCount
	// maxReplyAge is the age up to which a node's last reply shows that it runs.
	maxReplyAge = probeInterval + defaultProbeTimeout
)

// dialBudget limits the dials of the links whose number follows the load: those of watched transactions and of a proxy's sessions.
type dialBudget struct {
	once      sync.Once
	semaphore *semaphore.Weighted
}

// AcquireDialSlot waits until another dial to n may start. Waiting callers take turns. The caller calls release after the
// handshake. A free slot is taken even if ctx has ended.
func (n *Node) AcquireDialSlot(ctx context.Context) (release func(), err error) {
	budget := &n.dials
	budget.once.Do(func() { budget.semaphore = semaphore.NewWeighted(dialBudgetSize) })
	weight := dialBudgetSize / min(minDialCount+int64(dialRoundTripCount*n.site.getRoundTrip()/handshakeCPUTime), maxDialCount)
	if !budget.semaphore.TryAcquire(weight) {
		if err := budget.semaphore.Acquire(ctx, weight); err != nil {
			return nil, slowDialError{fmt.Errorf("wait for earlier dials: %w", context.Cause(ctx))}
		}
	}
	return func() { budget.semaphore.Release(weight) }, nil
}

// CancelWhenDown returns a context for the wait for a dial slot and for the dial. It ends once delay has passed and n is down.
// Otherwise each dial to a paused node would wait for the timeouts of all earlier ones, and leave no time for another node.
func (n *Node) CancelWhenDown(parent context.Context, delay time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(delay, func() {
		for ctx.Err() == nil && !n.IsDown() {
			time.Sleep(linkCheckInterval)
		}
		cancel(ErrNodeDown)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// slowDialError is a dial that has run out of time. A node that is busy with other handshakes causes that too.
type slowDialError struct{ error }

func (e slowDialError) Unwrap() error { return e.error }

// classifyDialError takes the context of the dial that has failed with err.
func classifyDialError(ctx context.Context, err error) error {
	if networkError, isFound := errors.AsType[net.Error](err); ctx.Err() != nil || isFound && networkError.Timeout() {
		return slowDialError{err}
	}
	return err
}

// isDisproved reports whether cause is only a slow dial, to a node that answers on other connections.
func (n *Node) isDisproved(cause error) bool {
	_, isSlowDial := errors.AsType[slowDialError](cause)
	lastReplyAt := instant(n.lastReplyAt.Load())
	return isSlowDial && lastReplyAt != 0 && readClock()-lastReplyAt < maxReplyAge+2*n.site.getRoundTrip()
}
