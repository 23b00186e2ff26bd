package replica

import (
	"leasekv/internal/core/lineage"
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
	entries []*entry
}

func (r *replica) sendRecoveryQuery(to *peer, query recoveryQuery) {
	outbox := r.engine.getOutbox(to, transport.RaftChannel)
	*outbox = appendRecord(*outbox, recoveryQueryRecord, r.id, query.nonce, uint64(query.epoch), uint64(query.generation),
		query.last.Term, query.last.Index, query.durableIndex)
}

func readRecoveryQuery(reader *wire.Reader) recoveryQuery {
	return recoveryQuery{
		nonce: reader.ReadUvarint(), epoch: readEpoch(reader), generation: recovery.Generation(reader.ReadUvarint()),
		last: readPosition(reader), durableIndex: reader.ReadUvarint(),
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
	buffer = answer.Generations.AppendTo(appendVoters(appendVoters(buffer, answer.CommittedVoters), answer.LatestVoters))
	buffer = appendVoters(wire.AppendUvarints(buffer, answer.base.Term, answer.base.Index), answer.base.Voters)
	buffer = wire.AppendUvarints(buffer, uint64(len(answer.entries)))
	for _, next := range answer.entries {
		buffer = appendEntry(buffer, next)
	}
	return buffer
}

func readRecoveryAnswer(from *peer, reader *wire.Reader) (nonce uint64, _ *recoveryAnswer) {
	nonce = reader.ReadUvarint()
	answer := &recoveryAnswer{
		Answer: recovery.Answer{
			From: from.id, State: readEnum(reader, recovery.StateCount), IsLeader: reader.ReadBool(),
			Term: reader.ReadUvarint(), CommitIndex: reader.ReadUvarint(), Last: readPosition(reader), Witnessed: readPosition(reader),
			ConfigurationVersion: reader.ReadUvarint(), CommittedVoters: readVoters(reader), LatestVoters: readVoters(reader),
			Generations: recovery.ReadGenerations(reader),
		},
		base: storage.LogBase{Position: readPosition(reader), Voters: readVoters(reader)},
	}
	for offset := range uint64(reader.ReadCount()) {
		next := readEntry(reader)
		if next == nil || next.Index != answer.base.Index+offset+1 {
			reader.Fail()
			break
		}
		answer.entries = append(answer.entries, next)
	}
	return nonce, answer
}
