package compression

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTrainingOnFewTemplatesNeedsLittleMemory(t *testing.T) {
	for _, templateCount := range []int{1, 8, DefaultSampleCount / MinSharingCount} {
		samples := make([][]byte, DefaultSampleCount)
		for index := range samples {
			samples[index] = generateRandomBytes(byte(index%templateCount), maxSampleSize)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		require.NotEmpty(t, findSharedSubstrings(samples))
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(16<<20), "allocated bytes for %d templates", templateCount)
	}
}
