package message

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/field"
)

// The records of the lease channel that confirm settings.
const (
	SettingsChunkKind Kind = iota + 48
	ConfirmationAgeKind
	UnverifiedSettingsKind
	SettingsAttestationKind
)

// SettingsTimestamp is in a message of a lease stream if the sender's settings have changed since its last one.
type SettingsTimestamp uint64

// AppendTo appends the record.
func (m SettingsTimestamp) AppendTo(buffer []byte) []byte {
	return appendRecord(buffer, SettingsTimestampKind, 0, uint64(m))
}

// ReadSettingsTimestamp decodes the current record.
func (d *Decoder) ReadSettingsTimestamp() SettingsTimestamp {
	return SettingsTimestamp(d.body.ReadUvarint())
}

// Settings is the encoded form of the cluster-wide settings.
type Settings []byte

// AppendTo appends the record.
func (m Settings) AppendTo(buffer []byte) []byte {
	buffer, offset := beginRecord(buffer, SettingsKind, 0)
	return finishWithBytes(buffer, offset, m)
}

// ReadSettings decodes the current record.
func (d *Decoder) ReadSettings() Settings { return d.body.ReadBytes() }

// SettingsChunk is a part of Settings on a lease stream.
type SettingsChunk struct {
	IsFirst, IsLast bool
	Data            []byte
}

// AppendTo appends the record.
func (m SettingsChunk) AppendTo(buffer []byte) []byte {
	buffer, offset := beginRecord(buffer, SettingsChunkKind, 0, wire.EncodeBool(m.IsFirst), wire.EncodeBool(m.IsLast))
	return finishWithBytes(buffer, offset, m.Data)
}

// ReadSettingsChunk decodes the current record.
func (d *Decoder) ReadSettingsChunk() SettingsChunk {
	return SettingsChunk{IsFirst: d.body.ReadBool(), IsLast: d.body.ReadBool(), Data: d.body.ReadBytes()}
}

// ConfirmationAge is the time since a quorum confirmed the settings of the sender of a LeaseReply.
type ConfirmationAge time.Duration

// AppendTo appends the record. It rounds up, so that two nodes cannot renew each other's confirmation.
func (m ConfirmationAge) AppendTo(buffer []byte) []byte {
	return appendRecord(buffer, ConfirmationAgeKind, 0, field.EncodeDuration(time.Duration(m)+time.Millisecond))
}

// ReadConfirmationAge decodes the current record.
func (d *Decoder) ReadConfirmationAge() time.Duration { return field.ReadDuration(&d.body) }

// UnverifiedSettings is in each LeaseReply of a node that may have lost a change of the settings.
type UnverifiedSettings struct {
	// HasStartedIntact means that its Raft log shows that it has lost no disk. Wire version 9 omits it.
	HasStartedIntact bool
}

// AppendTo appends the record.
func (m UnverifiedSettings) AppendTo(buffer []byte) []byte {
	buffer, offset := beginRecord(buffer, UnverifiedSettingsKind, 0)
	return finishWithOptionalNumber(buffer, offset, wire.EncodeBool(m.HasStartedIntact))
}

// ReadUnverifiedSettings decodes the current record.
func (d *Decoder) ReadUnverifiedSettings() UnverifiedSettings {
	return UnverifiedSettings{HasStartedIntact: d.body.HasMore() && d.body.ReadBool()}
}

// SettingsAttestation says that Node had no newer settings than the sender, Age ago. Wire version 8 skips it.
type SettingsAttestation struct {
	Node topology.NodeID
	Age  time.Duration
}

// AppendTo appends the record. It rounds Age up.
func (m SettingsAttestation) AppendTo(buffer []byte) []byte {
	return appendRecord(buffer, SettingsAttestationKind, 0, uint64(m.Node), field.EncodeDuration(m.Age+time.Millisecond))
}

// ReadSettingsAttestation decodes the current record.
func (d *Decoder) ReadSettingsAttestation() SettingsAttestation {
	return SettingsAttestation{Node: field.ReadNodeID(&d.body), Age: field.ReadDuration(&d.body)}
}
