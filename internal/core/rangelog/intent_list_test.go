package rangelog

import (
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/storage"
)

func listPositions(l IntentList) (positions []storage.Position) {
	for announced := range l.IterateForward() {
		positions = append(positions, announced.Position)
	}
	return positions
}

func TestIntentListMatchesASortedSet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	createPosition := func() storage.Position {
		return storage.Position{Term: 1 + random.Uint64N(3), Index: 1 + random.Uint64N(30)}
	}
	var list IntentList
	var copies []IntentList
	var expectedLists [][]storage.Position
	known := map[storage.Position]bool{}
	for range 3000 {
		position := createPosition()
		require.Equal(t, known[position], list.HasPosition(position))
		if random.IntN(30) == 0 {
			isResolved := (&ReplicaState{Log: Log{Base: position}}).IsResolved
			list.removeIntents(isResolved)
			maps.DeleteFunc(known, func(position storage.Position, _ bool) bool { return isResolved(position) })
		} else {
			require.Equal(t, !known[position], list.insertIntent(Intent{Position: position}))
			known[position] = true
		}
		expected := slices.SortedFunc(maps.Keys(known), func(a, b storage.Position) int { return int(100*a.Term+a.Index) - int(100*b.Term+b.Index) })
		require.Equal(t, len(expected), list.GetLength())
		require.Equal(t, slices.ContainsFunc(expected, func(p storage.Position) bool { return p.Index <= 2 }), list.HasIndexUpTo(2))
		backward := slices.Collect(list.SearchBackward(WriteFilter{Now: clock.Unbounded}))
		slices.Reverse(backward)
		require.Equal(t, slices.Collect(list.IterateForward()), backward)
		copies, expectedLists = append(copies, list), append(expectedLists, expected)
	}
	for index, earlierCopy := range copies {
		require.Equal(t, expectedLists[index], listPositions(earlierCopy))
	}
}

// After an election, one voter announces the new term while another still announces the old one, whose entries then commit.
func TestIntentsOfTwoTermsCostNoCopyOfTheBacklog(t *testing.T) {
	measureBytesPerIntent := func(intentCount uint64) uint64 {
		var before, after runtime.MemStats
		var state ReplicaState
		runtime.ReadMemStats(&before)
		state.InsertIntent(Intent{Position: storage.Position{Term: 2, Index: intentCount + 1}})
		for index := uint64(1); index <= intentCount; index++ {
			state.InsertIntent(Intent{Position: storage.Position{Term: 1, Index: index}})
		}
		for index := uint64(1); index <= intentCount; index++ {
			state.Log.Base = storage.Position{Term: 1, Index: index}
			state.RemoveResolvedIntents()
		}
		runtime.ReadMemStats(&after)
		return (after.TotalAlloc - before.TotalAlloc) / intentCount
	}
	require.Less(t, measureBytesPerIntent(5000), 2*measureBytesPerIntent(500))
}
