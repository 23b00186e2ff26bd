package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

const (
	// delayPerRefusedCall limits callers that repeat their calls at once to about 100,000 refusals a second, however many they are.
	delayPerRefusedCall = 10 * time.Microsecond
	// maxRefusalDelay bounds the goroutines that wait if the calls keep arriving faster than that.
	maxRefusalDelay = 200 * time.Millisecond
)

// refusalDelay blocks the calls that the client itself has refused in an overload. A loop of such calls would otherwise never
// block, and take the CPU time of the goroutines that receive replies.
type refusalDelay struct{ waitingCount atomic.Int64 }

// delayIfExcess takes the error of a call, which may be nil.
func (d *refusalDelay) delayIfExcess(ctx context.Context, err error) {
	if errors.Is(err, routing.ErrReadBacklog) || errors.Is(err, routing.ErrWriteBacklog) {
		defer d.waitingCount.Add(-1)
		_ = retry.Sleep(ctx, min(time.Duration(d.waitingCount.Add(1))*delayPerRefusedCall, maxRefusalDelay)) // The call keeps err.
	}
}
