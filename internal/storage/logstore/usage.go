package logstore

import "github.com/leasekv/leasekv/internal/storage/capacity"

// indexBytesPerKey is the mean memory of the index per key or tombstone.
const indexBytesPerKey = 48

// GetUsage measures the available space. It does not wait for Apply: during one, the other fields are those of an
// earlier call.
func (s *Store) GetUsage() capacity.Usage {
	availableBytes := s.refreshAvailableBytes()
	s.usageMutex.Lock()
	defer s.usageMutex.Unlock()
	if s.writeMutex.TryLock() {
		checkpointBytes := s.getCheckpointBytes()
		s.usage = capacity.Usage{
			IndexBytes: s.entryCount * indexBytesPerKey, InitialIndexBytes: s.usage.InitialIndexBytes,
			FileCount:           int64(len(s.segments) + len(s.coldSegments)),
			StoreBytes:          s.segmentBytes + checkpointBytes + s.checkpointCopyBytes.Load(),
			ProjectedStoreBytes: s.liveBytes*(100+limitPercent)/100 + 2*checkpointBytes,
		}
		s.writeMutex.Unlock()
	}
	s.usage.AvailableDiskBytes, s.usage.CacheBytes, s.usage.CacheMissCount = availableBytes, int64(s.cache.GetUsableBytes()), s.cache.GetMissCount()
	s.usage.ReservedDiskBytes = s.reservedBytes.Load()
	return s.usage
}

// refreshAvailableBytes keeps the last value if the file system reports none.
func (s *Store) refreshAvailableBytes() int64 {
	if space, err := s.fileSystem.GetSpace(s.directory); err == nil {
		s.availableBytes.Store(space.AvailableBytes)
	}
	return s.availableBytes.Load()
}

// hasSpace reports whether background work may write requiredBytes. Otherwise it waits, since a failed write ends the store.
func (s *Store) hasSpace(requiredBytes int64) bool {
	const maxLogMetadataBytes = 8 << 20
	spareBytes := s.refreshAvailableBytes() - min(s.options.DiskReserveBytes/16, maxLogMetadataBytes)
	// A commit whose reservation does not fit has not begun, and garbage collection may free its space.
	if reservedBytes := s.reservedBytes.Load(); reservedBytes < spareBytes {
		spareBytes -= reservedBytes
	}
	return spareBytes > requiredBytes
}

// divideSharedMemory moves SharedBytes from the cache to the index, one step ahead of its growth, and never back.
func (s *Store) divideSharedMemory(entryCount int64) {
	const totalStepCount = 64
	sharedBytes := s.options.SharedBytes
	if sharedBytes == 0 {
		return
	}
	stepCount := min(entryCount*indexBytesPerKey*totalStepCount/sharedBytes+1, totalStepCount)
	if stepCount <= s.indexStepCount {
		return
	}
	s.indexStepCount = stepCount
	cacheBytes := sharedBytes * (totalStepCount - stepCount) / totalStepCount
	s.cache.ShrinkTo(s.options.CacheBytes + cacheBytes)
	if s.options.RecordSharedBytes != nil {
		s.options.RecordSharedBytes(cacheBytes)
	}
}

// GetRangeSizes returns the bytes of the existing keys' records in each of the first rangeCount ranges. It takes no lock.
func (s *Store) GetRangeSizes(rangeCount int) []int64 {
	sizes := make([]int64, rangeCount)
	for rangeID := range sizes {
		if storedRange := s.ranges[rangeID].Load(); storedRange != nil {
			sizes[rangeID] = storedRange.keyBytes.Load()
		}
	}
	return sizes
}
