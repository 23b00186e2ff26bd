package capacity

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLevels(t *testing.T) {
	const mebibyte = 1 << 20
	limits := Limits{MemoryBytes: 3000 * mebibyte, DiskBytes: 10000 * mebibyte, FileCount: 1000} // The reserve is 750 MiB.
	getDiskUsage := func(store, projected, available int64) Usage {
		return Usage{StoreBytes: store * mebibyte, ProjectedStoreBytes: projected * mebibyte, AvailableDiskBytes: available * mebibyte}
	}
	for name, test := range map[string]struct {
		usage    Usage
		resource Resource
		level    Level
	}{
		"half full":                  {getDiskUsage(5000, 6000, 5000), None, Sufficient},
		"little space for garbage":   {getDiskUsage(5000, 7500, 5000), Disk, Low},
		"no space for garbage":       {getDiskUsage(6200, 9300, 3800), Disk, Exhausted},
		"the same after overwrites":  {getDiskUsage(9300, 9300, 700), Disk, Exhausted},
		"other files in the reserve": {getDiskUsage(10, 15, 700), Disk, Exhausted},
		"full disk":                  {getDiskUsage(6000, 9000, 90), Disk, Critical},
		"the same with little data":  {getDiskUsage(10, 15, 90), Disk, Exhausted},
		"full disk with little data": {getDiskUsage(10, 15, 15), Disk, Critical},
		"large index":                {Usage{IndexBytes: 800 * mebibyte, AvailableDiskBytes: limits.DiskBytes}, IndexMemory, Low},
		"full index and low disk":    {Usage{IndexBytes: 1000 * mebibyte, AvailableDiskBytes: 800 * mebibyte}, IndexMemory, Exhausted},
		"oversized index":            {Usage{IndexBytes: 1500 * mebibyte, AvailableDiskBytes: limits.DiskBytes}, IndexMemory, Critical},
		"lowered memory_limit":       {Usage{IndexBytes: 1500 * mebibyte, InitialIndexBytes: 1500 * mebibyte, AvailableDiskBytes: limits.DiskBytes}, IndexMemory, Exhausted},
		"many files":                 {Usage{FileCount: 400, AvailableDiskBytes: limits.DiskBytes}, FileDescriptors, Exhausted},
		"all files":                  {Usage{FileCount: 500, AvailableDiskBytes: limits.DiskBytes}, FileDescriptors, Critical},
	} {
		rating := limits.RateUsage(test.usage)
		require.Equal(t, test.resource, rating.Resource, name)
		require.Equal(t, test.level, rating.Level, name)
	}
}

func TestSmallNodeHoldsFullIndexAndFullClientQueues(t *testing.T) {
	const mebibyte, fixedBytes = 1 << 20, 40 << 20 // The executable, the runtime and the buffers of a fixed size.
	for _, memoryBytes := range []int64{128 * mebibyte, 256 * mebibyte, 2048 * mebibyte} {
		limits := Limits{MemoryBytes: memoryBytes}
		// The clients' queues, the proposals and the logs take an eighth each. Fragmentation adds a quarter to the heap.
		require.Less(t, (limits.GetIndexBytes()+limits.GetScalableMemoryBytes()*3/8)*5/4+fixedBytes, memoryBytes)
	}
}

func TestNearPauseFlagPrecedesPause(t *testing.T) {
	limits := Limits{MemoryBytes: 1 << 30, DiskBytes: 1 << 40, FileCount: 1000}
	for usage, expected := range map[Usage]Resource{
		{AvailableDiskBytes: limits.GetDiskReserveBytes() / 2}:                             Disk,
		{AvailableDiskBytes: int64(limits.GetMargin(Usage{})) / 5}:                         Disk | NearPauseFlag,
		{AvailableDiskBytes: limits.DiskBytes, IndexBytes: limits.GetIndexBytes() * 6 / 5}: IndexMemory,
		{AvailableDiskBytes: limits.DiskBytes, IndexBytes: limits.GetIndexBytes() * 4 / 3}: IndexMemory | NearPauseFlag,
	} {
		rating := limits.RateUsage(usage)
		require.Equal(t, Exhausted, rating.Level)
		require.Equal(t, expected, rating.GetExhaustedResource())
	}
}

func TestLargeLimitGoesMostlyToIndexAndCache(t *testing.T) {
	const gibibyte, indexBytesPerKey = 1 << 30, 48
	for memoryBytes, keyCount := range map[int64]int64{2 * gibibyte: 11e6, 12 * gibibyte: 150e6, 24 * gibibyte: 300e6, 1024 * gibibyte: 12e9} {
		limits := Limits{MemoryBytes: memoryBytes, DiskBytes: 1 << 40, FileCount: 1000}
		getLevel := func(indexBytes int64) Level {
			return limits.RateUsage(Usage{IndexBytes: indexBytes, AvailableDiskBytes: limits.DiskBytes}).Level
		}
		require.Equal(t, Sufficient, getLevel(keyCount*indexBytesPerKey))
		queueBytes := limits.GetScalableMemoryBytes() / 3
		minCacheBytes, _ := limits.GetCacheBytes()
		require.Less(t, limits.GetIndexBytes()+queueBytes, limits.GetHeapBytes())
		require.Less(t, limits.GetHeapBytes()+minCacheBytes, memoryBytes*9/10)
		require.Equal(t, Critical, getLevel(limits.GetHeapBytes()-queueBytes/2))
	}
}
