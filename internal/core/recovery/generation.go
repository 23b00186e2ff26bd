package recovery

import (
	"maps"
	"slices"

	"leasekv/internal/topology"
	"leasekv/internal/wire"
)

// Generation numbers the logs that one node has had as a voter of one range. A voter that recovers takes a higher one,
// which the voters that answer it record durably first. A log of a lower generation is superseded.
type Generation uint64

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
