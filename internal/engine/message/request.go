package message

import (
	"encoding/binary"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/core/rangelog"
)

// Deadline is the time from which no leader accepts a write (rule R5). It is in the receiver's clock, so a delay of
// the message does not move it. The zero value sets none. Wire versions before 8 ignore it.
type Deadline struct {
	// The deadline is Duration after Process sent the LeaseReply whose SentAt is ReferenceAt. For any other process it has passed.
	ReferenceAt clock.Instant
	Duration    time.Duration
	Process     rangelog.ProcessID
}

const maxDeadlineSize = 3 * binary.MaxVarintLen64

func (m Deadline) appendTo(buffer []byte) []byte {
	if m.ReferenceAt == 0 {
		return buffer
	}
	return wire.AppendUvarints(buffer, field.EncodeInstant(m.ReferenceAt), field.EncodeDuration(m.Duration), uint64(m.Process))
}

// readOptionalInstant returns zero at the end of a record.
func readOptionalInstant(r *wire.Reader) clock.Instant {
	if !r.HasMore() {
		return 0
	}
	return field.ReadInstant(r)
}

func readDeadline(r *wire.Reader) (decoded Deadline) {
	if decoded.ReferenceAt = readOptionalInstant(r); decoded.ReferenceAt != 0 {
		decoded.Duration, decoded.Process = field.ReadDuration(r), rangelog.ProcessID(r.ReadUvarint())
	}
	return decoded
}

// finishWithTrailer is finishWithBytes for a byte string that encoded fields follow.
func finishWithTrailer(buffer []byte, bodyOffset int, data, trailer []byte) []byte {
	buffer = finishRecord(binary.AppendUvarint(buffer, uint64(len(data))), bodyOffset, len(data)+len(trailer))
	return append(append(buffer, data...), trailer...)
}

// Arrival bounds from above when a command reached its origin (rule R10). The zero value is unknown. Wire version 8 ignores it.
type Arrival struct {
	// Time is the latest end of the origin's expiry interval, in Unix milliseconds.
	Time int64
	// CommittedIndex is an index of the range's log that was committed by then.
	CommittedIndex uint64
}

const maxArrivalSize = 2 * binary.MaxVarintLen64

func readArrival(r *wire.Reader) Arrival {
	if !r.HasMore() {
		return Arrival{}
	}
	return Arrival{Time: field.ReadDuration(r).Milliseconds(), CommittedIndex: r.ReadUvarint()}
}

// Submission describes how a client's connection submitted a write. Wire versions before 10 ignore it.
type Submission struct {
	// WaitTime is how long the write had waited, in its connection or at forwarding nodes, when the engine of its origin got it (rule R10).
	// It is zero unless the write has waited there, or in the origin's window.
	WaitTime time.Duration
	// SequenceID and SequenceIndex are a command.SequencePosition.
	SequenceID, SequenceIndex uint64
	// FollowsLowerPriorities keeps a Forward behind all earlier ones of its slot, and not only those of its priority or a higher one.
	FollowsLowerPriorities bool
	// IsPredecessorRefused is set if the sender knows that an earlier write of the sequence was refused.
	IsPredecessorRefused bool
}

const maxSubmissionSize = 3 + 3*binary.MaxVarintLen64

// appendTo omits the zero value. Any other begins with a true flag.
func (m Submission) appendTo(buffer []byte) []byte {
	if m == (Submission{}) {
		return buffer
	}
	return wire.AppendUvarints(buffer, wire.EncodeBool(true), field.EncodeDuration(m.WaitTime), m.SequenceID, m.SequenceIndex,
		wire.EncodeBool(m.FollowsLowerPriorities), wire.EncodeBool(m.IsPredecessorRefused))
}

func readSubmission(r *wire.Reader) Submission {
	if !r.HasMore() || !r.ReadBool() {
		return Submission{}
	}
	return Submission{field.ReadDuration(r), r.ReadUvarint(), r.ReadUvarint(), r.ReadBool(), r.ReadBool()}
}

// Proposal is a client write on its way from its origin into the log (rule R5).
type Proposal struct {
	rangelog.RequestID
	OriginNode topology.NodeID
	// Previous is the origin's preceding request in this range that is not in its committed log, or zero.
	Previous uint64
	// AfterIndex is the end of the origin's committed log, which does not contain the request.
	AfterIndex uint64
	// IsResent is set if another copy may exist. A refusal of such a request would prove nothing.
	IsResent bool
	// Priority is a command.Priority.
	Priority   uint64
	RelayCount uint64
	// Age estimates the time from the client's send until the receipt of this record.
	Age      time.Duration
	Payload  []byte
	Deadline Deadline
	Arrival  Arrival
	// SentAt is the sender's elapsed time, as in LeaseRequest. It is zero from wire version 8, which also ignores it.
	SentAt     clock.Instant
	Submission Submission
}

// AppendTo implements Record.
func (m *Proposal) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	buffer, offset := beginRecord(buffer, ProposalKind, rangeID, uint64(m.Origin), m.Sequence, uint64(m.OriginNode), m.Previous, m.AfterIndex,
		wire.EncodeBool(m.IsResent), uint64(m.Priority), m.RelayCount, field.EncodeDuration(m.Age))
	var scratch [maxDeadlineSize + maxArrivalSize + binary.MaxVarintLen64 + maxSubmissionSize]byte
	trailer := m.Deadline.appendTo(scratch[:0])
	if m.Arrival.Time != 0 || m.SentAt != 0 || m.Submission != (Submission{}) {
		if len(trailer) == 0 {
			trailer = append(trailer, 0) // The ReferenceAt of no deadline.
		}
		trailer = m.Submission.appendTo(wire.AppendUvarints(trailer, uint64(m.Arrival.Time), m.Arrival.CommittedIndex, field.EncodeInstant(m.SentAt)))
	}
	return finishWithTrailer(buffer, offset, m.Payload, trailer)
}

// ReadProposal decodes the current record.
func (d *Decoder) ReadProposal() Proposal {
	r := &d.body
	return Proposal{
		RequestID: d.ReadRequestID(), OriginNode: field.ReadNodeID(r), Previous: r.ReadUvarint(), AfterIndex: r.ReadUvarint(),
		IsResent: r.ReadBool(), Priority: r.ReadUvarint(), RelayCount: r.ReadUvarint(), Age: field.ReadDuration(r), Payload: r.ReadBytes(),
		Deadline: readDeadline(r), Arrival: readArrival(r), SentAt: readOptionalInstant(r), Submission: readSubmission(r),
	}
}

// Refusal says that the leader will not append the proposal with this ID.
type Refusal struct {
	rangelog.RequestID
	// Shortage is zero unless it is the cause. Release b1d367f neither sends nor reads it.
	Shortage Shortage
}

// AppendTo implements Record.
func (m Refusal) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	return appendRecord(buffer, RefusalKind, rangeID, uint64(m.Origin), m.Sequence,
		uint64(m.Shortage.Node), uint64(m.Shortage.Resource), wire.EncodeBool(m.Shortage.IsTransient))
}

// ReadRefusal decodes the current record.
func (d *Decoder) ReadRefusal() Refusal {
	m := Refusal{RequestID: d.ReadRequestID()}
	if d.body.HasMore() {
		m.Shortage = Shortage{Node: topology.NodeID(d.body.ReadUvarint()), Resource: uint8(d.body.ReadUvarint()), IsTransient: d.body.ReadUvarint() != 0}
	}
	return m
}

// ReadRequestID decodes a ForwardAdmission.
func (d *Decoder) ReadRequestID() rangelog.RequestID {
	return rangelog.RequestID{Origin: rangelog.ProcessID(d.ReadNumber()), Sequence: d.ReadNumber()}
}

// Hop is how far a command has travelled. A command from another site is not forwarded again.
type Hop uint8

// The hops of a command.
const (
	FromClient Hop = iota
	FromSite
	FromRemoteSite
)

// Forward asks another holder to execute a command.
type Forward struct {
	rangelog.RequestID
	Hop     Hop
	Timeout time.Duration
	// OldestPredecessor is the sequence from which the receiver must have had the sender's forwards, to keep their order.
	OldestPredecessor uint64
	Payload           []byte
	Priority          uint64 // As in Proposal.
	Deadline          Deadline
	// ReadTime contains a wall time at which a read had begun (rule R4). The zero value is unknown. Wire version 8 ignores it.
	ReadTime   clock.Interval
	Submission Submission
}

// AppendTo implements Record.
func (m Forward) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	buffer, offset := beginRecord(buffer, ForwardKind, rangeID, uint64(m.Origin), m.Sequence, uint64(m.Hop), field.EncodeDuration(m.Timeout), m.OldestPredecessor)
	var scratch [3*binary.MaxVarintLen64 + maxDeadlineSize + maxSubmissionSize]byte
	trailer := m.Deadline.appendTo(binary.AppendUvarint(scratch[:0], m.Priority))
	if m.ReadTime != (clock.Interval{}) || m.Submission != (Submission{}) {
		if m.Deadline.ReferenceAt == 0 {
			trailer = append(trailer, 0)
		}
		trailer = m.Submission.appendTo(wire.AppendUvarints(trailer, uint64(m.ReadTime.Earliest), uint64(m.ReadTime.GetWidth())))
	}
	return finishWithTrailer(buffer, offset, m.Payload, trailer)
}

// ReadForward decodes the current record.
func (d *Decoder) ReadForward() Forward {
	r := &d.body
	decoded := Forward{d.ReadRequestID(), field.ReadEnum(r, FromRemoteSite+1), field.ReadDuration(r), r.ReadUvarint(), r.ReadBytes(), 0, Deadline{}, clock.Interval{}, Submission{}}
	if r.HasMore() {
		decoded.Priority, decoded.Deadline = r.ReadUvarint(), readDeadline(r)
	}
	if r.HasMore() {
		decoded.ReadTime.Earliest = int64(r.ReadUvarint())
		decoded.ReadTime.Latest = decoded.ReadTime.Earliest + int64(r.ReadUvarint())
	}
	decoded.Submission = readSubmission(r)
	return decoded
}

// ForwardRenewal gives the Forward with this ID a later deadline.
type ForwardRenewal struct {
	rangelog.RequestID
	Deadline Deadline
}

// AppendTo implements Record.
func (m ForwardRenewal) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	buffer, offset := beginRecord(buffer, ForwardRenewalKind, rangeID, uint64(m.Origin), m.Sequence)
	return finishRecord(m.Deadline.appendTo(buffer), offset, 0)
}

// ReadForwardRenewal decodes the current record.
func (d *Decoder) ReadForwardRenewal() ForwardRenewal {
	return ForwardRenewal{d.ReadRequestID(), readDeadline(&d.body)}
}

// ForwardAdmission says that the Forward with this ID no longer waits for admission at its receiver.
type ForwardAdmission rangelog.RequestID

// AppendTo implements Record.
func (m ForwardAdmission) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	return appendRecord(buffer, ForwardAdmissionKind, rangeID, uint64(m.Origin), m.Sequence)
}

// Outcome says how a command ended.
type Outcome uint8

// The outcomes of a command.
const (
	AnsweredLocally Outcome = iota
	AnsweredInSite
	AnsweredRemotely
	Refused   // It had no effect and never will.
	Uncertain // It may take effect.
)

// ForwardReply answers a Forward.
type ForwardReply struct {
	rangelog.RequestID
	Outcome Outcome
	Reply   []byte
}

// AppendTo implements Record.
func (m ForwardReply) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	buffer, offset := beginRecord(buffer, ForwardReplyKind, rangeID, uint64(m.Origin), m.Sequence, uint64(m.Outcome))
	return finishWithBytes(buffer, offset, m.Reply)
}

// ReadForwardReply decodes the current record.
func (d *Decoder) ReadForwardReply() ForwardReply {
	return ForwardReply{d.ReadRequestID(), field.ReadEnum(&d.body, Uncertain+1), d.body.ReadBytes()}
}
