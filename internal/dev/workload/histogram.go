package workload

import (
	"fmt"
	"math"
	"math/bits"
	"strconv"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// precision is the base-2 logarithm of the number of buckets per doubling of the latency, in reports and result files.
type precision int

const (
	finePrecision   precision = 6 // Within 1.6%.
	coarsePrecision precision = 3 // Within 12.5%, for the many histograms of a timeline.
)

// getSignificantDigits returns the HdrHistogram setting whose buckets subdivide those of p.
func (p precision) getSignificantDigits() int {
	if p == coarsePrecision {
		return 1
	}
	return 2
}

func (p precision) getBucketIndex(microseconds int64) int {
	shift := max(bits.Len64(uint64(microseconds))-int(p)-1, 0)
	return shift<<p + int(microseconds>>shift)
}

func (p precision) getLowerBound(bucketIndex int) (microseconds int64) {
	shift := max(bucketIndex>>p-1, 0)
	return int64(bucketIndex-shift<<p) << shift
}

// histogram counts latencies in microseconds. Its fields are exported for gob.
type histogram struct {
	Precision    precision
	Counts       []uint64 // The buckets of a result file, which exportCounts fills and merge reads.
	SuccessCount uint64
	FailureCount uint64 // Failures count as slower than any latency.
	Max          time.Duration
	successes    *hdrhistogram.Histogram // Nil until the first success, and after decoding.
}

func (h *histogram) addLatency(latency time.Duration, isSuccess bool, precision precision) {
	if !isSuccess {
		h.FailureCount++
		return
	}
	h.extendRange(latency, precision)
	_ = h.successes.RecordValue(max(latency.Microseconds(), 0)) // The range includes latency.
	h.SuccessCount++
}

// extendRange makes successes accept latency. The range grows on demand, so a timeline of low latencies stays small.
func (h *histogram) extendRange(latency time.Duration, precision precision) {
	const growthFactor = 4
	h.Precision, h.Max = precision, max(h.Max, latency)
	if h.successes != nil && latency.Microseconds() <= h.successes.HighestTrackableValue() {
		return
	}
	extended := hdrhistogram.New(1, growthFactor*(h.Max.Microseconds()+1), precision.getSignificantDigits())
	if h.successes != nil {
		extended.Merge(h.successes)
	}
	h.successes = extended
}

func (h *histogram) merge(other *histogram) {
	h.SuccessCount += other.SuccessCount
	h.FailureCount += other.FailureCount
	if other.SuccessCount == 0 {
		return
	}
	h.extendRange(other.Max, other.Precision)
	if other.successes != nil {
		h.successes.Merge(other.successes)
		return
	}
	for index, count := range other.Counts {
		_ = h.successes.RecordValues(other.Precision.getLowerBound(index), int64(count)) // The range includes other.Max.
	}
}

func (h *histogram) exportCounts() {
	if h.successes == nil {
		return
	}
	h.Counts = make([]uint64, h.Precision.getBucketIndex(h.Max.Microseconds())+1)
	for _, bar := range h.successes.Distribution() {
		h.Counts[h.Precision.getBucketIndex(bar.From)] += uint64(bar.Count)
	}
}

// getQuantile returns the upper bound of the bucket of h.Precision that contains the quantile.
func (h *histogram) getQuantile(quantile float64) Milliseconds {
	rank := math.Ceil(quantile * float64(h.SuccessCount+h.FailureCount))
	if rank > float64(h.SuccessCount) {
		return failureLatency
	}
	if h.successes == nil {
		return 0
	}
	microseconds := h.successes.ValueAtPercentile(100 * rank / float64(h.SuccessCount))
	upperBound := h.Precision.getLowerBound(h.Precision.getBucketIndex(microseconds) + 1)
	return toMilliseconds(min(time.Duration(upperBound)*time.Microsecond, h.Max))
}

func (h *histogram) summarizeLatency() Latency {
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
