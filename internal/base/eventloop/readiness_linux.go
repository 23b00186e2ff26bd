package eventloop

import (
	"net"
	"os"
	"sync/atomic"
	"time"
)

// readiness lets one goroutine wait for one direction of a socket.
type readiness struct {
	// changes has an element if the socket or the deadline may have changed since the last wait.
	changes chan struct{}
	// deadline is a result of getTime, or zero without a deadline.
	deadline atomic.Int64
	isClosed atomic.Bool
}

func (r *readiness) signalChange() {
	select {
	case r.changes <- struct{}{}:
	default:
	}
}

func (r *readiness) setDeadline(deadline time.Time) error {
	if r.isClosed.Load() {
		return net.ErrClosed
	}
	if deadline.IsZero() {
		r.deadline.Store(0)
	} else {
		r.deadline.Store(int64(max(deadline.Sub(processStartTime), 1)))
	}
	r.signalChange()
	return nil
}

// checkDeadline also fails for a closed socket.
func (r *readiness) checkDeadline() error {
	if r.isClosed.Load() {
		return net.ErrClosed
	}
	if deadline := time.Duration(r.deadline.Load()); deadline != 0 && getTime() >= deadline {
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (r *readiness) waitForChange() {
	var expiry <-chan time.Time
	if deadline := time.Duration(r.deadline.Load()); deadline != 0 {
		expiry = time.After(deadline - getTime())
	}
	select {
	case <-r.changes:
	case <-expiry:
	}
}
