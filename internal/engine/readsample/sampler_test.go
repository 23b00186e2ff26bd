package readsample

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
)

func TestSamplesAreBoundedAndEstimateReadCount(t *testing.T) {
	const intervalCount, keyCount = 200, 3
	random := rand.New(rand.NewPCG(1, 1))
	var sampler Sampler[uint64]
	var now clock.Instant
	for _, readCount := range []int{5, 5000, 100} {
		var weights []uint64
		for range intervalCount {
			for range readCount {
				now += clock.Instant(1 + random.IntN(10_000))
				for keyIndex := range keyCount {
					if weight := sampler.GetWeight(now, keyIndex); weight != 0 {
						sampler.AddSample(weight)
					}
				}
			}
			weights = sampler.TakeSamples(weights)
		}
		var totalWeight uint64
		for _, weight := range weights {
			totalWeight += weight
		}
		require.Less(t, len(weights), intervalCount*maxSampleCount)
		require.InEpsilon(t, intervalCount*readCount*keyCount, totalWeight, 0.1, "%d reads in each interval", readCount)
	}
}

// BenchmarkSampleCheck measures what sampling adds to a check of three keys, at 25,000 checks a second.
func BenchmarkSampleCheck(b *testing.B) {
	var sampler Sampler[uint64]
	var weights []uint64
	for number := 0; b.Loop(); number++ {
		for keyIndex := range 3 {
			if weight := sampler.GetWeight(clock.Instant(number*40_009), keyIndex); weight != 0 {
				sampler.AddSample(weight)
			}
		}
		if number%1250 == 0 {
			weights = sampler.TakeSamples(weights[:0])
		}
	}
}
