package message

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/storage"
)

// LeaseRequest starts a message from a holder to a voter node (rule R1).
type LeaseRequest struct {
	Token, Sequence uint64
	SentAt          clock.Instant
	// ConfirmedAt is the SentAt of the last reply that the holder has processed.
	ConfirmedAt clock.Instant
	// Process is set in the first message of a stream.
	Process rangelog.ProcessID
}

// AppendTo appends the record.
func (m LeaseRequest) AppendTo(buffer []byte) []byte {
	buffer, offset := beginRecord(buffer, LeaseRequestKind, 0, m.Sequence, field.EncodeInstant(m.SentAt), field.EncodeInstant(m.ConfirmedAt), uint64(m.Process))
	return finishWithID(buffer, offset, m.Token)
}

// ReadLeaseRequest decodes the current record.
func (d *Decoder) ReadLeaseRequest() LeaseRequest {
	r := &d.body
	return LeaseRequest{
		Sequence: r.ReadUvarint(), SentAt: field.ReadInstant(r), ConfirmedAt: field.ReadInstant(r), Process: rangelog.ProcessID(r.ReadUvarint()), Token: r.ReadUint64(),
	}
}

// HolderReport accompanies each renewal.
type HolderReport struct {
	// RankIncrease is the increase of the sender's configuration rank since its last report on the stream.
	RankIncrease                     uint64
	GrantDuration, RoundTrip, Lead   time.Duration
	IsLagging, HasLease, IsCongested bool
	// Demand is the cost of the holder's writes that are in progress at, or wait for, this leader.
	Demand uint64
	// SnapshotBytes and FeedOffset confirm what the holder has received, which reopens the voter's windows.
	SnapshotBytes, FeedOffset uint64
	// ClockSentAt starts a clock exchange. Unlike other instants, it keeps its nanoseconds.
	ClockSentAt clock.Instant
}

// AppendTo appends the record.
func (m HolderReport) AppendTo(buffer []byte) []byte {
	return appendRecord(buffer, HolderReportKind, 0, m.RankIncrease,
		field.EncodeDuration(m.GrantDuration), field.EncodeDuration(m.RoundTrip), field.EncodeDuration(m.Lead),
		wire.EncodeBool(m.IsLagging), wire.EncodeBool(m.HasLease), wire.EncodeBool(m.IsCongested),
		m.Demand, m.SnapshotBytes, m.FeedOffset, uint64(m.ClockSentAt))
}

// ReadHolderReport decodes the current record.
func (d *Decoder) ReadHolderReport() HolderReport {
	r := &d.body
	return HolderReport{
		RankIncrease: r.ReadUvarint(), GrantDuration: field.ReadDuration(r), RoundTrip: field.ReadDuration(r), Lead: field.ReadDuration(r),
		IsLagging: r.ReadBool(), HasLease: r.ReadBool(), IsCongested: r.ReadBool(),
		Demand: r.ReadUvarint(), SnapshotBytes: r.ReadUvarint(), FeedOffset: r.ReadUvarint(), ClockSentAt: clock.Instant(r.ReadUvarint()),
	}
}

// LoadReport follows a HolderReport.
type LoadReport struct {
	// UtilizationPercent is the share of its CPU capacity that the holder uses.
	UtilizationPercent uint64
	// TransitDelay is the time for which the entries that the voter proposes queue on their way to the holder.
	TransitDelay time.Duration
	// BulkBacklog is the cost of the bulk writes for the voter that wait at the holder. Release b1d367f omits it.
	BulkBacklog uint64
}

// AppendTo appends the record.
func (m LoadReport) AppendTo(buffer []byte) []byte {
	buffer, offset := beginRecord(buffer, LoadReportKind, 0, m.UtilizationPercent, field.EncodeDuration(m.TransitDelay))
	return finishWithOptionalNumber(buffer, offset, m.BulkBacklog)
}

// ReadLoadReport decodes the current record.
func (d *Decoder) ReadLoadReport() LoadReport {
	r := &d.body
	return LoadReport{UtilizationPercent: r.ReadUvarint(), TransitDelay: field.ReadDuration(r), BulkBacklog: d.readOptionalNumber()}
}

// SubscriptionFlags describes a holder's role in a range.
type SubscriptionFlags uint8

// The flags of a subscription.
const (
	IsLeavingFlag  SubscriptionFlags = 1 << iota // The holder asks to be removed from the roster.
	IsLoadedFlag                                 // The holder has a copy.
	IsVoterFlag                                  // The holder has the voter role, so a node without a current copy can find the range there.
	IsRequiredFlag                               // The holder is a voter whose committed voter set includes the receiver.
	IsFencedFlag                                 // A forced recovery has reached the holder, so its copy confirms no log (rule R6).

	knownFlags = IsLeavingFlag | IsLoadedFlag | IsVoterFlag | IsRequiredFlag | IsFencedFlag
)

// CopyReport tells a voter which history a holder's copy has (rule R8).
type CopyReport struct {
	// Position is the highest committed position that the holder has had.
	Position storage.Position
	// Term is the highest in which the holder has seen a leader, or the first of its epoch.
	Term uint64
	// Generation is the one that the holder knows of the receiver.
	Generation recovery.Generation
	// Ancestry is that of the epoch of Term.
	Ancestry lineage.Ancestry
}

// Subscribe asks a voter for a cover and the intents of a range. A repetition asks for its watermark.
type Subscribe struct {
	Flags  SubscriptionFlags
	Report CopyReport
}

// AppendTo implements Record.
func (m Subscribe) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	position := m.Report.Position
	buffer, offset := beginRecord(buffer, SubscribeKind, rangeID, position.Term, position.Index, uint64(m.Flags), m.Report.Term-position.Term, uint64(m.Report.Generation))
	return finishRecord(m.Report.Ancestry.AppendTo(buffer), offset, 0)
}

// ReadSubscribe decodes the current record.
func (d *Decoder) ReadSubscribe() Subscribe {
	r, position := &d.body, d.ReadPosition()
	flags := SubscriptionFlags(r.ReadUvarint()) & knownFlags
	return Subscribe{flags, CopyReport{position, position.Term + r.ReadUvarint(), recovery.Generation(r.ReadUvarint()), lineage.ReadAncestry(r)}}
}

// Acknowledge says that the holder knows of the position and of every earlier entry in its log (rule R3).
type Acknowledge storage.Position

// AppendTo implements Record.
func (m Acknowledge) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	return appendRecord(buffer, AcknowledgeKind, rangeID, m.Term, m.Index)
}

// ReadPosition decodes an Acknowledge, a SnapshotPending, a RelayFollow or a Durable.
func (d *Decoder) ReadPosition() storage.Position { return field.ReadPosition(&d.body) }

// Follow asks for the entries after Committed, or else for the keys that changed after StoredIndex.
type Follow struct {
	Committed      storage.Position
	StoredIndex    uint64
	AcceptedBallot lineage.Ballot // Of the last fence that the holder has accepted (rule R8).
	// UncommittedCount is the number of entries after Committed, and of its term, that the holder has already.
	UncommittedCount uint64
}

// AppendTo implements Record.
func (m Follow) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	return appendRecord(buffer, FollowKind, rangeID, m.Committed.Term, m.Committed.Index, m.StoredIndex, 0, uint64(m.AcceptedBallot), m.UncommittedCount)
}

// ReadFollow decodes the current record.
func (d *Decoder) ReadFollow() Follow {
	position, storedIndex := d.ReadPosition(), d.ReadNumber()
	d.ReadNumber() // Only wire version 6 uses this timestamp.
	if !d.body.HasMore() {
		return Follow{Committed: position, StoredIndex: storedIndex}
	}
	return Follow{position, storedIndex, d.readBallot(), d.ReadNumber()}
}

// readBallot returns zero at the end of a record of wire version 6.
func (d *Decoder) readBallot() lineage.Ballot {
	if !d.body.HasMore() {
		return 0
	}
	return lineage.Ballot(d.ReadNumber())
}
