package rangelog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// buildBacklog returns a state with count committed entries, and an intent for each. Their times rise with the index.
func buildBacklog(t *testing.T, count int, random *rand.Rand, keyCount int) *ReplicaState {
	state := &ReplicaState{BaseMembership: &Membership{}}
	for index := range uint64(count) {
		entry := buildWriteEntry(t, index+1, []byte("hot"), fmt.Append(nil, random.IntN(keyCount)))
		if entry.Schedule = (Schedule{VisibleAt: int64(index), MaxWait: 1 << 30}); keyCount < count && random.IntN(300) == 0 {
			entry.Schedule = Schedule{VisibleAt: random.Int64N(int64(count))}
		}
		state.ExtendLog(entry, 0)
	}
	// Runs of intents arrive out of order.
	for _, part := range random.Perm(8) {
		for _, entry := range state.Log.Decoded[part*count/8 : (part+1)*count/8] {
			state.Intents.insertIntent(Intent{Position: entry.Position, Schedule: entry.Schedule, Keys: entry.Keys})
		}
	}
	return state
}

// searchBacklog returns the indexes of the matching entries and intents, and the number of elements that it has visited.
func searchBacklog(state *ReplicaState, key string, now clock.Interval, usesSummaries bool) (indexes []uint64, visitCount int) {
	hashes := []KeyHash{HashKey([]byte(key))}
	isRelevant := func(block *BlockSummary) bool {
		return !usesSummaries || block.MayBeVisible(now) && block.HasAnyHash(hashes)
	}
	visit := func(index uint64, when Schedule, keys *KeySet) {
		if visitCount++; when.MayBeVisible(now) && keys.HasAnyHash(hashes) {
			indexes = append(indexes, index)
		}
	}
	for entry := range SearchEntriesBackward(state.Log.Decoded[3:len(state.Log.Decoded)-3], isRelevant) {
		visit(entry.Index, entry.Schedule, &entry.Keys)
	}
	for announced := range state.Intents.SearchBackward(isRelevant) {
		visit(announced.Index, announced.Schedule, &announced.Keys)
	}
	return indexes, visitCount
}

func TestBlockSummariesHideNoWrite(t *testing.T) {
	const count, keyCount = 4000, 1000
	random := rand.New(rand.NewPCG(1, 2))
	for range 5 {
		state := buildBacklog(t, count, random, keyCount)
		for range 100 {
			key, now := []string{"hot", fmt.Sprint(random.IntN(keyCount))}[random.IntN(2)], clock.Interval{Latest: random.Int64N(count)}
			expected, _ := searchBacklog(state, key, now, false)
			found, _ := searchBacklog(state, key, now, true)
			require.True(t, slices.Equal(expected, found), "key %q at %v", key, now)
		}
	}
}

func TestReadVisitsFewWritesOfABacklog(t *testing.T) {
	const count = 40000
	state := buildBacklog(t, count, rand.New(rand.NewPCG(1, 2)), 1<<30)
	for key, latest := range map[string]int64{"idle": count, "hot": 10} {
		_, visitCount := searchBacklog(state, key, clock.Interval{Latest: latest}, true)
		require.Less(t, visitCount, count/16, key)
	}
}
