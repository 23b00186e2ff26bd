// Package readsample samples the keys that a node reads, from which the leaders learn the hot ones.
package readsample

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/leasekv/leasekv/internal/base/clock"
)

const (
	// maxSampleCount is the number of samples between two calls of TakeSamples after which the sampling rate halves.
	maxSampleCount = 128
	// goldenRatio is 2^64 divided by the golden ratio. Its multiples are evenly distributed.
	goldenRatio = 0x9e3779b97f4a7c15
)

// Sampler selects a bounded number of the keys that a node reads, at any read rate. It is safe for concurrent use,
// and its zero value is ready.
type Sampler[S any] struct {
	// shift is the binary logarithm of the number of reads for each sample.
	shift   atomic.Int32
	mutex   sync.Mutex
	samples []S
}

// GetWeight returns the number of reads for which the key at keyIndex of a read at now stands, or zero if it is not
// sampled. It writes no memory: the nanoseconds of now replace a random number.
func (s *Sampler[S]) GetWeight(now clock.Instant, keyIndex int) uint64 {
	shift := s.shift.Load()
	if bits.LeadingZeros64((uint64(now)+uint64(keyIndex))*goldenRatio) < int(shift) {
		return 0
	}
	return 1 << shift
}

// AddSample adds the sample of a key that has a weight.
func (s *Sampler[S]) AddSample(sample S) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.samples = append(s.samples, sample); len(s.samples)%maxSampleCount == 0 {
		s.shift.Add(1)
	}
}

// TakeSamples appends the samples since the last call to buffer. If they are few, the sampling rate doubles.
func (s *Sampler[S]) TakeSamples(buffer []S) []S {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.samples) < maxSampleCount/4 && s.shift.Load() > 0 {
		s.shift.Add(-1)
	}
	buffer, s.samples = append(buffer, s.samples...), s.samples[:0]
	return buffer
}
