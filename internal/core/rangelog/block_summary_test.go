package rangelog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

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
	visit := func(index uint64, when Schedule, keys *KeySet) {
		if visitCount++; when.MayBeVisible(now) && keys.HasAnyHash(hashes) {
			indexes = append(indexes, index)
		}
	}
	entries, filter := state.Log.Decoded[3:len(state.Log.Decoded)-3], WriteFilter{hashes, now}
	foundEntries, foundIntents := slices.Clone(entries), slices.Collect(state.Intents.IterateForward())
	slices.Reverse(foundEntries)
	slices.Reverse(foundIntents)
	if usesSummaries {
		foundEntries, foundIntents = slices.Collect(SearchEntriesBackward(entries, filter)), slices.Collect(state.Intents.SearchBackward(filter))
	}
	for _, entry := range foundEntries {
		visit(entry.Index, entry.Schedule, &entry.Keys)
	}
	for _, announced := range foundIntents {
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

// Times mostly rise, but some writes are unscheduled, are due earlier than their predecessor, or have a proposal time in the future.
func TestOrderedRunsHideNoWrite(t *testing.T) {
	const count = 64
	random := rand.New(rand.NewPCG(3, 4))
	for range 300 {
		state := &ReplicaState{BaseMembership: &Membership{}}
		for index := range int64(count) {
			entry := buildWriteEntry(t, uint64(index+1), []byte("hot"))
			visibleAt, proposalTime := 100+index/2, 70+index/2
			switch random.IntN(30) {
			case 0:
				visibleAt, proposalTime = 0, 0
			case 1:
				visibleAt -= random.Int64N(30)
			case 2:
				proposalTime += random.Int64N(30)
			}
			entry.Schedule = Schedule{VisibleAt: visibleAt, MaxWait: time.Duration(visibleAt - proposalTime)}
			state.ExtendLog(entry, 0)
		}
		for _, entry := range state.Log.Decoded { // The omitted ones later split a run.
			if random.IntN(20) > 0 {
				state.Intents.insertIntent(Intent{Position: entry.Position, Schedule: entry.Schedule, Keys: entry.Keys})
			}
		}
		for _, entry := range state.Log.Decoded {
			state.Intents.insertIntent(Intent{Position: entry.Position, Schedule: entry.Schedule, Keys: entry.Keys})
		}
		for latest := int64(65); latest < 135; latest++ {
			expected, _ := searchBacklog(state, "hot", clock.Interval{Latest: latest}, false)
			found, _ := searchBacklog(state, "hot", clock.Interval{Latest: latest}, true)
			require.True(t, slices.Equal(expected, found), "at %d", latest)
		}
	}
}

func TestReadVisitsNoWriteOfAnOrderedRunThatIsNotDue(t *testing.T) {
	state := buildBacklog(t, blockLength/2, rand.New(rand.NewPCG(1, 2)), 1<<30)
	_, visitCount := searchBacklog(state, "hot", clock.Interval{Latest: -1}, true)
	require.Zero(t, visitCount)
}

func TestReadVisitsFewWritesOfABacklog(t *testing.T) {
	const count = 40000
	state := buildBacklog(t, count, rand.New(rand.NewPCG(1, 2)), 1<<30)
	for key, latest := range map[string]int64{"idle": count, "hot": 10} {
		_, visitCount := searchBacklog(state, key, clock.Interval{Latest: latest}, true)
		require.Less(t, visitCount, count/16, key)
	}
}
