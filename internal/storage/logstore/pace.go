package logstore

import (
	"math"
	"time"
)

// Apply never waits for a step of the background work. If writeback or collection falls behind, Apply sleeps in
// proportion to its size and to the deficit, so its rate converges on what the disk sustains.
const (
	// Collection starts when the garbage exceeds startPercent of the live bytes. Above limitPercent it slows Apply.
	startPercent = 44
	limitPercent = 50
	// spareSegmentCount segments of the minimum size are allowed in addition.
	spareSegmentCount = 4
	// The bytes that collection may scan per applied byte rise from minScanRatio at the start to maxScanRatio at the
	// limit, where it needs at most 150/50 of them. So it settles at the rate that it needs, without bursts.
	minScanRatio = 1
	maxScanRatio = 4
	// recentPeriod is the time whose writes may remain as garbage, however small the store is. Records that are
	// overwritten at that rate are not worth copying.
	recentPeriod = 20 * time.Second
	// deficitPerNanosecond is the deficit, in bytes, that delays Apply by 1 ns per byte: 64 MiB allow 62 MB/s.
	deficitPerNanosecond = 4 << 20
)

// decayingSum is a sum whose terms decay exponentially, with the time constant recentPeriod.
type decayingSum struct {
	value     float64
	updatedAt time.Time
}

func (d *decayingSum) addTerm(now time.Time, term int64) {
	d.value = d.value*math.Exp(-now.Sub(d.updatedAt).Seconds()/recentPeriod.Seconds()) + float64(term)
	d.updatedAt = now
}

// getRecentBytes returns the garbage that the write rate justifies. It requires writeMutex.
func (s *Store) getRecentBytes() int64 {
	return min(int64(s.recentWrites.value), s.options.MaxRecentBytes, s.availableBytes.Load()/4)
}

// getGarbagePressure is 0 where collection starts, and 1 at the limit. It requires writeMutex.
func (s *Store) getGarbagePressure() float64 {
	garbageBytes := s.segmentBytes - s.liveBytes - spareSegmentCount*s.options.minSegmentBytes
	startBytes := max(s.liveBytes*startPercent/100, s.getRecentBytes())
	limitBytes := max(s.liveBytes*limitPercent/100, s.getRecentBytes()*3/2)
	reserveBytes := s.options.DiskReserveBytes
	return max(float64(garbageBytes-startBytes)/float64(limitBytes-startBytes+1), float64(reserveBytes/2-s.availableBytes.Load())/float64(reserveBytes/4+1))
}

// paceWrites ties the rate of collection to that of Apply, and returns the delay of an Apply of appliedBytes.
// freedBytes is the decrease of the live bytes, which a small tombstone can make large.
func (s *Store) paceWrites(pressure float64, appliedBytes, freedBytes int64) time.Duration {
	c := &s.collector
	scanBytes := int64(float64(appliedBytes) * (minScanRatio + (maxScanRatio-minScanRatio)*min(pressure, 1)))
	if pressure > 0 && c.creditBytes.Add(scanBytes+freedBytes) >= stepBytes {
		s.collectionSignal.notify()
	}
	var deficitBytes int64
	if pressure > 1 {
		deficitBytes = max(0, c.debtBytes.Add(scanBytes)-scanBytes-2*stepBytes)
	}
	if limit := s.options.MaxBacklogBytes; limit > 0 {
		deficitBytes += max(0, s.backlogBytes.Load()-limit)
	}
	return time.Duration(appliedBytes * deficitBytes / deficitPerNanosecond)
}
