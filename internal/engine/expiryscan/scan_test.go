package expiryscan

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/memory"
)

const testRangeCount = 3

// newStore gives each range a key for each of expirations.
func newStore(t *testing.T, expirations ...int64) storage.Store {
	store := memory.NewStore()
	for rangeID := range topology.RangeID(testRangeCount) {
		update := storage.Update{Range: rangeID}
		for index, expiresAt := range expirations {
			record := storage.Record{Exists: true, Value: []byte("1"), Version: 1, ExpiresAt: expiresAt}
			update.Writes = append(update.Writes, storage.Write{Key: fmt.Append(nil, index), Record: record})
		}
		require.NoError(t, store.Apply([]storage.Update{update}))
	}
	return store
}

// runScan scans a node that leads every range but the first.
func runScan(t *testing.T, scan *Scan, progress *[testRangeCount]Progress) []Result {
	results, err := scan.ScanRanges(testRangeCount, func(index int) Range {
		return Range{ID: topology.RangeID(index), IsLeader: index > 0, Progress: &progress[index]}
	})
	require.NoError(t, err)
	return results
}

func TestEachExpirationIsSampledOnce(t *testing.T) {
	var progress [testRangeCount]Progress
	store := newStore(t, 500, 1500, 2500)
	results := runScan(t, &Scan{Store: store, ExpiredUntil: 1000, SampledUntil: 1999}, &progress)
	require.Len(t, results, 2)
	require.ElementsMatch(t, []int64{500, 1500}, results[0].Expirations)
	results = runScan(t, &Scan{Store: store, ExpiredUntil: 1200, SampledUntil: 2999}, &progress)
	require.Equal(t, []int64{2500}, results[0].Expirations)
}

func TestDeletionsContinueAtTheNextRange(t *testing.T) {
	var progress [testRangeCount]Progress
	store, cursor := newStore(t, 500, 600, 1500), 0
	for _, expectedRange := range []topology.RangeID{1, 2} {
		scan := &Scan{Store: store, ExpiredUntil: 1000, MaxKeyCount: 1, MaxDeletionBytes: 1, Cursor: cursor}
		results := runScan(t, scan, &progress)
		require.Len(t, results, 1)
		require.Equal(t, expectedRange, results[0].RangeID)
		require.Len(t, results[0].Deletions, 2, "each value fills a deletion")
		cursor = scan.Cursor
	}
}
