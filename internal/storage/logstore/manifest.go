package logstore

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

const (
	// sampleBytes are hashed at each end of a segment.
	sampleBytes        = 16 << 10
	manifestEntryBytes = 24
)

// segmentSample identifies the first size bytes of a segment.
type segmentSample struct {
	size   int64
	digest uint64
}

// manifest has the segments that existed at the start of a checkpoint, by number. It binds those of format 1 to the
// store, and detects a segment from a copy of the store that has diverged.
type manifest map[uint64]segmentSample

func getSampleRanges(size int64) (offsets [2]int64, length int64) {
	length = min(size, sampleBytes)
	return [2]int64{0, size - length}, length
}

// sampleSegment accepts a file that is shorter than size.
func sampleSegment(file disk.File, size int64) (segmentSample, error) {
	offsets, length := getSampleRanges(size)
	sample, buffer := segmentSample{size: size}, make([]byte, length)
	for _, offset := range offsets {
		readBytes, err := file.ReadAt(buffer, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return segmentSample{}, err
		}
		sample.digest = xxh3.HashSeed(buffer[:readBytes], sample.digest)
	}
	return sample, nil
}

// appendManifest omits the collector's output. The sync before the checkpoint's publication covers the other segments.
func (s *Store) appendManifest(buffer []byte) (_ []byte, err error) {
	s.collector.mutex.Lock()
	defer s.collector.mutex.Unlock()
	s.writeMutex.Lock()
	segments, active := slices.Concat(s.segments, s.coldSegments), s.getEndAddress()
	s.writeMutex.Unlock()
	start := len(buffer)
	buffer = record.BeginRecord(buffer, record.ManifestKind, 0)
	for _, listed := range segments {
		if listed == s.collector.output {
			continue
		}
		size := int64(active - listed.getAddress(0))
		if listed.number != active.GetNumber() {
			size = listed.size // The segment is sealed.
		}
		if size == 0 || listed.sample.size != size {
			listed.sample, err = sampleSegment(listed.file, size)
			if err != nil {
				return nil, err
			}
		}
		buffer = record.AppendIntegers(buffer, listed.number, uint64(size), listed.sample.digest)
	}
	record.FinishRecord(buffer[start:])
	return buffer, nil
}

func decodeManifest(r record.Record) (manifest, error) {
	if r.GetKind() != record.ManifestKind || len(r.GetBody())%manifestEntryBytes != 0 {
		return nil, r.NewFormatError("a manifest")
	}
	decoded, order := manifest{}, binary.LittleEndian
	for encoded := range slices.Chunk(r.GetBody(), manifestEntryBytes) {
		number, size := order.Uint64(encoded), order.Uint64(encoded[8:])
		if number >= 1<<(63-record.OffsetBits) || size >= 1<<record.OffsetBits {
			return nil, r.NewFormatError("a manifest with valid segment numbers and sizes")
		}
		decoded[number] = segmentSample{size: int64(size), digest: order.Uint64(encoded[16:])}
	}
	return decoded, nil
}

// prepareSamples makes the ends of the unlisted cold segments durable, since one may be the output of a killed
// collector and the next manifest samples it. No listed number is reused.
func (s *Store) prepareSamples(listed manifest) error {
	for number := range listed {
		s.lastSegmentNumber = max(s.lastSegmentNumber, number)
	}
	getLiveEndOffsets := sync.OnceValue(s.findLiveEndOffsets)
	for _, opened := range slices.Concat(s.segments, s.coldSegments) {
		opened.sample = listed[opened.number]
		if !opened.isCold || opened.sample.size == opened.size {
			continue
		}
		if err := s.repairTail(opened, getLiveEndOffsets().getBytes(opened.segmentIndex)); err != nil {
			return err
		}
	}
	return nil
}

// findLiveEndOffsets returns the end of the last live record of each segment index. A cold segment is durable up to there.
func (s *Store) findLiveEndOffsets() *segmentByteCounts {
	endOffsets, workerCount := new(segmentByteCounts), getOpenWorkerCount(int(s.getRangeLimit()))
	var mutex sync.Mutex
	var group sync.WaitGroup
	for firstID := range topology.RangeID(workerCount) {
		group.Go(func() {
			var found segmentByteCounts
			for rangeID := firstID; rangeID < s.getRangeLimit(); rangeID += topology.RangeID(workerCount) {
				for next := range s.iterateRangeEntries(rangeID) {
					live := record.Location(next.Location)
					found.raiseBytes(live.GetSegmentIndex(), live.GetOffset()+int64(live.GetSize()))
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			for segmentIndex, offset := range found {
				endOffsets.raiseBytes(segmentIndex, offset)
			}
		})
	}
	group.Wait()
	return endOffsets
}
