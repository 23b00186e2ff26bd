package changestream

import (
	"errors"
	"fmt"
	"time"
)

// ErrInexactTime means that a write may have begun before or after the time of a cut.
var ErrInexactTime = errors.New("a leader accepts writes without knowing the time; check the voters and their clocks with leasekv status")

// inexactTimeSeries has the arrival of the first and the last of the changes with inexact times that came in close succession.
type inexactTimeSeries struct{ firstAt, lastAt time.Time }

// replaceInexactChanges takes each range that has a change with an inexact time away from request, and requires a snapshot
// of it, whose time certainly follows that change. No cut completes while such changes keep arriving, so that is an error.
func (r *reader) replaceInexactChanges(request *nodeRequest, frame *Frame, now time.Time) error {
	if !r.options.AcceptsSnapshots || !r.options.IncludesDeadlines {
		return nil
	}
	series, timeout := &r.inexactTimes, r.client.options.UnavailableTimeout
	for index := range frame.Changes {
		change := &frame.Changes[index]
		state := &r.ranges[change.Range]
		if !change.IsTimeInexact || state.owner != request {
			continue
		}
		state.owner, state.needsSnapshot = nil, true
		if now.Sub(series.lastAt) > timeout/4 {
			series.firstAt = now
		}
		if series.lastAt = now; now.Sub(series.firstAt) > timeout {
			return fmt.Errorf("no cut was possible for %v: range %d: %w", timeout, change.Range, ErrInexactTime)
		}
	}
	return nil
}
