package changestream

import (
	"cmp"
	"errors"
	"time"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

var (
	// ErrHistoryGone means that no node retains the changes that follow a cursor.
	ErrHistoryGone = errors.New("the changes after the cursor are no longer retained")
	// ErrHistoryReplaced means that a cursor belongs to another cluster, or to a history that a recovery has discarded.
	ErrHistoryReplaced = errors.New("the cursor is not in the cluster's history")
)

// Time is in Unix milliseconds.
type Time int64

// ConvertToTime returns t in UTC.
func (t Time) ConvertToTime() time.Time { return time.UnixMilli(int64(t)).UTC() }

// String returns t in the format of RFC 3339.
func (t Time) String() string { return t.ConvertToTime().Format("2006-01-02T15:04:05.000Z") }

// Record is the state of a key.
type Record struct {
	Key, Value []byte
	ExpiresAt  Time // Zero means no expiry.
	Exists     bool
	// IsUnchanged marks a record without Value, in a whole snapshot, of a key that was not written since the range's cursor.
	IsUnchanged bool
	// Encoding is keyvalue.PlainString, or keyvalue.PlainHash if Value is a valid hashvalue.Hash.
	Encoding keyvalue.Encoding
}

// IsHash reports whether Value is a hashvalue.Hash.
func (r *Record) IsHash() bool { return r.Encoding == keyvalue.PlainHash }

// Change is one write of one key.
type Change struct {
	Record
	Range topology.RangeID
	// Index is that of the log entry. The changes of one transaction share it. See rangelog.WriteHistory for those of a pipeline.
	Index uint64
	// Time lies between the start of the command and the first instant at which any client could see its effect.
	Time Time
	// IsTimeInexact is set if Time may precede the command by any amount, because the leader did not know the time.
	IsTimeInexact bool
	// User is empty for an expiry, and in a cluster without users.
	User string
	ChangeDeadlines
}

// ChangeDeadlines relate a change to earlier deadlines. They are zero without ReadOptions.IncludesDeadlines, and if the
// leader or the serving node has a wire version before 8.
type ChangeDeadlines struct {
	// ExpiredAt is the deadline of the key if the change is its expiry.
	ExpiredAt Time
	// RenewedExpiration is the earliest deadline that the change's entry found unexpired, and may have renewed. The entry
	// and all before it in its range began before that deadline, so every cut from then on includes them, whatever their Time.
	RenewedExpiration Time
}

// GetCutTime returns the time from which a cut includes the change, and with it all earlier changes of its range.
func (c *Change) GetCutTime() Time { return min(c.Time, cmp.Or(c.RenewedExpiration, c.Time)) }

// Snapshot describes the state of one range at one log position.
type Snapshot struct {
	Range topology.RangeID
	// IsIncremental is set if the snapshot has only the keys that were written or deleted since the range's cursor.
	// Otherwise it has every existing key, and replaces the earlier state of the range.
	IsIncremental bool
	// Time is not before that of any write in the snapshot. For each T from Time on, the snapshot and the following
	// changes up to T are the range's state at T. The first of those changes may precede Time.
	Time Time
}

// Consumer receives the output of Client.Read. Its methods are called one at a time, their arguments are valid only during
// the call, and an error ends Read with that error. A nil function ignores the event.
type Consumer struct {
	// BeginSnapshot is followed by AddRecords and EndSnapshot, with no change of that range in between. Snapshots of different
	// ranges may overlap. If it is called again before EndSnapshot, a node has failed and the records so far are void.
	BeginSnapshot func(Snapshot) error
	// AddRecords receives each key at most once per snapshot. Only an incremental snapshot has records that do not exist.
	AddRecords  func(topology.RangeID, []Record) error
	EndSnapshot func(Snapshot) error
	// AddChanges receives the changes of each range in log order, with times that never decrease. It receives all
	// changes of an entry together.
	AddChanges func([]Change) error
	// Checkpoint is called several times a second. A Read from cursor continues after the changes and the ended
	// snapshots that preceded the call.
	Checkpoint func(cursor *Cursor) error
}
