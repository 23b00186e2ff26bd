// Package retry sleeps and polls until a context ends.
package retry

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	minPollInterval = 20 * time.Millisecond
	maxPollInterval = 250 * time.Millisecond
)

// Sleep returns nil after duration, or the cause of ctx if that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(duration):
		return nil
	}
}

// WaitUntil polls check, at growing intervals, until it returns nil. If ctx ends first, the error has the cause and the
// last failure.
func WaitUntil(ctx context.Context, check func() error) error {
	var lastErr error
	for interval := minPollInterval; ; interval = min(interval*3/2, maxPollInterval) {
		err := check()
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil { // The error of a check that ctx interrupted only repeats the cause.
			lastErr = err
		}
		if cause := Sleep(ctx, interval); errors.Is(lastErr, cause) {
			return lastErr
		} else if cause != nil {
			return fmt.Errorf("%w: %w", lastErr, cause)
		}
	}
}
