package policy

import (
	"math"
	"time"
)

// Override replaces decisions by arbitrary ones, so that a simulation can show that no safety rule depends on them.
// It returns a number in [0, 1) and true to replace the next decision. A nil Override replaces none.
type Override func() (random float64, isReplaced bool)

// ApplyToChoice returns choice, or an arbitrary one.
func (o Override) ApplyToChoice(choice bool) bool {
	if o != nil {
		if random, isReplaced := o(); isReplaced {
			return random < 0.5
		}
	}
	return choice
}

// ApplyToDuration returns duration, or an arbitrary one between a thousandth of limit and limit.
func (o Override) ApplyToDuration(duration, limit time.Duration) time.Duration {
	if o != nil {
		if random, isReplaced := o(); isReplaced {
			return time.Duration(float64(limit) * math.Pow(1000, -random))
		}
	}
	return duration
}
