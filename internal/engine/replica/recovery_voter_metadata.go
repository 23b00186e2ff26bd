package replica

import (
	"maps"

	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/storage"
)

const voterMetadataVersion = 1

// voterMetadata is stored beside the Raft log of a range. It outlives that log and the voter role.
type voterMetadata struct {
	generations recovery.Generations
	proposals   recovery.Proposals
	// isLogLost is set from the proof that the log is old or superseded until the next recovery.
	isLogLost bool
	// minEpoch is the lowest epoch in which this node may be a voter, and fenceCause the reason for it (rule R8).
	minEpoch   lineage.Epoch
	fenceCause recovery.Blockage
	// fenceVoterSets has the voters of the epochs that may have begun after a fence here, without this node.
	fenceVoterSets [][]topology.NodeID
	// removedAt is the committed position at which this node last ended its voter role, and successors the voter set there.
	removedAt  storage.Position
	successors []topology.NodeID
	// minTerm is the lowest term with which this node may start Raft.
	minTerm uint64
	// durablePromise is not encoded. It is what saveRecoveryTerm last stored in this process.
	durablePromise recoveryPromise
}

func (m *voterMetadata) encodeVoterMetadata() []byte {
	buffer := wire.AppendUvarints(nil, voterMetadataVersion, wire.EncodeBool(m.isLogLost), uint64(m.minEpoch),
		uint64(m.fenceCause.Cause), uint64(m.fenceCause.Node), m.removedAt.Term, m.removedAt.Index, uint64(m.proposals.LogGeneration), uint64(m.proposals.First))
	buffer = wire.AppendUvarints(m.generations.AppendTo(field.AppendVoters(buffer, m.successors)), uint64(len(m.fenceVoterSets)))
	for _, voters := range m.fenceVoterSets {
		buffer = field.AppendVoters(buffer, voters)
	}
	return wire.AppendUvarints(buffer, m.minTerm)
}

func decodeVoterMetadata(data []byte) (voterMetadata, error) {
	if len(data) == 0 {
		return voterMetadata{}, nil
	}
	reader := wire.NewReader(data)
	if reader.ReadUvarint() != voterMetadataVersion {
		reader.Fail()
	}
	decoded := voterMetadata{
		isLogLost: reader.ReadBool(), minEpoch: lineage.ReadEpoch(&reader), fenceCause: recovery.ReadBlockage(&reader),
		removedAt:  field.ReadPosition(&reader),
		proposals:  recovery.Proposals{LogGeneration: recovery.Generation(reader.ReadUvarint()), First: recovery.Generation(reader.ReadUvarint())},
		successors: field.ReadVoters(&reader), generations: recovery.ReadGenerations(&reader),
	}
	if reader.HasMore() { // The metadata of wire version 6 ends here.
		for range reader.ReadCount() {
			decoded.fenceVoterSets = append(decoded.fenceVoterSets, field.ReadVoters(&reader))
		}
	}
	if reader.HasMore() { // The metadata of wire version 8 ends here.
		decoded.minTerm = reader.ReadUvarint()
	}
	return decoded, reader.GetError()
}

// saveVoterMetadata calls done, if any, once the current metadata is durable.
func (r *replica) saveVoterMetadata(done func()) {
	r.engine.queueLogUpdate(&storage.LogUpdate{Range: r.id, Metadata: r.voterMetadata.encodeVoterMetadata()}, done)
}

// mergeGenerations also forgets the nodes that have left the cluster, whose IDs are never used again.
func (r *replica) mergeGenerations(known recovery.Generations) {
	cluster, previous := r.engine.cluster, r.voterMetadata.generations
	r.voterMetadata.generations = previous.Merge(known)
	// A superseded voter must learn that now. Otherwise the next report would tell it, and another failure causes that.
	for index := range r.voterSubscriptions {
		if l := &r.voterSubscriptions[index]; l.peer != r.engine.self && known[l.peer.id] > previous[l.peer.id] {
			r.writeSubscription(l)
		}
	}
	maps.DeleteFunc(r.voterMetadata.generations, func(id topology.NodeID, _ recovery.Generation) bool {
		return id != r.engine.self.id && cluster.GetNode(id) == nil && id < cluster.GetNextNodeID()
	})
}
