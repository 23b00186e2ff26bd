// Package message defines what the engines of two nodes send each other.
//
// A message is a sequence of records: kind[1] range[uvarint] size[uvarint] body[size]. A receiver skips a record of an
// unknown kind, and ignores the fields of a body after those that it knows.
package message

import (
	"encoding/binary"
	"slices"

	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// Kind identifies the type of a record. The values are part of the wire format.
type Kind uint8

// The lease channel. A message starts with one of the first three.
const (
	LeaseRequestKind Kind = iota + 1
	LeaseReplyKind
	StreamResetKind
	HolderReportKind
	SubscribeKind
	UnsubscribeKind
	AcknowledgeKind
	FollowKind
	UnfollowKind
	VoterReportKind
	CoverKind
	UncoverKind
	KeyIntentKind
	RosterIntentKind
	VoterIntentKind
	ReleaseKind
	LeaderKind
	SnapshotPendingKind
	DigestKind
	EpochKind
	BlockageKind
	LoadReportKind
	ExhaustionKind
	PromiseTimeKind
	SealIntentKind
	SettingsTimestampKind
	ReleasedTermKind
	PausesKind
)

// The Raft channel.
const (
	RaftKind Kind = iota + 64
	GrantAgesKind
	DurableKind
	LeaderlessKind
	RecoveryQueryKind
	RecoveryAnswerKind
)

// The feed and snapshot channels.
const (
	FeedHeaderKind Kind = iota + 96
	FeedEntryKind
	SnapshotChunkKind
	ConfigurationKind
	SettingsKind
	UncommittedEntryKind
)

// The request channel.
const (
	ProposalKind Kind = iota + 128
	RefusalKind
	ForwardKind
	ForwardReplyKind
	ForwardAdmissionKind
	ForwardRenewalKind
)

// isAboutRange is false for a kind that is about the whole node, or unknown.
func (k Kind) isAboutRange() bool {
	switch k {
	case SubscribeKind, UnsubscribeKind, AcknowledgeKind, FollowKind, UnfollowKind, CoverKind, UncoverKind, KeyIntentKind,
		RosterIntentKind, VoterIntentKind, SealIntentKind, ReleaseKind, LeaderKind, SnapshotPendingKind, DigestKind, EpochKind, BlockageKind,
		RaftKind, DurableKind, LeaderlessKind, RecoveryQueryKind, RecoveryAnswerKind, FeedEntryKind, SnapshotChunkKind,
		ProposalKind, RefusalKind, ForwardKind, ForwardReplyKind, ForwardAdmissionKind, ForwardRenewalKind, UncommittedEntryKind, ReleasedTermKind,
		RelayFollowKind, RelayUnfollowKind, RelayEndKind, IntentRunKind:
		return true
	default:
		return false
	}
}

// Record is a record about one range.
type Record interface {
	AppendTo(buffer []byte, rangeID topology.RangeID) []byte
}

// AppendTo appends a record of a kind that has no body.
func (k Kind) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	return appendRecord(buffer, k, rangeID)
}

// beginRecord reserves one byte for the size, and returns the offset of the body.
func beginRecord(buffer []byte, kind Kind, rangeID topology.RangeID, fields ...uint64) (_ []byte, bodyOffset int) {
	buffer = append(binary.AppendUvarint(append(buffer, byte(kind)), uint64(rangeID)), 0)
	return wire.AppendUvarints(buffer, fields...), len(buffer)
}

// finishRecord writes the size of the body, to which the caller will still append pendingSize bytes.
func finishRecord(buffer []byte, bodyOffset, pendingSize int) []byte {
	var scratch [binary.MaxVarintLen64]byte
	size := binary.AppendUvarint(scratch[:0], uint64(len(buffer)-bodyOffset+pendingSize))
	buffer[bodyOffset-1] = size[0]
	if len(size) == 1 {
		return buffer
	}
	return slices.Insert(buffer, bodyOffset, size[1:]...)
}

// finishWithBytes ends the body with a byte string, which it copies once.
func finishWithBytes(buffer []byte, bodyOffset int, data []byte) []byte {
	return append(finishRecord(binary.AppendUvarint(buffer, uint64(len(data))), bodyOffset, len(data)), data...)
}

// finishWithID ends the body with a random ID, for which a varint would be longer.
func finishWithID(buffer []byte, bodyOffset int, id uint64) []byte {
	return finishRecord(binary.LittleEndian.AppendUint64(buffer, id), bodyOffset, 0)
}

func appendRecord(buffer []byte, kind Kind, rangeID topology.RangeID, fields ...uint64) []byte {
	buffer, bodyOffset := beginRecord(buffer, kind, rangeID, fields...)
	return finishRecord(buffer, bodyOffset, 0)
}

// Decoder iterates over the records of a message. The results of its Read methods alias the message, and count only if
// IsValid holds afterwards.
type Decoder struct {
	// Kind and Range describe the current record. Range is zero in a record about the whole node.
	Kind  Kind
	Range topology.RangeID
	// Shard makes a record about a range of another shard malformed.
	Shard topology.Shard

	payload    []byte
	nextOffset int
	body       wire.Reader
	rangeCount int
}

// NewDecoder returns a decoder that is before the first record of payload.
func NewDecoder(payload []byte, rangeCount int) Decoder {
	return Decoder{payload: payload, rangeCount: rangeCount}
}

// ReadNext advances to the next record. It reports false at the end, and after a malformed record.
func (d *Decoder) ReadNext() bool {
	rest := d.payload[d.nextOffset:]
	if len(rest) == 0 || !d.IsValid() {
		return false
	}
	d.Kind = Kind(rest[0])
	rangeID, rangeLength := binary.Uvarint(rest[1:])
	size, sizeLength := binary.Uvarint(rest[1+max(rangeLength, 0):])
	bodyOffset := 1 + rangeLength + sizeLength
	if rangeLength <= 0 || sizeLength <= 0 || rangeID >= uint64(d.rangeCount) || size > uint64(len(rest)-bodyOffset) {
		d.RejectRecord()
		return false
	}
	d.Range, d.nextOffset = topology.RangeID(rangeID), d.nextOffset+bodyOffset+int(size)
	d.body.Reset(rest[bodyOffset:][:size])
	if !d.Shard.HasRange(d.Range) && (d.Range != 0 || d.Kind.isAboutRange()) {
		d.RejectRecord()
		return false
	}
	return true
}

// RejectRecord marks the current record as malformed.
func (d *Decoder) RejectRecord() { d.body.Fail() }

// IsValid reports whether every record so far is well formed.
func (d *Decoder) IsValid() bool { return d.body.GetError() == nil }
