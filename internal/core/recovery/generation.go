package recovery

import (
	"maps"
	"slices"

	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// Generation numbers the logs that one node has had as a voter of one range. A voter that recovers takes a higher one,
// which the voters that answer it record durably first. A log of a lower generation is superseded.
type Generation uint64

// Proposals is stored from a voter's first proposal until it has adopted a log. Only another disk can have had a generation
// between LogGeneration, which is that of the stored log, and First.
type Proposals struct{ LogGeneration, First Generation }

// maxRoundsPerGeneration allows for syncs of about three candidacies. It is bounded because a copy of the disk that is made
// during these rounds has the same generation as the adopted log, so no generation reveals its restore.
const maxRoundsPerGeneration = 8

// proposal is the generation of one or more rounds, and the voter's generation before it. They are equal if the log is Intact.
type proposal struct {
	Proposals
	prior, proposed Generation
	// nonces are those of its rounds.
	nonces []uint64
	// acceptors knew only a lower generation when they were first asked. Their later answers have the proposed one.
	acceptors []topology.NodeID
	// isRepeatable is set once a voter has answered after the end of its round. It may need that long to store a generation.
	isRepeatable, isRejected bool
}

// shouldRepeat reports whether the next round keeps the generation, which a slow voter then confirms without another sync.
func (p *proposal) shouldRepeat(current Generation) bool {
	return p.isRepeatable && !p.isRejected && p.proposed == current && len(p.nonces) < maxRoundsPerGeneration
}

// recordAnswer takes the generation that a node knew before one of the queries. Only its first answer can show that no other
// disk has had the proposed generation, so the proposal is rejected if that answer is lost.
func (p *proposal) recordAnswer(from topology.NodeID, known Generation) {
	switch {
	case known == p.proposed && slices.Contains(p.acceptors, from):
	case p.isRejectedBy(known):
		p.isRejected = true
	case !slices.Contains(p.acceptors, from):
		p.acceptors = append(p.acceptors, from)
	}
}

// isRejectedBy reports whether a node that knew the generation before the query ends the round.
func (p *proposal) isRejectedBy(known Generation) bool { return known > p.prior && known >= p.proposed }

// isLogSupersededBy reports whether known is the generation of another disk. A node may have learned of this very
// proposal from a third node, so that one proves nothing.
func (p *proposal) isLogSupersededBy(known Generation) bool {
	if known < p.First {
		return known > p.LogGeneration
	}
	return known != p.proposed && known > p.prior
}

// Generations has the highest generation that a node knows of each voter, itself included. It is immutable.
type Generations map[topology.NodeID]Generation

// Merge returns the higher generation of each voter.
func (g Generations) Merge(other Generations) Generations {
	merged := make(Generations, len(g))
	maps.Copy(merged, g)
	for id, generation := range other {
		merged[id] = max(merged[id], generation)
	}
	return merged
}

// AppendTo appends the encoding of g, which is part of the disk format.
func (g Generations) AppendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarints(buffer, uint64(len(g)))
	for _, id := range slices.Sorted(maps.Keys(g)) {
		buffer = wire.AppendUvarints(buffer, uint64(id), uint64(g[id]))
	}
	return buffer
}

// ReadGenerations decodes the output of AppendTo.
func ReadGenerations(reader *wire.Reader) Generations {
	generations := Generations{}
	for range reader.ReadCount() {
		id := topology.NodeID(reader.ReadUvarint())
		generations[id] = Generation(reader.ReadUvarint())
	}
	return generations
}
