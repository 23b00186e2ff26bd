package lease

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// BenchmarkFindBlocker searches 32 entries and 32 intents that are not in the processor's cache, and are not due.
func BenchmarkFindBlocker(b *testing.B) {
	views, when := make([]View, 1<<14), newSchedule(1000)
	states, membership := make([]rangelog.ReplicaState, len(views)), new(rangelog.Membership)
	for index := range uint64(32) {
		for viewIndex := range views {
			next, err := rangelog.DecodeEntry(storage.Position{Term: 1, Index: index + 1}, encodeWrite(when))
			require.NoError(b, err)
			states[viewIndex].BaseMembership = membership
			states[viewIndex].ExtendLog(next, 0)
		}
	}
	intents := make([]rangelog.Intent, 32)
	for index := range intents {
		intents[index] = rangelog.Intent{Position: storage.Position{Term: 1, Index: uint64(33 + index)}, Schedule: when}
	}
	for index := range views {
		views[index].Entries, views[index].Intents = states[index].Log.Decoded, rangelog.NewIntentList(intents...)
	}
	_, wall := readClocks(500)
	for hashes := []rangelog.KeyHash{1, 2, 3}; b.Loop(); {
		views[rand.IntN(len(views))].FindBlocker(hashes, 0, wall)
	}
}
