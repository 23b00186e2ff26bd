package resp

import (
	"context"
	"math/bits"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

const (
	// minHiddenKeyCount is the number of keys outside the user's patterns that a block needs in order to end a page.
	minHiddenKeyCount = 512
	// extraBatchSize is added to each request to the Keyspace if patterns hide keys, or if the positions of cursors are coarse.
	extraBatchSize = 256
)

func getFirstBucket(rangeID topology.RangeID) uint64 {
	return uint64(rangeID) << storage.ScanPositionBitCount >> bucketShift
}

func getBucket(key []byte, cluster *topology.Cluster) uint64 {
	return getFirstBucket(cluster.LocateKey(key)) | storage.GetScanPosition(key)>>bucketShift
}

// pageScanner reads one page of SCAN.
//
// The end of a page discloses no hidden key. A page ends after limit readable keys, at the end of an interval of the
// scope, or, to bound the work, after an aligned block of 2^n buckets with at least minHiddenKeyCount hidden keys.
// Counting hidden keys from the cursor instead would let a client find one by comparing adjacent cursors.
type pageScanner struct {
	keyScanner KeyScanner
	cluster    *topology.Cluster
	format     cursorFormat
	limit      int
	// isReadable is nil for a user who may read every key.
	isReadable func(key []byte) bool

	startBucket, endBucket uint64
	// alignment is a power of two that divides startBucket and endBucket.
	alignment     uint64
	keys          [][]byte
	hiddenBuckets []uint64
}

// scanPage fills keys from bucket on, and returns the next cursor.
func (p *pageScanner) scanPage(ctx context.Context, selected scope, bucket uint64) (nextCursor uint64, err error) {
	intervals := selected.listIntervalsFrom(bucket)
	if len(intervals) == 0 {
		return 0, nil
	}
	p.startBucket, p.endBucket = max(bucket, getFirstBucket(intervals[0].Start)), getFirstBucket(intervals[0].End)
	p.alignment = p.format.getAlignment(p.startBucket)
	for position := p.startBucket << bucketShift; position>>bucketShift < p.endBucket; {
		batchSize := max(p.limit-len(p.keys), 1)
		if p.isReadable != nil || p.alignment > 1 {
			batchSize += extraBatchSize
		}
		var batch [][]byte
		batch, position, err = p.keyScanner.ScanKeys(ctx, position, intervals[0].End, batchSize)
		if err != nil {
			return 0, err
		}
		for _, key := range batch {
			p.addKey(key)
		}
		if len(batch) == 0 { // The batch has ended among expired keys.
			blockSize := uint64(1) << bits.Len64(position>>bucketShift-p.startBucket)
			p.endPageAt((position>>bucketShift)&^(blockSize-1) + blockSize)
		}
	}
	if intervals = selected.listIntervalsFrom(p.endBucket); len(intervals) == 0 {
		return 0, nil
	}
	return p.format.encodeCursor(max(p.endBucket, getFirstBucket(intervals[0].Start))), nil
}

// endPageAt ends the page at the first bucket from endBucket on that a cursor can name, unless it ends earlier.
func (p *pageScanner) endPageAt(endBucket uint64) {
	p.endBucket = min(p.endBucket, (endBucket+p.alignment-1)&^(p.alignment-1))
}

// addKey takes keys in the order of their buckets.
func (p *pageScanner) addKey(key []byte) {
	switch bucket := getBucket(key, p.cluster); {
	case bucket >= p.endBucket:
	case p.isReadable == nil || p.isReadable(key):
		p.keys = append(p.keys, key)
		if len(p.keys) >= p.limit {
			p.endPageAt(bucket + 1)
		}
	default:
		p.hiddenBuckets = append(p.hiddenBuckets, bucket)
		if firstIndex := len(p.hiddenBuckets) - minHiddenKeyCount; firstIndex >= 0 {
			blockSize := uint64(1) << bits.Len64(p.hiddenBuckets[firstIndex]^bucket)
			if blockStart := bucket &^ (blockSize - 1); blockStart >= p.startBucket {
				p.endPageAt(blockStart + blockSize)
			}
		}
	}
}

// listIntervalsFrom omits the intervals that end at or before bucket.
func (s scope) listIntervalsFrom(bucket uint64) []RangeInterval {
	intervals := s.intervals
	for len(intervals) > 0 && getFirstBucket(intervals[0].End) <= bucket {
		intervals = intervals[1:]
	}
	return intervals
}
