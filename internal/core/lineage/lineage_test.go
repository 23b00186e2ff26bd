package lineage

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/storage"
)

// history is a committed log with every position, and its lineage.
type history struct {
	positions []storage.Position
	lineage   Lineage
}

func (h history) getLast() storage.Position { return h.positions[len(h.positions)-1] }

// extend appends entryCount entries, the first of them in a new term.
func (h history) extend(random *rand.Rand, entryCount int) history {
	h.positions = slices.Clip(h.positions)
	for index := range entryCount {
		next := h.getLast()
		if index == 0 || random.IntN(3) == 0 {
			h.lineage, next.Term = h.lineage.AddTermEnd(next), GetNextTerm(next.Term, random.IntN(2), random.Uint64())
		}
		next.Index++
		h.positions = append(h.positions, next)
	}
	return h
}

func TestLocatePositionAgreesWithWholeLogs(t *testing.T) {
	random, counts := rand.New(rand.NewPCG(1, 2)), map[Relation]int{}
	for range 500 {
		common := history{positions: []storage.Position{{Term: 1, Index: 1}}}.extend(random, random.IntN(80))
		own, other := common.extend(random, random.IntN(80)), common.extend(random, random.IntN(80))
		last := own.getLast()
		for _, position := range other.positions {
			expected := Conflicting
			if slices.Contains(own.positions, position) {
				expected = Contained
			} else if position.Index > last.Index && position.Term >= last.Term {
				expected = Ahead
			}
			relation := own.lineage.LocatePosition(position, last)
			counts[relation]++
			if relation != Unknown || !own.lineage.isTruncated || position.Term >= own.lineage.termEnds[0].Term {
				require.Equal(t, expected, relation, "position %v in %v", position, own.positions)
			}
		}
		prefixEnd := own.positions[random.IntN(len(own.positions))]
		prefix := own.lineage.GetPrefix(prefixEnd)
		for _, position := range own.positions {
			require.NotEqual(t, Conflicting, prefix.LocatePosition(position, prefixEnd))
		}
		reader := wire.NewReader(own.lineage.AppendTo(nil))
		require.Equal(t, own.lineage, Read(&reader))
	}
	require.Len(t, counts, 4)
}

func TestTermsOfDiskFormat1AreTrusted(t *testing.T) {
	upgraded := storage.Position{Term: 9, Index: 100}
	require.Equal(t, Contained, Lineage{}.LocatePosition(storage.Position{Term: 7, Index: 50}, upgraded))
	require.Equal(t, Conflicting, Lineage{}.LocatePosition(storage.Position{Term: 7, Index: 100}, upgraded))
	require.Equal(t, Unknown, Unrelated.LocatePosition(storage.Position{Term: 7, Index: 50}, upgraded))
}

func TestTermsOrderByEpochAndSkippedCount(t *testing.T) {
	current := GetNextTerm(Epoch(3).GetFirstTerm(), 0, ^uint64(0))
	require.Greater(t, GetNextTerm(current, 0, 0), current)
	require.Greater(t, GetNextTerm(current, 1, 0), GetNextTerm(current, 0, ^uint64(0)))
	require.Equal(t, Epoch(3), GetEpoch(GetNextTerm(current, 1<<20, ^uint64(0))))
	require.Equal(t, MaxEpoch, GetEpoch(MaxEpoch.GetFirstTerm()))
}

func FuzzRead(f *testing.F) {
	f.Add(Lineage{}.AddTermEnd(storage.Position{Term: 1, Index: 1}).AppendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := wire.NewReader(data)
		if decoded := Read(&reader); reader.GetError() == nil {
			reader = wire.NewReader(decoded.AppendTo(nil))
			require.Equal(t, decoded, Read(&reader))
		}
	})
}
