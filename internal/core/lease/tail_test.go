package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

func buildPosition(term, index uint64) storage.Position {
	return storage.Position{Term: term, Index: index}
}

// createTail returns the entries 6 and 7 of term 2, and the position that they follow.
func createTail(t *testing.T) (*UncommittedTail, storage.Position) {
	tail, committed := &UncommittedTail{}, buildPosition(2, 5)
	for index := uint64(6); index <= 7; index++ {
		require.True(t, tail.AddEntry(committed, &rangelog.Entry{Position: buildPosition(2, index)}))
	}
	return tail, committed
}

func TestTailIsConsecutiveAndOfOneTerm(t *testing.T) {
	tail, committed := createTail(t)
	for _, position := range []storage.Position{buildPosition(2, 7), buildPosition(2, 9), buildPosition(3, 8), buildPosition(1, 8)} {
		require.False(t, tail.AddEntry(committed, &rangelog.Entry{Position: position}), position)
	}
	for committed, expected := range map[storage.Position]storage.Position{
		buildPosition(2, 5): buildPosition(2, 7),
		buildPosition(2, 6): buildPosition(2, 7),
		buildPosition(2, 8): buildPosition(2, 8),
		buildPosition(2, 4): buildPosition(2, 4), // A new epoch has shortened the log.
		buildPosition(3, 6): buildPosition(3, 6),
	} {
		tail, _ = createTail(t)
		require.Equal(t, expected, tail.GetLast(committed), committed)
	}
}

func TestTailIsCommittedOnlyByItsOwnTerm(t *testing.T) {
	tail, committed := createTail(t)
	for _, proof := range []storage.Position{committed, buildPosition(3, 9), buildPosition(1, 9), buildPosition(0, 9)} {
		require.Nil(t, tail.FindCommitted(committed, proof), proof)
	}
	for _, proof := range []storage.Position{buildPosition(2, 6), buildPosition(2, 9)} {
		require.Equal(t, buildPosition(2, 6), tail.FindCommitted(committed, proof).Position)
	}
	require.Nil(t, tail.FindCommitted(buildPosition(3, 6), buildPosition(3, 9)))
}
