package cache

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestHugePagesStayAheadOfInsertions(t *testing.T) {
	cache, err := NewCache(256 << 20)
	require.NoError(t, err)
	const usableBytes = 200 << 20
	cache.ShrinkTo(usableBytes)
	var populatedBytes int
	for filledBytes := uintptr(0); filledBytes < 600<<20; filledBytes += 1 << 20 {
		for page := cache.takeNextHugePage(); page != nil; page = cache.takeNextHugePage() {
			address := uintptr(unsafe.Pointer(&page[0]))
			start := address - uintptr(unsafe.Pointer(&cache.ring[0]))
			require.Zero(t, address%hugePageBytes)
			require.GreaterOrEqual(t, start, max(filledBytes+hugePageBytes, 16<<20))
			require.LessOrEqual(t, start+uintptr(len(page)), min(filledBytes+maxPopulatedLead, usableBytes))
			populatedBytes += len(page)
		}
		cache.head.Add(1 << 20)
	}
	require.InDelta(t, 175<<20, populatedBytes, 10<<20)
}
