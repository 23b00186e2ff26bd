package server

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/changestream/changelog"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/compression"
)

// A range is refused after this many consecutive rounds without a lease, or without a complete proof.
const (
	maxUnleasedRoundCount = 5
	maxUnprovenRoundCount = 15
)

// maxDecompressedBytes is the size after which a frame takes no further entry.
const maxDecompressedBytes = 1 << 20

type followedRange struct {
	changestream.Progress
	proof Proof
	// provenTime is that of the latest proof whose entries the current round includes, or zero.
	provenTime changestream.Time
	settler
	isMoved          bool
	isLeased         bool
	hasNewPosition   bool
	failedRoundCount int
	// needsSearch is set while the record after the cursor may precede those that the follower has read.
	needsSearch bool
	// isHistoryConfirmed is set if the node had a lease at the first record. Otherwise hasSkippedRecord is set.
	isHistoryConfirmed, hasSkippedRecord bool
	history                              replica.StoreBarrier // Of that lease.
}

// Follower reads the changes of some ranges from a node's history, in rounds that each end at the log's end at their start.
// It is deterministic, and never calls into the engine.
type Follower struct {
	// IncludesDeadlines sets the ChangeDeadlines of the changes. SettlesProofs limits each proof to a settled time.
	IncludesDeadlines, SettlesProofs  bool
	ComparesEpochs, MarksInexactTimes bool // As in Request.

	leases     Leases
	log        *changelog.Log
	isSelected func(*storage.Write) bool
	ranges     []*followedRange // Indexed by range, and nil unless it is followed.
	// clockRange is any range of the keyspace, which is the same for all followed ranges.
	clockRange topology.RangeID

	offset, endOffset int64
	heads             []storage.Position // At endOffset.
	search            historySearch
	isProving         bool
	// startTime is not before the creation of the follower, or is zero while the node's time has no upper bound.
	startTime changestream.Time

	records     []byte
	unread      wire.Reader // The rest of records.
	plainValues []byte      // The decompressed values of frame.
	frame       changestream.Frame
}

// NewFollower returns a follower of the writes that isSelected accepts. A zero cursor starts at the range's first proof
// of a time that has certainly followed the call.
func NewFollower(leases Leases, log *changelog.Log, cursors []changestream.Progress, isSelected func(*storage.Write) bool) *Follower {
	f := &Follower{leases: leases, log: log, isSelected: isSelected}
	if len(cursors) > 0 {
		f.clockRange = cursors[0].Range
	}
	f.startTime = readLatestTime(leases, f.clockRange)
	f.heads, f.endOffset = log.CopyHeads(nil)
	f.ranges = make([]*followedRange, len(f.heads))
	startTime := int64(math.MaxInt64)
	for _, cursor := range cursors {
		f.ranges[cursor.Range] = &followedRange{Progress: cursor}
		if cursor.Index != 0 && getPosition(cursor.RangeCursor) != f.heads[cursor.Range] {
			startTime = min(startTime, cursor.CompleteTime.ConvertToTime().UnixNano())
			f.ranges[cursor.Range].needsSearch = getPosition(cursor.RangeCursor).IsBefore(f.heads[cursor.Range])
		}
	}
	if f.offset = f.endOffset; startTime != math.MaxInt64 {
		f.offset = min(log.FindOffset(startTime), f.endOffset)
		f.search = historySearch{startOffset: f.offset, startTime: startTime, interval: firstSearchInterval}
	}
	return f
}

// MarkMovedRanges applies Request.MovedRanges.
func (f *Follower) MarkMovedRanges(rangeIDs []topology.RangeID) {
	for _, rangeID := range rangeIDs {
		if int(rangeID) < len(f.ranges) && f.ranges[rangeID] != nil {
			f.ranges[rangeID].isMoved = true
		}
	}
}

// StartRound begins a round. If isProving, it also advances the complete time of each range, or refuses the range.
func (f *Follower) StartRound(isProving bool) {
	if f.isProving = isProving; isProving {
		completeTime := readCompleteTime(f.leases, f.clockRange)
		f.startTime = cmp.Or(f.startTime, readLatestTime(f.leases, f.clockRange))
		for _, followed := range f.ranges {
			if followed == nil {
				continue
			}
			// A busy range always has entries in flight, so only the proof of an earlier round completes.
			current := Proof{f.leases.CreateStoreBarrier(followed.Range), completeTime}
			isPending, isProven := followed.proof.GetState()
			isLeased, isIdle := current.GetState()
			if followed.provenTime, followed.isLeased = 0, isLeased; isIdle {
				followed.provenTime = f.getProvenTime(followed, current)
			} else if isProven {
				followed.provenTime = f.getProvenTime(followed, followed.proof)
			}
			if isIdle || isProven || !isPending {
				followed.proof = current
			}
		}
	}
	f.heads, f.endOffset = f.log.CopyHeads(f.heads) // The log has every stored entry.
}

func (f *Follower) getProvenTime(followed *followedRange, proof Proof) changestream.Time {
	switch {
	case followed.Index == 0 && (f.startTime == 0 || proof.completeTime < f.startTime):
		return 0
	case f.SettlesProofs && proof.completeTime > 0:
		return followed.limitProvenTime(proof)
	default:
		return proof.completeTime
	}
}

// ReadFrame returns the next part of the round, which is valid until the next call.
func (f *Follower) ReadFrame() (_ *changestream.Frame, isRoundEnd bool, _ error) {
	f.frame = changestream.Frame{Changes: f.frame.Changes[:0], Progress: f.frame.Progress[:0]}
	if !f.unread.HasMore() {
		f.continueSearch()
	}
	if f.plainValues = f.plainValues[:0]; f.offset == f.endOffset && !f.unread.HasMore() {
		if f.isProving {
			f.finishProofs()
		}
		return &f.frame, true, nil
	}
	if !f.unread.HasMore() {
		f.records, f.offset = f.log.ReadRecords(f.records, f.offset, cmp.Or(f.search.endOffset, f.endOffset))
		f.unread = wire.NewReader(f.records)
	}
	for f.unread.HasMore() && len(f.plainValues) < maxDecompressedBytes {
		record := changelog.ReadRecord(&f.unread)
		followed := f.ranges[record.Range]
		if followed == nil || followed.Index == 0 {
			continue
		}
		position := getPosition(followed.RangeCursor)
		followed.needsSearch = followed.needsSearch && position.IsBefore(record.GetPrevious())
		if position == record.GetPrevious() { // Any other record is a duplicate, follows a gap, or belongs to another history.
			f.search.endOffset = 0 // The range's later records must be read again.
			if err := f.addRecord(followed, &record); err != nil {
				return nil, false, fmt.Errorf("change history of range %d: %w", record.Range, err)
			}
		}
	}
	for index := range f.frame.Progress {
		followed := f.ranges[f.frame.Progress[index].Range]
		f.frame.Progress[index], followed.hasNewPosition = followed.Progress, false
	}
	return &f.frame, false, nil
}

func (f *Follower) addRecord(followed *followedRange, record *changelog.Record) error {
	// Without a lease, the node may have missed a forced recovery that discarded record.
	if !followed.isHistoryConfirmed && !followed.isMoved {
		followed.history = f.leases.CreateStoreBarrier(followed.Range)
		if followed.isHistoryConfirmed, _ = followed.history.GetState(); !followed.isHistoryConfirmed {
			followed.hasSkippedRecord = true
			return nil
		}
	}
	if followed.isHistoryConfirmed && followed.history.IsDiscarded(record.Position) { // The log outlives a replaced copy.
		return nil
	}
	entry, err := rangelog.DecodeEntry(record.Position, record.GetEntryData())
	if err != nil {
		return err
	}
	if !f.IncludesDeadlines { // Such a reader builds cuts, which include all writes of an entry or none.
		if err := entry.ExpandHistory(); err != nil {
			return err
		}
	}
	if entry.Kind == rangelog.DictionaryEntry {
		entry.Writes = nil
	}
	for index := range entry.Writes {
		if write := &entry.Writes[index]; write.Encoding.IsCompressed() && f.isSelected(write) {
			// The cursor stays before an entry that cannot be decoded, so finishProofs refuses the range.
			if f.plainValues, err = f.leases.DecompressRecord(record.Range, &write.Record, f.plainValues); err != nil {
				followed.hasSkippedRecord = followed.hasSkippedRecord || !errors.Is(err, compression.ErrUnknownDictionary)
				return nil
			}
		}
	}
	// An entry that a proof did not require was not visible by its time, whatever the leader's timestamp is.
	followed.Advance(changestream.RangeCursor{Term: record.Term, Index: record.Index, CompleteTime: convertTime(entry.GetTime()) - 1})
	for index, write := range entry.Writes {
		if f.isSelected(&entry.Writes[index]) {
			converted, err := changestream.ConvertWrite(write)
			if err != nil {
				return err
			}
			f.frame.Changes = append(f.frame.Changes, changestream.Change{
				Record: converted, Range: record.Range, Index: write.Version, Time: followed.CompleteTime + 1, User: string(entry.GetUser()),
				ChangeDeadlines: f.getDeadlines(entry, index), IsTimeInexact: entry.IsStampInexact && f.MarksInexactTimes,
			})
		}
	}
	if !followed.hasNewPosition {
		followed.hasNewPosition, f.frame.Progress = true, append(f.frame.Progress, followed.Progress)
	}
	return nil
}

func (f *Follower) getDeadlines(entry *rangelog.Entry, writeIndex int) (deadlines changestream.ChangeDeadlines) {
	if !f.IncludesDeadlines {
		return deadlines
	}
	if deadlines.RenewedExpiration = changestream.Time(entry.RenewedExpiration); entry.PassedExpirations != nil {
		deadlines.ExpiredAt = changestream.Time(entry.PassedExpirations[writeIndex])
	}
	return deadlines
}

func (f *Follower) finishProofs() {
	for rangeID, followed := range f.ranges {
		if followed == nil {
			continue
		}
		head, progress := f.heads[rangeID], changestream.Progress{Range: followed.Range}
		if followed.Index == 0 && followed.provenTime > 0 {
			progress.Term, progress.Index = head.Term, head.Index
			followed.Advance(progress.RangeCursor)
		}
		followed.failedRoundCount++
		switch position := getPosition(followed.RangeCursor); {
		case position == head && followed.provenTime > 0:
			progress.CompleteTime, followed.failedRoundCount = followed.provenTime, 0
			followed.Advance(progress.RangeCursor)
			f.frame.Progress = append(f.frame.Progress, progress)
		case followed.isMoved && !followed.isLeased:
			f.refuseRange(followed.Range, changestream.Gone)
		case followed.hasSkippedRecord:
			f.refuseRange(followed.Range, changestream.Unavailable)
		// A cursor that stays ahead of a proven head may be in another history, which a snapshot request decides.
		case position.Index != 0 && position.IsBefore(head), followed.failedRoundCount >= maxUnleasedRoundCount && followed.provenTime > 0:
			cause := changestream.Gone
			if f.ComparesEpochs && followed.isLeased && lineage.GetEpoch(position.Term) == lineage.GetEpoch(head.Term) {
				cause = changestream.GoneInSameEpoch
			}
			f.refuseRange(followed.Range, cause)
		case followed.failedRoundCount >= maxUnprovenRoundCount || followed.failedRoundCount >= maxUnleasedRoundCount && !followed.isLeased:
			f.refuseRange(followed.Range, changestream.Unavailable)
		}
	}
}

func (f *Follower) refuseRange(rangeID topology.RangeID, cause changestream.RefusalCause) {
	f.ranges[rangeID], f.frame.Refusals = nil, append(f.frame.Refusals, changestream.Refusal{Range: rangeID, Cause: cause})
}
