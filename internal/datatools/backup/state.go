package backup

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/datatools/spill"
)

// recordAddress is (file index + 1) << 32 | record index. Of two records of a key, the newer has the higher address.
type recordAddress uint64

// liveAddress stands for the record that a cluster has now.
const liveAddress recordAddress = 0

func newRecordAddress(fileIndex, recordIndex int) recordAddress {
	return recordAddress(fileIndex+1)<<32 | recordAddress(recordIndex)
}

// keyState summarizes the records of one key.
type keyState struct {
	latestAddress recordAddress
	latestKind    recordKind
	// These describe the latest record that is not recordUnchanged.
	valueAddress recordAddress
	valueKind    recordKind
	digest       xxh3.Uint128

	isLive     bool
	liveDigest xxh3.Uint128
}

func (s *keyState) isInBackup() bool { return s.latestKind != recordDeleted }

func (s *keyState) addEntry(payload []byte) {
	address, kind := recordAddress(binary.LittleEndian.Uint64(payload)), recordKind(payload[24])
	digest := xxh3.Uint128{Hi: binary.LittleEndian.Uint64(payload[8:]), Lo: binary.LittleEndian.Uint64(payload[16:])}
	if address == liveAddress {
		s.isLive, s.liveDigest = kind != recordDeleted, digest
	}
	if address > s.latestAddress {
		s.latestAddress, s.latestKind = address, kind
	}
	if address > s.valueAddress && kind != recordUnchanged {
		s.valueAddress, s.valueKind, s.digest = address, kind, digest
	}
}

type bitSet []uint64

func newBitSet(bitCount int) bitSet    { return make(bitSet, (bitCount+63)/64) }
func (s bitSet) setBit(index int)      { s[index/64] |= 1 << (index % 64) }
func (s bitSet) hasBit(index int) bool { return s[index/64]&(1<<(index%64)) != 0 }

type stateFile struct {
	*dataFile
	// selectedRecords and liveRecords are nil until a record is selected.
	selectedRecords, liveRecords bitSet
}

// stateReader finds the keys of a backup at one point. Its first pass groups the keys and the addresses of all records in a
// temporary file, without the values. The second reads the selected records, so its memory is two bits for each record.
type stateReader struct {
	catalog    *catalog
	identities Identities
	point      restorePoint
	progress   *Progress
	// A record whose deadline is at most expiryTime counts as a deletion.
	expiryTime changestream.Time

	files []stateFile
	// snapshotAddresses has the start of each range's latest whole snapshot. A key with only earlier records does not exist.
	snapshotAddresses map[topology.RangeID]recordAddress
	// renewalAddresses has the last renewal marker of each range that extends the cut beyond the point's time.
	renewalAddresses map[topology.RangeID]recordAddress
	table            *spill.Table
	digestSeed       uint64
	selectedCount    int64
}

func newStateReader(ctx context.Context, c *catalog, identities Identities, point restorePoint, progress *Progress) (_ *stateReader, err error) {
	r := &stateReader{
		catalog: c, identities: identities, point: point, progress: progress, expiryTime: point.time,
		snapshotAddresses: make(map[topology.RangeID]recordAddress), renewalAddresses: make(map[topology.RangeID]recordAddress), digestSeed: rand.Uint64(),
	}
	var spanningFileIndexes []int
	for _, next := range c.segments[:c.countNeededSegments(point)] {
		if next.Kind == kindSnapshot {
			r.snapshotAddresses[next.Range] = newRecordAddress(len(r.files), 0)
		}
		for _, file := range next.Files {
			if next.Kind == kindChanges && next.FirstTime <= point.time && point.time < next.LastTime {
				spanningFileIndexes = append(spanningFileIndexes, len(r.files))
			}
			r.files = append(r.files, stateFile{dataFile: file})
		}
	}
	if err := r.findRenewals(ctx, spanningFileIndexes); err != nil {
		return nil, err
	}
	r.table, err = spill.NewTable()
	return r, err
}

// countNeededSegments returns the length of the shortest prefix of the catalog that has every record of point.
func (c *catalog) countNeededSegments(point restorePoint) (count int) {
	for index, next := range c.segments {
		if next.Sequence <= point.lastSequence && next.FirstTime <= point.time {
			count = index + 1
		}
	}
	return count
}

func (r *stateReader) Close() error { return r.table.Close() }

func (r *stateReader) isBeforeSnapshot(key []byte, address recordAddress) bool {
	return address < r.snapshotAddresses[r.getRange(key)]
}

func (r *stateReader) getRange(key []byte) topology.RangeID {
	return topology.HashSlot(key).GetRange(r.catalog.RangeCount)
}

func (r *stateReader) hasExpired(record changestream.Record) bool {
	return record.ExpiresAt != 0 && record.ExpiresAt <= r.expiryTime
}

func (r *stateReader) addRecord(address recordAddress, record changestream.Record) error {
	kind, digest := getRecordKind(record), xxh3.Hash128Seed(record.Value, r.digestSeed)
	digest.Lo += uint64(record.ExpiresAt) // In the seed, it could cancel a change of a short value.
	digest.Hi += uint64(record.Encoding)
	if r.hasExpired(record) {
		kind = recordDeleted
	}
	payload := make([]byte, 0, 25)
	for _, field := range []uint64{uint64(address), digest.Hi, digest.Lo} {
		payload = binary.LittleEndian.AppendUint64(payload, field)
	}
	return r.table.AddEntry(record.Key, append(payload, byte(kind)))
}

// indexRecords is the first pass, which verifies every file that the point needs. isMatch must be safe for concurrent use.
func (r *stateReader) indexRecords(ctx context.Context, isMatch func(key []byte) bool) error {
	var totalCount int64
	for index := range r.files {
		totalCount += int64(r.files[index].RecordCount)
	}
	r.progress.beginStep("checking the backup", totalCount)
	return runConcurrently(ctx, len(r.files), transferCount, func(ctx context.Context, fileIndex int) error {
		defer r.progress.addRecords(r.files[fileIndex].RecordCount)
		return r.visitRecords(ctx, r.files[fileIndex].dataFile, func(recordIndex int, record storedRecord) error {
			address := newRecordAddress(fileIndex, recordIndex)
			isInBase := record.time != 0 && record.time <= r.catalog.BaseTime
			if !r.isInCut(record, address) || isInBase || record.IsUnchanged && r.isBeforeSnapshot(record.Key, address) || !isMatch(record.Key) {
				return nil
			}
			return r.addRecord(address, record.Record)
		})
	})
}

func matchAllKeys([]byte) bool { return true }

// visitKeys calls visitKey for each key that exists at the point or is live.
func (r *stateReader) visitKeys(ctx context.Context, visitKey func(key []byte, state *keyState) error) error {
	r.progress.beginStep("merging the versions of each key", 0)
	states := make(map[string]*keyState)
	return r.table.VisitPartitions(func(key, payload []byte) error {
		state := states[string(key)]
		if state == nil {
			state = new(keyState)
			states[string(key)] = state
		}
		state.addEntry(payload)
		return nil
	}, func() error {
		defer clear(states)
		for text, state := range states {
			key := []byte(text)
			if r.isBeforeSnapshot(key, state.latestAddress) {
				state.latestKind = recordDeleted
			}
			if state.isInBackup() && state.valueKind != recordValue && state.valueKind != recordHash {
				return fmt.Errorf("%w: it lacks the value of key %.200q", ErrDamaged, key)
			}
			if state.isInBackup() || state.isLive {
				if err := visitKey(key, state); err != nil {
					return err
				}
			}
		}
		r.progress.addRecords(len(states))
		return context.Cause(ctx)
	})
}

// selectRecord adds the value of a key that is in the backup to the second pass.
func (r *stateReader) selectRecord(state *keyState) {
	file, recordIndex := &r.files[state.valueAddress>>32-1], int(uint32(state.valueAddress))
	if file.selectedRecords == nil {
		file.selectedRecords, file.liveRecords = newBitSet(file.RecordCount), newBitSet(file.RecordCount)
	}
	if file.selectedRecords.setBit(recordIndex); state.isLive {
		file.liveRecords.setBit(recordIndex)
	}
	r.selectedCount++
}

// visitSelectedRecords is the second pass. It reads several files at a time, in random order, which spreads the records over the ranges.
func (r *stateReader) visitSelectedRecords(ctx context.Context, concurrency int, visitRecord func(record changestream.Record, isLive bool) error) error {
	order := rand.Perm(len(r.files))
	return runConcurrently(ctx, len(order), concurrency, func(ctx context.Context, orderIndex int) error {
		file := &r.files[order[orderIndex]]
		if file.selectedRecords == nil {
			return nil
		}
		return r.visitRecords(ctx, file.dataFile, func(index int, record storedRecord) error {
			if !file.selectedRecords.hasBit(index) {
				return nil
			}
			return visitRecord(record.Record, file.liveRecords.hasBit(index))
		})
	})
}
