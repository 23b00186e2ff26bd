package message

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/storage"
)

// AppendRaft appends a record with a Raft message.
func AppendRaft(buffer []byte, rangeID topology.RangeID, m *consensus.Message) []byte {
	size := m.GetEncodedSize()
	buffer, offset := beginRecord(buffer, RaftKind, rangeID, uint64(size))
	return m.AppendTo(finishRecord(buffer, offset, size))
}

// ReadRaft decodes the current record. An error concerns only this record.
func (d *Decoder) ReadRaft() (consensus.Message, error) {
	return consensus.DecodeMessage(d.body.ReadBytes())
}

// GrantAges applies to the Durable records that follow it in the message.
type GrantAges []lease.GrantAge

// AppendTo appends the record.
func (m GrantAges) AppendTo(buffer []byte) []byte {
	buffer, offset := beginRecord(buffer, GrantAgesKind, 0, uint64(len(m)))
	for _, silence := range m {
		buffer = wire.AppendUvarints(buffer, uint64(silence.Process), field.EncodeDuration(silence.Age))
	}
	return finishRecord(buffer, offset, 0)
}

// ReadGrantAges decodes the current record.
func (d *Decoder) ReadGrantAges() (m GrantAges) {
	for range d.body.ReadCount() {
		m = append(m, lease.GrantAge{Process: rangelog.ProcessID(d.ReadNumber()), Age: field.ReadDuration(&d.body)})
	}
	return m
}

// Durable says that the sender, while in the position's term, has stored its log up to that position (rule R3).
type Durable storage.Position

// AppendTo implements Record.
func (m Durable) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	return appendRecord(buffer, DurableKind, rangeID, m.Term, m.Index)
}

// Leaderless is the report of a voter without a working leader.
type Leaderless struct {
	Term          uint64
	Last          storage.Position
	Health        uint8
	ReachesLeader bool // The voter only joins the reports of others.
}

// AppendTo implements Record.
func (m Leaderless) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	return appendRecord(buffer, LeaderlessKind, rangeID, m.Term, m.Last.Term, m.Last.Index, uint64(m.Health), wire.EncodeBool(m.ReachesLeader))
}

// ReadLeaderless decodes the current record.
func (d *Decoder) ReadLeaderless() Leaderless {
	return Leaderless{d.ReadNumber(), d.ReadPosition(), uint8(d.ReadNumber()), d.body.ReadBool()}
}

// RecoveryQuery asks a node for its state of a range (rule R6).
type RecoveryQuery struct {
	Nonce uint64
	Epoch lineage.Epoch
	// Generation is the one that the querier proposes for itself, or zero if it keeps its log.
	Generation   recovery.Generation
	Last         storage.Position
	DurableIndex uint64
	// MaxEntryBytes is the size after which the answer takes no further entry, or zero for no limit.
	MaxEntryBytes uint64
}

// AppendTo implements Record.
func (m RecoveryQuery) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	buffer, offset := beginRecord(buffer, RecoveryQueryKind, rangeID, m.Nonce, uint64(m.Epoch), uint64(m.Generation), m.Last.Term, m.Last.Index, m.DurableIndex)
	if m.MaxEntryBytes != 0 {
		buffer = wire.AppendUvarints(buffer, m.MaxEntryBytes)
	}
	return finishRecord(buffer, offset, 0)
}

// ReadRecoveryQuery decodes the current record.
func (d *Decoder) ReadRecoveryQuery() RecoveryQuery {
	m := RecoveryQuery{Nonce: d.ReadNumber(), Epoch: d.ReadEpoch(), Generation: recovery.Generation(d.ReadNumber()), Last: d.ReadPosition(), DurableIndex: d.ReadNumber()}
	if d.body.HasMore() {
		m.MaxEntryBytes = d.ReadNumber()
	}
	return m
}

// RecoveryAnswer has the Nonce of its query.
type RecoveryAnswer struct {
	Nonce uint64
	recovery.Answer
	// Ancestry distinguishes epochs of one number.
	Ancestry lineage.Ancestry
}

// AppendTo implements Record.
func (m *RecoveryAnswer) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	buffer, offset := beginRecord(buffer, RecoveryAnswerKind, rangeID, m.Nonce, uint64(m.State), wire.EncodeBool(m.IsLeader),
		m.Term, m.CommitIndex, m.Last.Term, m.Last.Index, m.HighestCommitted.Term, m.HighestCommitted.Index, m.ConfigurationRank)
	buffer = m.Generations.AppendTo(field.AppendVoters(field.AppendVoters(buffer, m.CommittedVoters), m.LatestVoters))
	buffer = field.AppendVoters(wire.AppendUvarints(buffer, m.Base.Term, m.Base.Index), m.Base.Voters)
	buffer = wire.AppendUvarints(buffer, uint64(len(m.Entries)))
	for _, next := range m.Entries {
		buffer = wire.AppendBytes(wire.AppendUvarints(buffer, next.Term, next.Index), next.Data)
	}
	buffer = m.Ancestry.AppendTo(wire.AppendUvarints(buffer, uint64(m.LongestCandidacy)))
	return finishRecord(buffer, offset, 0)
}

// ReadRecoveryAnswer decodes the current record, which the node from has sent.
func (d *Decoder) ReadRecoveryAnswer(from topology.NodeID) *RecoveryAnswer {
	r := &d.body
	m := &RecoveryAnswer{
		Nonce: r.ReadUvarint(),
		Answer: recovery.Answer{
			From: from, State: field.ReadEnum(r, recovery.StateCount), IsLeader: r.ReadBool(),
			Term: r.ReadUvarint(), CommitIndex: r.ReadUvarint(), Last: d.ReadPosition(), HighestCommitted: d.ReadPosition(),
			ConfigurationRank: r.ReadUvarint(), CommittedVoters: field.ReadVoters(r), LatestVoters: field.ReadVoters(r),
			Generations: recovery.ReadGenerations(r),
			Base:        storage.LogBase{Position: d.ReadPosition(), Voters: field.ReadVoters(r)},
		},
	}
	for count := r.ReadCount(); len(m.Entries) < count && d.IsValid(); {
		m.Entries = append(m.Entries, d.readEntry())
	}
	if r.HasMore() {
		m.LongestCandidacy, m.Ancestry = time.Duration(r.ReadUvarint()), lineage.ReadAncestry(r)
	}
	return m
}
