package backup

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
)

// TestEveryCoveredTimeEqualsModel interleaves writes, lost histories, recoveries, and backups and prunes that fail at random writes.
func TestEveryCoveredTimeEqualsModel(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkRandomHistory(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func checkRandomHistory(t *testing.T, random *rand.Rand) {
	source, store := newModelCluster(4), newMemoryStore()
	source.now = 1e9 // No key expires by the clock of a target.
	var discardedHistories []*modelCluster
	for range 15 {
		for range random.IntN(12) {
			record := changestream.Record{Key: fmt.Append(nil, "k", random.IntN(16)), Exists: random.IntN(4) > 0}
			if record.Exists {
				record.Value = fmt.Append(nil, source.now)
				record.ExpiresAt = changestream.Time(random.IntN(3)/2) * (source.now + changestream.Time(2+random.IntN(100)))
			}
			source.writeRecord(record)
		}
		switch random.IntN(12) {
		case 0:
			discardedHistories = append(discardedHistories, &modelCluster{log: slices.Clone(source.log), now: source.now})
			source.log, source.term, source.historyFloor, source.tombstoneFloor = source.log[:max(2, len(source.log)-15)], source.term+1, 0, 0
		case 1, 2, 3:
			source.historyFloor, source.tombstoneFloor = source.getLastIndex(), source.getLastIndex()
		case 4, 5:
			source.historyFloor = source.getLastIndex()
		}
		store.remainingWriteCount, store.appliesFailedWrite, store.repeatsUpdates = random.IntN(20), random.IntN(2) == 0, random.IntN(2) == 0
		_, err := source.newCreateJob(store).Run(t.Context())
		if err == nil && random.IntN(4) == 0 {
			_, err = Prune(t.Context(), store, Identities{}, Recipients{}, (source.now - changestream.Time(random.IntN(100))).ConvertToTime(), new(Progress))
		}
		if !errors.Is(err, errInjected) {
			require.NoError(t, err)
		}
	}
	store.remainingWriteCount = 0
	lastWriteTime := source.setValues("last", "1")
	source.createBackup(t, store)
	verification, err := Verify(t.Context(), store, Identities{}, new(Progress))
	require.NoError(t, err)
	latestTime := convertTime(verification.Intervals[len(verification.Intervals)-1].To)
	require.GreaterOrEqual(t, latestTime, lastWriteTime)
	require.Len(t, source.getValues(latestTime, latestTime), int(verification.KeyCount))

	histories := append(discardedHistories, source)
	for _, interval := range verification.Intervals {
		from, to := convertTime(interval.From), convertTime(interval.To)
		for _, cutTime := range []changestream.Time{from, from + changestream.Time(random.Int64N(int64(to-from+1))), to} {
			target := newModelCluster(2)
			target.setValues("k1", "other", "extra", "1")
			job := target.newRestoreJob(store, nil)
			job.Time = cutTime.ConvertToTime()
			_, err := job.Run(t.Context())
			require.NoError(t, err)
			history := histories[slices.IndexFunc(histories, func(history *modelCluster) bool { return history.now >= cutTime })]
			require.Equal(t, history.getValues(cutTime, cutTime), target.getValues(target.now, 0), "time %d of %v", cutTime, verification.Intervals)
		}
	}
}
