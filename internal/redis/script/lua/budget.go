package lua

import (
	"fmt"
	"math"
)

// A step is the cost of one node of the syntax tree. The other costs are relative to it; BenchmarkUnboundedScripts
// in the parent package checks their proportions.
const (
	// MaxStepCount is the budget of one run.
	MaxStepCount = 200_000
	// BytesPerStep is the amount of memory that a step allocates, copies, hashes or compares.
	BytesPerStep = 32

	scannedBytesPerStep = 4   // For a loop over single bytes.
	callStepCount       = 2   // For each call.
	objectStepCount     = 8   // For each table or closure.
	entryStepCount      = 8   // For each new key outside a table's array.
	elementStepCount    = 3   // For each new element of an array.
	stringStepCount     = 3   // For each new string.
	errorStepCount      = 100 // For each raised error.
	goFrameStepCount    = 16  // For each frame by which the Go stack grows.

	maxCallDepth   = 1000
	maxResultCount = 8000 // As in Lua 5.1.
)

// ChargeSteps ends the run if fewer than stepCount steps are left.
func (s *State) ChargeSteps(stepCount int) {
	s.remainingStepCount -= stepCount
	if s.remainingStepCount < 0 {
		s.startNextSlice()
	}
}

// sliceStepCount is the part of the budget between two calls of State.Pause. It takes about 0.2 ms.
const sliceStepCount = 16 << 10

func (s *State) startNextSlice() {
	stepCount := s.remainingStepCount + s.laterStepCount
	if stepCount < 0 {
		panic(errStepLimit)
	}
	if s.setBudget(stepCount); s.Pause != nil {
		s.Pause()
	}
}

func (s *State) setBudget(stepCount int) {
	s.remainingStepCount = min(stepCount, sliceStepCount)
	s.laterStepCount = stepCount - s.remainingStepCount
}

// ChargeBytes pays for allocating, copying, hashing or comparing size bytes.
func (s *State) ChargeBytes(size int) { s.ChargeSteps(size / BytesPerStep) }

// ChargeScan pays for a loop over size single bytes.
func (s *State) ChargeScan(size int) { s.ChargeSteps(1 + size/scannedBytesPerStep) }

// ChargeNesting pays for one level of a Builtin's recursion: a deep one grows the Go stack, which an error must unwind.
func (s *State) ChargeNesting(depth int) { s.ChargeSteps(min(depth, 2*goFrameStepCount)) }

// AppendString appends text to buffer, and pays for the copy and for the growth of buffer.
func (s *State) AppendString(buffer []byte, text string) []byte {
	s.ChargeSteps(1 + len(text)/BytesPerStep)
	if len(buffer)+len(text) > cap(buffer) {
		s.ChargeSteps(stringStepCount + len(buffer)/BytesPerStep)
	}
	return append(buffer, text...)
}

// chargeExponent pays for multiprecision arithmetic on number, whose cost grows with the binary exponent.
func (s *State) chargeExponent(number float64) {
	_, exponent := math.Frexp(number)
	s.ChargeSteps(16 + 3*max(exponent, -exponent))
}

// limitError ends a run. Unlike a raisedError, no script can catch it.
type limitError string

var (
	errStepLimit = limitError(fmt.Sprintf("script exceeded the limit of %d steps, which count instructions, memory and commands", MaxStepCount))
	errCallDepth = limitError(fmt.Sprintf("stack overflow: script exceeded the limit of %d nested calls", maxCallDepth))
)
