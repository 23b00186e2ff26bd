package changestream

import (
	"encoding/binary"
	"slices"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/hashvalue"
)

// The endpoints of the admin port. Each takes a POST with a Request in JSON.
const (
	// ClusterPath answers with a ClusterReply in JSON.
	ClusterPath = "/changes/v1/cluster"
	// FollowPath answers with frames until the client disconnects. A zero cursor starts at the present.
	FollowPath = "/changes/v1/follow"
	// SnapshotPath answers with one frame that has Snapshots or Refusals for all ranges. The records of each snapshot
	// follow in that order, in frames of which the last has IsSnapshotEnd. A zero cursor selects a whole snapshot.
	SnapshotPath = "/changes/v1/snapshot"
)

// Request selects ranges and keys.
type Request struct {
	ClusterID     uint64     `json:"cluster_id,string"`
	Cursors       []Progress `json:"cursors"`
	Match         []byte     `json:"match"`
	IsDeletesOnly bool       `json:"deletes_only"`
	// KeyPatterns are those of the ClusterReply. A response ends when the user's differ.
	KeyPatterns [][]byte `json:"key_patterns"`
	// IsResumable asks the node to retain its history for a later request.
	IsResumable bool `json:"resumable"`
	// IncludesDeadlines asks for ChangeDeadlines. Without IsDeletesOnly, it also limits each proof to a settled time.
	IncludesDeadlines bool `json:"deadlines,omitempty"`
	// MovedRanges are ranges that the node no longer holds. It sends their history without a lease, and then refuses them.
	// A reader lists a range only after GoneInSameEpoch, because a recovery may otherwise have discarded that history.
	MovedRanges []topology.RangeID `json:"moved_ranges,omitempty"`
	// ComparesEpochs allows the cause GoneInSameEpoch.
	ComparesEpochs bool `json:"compare_epochs,omitempty"`
	// MarksInexactTimes asks for Change.IsTimeInexact.
	MarksInexactTimes bool `json:"mark_inexact_times,omitempty"`
	// AcceptsHashes is set by a reader that can decode a hash. Any other response ends before its first hash.
	AcceptsHashes bool `json:"hashes,omitempty"`
	// MergesSnapshots allows the records of all snapshots in any order before their ends, and the cause DiskShortage.
	MergesSnapshots bool `json:"merge_snapshots,omitempty"`
}

// ClusterReply is a node's view of its cluster.
type ClusterReply struct {
	ClusterID uint64            `json:"cluster_id,string"`
	Cluster   *topology.Cluster `json:"cluster"`
	// CanServe is set if the node has most of its leases.
	CanServe bool `json:"can_serve"`
	// RegionalCanServe is CanServe, which concerns the global keyspace, for each element of Cluster.Keyspaces.
	RegionalCanServe []bool `json:"regional_can_serve,omitempty"`
	// KeyPatterns limit the keys that the user may read, unless they are nil.
	KeyPatterns [][]byte `json:"key_patterns"`
	// WireVersion is the node's highest, and is zero before 8.
	WireVersion int `json:"wire_version,omitempty"`

	firstRange topology.RangeID // Set by selectKeyspace.
}

// Progress is the cursor of one range. In a frame, a zero position marks a proof, which leaves the position unchanged.
type Progress struct {
	Range topology.RangeID `json:"range"`
	RangeCursor
}

// OpenedSnapshot is a snapshot and the cursor that follows it.
type OpenedSnapshot struct {
	Snapshot
	Cursor RangeCursor
}

// RefusalCause says why a node stops serving a range.
type RefusalCause uint8

const (
	// Unavailable means that the node has no lease, or is behind the cursor.
	Unavailable RefusalCause = iota
	// Gone means that the node lacks the entry after the cursor.
	Gone
	// Replaced means that the range's history does not contain the cursor.
	Replaced
	// GoneInSameEpoch is Gone at a node whose lease shows that no recovery has followed the cursor.
	GoneInSameEpoch
	// DiskShortage ends a whole response, whose snapshots keep disk space that the node needs.
	DiskShortage
)

// Refusal ends the part of a response that concerns one range.
type Refusal struct {
	Range topology.RangeID
	Cause RefusalCause
}

// Frame is the unit of a response. Its Progress includes its Changes.
type Frame struct {
	Changes       []Change
	Progress      []Progress
	Snapshots     []OpenedSnapshot
	Refusals      []Refusal
	IsSnapshotEnd bool
	Records       []Record
}

// The flags of a frame precede its records. After deadlinesFlag, the ChangeDeadlines of each change follow, and then
// after inexactTimesFlag, IsTimeInexact of each.
const (
	snapshotEndFlag uint64 = 1 << iota
	deadlinesFlag
	inexactTimesFlag
	frameFlagLimit
)

// ConvertWrite returns a record that aliases write. An encoding that a Record cannot have is an error.
func ConvertWrite(write keyvalue.Write) (Record, error) {
	if !write.Encoding.IsSupported() {
		return Record{}, keyvalue.UnsupportedEncodingError(write.Encoding)
	}
	return Record{Key: write.Key, Value: write.Value, ExpiresAt: Time(write.ExpiresAt), Exists: write.Exists, Encoding: write.Encoding}, nil
}

// AppendTo appends the encoding of r. After Frame.AppendTo, that adds r to the frame's Records.
func (r *Record) AppendTo(buffer []byte) []byte {
	return keyvalue.AppendWrite(append(buffer, byte(wire.EncodeBool(r.IsUnchanged))), &keyvalue.Write{Key: r.Key, Record: keyvalue.Record{Value: r.Value, ExpiresAt: int64(r.ExpiresAt), Exists: r.Exists, Encoding: r.Encoding}})
}

// AppendTo appends the encoding of f. In a response, its length precedes it as four little-endian bytes.
func (f *Frame) AppendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(f.Changes)))
	for index := range f.Changes {
		change := &f.Changes[index]
		buffer = wire.AppendUvarints(change.AppendTo(buffer), uint64(change.Range), change.Index, uint64(change.Time))
		buffer = wire.AppendBytes(buffer, []byte(change.User))
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(f.Progress)))
	var previousTime Time // Most ranges share one, so an idle range takes five bytes.
	for _, progress := range f.Progress {
		buffer = wire.AppendUvarints(buffer, uint64(progress.Range), progress.Term, progress.Index, uint64(progress.CompleteTime^previousTime))
		previousTime = progress.CompleteTime
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(f.Snapshots)))
	for _, opened := range f.Snapshots {
		buffer = wire.AppendUvarints(buffer, uint64(opened.Range), wire.EncodeBool(opened.IsIncremental), uint64(opened.Time),
			opened.Cursor.Term, opened.Cursor.Index, uint64(opened.Cursor.CompleteTime))
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(f.Refusals)))
	for _, refusal := range f.Refusals {
		buffer = wire.AppendUvarints(buffer, uint64(refusal.Range), uint64(refusal.Cause))
	}
	hasDeadlines := slices.ContainsFunc(f.Changes, func(change Change) bool { return change.ChangeDeadlines != ChangeDeadlines{} })
	hasInexactTimes := slices.ContainsFunc(f.Changes, func(change Change) bool { return change.IsTimeInexact })
	buffer = binary.AppendUvarint(buffer,
		snapshotEndFlag*wire.EncodeBool(f.IsSnapshotEnd)|deadlinesFlag*wire.EncodeBool(hasDeadlines)|inexactTimesFlag*wire.EncodeBool(hasInexactTimes))
	for index := 0; hasDeadlines && index < len(f.Changes); index++ {
		buffer = wire.AppendUvarints(buffer, uint64(f.Changes[index].ExpiredAt), uint64(f.Changes[index].RenewedExpiration))
	}
	for index := 0; hasInexactTimes && index < len(f.Changes); index++ {
		buffer = append(buffer, byte(wire.EncodeBool(f.Changes[index].IsTimeInexact)))
	}
	for index := range f.Records {
		buffer = f.Records[index].AppendTo(buffer)
	}
	return buffer
}

type frameDecoder struct {
	wire.Reader
	rangeCount int
}

func (d *frameDecoder) readRange() topology.RangeID {
	return topology.RangeID(d.ReadUvarintBelow(uint64(d.rangeCount)))
}

func (d *frameDecoder) readRecord() Record {
	isUnchanged := d.ReadBool()
	record, err := ConvertWrite(keyvalue.ReadWrite(&d.Reader, 0))
	if record.IsHash() {
		_, err = hashvalue.Parse(record.Value)
	}
	if err != nil {
		d.Fail()
	}
	record.IsUnchanged = isUnchanged
	return record
}

func (d *frameDecoder) readCursor(previousTime Time) RangeCursor {
	return RangeCursor{d.ReadUvarint(), d.ReadUvarint(), Time(d.ReadUvarint()) ^ previousTime}
}

// readList stops at the first error, so its memory is proportional to the valid input.
func readList[Element any](d *frameDecoder, readElement func() Element) (elements []Element) {
	for count := d.ReadCount(); len(elements) < count && d.GetError() == nil; {
		elements = append(elements, readElement())
	}
	return elements
}

// DecodeFrame returns a frame that aliases data, and whose ranges are below rangeCount.
func DecodeFrame(data []byte, rangeCount int) (*Frame, error) {
	d, f := &frameDecoder{wire.NewReader(data), rangeCount}, new(Frame)
	f.Changes = readList(d, func() Change {
		return Change{d.readRecord(), d.readRange(), d.ReadUvarint(), Time(d.ReadUvarint()), false, string(d.ReadBytes()), ChangeDeadlines{}}
	})
	var last Progress
	f.Progress = readList(d, func() Progress {
		last = Progress{d.readRange(), d.readCursor(last.CompleteTime)}
		return last
	})
	f.Snapshots = readList(d, func() OpenedSnapshot {
		return OpenedSnapshot{Snapshot{d.readRange(), d.ReadBool(), Time(d.ReadUvarint())}, d.readCursor(0)}
	})
	f.Refusals = readList(d, func() Refusal {
		return Refusal{d.readRange(), RefusalCause(d.ReadUvarintBelow(uint64(DiskShortage) + 1))}
	})
	flags := d.ReadUvarint()
	if flags >= frameFlagLimit {
		d.Fail()
	}
	for index := 0; flags&deadlinesFlag != 0 && index < len(f.Changes); index++ {
		f.Changes[index].ChangeDeadlines = ChangeDeadlines{Time(d.ReadUvarint()), Time(d.ReadUvarint())}
	}
	for index := 0; flags&inexactTimesFlag != 0 && index < len(f.Changes); index++ {
		f.Changes[index].IsTimeInexact = d.ReadBool()
	}
	for f.IsSnapshotEnd = flags&snapshotEndFlag != 0; d.HasMore(); {
		f.Records = append(f.Records, d.readRecord())
	}
	return f, d.GetError()
}
