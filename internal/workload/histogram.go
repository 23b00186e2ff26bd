package workload

import (
	"fmt"
	"math"
	"math/bits"
	"strconv"
	"time"
)

// The precisions of histograms. Each doubling of the latency has 2^precision buckets.
const (
	finePrecision   = 6 // Within 1.6%.
	coarsePrecision = 3 // Within 12.5%, for the many histograms of a timeline.
)

// histogram counts latencies in log-linear buckets of microseconds. Its fields are exported for gob.
type histogram struct {
	Precision    int
	Counts       []uint64
	SuccessCount uint64
	FailureCount uint64 // Failures count as slower than any latency.
	Max          time.Duration
}

func (h *histogram) add(latency time.Duration, isSuccess bool, precision int) {
	if !isSuccess {
		h.FailureCount++
		return
	}
	microseconds := uint64(max(latency.Microseconds(), 0))
	shift := max(bits.Len64(microseconds)-precision-1, 0)
	index := shift<<precision + int(microseconds>>shift)
	h.grow(index + 1)
	h.Counts[index]++
	h.SuccessCount++
	h.Precision, h.Max = precision, max(h.Max, latency)
}

func (h *histogram) grow(length int) {
	if length > len(h.Counts) {
		h.Counts = append(h.Counts, make([]uint64, length-len(h.Counts))...)
	}
}

func (h *histogram) merge(other *histogram) {
	h.grow(len(other.Counts))
	for index, count := range other.Counts {
		h.Counts[index] += count
	}
	h.SuccessCount += other.SuccessCount
	h.FailureCount += other.FailureCount
	h.Precision, h.Max = max(h.Precision, other.Precision), max(h.Max, other.Max)
}

// getQuantile returns the upper bound of the bucket that contains the quantile.
func (h *histogram) getQuantile(quantile float64) Milliseconds {
	rank := uint64(math.Ceil(quantile * float64(h.SuccessCount+h.FailureCount)))
	if rank > h.SuccessCount {
		return failureLatency
	}
	for index, count := range h.Counts {
		if rank <= count {
			shift := max(index>>h.Precision-1, 0)
			return toMilliseconds(min(time.Duration(index-shift<<h.Precision+1)<<shift*time.Microsecond, h.Max))
		}
		rank -= count
	}
	return 0
}

func (h *histogram) summarize() Latency {
	return Latency{
		Count: h.SuccessCount + h.FailureCount, FailureCount: h.FailureCount,
		P50: h.getQuantile(0.5), P99: h.getQuantile(0.99), P999: h.getQuantile(0.999), Max: h.getQuantile(1),
		MaxSuccess: toMilliseconds(h.Max),
	}
}

// Latency summarizes the latencies of requests, from their scheduled send. A failed request counts as infinite.
type Latency struct {
	Count        uint64       `json:"count"`
	FailureCount uint64       `json:"failure_count"`
	P50          Milliseconds `json:"p50_ms"`
	P99          Milliseconds `json:"p99_ms"`
	P999         Milliseconds `json:"p999_ms"`
	Max          Milliseconds `json:"max_ms"`
	MaxSuccess   Milliseconds `json:"max_success_ms"` // The slowest request that did not fail.
}

// Milliseconds is a latency. In JSON, infinity is the string "inf", which jq orders after every number.
type Milliseconds float64

var failureLatency = Milliseconds(math.Inf(1))

func toMilliseconds(duration time.Duration) Milliseconds {
	return Milliseconds(duration.Microseconds()) / 1000
}

// IsFailure reports whether the latency is the infinite one of a failed request.
func (m Milliseconds) IsFailure() bool { return math.IsInf(float64(m), 1) }

// String formats the latency with a precision that suits its size.
func (m Milliseconds) String() string {
	switch {
	case m.IsFailure():
		return "inf"
	case m < 100:
		return fmt.Sprintf("%.2f", float64(m))
	}
	return fmt.Sprintf("%.0f", float64(m))
}

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if m.IsFailure() {
		return []byte(`"inf"`), nil
	}
	return strconv.AppendFloat(nil, float64(m), 'f', -1, 64), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Milliseconds) UnmarshalJSON(data []byte) error {
	if string(data) == `"inf"` {
		data = data[1:4]
	}
	value, err := strconv.ParseFloat(string(data), 64)
	*m = Milliseconds(value)
	return err
}
