package message

import (
	"encoding/binary"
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

// LeaseReply starts a message from a voter node to a holder. Its grant takes effect after the other records (rule R1).
type LeaseReply struct {
	Token, Sequence uint64
	SentAt          clock.Instant // The voter's elapsed time, without its suspends.
	// EchoAt and GrantAt are the SentAt of the latest request received, and of the latest granted.
	EchoAt, GrantAt clock.Instant
	// Process is set in the first message of a stream, from wire version 8.
	Process rangelog.ProcessID
	// ResumedAt is the sender's last possible resume, if the receiver may share its host (rule R5). Release b1d367f omits it.
	ResumedAt clock.Instant
}

// AppendTo appends the record.
func (m LeaseReply) AppendTo(buffer []byte) []byte {
	buffer, offset := beginRecord(buffer, LeaseReplyKind, 0, m.Sequence, field.EncodeInstant(m.SentAt), field.EncodeInstant(m.EchoAt),
		field.EncodeDuration(m.EchoAt.Sub(m.GrantAt)))
	if m.Process == 0 && m.ResumedAt == 0 {
		return finishWithID(buffer, offset, m.Token)
	}
	return finishWithOptionalNumber(binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, m.Token), uint64(m.Process)), offset, uint64(m.ResumedAt))
}

// ReadLeaseReply decodes the current record.
func (d *Decoder) ReadLeaseReply() LeaseReply {
	r := &d.body
	m := LeaseReply{Sequence: r.ReadUvarint(), SentAt: field.ReadInstant(r), EchoAt: field.ReadInstant(r)}
	m.GrantAt, m.Token = m.EchoAt.Add(-field.ReadDuration(r)), r.ReadUint64()
	m.Process, m.ResumedAt = rangelog.ProcessID(d.readOptionalNumber()), clock.Instant(d.readOptionalNumber())
	return m
}

// StreamReset tells a holder that the voter has no stream with this token.
type StreamReset uint64

// AppendTo appends the record.
func (m StreamReset) AppendTo(buffer []byte) []byte {
	return appendRecord(buffer, StreamResetKind, 0, uint64(m))
}

// ReadNumber decodes a StreamReset, a Release or a ReleasedTerm.
func (d *Decoder) ReadNumber() uint64 { return d.body.ReadUvarint() }

// finishWithOptionalNumber ends a record with a field that is omitted if it is zero.
func finishWithOptionalNumber(buffer []byte, offset int, number uint64) []byte {
	if number != 0 {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return finishRecord(buffer, offset, 0)
}

func (d *Decoder) readOptionalNumber() uint64 {
	if !d.body.HasMore() {
		return 0
	}
	return d.ReadNumber()
}

// VoterReport answers a HolderReport.
type VoterReport struct {
	RankIncrease                               uint64
	Health, BatchingLevel                      uint8
	FollowerCount, Window, UtilizationPercent  uint64
	IsCongested, IsCatchingUp, HasQueuedWrites bool
	MaxHolderRoundTrip                         time.Duration
	// Clock lacks ReceivedAt, which the holder sets.
	Clock clock.Exchange
	// BulkRate is as in policy.OriginLimits. Release b1d367f omits it.
	BulkRate uint64
	// StarvedQueueDelay is how long calls wait for the voter's engine while its machine starves it. Release b1d367f omits it.
	StarvedQueueDelay time.Duration
}

// AppendTo appends the record.
func (m VoterReport) AppendTo(buffer []byte) []byte {
	buffer, offset := beginRecord(buffer, VoterReportKind, 0, m.RankIncrease, uint64(m.Health), uint64(m.BatchingLevel),
		m.FollowerCount, m.Window, m.UtilizationPercent,
		wire.EncodeBool(m.IsCongested), wire.EncodeBool(m.IsCatchingUp), wire.EncodeBool(m.HasQueuedWrites), field.EncodeDuration(m.MaxHolderRoundTrip),
		uint64(m.Clock.SentAt), uint64(m.Clock.HoldTime), uint64(m.Clock.LatestAtRequest), uint64(m.Clock.EarliestAtReply), wire.EncodeBool(m.Clock.HasSource))
	if delay := field.EncodeDuration(m.StarvedQueueDelay); delay != 0 {
		return finishRecord(wire.AppendUvarints(buffer, m.BulkRate, delay), offset, 0)
	}
	return finishWithOptionalNumber(buffer, offset, m.BulkRate)
}

// ReadVoterReport decodes the current record.
func (d *Decoder) ReadVoterReport() VoterReport {
	r := &d.body
	m := VoterReport{
		RankIncrease: r.ReadUvarint(), Health: uint8(r.ReadUvarint()), BatchingLevel: uint8(r.ReadUvarint()),
		FollowerCount: r.ReadUvarint(), Window: r.ReadUvarint(), UtilizationPercent: r.ReadUvarint(),
		IsCongested: r.ReadBool(), IsCatchingUp: r.ReadBool(), HasQueuedWrites: r.ReadBool(), MaxHolderRoundTrip: field.ReadDuration(r),
		Clock: clock.Exchange{
			SentAt: clock.Instant(r.ReadUvarint()), HoldTime: time.Duration(r.ReadUvarint()),
			LatestAtRequest: int64(r.ReadUvarint()), EarliestAtReply: int64(r.ReadUvarint()), HasSource: r.ReadBool(),
		},
		BulkRate: d.readOptionalNumber(),
	}
	if r.HasMore() {
		m.StarvedQueueDelay = field.ReadDuration(r)
	}
	return m
}

// Cover makes a voter's grants count for a range, once the holder's committed log has reached Base. The intents above Base follow it.
type Cover struct {
	Base             uint64
	Epoch            lineage.Epoch
	IsPrefixVerified bool
	Ballot           lineage.Ballot // Of Epoch, or zero if it is unknown.
}

// AppendTo implements Record.
func (m Cover) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	return appendRecord(buffer, CoverKind, rangeID, m.Base, uint64(m.Epoch), wire.EncodeBool(m.IsPrefixVerified), uint64(m.Ballot))
}

// ReadCover decodes the current record.
func (d *Decoder) ReadCover() Cover {
	return Cover{d.ReadNumber(), d.ReadEpoch(), d.body.ReadBool(), d.readBallot()}
}

// AppendIntent appends the intent of announced. Only that of a roster entry depends on the holder's node and process.
func AppendIntent(buffer []byte, rangeID topology.RangeID, announced *rangelog.Entry, node topology.NodeID, process rangelog.ProcessID) []byte {
	switch announced.Kind {
	case rangelog.VoterEntry:
		buffer, offset := beginRecord(buffer, VoterIntentKind, rangeID, announced.Term, announced.Index)
		return finishRecord(field.AppendVoters(buffer, announced.Change.Voters), offset, 0)
	case rangelog.SealEntry:
		return appendRecord(buffer, SealIntentKind, rangeID, announced.Term, announced.Index, uint64(announced.SealedUntil))
	case rangelog.RosterEntry:
		if index, isFound := rangelog.SearchMembers(announced.Change.Members, node); isFound {
			changed := announced.Change.Members[index]
			if changed.Process != process {
				changed.GrantDuration = 0
			}
			return appendRecord(buffer, RosterIntentKind, rangeID, announced.Term, announced.Index, field.EncodeDuration(changed.GrantDuration))
		}
	default:
	}
	buffer, offset := beginRecord(buffer, KeyIntentKind, rangeID, announced.Term, announced.Index)
	buffer = rangelog.AppendKeySet(rangelog.AppendSchedule(buffer, announced.Schedule), &announced.Keys)
	if announced.HasRelativeExpiration {
		buffer = append(buffer, 1)
	}
	return finishRecord(buffer, offset, 0)
}

// ReadIntent decodes the rest of a record of any of the intent kinds, after ReadPosition has returned position.
func (d *Decoder) ReadIntent(position storage.Position) rangelog.Intent {
	r, decoded := &d.body, rangelog.Intent{Position: position}
	switch d.Kind {
	case VoterIntentKind:
		decoded.Restriction = &rangelog.Restriction{Voters: field.ReadVoters(r)}
	case SealIntentKind:
		decoded.SealedUntil = rangelog.ReadSealTime(r)
	case RosterIntentKind:
		decoded.Restriction = &rangelog.Restriction{GrantDuration: field.ReadDuration(r)}
	default:
		decoded.Schedule, decoded.Keys = rangelog.ReadSchedule(r), rangelog.ReadKeySet(r)
		decoded.HasRelativeExpiration = r.HasMore() && r.ReadBool()
	}
	return decoded
}

// Release is a watermark: every entry up to this index is released (rule R3).
type Release uint64

// AppendTo implements Record.
func (m Release) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	return appendRecord(buffer, ReleaseKind, rangeID, uint64(m))
}

// PromiseTime precedes a Cover or a Release whose promise has not passed (rule R9).
type PromiseTime rangelog.Schedule

// AppendTo implements Record.
func (m PromiseTime) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	buffer, offset := beginRecord(buffer, PromiseTimeKind, rangeID)
	return finishRecord(rangelog.AppendSchedule(buffer, rangelog.Schedule(m)), offset, 0)
}

// ReadPromiseTime decodes the current record.
func (d *Decoder) ReadPromiseTime() rangelog.Schedule { return rangelog.ReadSchedule(&d.body) }

// Leader names the leader of a term.
type Leader struct {
	Term uint64
	Node topology.NodeID
}

// AppendTo implements Record.
func (m Leader) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	return appendRecord(buffer, LeaderKind, rangeID, m.Term, uint64(m.Node))
}

// ReadLeader decodes the current record.
func (d *Decoder) ReadLeader() Leader { return Leader{d.ReadNumber(), field.ReadNodeID(&d.body)} }

// SnapshotPending announces a snapshot at this position or a later one. The zero position cancels it.
type SnapshotPending storage.Position

// AppendTo implements Record.
func (m SnapshotPending) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	return appendRecord(buffer, SnapshotPendingKind, rangeID, m.Term, m.Index)
}

// Digest is a hash of a voter's keys at one position.
type Digest struct {
	Position storage.Position
	Hash     uint64
}

// AppendTo implements Record.
func (m Digest) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	return appendRecord(buffer, DigestKind, rangeID, m.Position.Term, m.Position.Index, m.Hash)
}

// ReadDigest decodes the current record.
func (d *Decoder) ReadDigest() Digest { return Digest{d.ReadPosition(), d.ReadNumber()} }

// Epoch tells a holder of an epoch that has begun (rule R8).
type Epoch struct {
	Number   lineage.Epoch
	Ancestry lineage.Ancestry
	// Replaced, unless it is zero, is the ballot of a divergent epoch that the holder reported before the sender last had a lease.
	Replaced lineage.Ballot
}

// AppendTo implements Record.
func (m Epoch) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	buffer, offset := beginRecord(buffer, EpochKind, rangeID, uint64(m.Number))
	return finishRecord(wire.AppendUvarints(m.Ancestry.AppendTo(buffer), uint64(m.Replaced)), offset, 0)
}

// ReadEpochRecord decodes the current record.
func (d *Decoder) ReadEpochRecord() Epoch {
	return Epoch{d.ReadEpoch(), lineage.ReadAncestry(&d.body), d.readBallot()}
}

// ReadEpoch decodes an epoch number.
func (d *Decoder) ReadEpoch() lineage.Epoch { return lineage.ReadEpoch(&d.body) }

// Blockage tells a holder why the sender takes no part in the range as a voter.
type Blockage recovery.Blockage

// AppendTo implements Record.
func (m Blockage) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	return appendRecord(buffer, BlockageKind, rangeID, uint64(m.Cause), uint64(m.Node))
}

// ReadBlockage decodes the current record.
func (d *Decoder) ReadBlockage() recovery.Blockage { return recovery.ReadBlockage(&d.body) }
