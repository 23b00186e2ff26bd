package clock

import "time"

// BoundValidity is the period for which each result of a BoundSource is valid.
const BoundValidity = time.Second

// BoundSource bounds the error of the system's wall clock.
type BoundSource interface {
	// GetErrorBound returns the largest difference between the wall clock and the true time during the next
	// BoundValidity, or false if it is unknown. It is called up to once per millisecond and must not block.
	GetErrorBound() (bound time.Duration, isKnown bool)
}

// StatedBound is an error bound that the operator guarantees, for instance for a clock disciplined by PTP.
type StatedBound time.Duration

// GetErrorBound implements BoundSource. A negative bound is unknown.
func (b StatedBound) GetErrorBound() (time.Duration, bool) { return time.Duration(b), b >= 0 }

// measuredSource is a BoundSource that compares the wall clock with a reference, so it can bound the clock's error
// again after a step.
type measuredSource interface {
	BoundSource
	// recordStep makes hasMeasuredStep false until the source has measured the clock as it is now. Neither may block.
	recordStep()
	hasMeasuredStep() bool
}
