package storage

import (
	"errors"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// ErrCorrupt is wrapped by every error that reports damaged data.
var ErrCorrupt = errors.New("data is corrupt")

// ErrInterrupted reports that Apply has stored nothing, because its wait for capacity was interrupted. The caller repeats it.
var ErrInterrupted = errors.New("the wait for capacity was interrupted")

// ErrRepairPending reports that TryGet has met a damaged record, which the store repairs in the background.
var ErrRepairPending = errors.New("the record is damaged, and its repair is pending")

// ErrNotCached reports that GetCached could return the record only after a wait.
var ErrNotCached = errors.New("the record is not in memory")

// ErrCursorOutdated reports that a cursor has met a damaged record that an update or a purge has removed. A new cursor does not meet it.
var ErrCursorOutdated = errors.New("a damaged record was replaced after the cursor was opened")

// Position identifies a log entry. Positions are ordered by term, then by index.
type Position struct{ Term, Index uint64 }

// IsBefore reports whether p precedes other.
func (p Position) IsBefore(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// GetLaterPosition returns the later of two positions.
func GetLaterPosition(first, second Position) Position {
	if first.IsBefore(second) {
		return second
	}
	return first
}

// RangeState describes the stored copy of a range.
type RangeState struct {
	// Applied is the last log entry whose writes, and those of all earlier entries, are stored.
	Applied Position
	// Metadata is opaque to the store, and at most 64 KiB.
	Metadata []byte
}

// Update changes one range. The store applies its fields in the order of their declaration.
type Update struct {
	Range topology.RangeID
	// DiscardsStaged drops the range's staged updates.
	DiscardsStaged bool
	// IsStaged defers the remaining fields until a staged update of the range has Applied. A crash leaves all of those updates
	// or none. The first has Clear or Metadata, and its Metadata must differ from that of the last: it marks the range as incomplete.
	IsStaged bool
	// Clear removes the range's records, state and tombstone floor.
	Clear bool
	// TombstoneFloor raises the range's tombstone floor to at least this index.
	TombstoneFloor uint64
	Writes         []Write
	// Applied replaces RangeState.Applied unless it is zero.
	Applied Position
	// Metadata replaces RangeState.Metadata unless it is nil.
	Metadata []byte
}

// Store is the key-value state of all ranges of a node.
//
// After a crash or power loss it holds a prefix of the sequence of updates, which includes every update
// that preceded a completed Sync. A store may purge old tombstones, after raising the range's tombstone floor
// to their highest version.
//
// Apply and OpenCursor are called from one goroutine at a time. The other methods are safe for concurrent use,
// and do not wait for Apply or Sync.
type Store interface {
	// LoadRanges returns the state of every range that has one.
	LoadRanges() (map[topology.RangeID]RangeState, error)
	// Get returns the record of key. It appends the value to buffer, and returns the extended buffer.
	// It observes every completed Apply, and may observe any part of one in progress.
	Get(rangeID topology.RangeID, key, buffer []byte) (Record, []byte, error)
	// TryGet is Get, but returns ErrRepairPending instead of waiting for another node's copy of a damaged record.
	TryGet(rangeID topology.RangeID, key, buffer []byte) (Record, []byte, error)
	// GetCached is Get, but returns ErrNotCached instead of waiting for the disk, a lock or a repair.
	GetCached(rangeID topology.RangeID, key, buffer []byte) (Record, []byte, error)
	// Apply stores the updates without waiting for durability. It retains none of their memory.
	Apply(updates []Update) error
	// Sync makes every completed Apply durable.
	Sync() error
	// OpenCursor returns the range's current records and tombstones with a version above afterVersion.
	// Later updates do not affect the cursor. It reads no value before the first call of Next.
	OpenCursor(rangeID topology.RangeID, afterVersion uint64) (Cursor, error)
	// CountKeys returns the number of existing keys in the range.
	CountKeys(rangeID topology.RangeID) int64
	// CountOrdinaryKeys is CountKeys without the deduplication records.
	CountOrdinaryKeys(rangeID topology.RangeID) int64
	// GetTombstoneFloor returns the version of a key of the range that has neither a value nor a tombstone.
	GetTombstoneFloor(rangeID topology.RangeID) uint64
	// ScanKeys returns about limit existing ordinary keys of the range, starting at position (initially zero), and the
	// next position, which is below 1<<48 and is zero at the end. A complete scan returns every key that existed
	// throughout it.
	ScanKeys(rangeID topology.RangeID, position uint64, limit int) (keys [][]byte, nextPosition uint64, err error)
	// ScanDeduplicationKeys is ScanKeys for the deduplication records up to maxVersion. It may return one that is being replaced.
	ScanDeduplicationKeys(rangeID topology.RangeID, maxVersion, position uint64, limit int) (keys [][]byte, nextPosition uint64, err error)
	// VisitExpiringKeys calls visit for each existing key of the range with after < ExpiresAt <= until, where after is not
	// negative, until visit returns false. The write is valid during the call. It is cheap if no deadline is up to until.
	VisitExpiringKeys(rangeID topology.RangeID, after, until int64, visit func(*Write) bool) error
	// CountExpiredKeys returns the number of existing keys of the range with 0 < ExpiresAt <= until and Version < beforeVersion.
	CountExpiredKeys(rangeID topology.RangeID, until int64, beforeVersion uint64) (int64, error)
	Close() error
}

// Cursor iterates over a point-in-time view of one range, in any order. One goroutine uses it at a time.
type Cursor interface {
	// GetTombstoneFloor returns the highest version of a tombstone that the view may lack.
	GetTombstoneFloor() uint64
	// Next returns the next write, whose memory is valid until the next call, or isValid false at the end.
	Next() (write Write, isValid bool, err error)
	Close()
}

// MergedCursor reads several cursors of one store in the order of its files, which the store can free once they are read.
// Cursors that are read one after another would keep all files until the last one is read.
type MergedCursor interface {
	// AddCursor takes a cursor that has not been read, before the first call of Next. Its duration grows with the
	// cursor's range. The caller closes the cursor after the last call of Next.
	AddCursor(Cursor)
	// Next is Cursor.Next. cursorIndex counts the calls of AddCursor before that of the write's cursor.
	Next() (cursorIndex int, write Write, isValid bool, err error)
}
