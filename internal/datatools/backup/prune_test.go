package backup

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// failingDeleter fails every deletion after the first remainingCount.
type failingDeleter struct {
	*memoryStore
	remainingCount atomic.Int64
}

func (s *failingDeleter) DeleteObject(ctx context.Context, name string) error {
	if s.remainingCount.Add(-1) < 0 {
		return errInjected
	}
	return s.memoryStore.DeleteObject(ctx, name)
}

func TestPruneFinishesTheDeletionsOfAnInterruptedOne(t *testing.T) {
	for deletionCount := int64(0); ; deletionCount++ {
		cluster, store := newModelCluster(2), &failingDeleter{memoryStore: newMemoryStore()}
		for _, value := range []string{"a", "b", "c"} {
			cluster.setValues("card", value, "limit", value)
			cluster.createBackup(t, store.memoryStore)
		}
		m, err := loadManifest(t.Context(), store)
		require.NoError(t, err)
		uncommittedName := m.Creator + "-999.data" // A follower is about to commit it.
		require.NoError(t, store.PutObject(t.Context(), uncommittedName, nil))

		store.remainingCount.Store(deletionCount)
		_, firstErr := Prune(t.Context(), store, Identities{}, Recipients{}, time.Now(), new(Progress))
		_, err = Prune(t.Context(), store.memoryStore, Identities{}, Recipients{}, time.Now(), new(Progress))
		require.NoError(t, err)

		pruned, err := openCheckedCatalog(t.Context(), store)
		require.NoError(t, err)
		expectedNames := []string{manifestName, uncommittedName}
		for _, reference := range pruned.listReferences() {
			expectedNames = append(expectedNames, reference.Name)
		}
		names, _ := store.ListObjects(t.Context())
		require.ElementsMatch(t, expectedNames, names, "after %d deletions", deletionCount)
		if firstErr == nil {
			require.Greater(t, deletionCount, int64(3))
			return
		}
	}
}

func TestFailedPruneLeavesNoUncommittedFile(t *testing.T) {
	for writeCount := 1; ; writeCount++ {
		cluster, store := newModelCluster(2), newMemoryStore()
		cluster.createBackup(t, store)
		cluster.setValues("card", "frozen")
		cluster.createBackup(t, store)
		store.remainingWriteCount = writeCount
		_, err := Prune(t.Context(), store, Identities{}, Recipients{}, time.Now(), new(Progress))
		if err == nil {
			require.Greater(t, writeCount, 4)
			return
		}
		current, err := openCheckedCatalog(t.Context(), store)
		require.NoError(t, err)
		names, _ := store.ListObjects(t.Context())
		for _, name := range pruneRun.selectNames(names) {
			require.True(t, isPageName(name) || slices.ContainsFunc(current.listReferences(), func(r objectReference) bool { return r.Name == name }),
				"write %d has failed, and %s remains", writeCount, name)
		}
	}
}
