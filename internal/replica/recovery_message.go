package replica

import (
	"leasekv/internal/core/field"
	"leasekv/internal/core/lineage"
	"leasekv/internal/core/rangelog"
	"leasekv/internal/core/recovery"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
	"leasekv/internal/transport"
	"leasekv/internal/wire"
)

// recoveryQuery asks a node for its state of a range (rule R6).
type recoveryQuery struct {
	nonce uint64
	epoch lineage.Epoch
	// generation is the one that the querier proposes for itself, or zero if it keeps its log.
	generation   recovery.Generation
	last         storage.Position
	durableIndex uint64
}

// recoveryAnswer adds the entries that the querier lacks. They follow base, which is the end of the querier's log or a
// committed position near its store's.
type recoveryAnswer struct {
	recovery.Answer
	base    storage.LogBase
	entries []*rangelog.Entry
}

func (r *replica) sendRecoveryQuery(to *peer, query recoveryQuery) {
	outbox := r.engine.getOutbox(to, transport.RaftChannel)
	*outbox = appendRecord(*outbox, recoveryQueryRecord, r.id, query.nonce, uint64(query.epoch), uint64(query.generation),
		query.last.Term, query.last.Index, query.durableIndex)
}

func readRecoveryQuery(reader *wire.Reader) recoveryQuery {
	return recoveryQuery{
		nonce: reader.ReadUvarint(), epoch: readEpoch(reader), generation: recovery.Generation(reader.ReadUvarint()),
		last: field.ReadPosition(reader), durableIndex: reader.ReadUvarint(),
	}
}

func (r *replica) sendRecoveryAnswer(to *peer, nonce uint64, answer *recoveryAnswer) {
	outbox := r.engine.getOutbox(to, transport.RaftChannel)
	*outbox = appendRecoveryAnswer(*outbox, r.id, nonce, answer)
}

func appendRecoveryAnswer(buffer []byte, rangeID topology.RangeID, nonce uint64, answer *recoveryAnswer) []byte {
	buffer = appendRecord(buffer, recoveryAnswerRecord, rangeID, nonce, uint64(answer.State), wire.EncodeBool(answer.IsLeader),
		answer.Term, answer.CommitIndex, answer.Last.Term, answer.Last.Index, answer.Witnessed.Term, answer.Witnessed.Index,
		answer.ConfigurationVersion)
	buffer = answer.Generations.AppendTo(field.AppendVoters(field.AppendVoters(buffer, answer.CommittedVoters), answer.LatestVoters))
	buffer = field.AppendVoters(wire.AppendUvarints(buffer, answer.base.Term, answer.base.Index), answer.base.Voters)
	buffer = wire.AppendUvarints(buffer, uint64(len(answer.entries)))
	for _, next := range answer.entries {
		buffer = rangelog.AppendEntry(buffer, next)
	}
	return buffer
}

func readRecoveryAnswer(from *peer, reader *wire.Reader) (nonce uint64, _ *recoveryAnswer) {
	nonce = reader.ReadUvarint()
	answer := &recoveryAnswer{
		Answer: recovery.Answer{
			From: from.id, State: field.ReadEnum(reader, recovery.StateCount), IsLeader: reader.ReadBool(),
			Term: reader.ReadUvarint(), CommitIndex: reader.ReadUvarint(), Last: field.ReadPosition(reader), Witnessed: field.ReadPosition(reader),
			ConfigurationVersion: reader.ReadUvarint(), CommittedVoters: field.ReadVoters(reader), LatestVoters: field.ReadVoters(reader),
			Generations: recovery.ReadGenerations(reader),
		},
		base: storage.LogBase{Position: field.ReadPosition(reader), Voters: field.ReadVoters(reader)},
	}
	for offset := range uint64(reader.ReadCount()) {
		next := rangelog.ReadEntry(reader)
		if next == nil || next.Index != answer.base.Index+offset+1 {
			reader.Fail()
			break
		}
		answer.entries = append(answer.entries, next)
	}
	return nonce, answer
}
