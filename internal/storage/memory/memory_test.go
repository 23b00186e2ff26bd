package memory

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/storagetest"
)

// The harnesses continue on a clone at each restart and then change the original, which tests their independence.
type storeHarness struct {
	t *testing.T
	*Store
}

func (h *storeHarness) GetStore() storage.Store { return h.Store }

func (h *storeHarness) Restart() {
	require.NoError(h.t, h.Close())
	h.Store.Crash(0)
}

func (h *storeHarness) Crash(random *rand.Rand) {
	original := h.Store
	h.Store = original.Clone()
	require.NoError(h.t, original.Apply([]storage.Update{{Writes: []storage.Write{{Record: storage.Record{Version: 1 << 40}}}}}))
	require.NoError(h.t, original.Sync())
	h.Store.Crash(random.IntN(h.GetUnsyncedCount() + 1))
}

func TestStoreConformance(t *testing.T) {
	storagetest.RunStoreSuite(t, func(t *testing.T) storagetest.StoreHarness { return &storeHarness{t, NewStore()} })
}

func TestCrashKeepsExactUpdateCount(t *testing.T) {
	store := NewStore()
	require.NoError(t, store.Apply([]storage.Update{{TombstoneFloor: 1}, {TombstoneFloor: 2}, {TombstoneFloor: 3}}))
	storagetest.RequireEqual(t, "unsynced count", store.GetUnsyncedCount(), 3)
	store.Crash(2)
	record, _, err := store.Get(0, nil, nil)
	require.NoError(t, err)
	storagetest.RequireEqual(t, "tombstone floor", record.Version, 2)
	storagetest.RequireEqual(t, "unsynced count", store.GetUnsyncedCount(), 0)
}

type logHarness struct {
	t   *testing.T
	log *Log
}

func (h *logHarness) GetLog() storage.Log { return h.log }

func (h *logHarness) Restart(isIntact bool) { h.log.Reopen(isIntact) }

func (h *logHarness) CrashDuringAppend(random *rand.Rand, updates []storage.LogUpdate, isIntact bool) bool {
	original, keptCount := h.log, random.IntN(len(updates)+1)
	require.NoError(h.t, original.Append(updates[:keptCount]))
	h.log = original.Clone()
	require.NoError(h.t, original.Append(updates[keptCount:]))
	original.Reopen(false)
	h.log.Reopen(isIntact)
	return false
}

func TestLogConformance(t *testing.T) {
	storagetest.RunLogSuite(t, func(t *testing.T) storagetest.LogHarness { return &logHarness{t, NewLog()} })
}
