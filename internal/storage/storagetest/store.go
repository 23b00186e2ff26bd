package storagetest

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

// StoreHarness controls one store, which is initially empty and open.
type StoreHarness interface {
	GetStore() storage.Store
	// Restart closes the store and opens it again.
	Restart()
	// Crash simulates a power loss and opens the store again.
	Crash(random *rand.Rand)
	// PurgeTombstones removes every tombstone.
	PurgeTombstones()
}

// RunStoreSuite tests the contract of storage.Store.
func RunStoreSuite(t *testing.T, newHarness func(*testing.T) StoreHarness) {
	t.Run("model", func(t *testing.T) {
		runSeeds(t, 8, func(t *testing.T, random *rand.Rand) {
			run := storeRun{t: t, random: random, harness: newHarness(t), model: newStoreModel()}
			run.crashStates = []storeModel{run.model}
			for range 150 {
				run.runStep()
			}
		})
	})
	t.Run("concurrent", func(t *testing.T) { checkConcurrentReads(t, newHarness(t).GetStore()) })
	t.Run("invalid", func(t *testing.T) {
		store := newHarness(t).GetStore()
		for _, invalid := range []storage.Update{{Range: topology.SlotCount}, {Metadata: make([]byte, storage.MaxMetadataBytes+1)}} {
			if store.Apply([]storage.Update{{TombstoneFloor: 1, Metadata: []byte{1}}, invalid}) == nil {
				t.Fatalf("Apply accepted range %d with %d bytes of metadata", invalid.Range, len(invalid.Metadata))
			}
		}
		RequireEqual(t, "content", readStore(t, store), newStoreModel())
	})
}

type storeRun struct {
	t       *testing.T
	random  *rand.Rand
	harness StoreHarness
	model   storeModel
	version uint64
	// crashStates holds the state at the last Sync and after each later update.
	crashStates []storeModel
}

func (r *storeRun) runStep() {
	switch r.random.IntN(30) {
	case 0, 1, 2:
		r.syncStore()
	case 3:
		r.harness.Restart()
		r.crashStates = []storeModel{r.model}
	case 4, 5:
		r.harness.Crash(r.random)
		r.model = readStore(r.t, r.harness.GetStore())
		if !slices.ContainsFunc(r.crashStates, func(state storeModel) bool { return reflect.DeepEqual(state, r.model) }) {
			r.t.Fatalf("the state after a crash is none of the %d allowed prefixes", len(r.crashStates))
		}
		r.crashStates = []storeModel{r.model}
	case 6, 7, 8, 9:
		r.checkCursorIsolation()
	default:
		r.applyUpdates()
	}
	RequireEqual(r.t, "content", readStore(r.t, r.harness.GetStore()), r.model)
	r.checkKeys(r.random.IntN(len(modelRangeIDs)))
}

func (r *storeRun) syncStore() {
	require.NoError(r.t, r.harness.GetStore().Sync())
	r.crashStates = []storeModel{r.model}
}

func (r *storeRun) applyUpdates() {
	var updates []storage.Update
	for range r.random.IntN(5) {
		r.version++
		updates = append(updates, r.model.generateUpdate(r.random, r.version))
		r.crashStates = append(r.crashStates, r.model)
	}
	require.NoError(r.t, r.harness.GetStore().Apply(updates))
	for _, update := range updates { // The store must not have retained this memory.
		clear(update.Metadata)
		for _, write := range update.Writes {
			clear(write.Key)
			clear(write.Value)
		}
	}
}

func (r *storeRun) checkCursorIsolation() {
	rangeIndex, afterVersion := r.random.IntN(len(modelRangeIDs)), r.random.Uint64N(r.version+1)
	expected := r.model[rangeIndex]
	cursor, err := r.harness.GetStore().OpenCursor(modelRangeIDs[rangeIndex], afterVersion)
	require.NoError(r.t, err)
	r.applyUpdates()
	if r.random.IntN(2) == 0 {
		r.harness.PurgeTombstones()
		r.model.purgeTombstones()
		r.syncStore()
	}
	RequireEqual(r.t, "cursor floor", cursor.GetTombstoneFloor(), expected.tombstoneFloor)
	RequireEqual(r.t, "cursor records", readCursor(r.t, cursor),
		expected.selectRecords(func(record modelRecord) bool { return record.version > afterVersion }))
}

func (r *storeRun) checkKeys(rangeIndex int) {
	t, store, rangeID, state := r.t, r.harness.GetStore(), modelRangeIDs[rangeIndex], r.model[rangeIndex]
	for keyIndex := range modelKeyCount {
		key := getModelKey(rangeIndex, keyIndex)
		expected, isStored := state.records[key]
		if !isStored {
			expected.version = state.tombstoneFloor
		}
		record, buffer, err := store.Get(rangeID, []byte(key), []byte("prefix"))
		require.NoError(t, err)
		RequireEqual(t, "record", convertRecord(record), expected)
		RequireEqual(t, "buffer", string(buffer), "prefix"+expected.value)
	}

	existing := state.selectRecords(func(record modelRecord) bool { return record.exists })
	RequireEqual(t, "key count", store.CountKeys(rangeID), int64(len(existing)))
	RequireEqual(t, "tombstone floor", store.GetTombstoneFloor(rangeID), state.tombstoneFloor)
	var ordinaryKeys, deduplicationKeys []string
	limit, maxVersion := 1+r.random.IntN(8), r.version-r.version/8
	for _, key := range slices.Sorted(maps.Keys(existing)) {
		if !keyvalue.IsDeduplicationKey([]byte(key)) {
			ordinaryKeys = append(ordinaryKeys, key)
		} else if existing[key].version <= maxVersion {
			deduplicationKeys = append(deduplicationKeys, key)
		}
	}
	RequireEqual(t, "ordinary key count", store.CountOrdinaryKeys(rangeID), int64(len(ordinaryKeys)))
	RequireEqual(t, "scanned keys", scanAllKeys(t, limit, func(position uint64) ([][]byte, uint64, error) {
		return store.ScanKeys(rangeID, position, limit)
	}), ordinaryKeys)
	RequireEqual(t, "scanned deduplication keys", scanAllKeys(t, limit, func(position uint64) ([][]byte, uint64, error) {
		return store.ScanDeduplicationKeys(rangeID, maxVersion, position, limit)
	}), deduplicationKeys)

	after, until, beforeVersion := r.random.Int64N(4), r.random.Int64N(12), r.random.Uint64N(r.version+2)
	expiring := state.selectRecords(func(record modelRecord) bool { return record.expiresAt > after && record.expiresAt <= until })
	listKeys := func(limit int) (keys [][]byte) {
		require.NoError(t, store.VisitExpiringKeys(rangeID, after, until, func(write *storage.Write) bool {
			keys = append(keys, bytes.Clone(write.Key))
			return len(keys) < limit
		}))
		return keys
	}
	RequireEqual(t, "expiring keys", sortKeys(listKeys(modelKeyCount)), slices.Sorted(maps.Keys(expiring)))
	RequireEqual(t, "limited count of expiring keys", len(listKeys(2)), min(2, len(expiring)))
	expiredCount, err := store.CountExpiredKeys(rangeID, until, beforeVersion)
	require.NoError(t, err)
	RequireEqual(t, "count of expired keys", int(expiredCount), len(state.selectRecords(func(record modelRecord) bool {
		return record.expiresAt > 0 && record.expiresAt <= until && record.version < beforeVersion
	})))
}

func sortKeys(keys [][]byte) (sorted []string) {
	for _, key := range keys {
		sorted = append(sorted, string(key))
	}
	slices.Sort(sorted)
	return sorted
}

func readStore(t *testing.T, store storage.Store) (content storeModel) {
	states, err := store.LoadRanges()
	require.NoError(t, err)
	for index, rangeID := range modelRangeIDs {
		cursor, err := store.OpenCursor(rangeID, 0)
		require.NoError(t, err)
		state, hasState := states[rangeID]
		delete(states, rangeID)
		content[index] = modelRange{
			applied: state.Applied, metadata: string(state.Metadata), hasState: hasState, hasMetadata: state.Metadata != nil,
			tombstoneFloor: cursor.GetTombstoneFloor(), records: readCursor(t, cursor),
		}
	}
	RequireEqual(t, "count of unknown ranges", len(states), 0)
	return content
}

func readCursor(t *testing.T, cursor storage.Cursor) map[string]modelRecord {
	defer cursor.Close()
	records := map[string]modelRecord{}
	for writeCount := 0; ; writeCount++ {
		write, isValid, err := cursor.Next()
		require.NoError(t, err)
		if !isValid {
			RequireEqual(t, "count of distinct keys", len(records), writeCount)
			return records
		}
		records[string(write.Key)] = convertRecord(write.Record)
	}
}

// checkConcurrentReads verifies that Get returns a whole record, at least as new as the last completed Apply.
func checkConcurrentReads(t *testing.T, store storage.Store) {
	const lastVersion = 500
	key := []byte("key")
	getValue := func(version uint64) []byte { return bytes.Repeat([]byte{byte(version)}, int(version)*4) }
	var completedVersion atomic.Uint64
	var readers sync.WaitGroup
	defer readers.Wait()
	var isDone atomic.Bool
	defer isDone.Store(true)
	for readerIndex := range 3 {
		readers.Go(func() {
			for !isDone.Load() {
				minimumVersion := completedVersion.Load()
				record, _, err := store.Get(0, key, nil)
				if err == nil && readerIndex == 0 {
					err = store.Sync()
				} else if err == nil && readerIndex == 1 {
					_, err = store.CountExpiredKeys(0, lastVersion, lastVersion)
				}
				if err != nil || record.Version < minimumVersion || !bytes.Equal(record.Value, getValue(record.Version)) {
					t.Errorf("Get after version %d returned version %d, %d bytes, error %v", minimumVersion, record.Version, len(record.Value), err)
					return
				}
			}
		})
	}
	for version := uint64(1); version <= lastVersion; version++ {
		record := storage.Record{Value: getValue(version), Version: version, ExpiresAt: int64(version), Exists: true}
		require.NoError(t, store.Apply([]storage.Update{{Writes: []storage.Write{{Key: key, Record: record}}}}))
		completedVersion.Store(version)
	}
}

// scanAllKeys returns the sorted keys of all pages, each of which must have at most limit.
func scanAllKeys(t testing.TB, limit int, scanPage func(position uint64) ([][]byte, uint64, error)) []string {
	var scannedKeys [][]byte
	for position := uint64(0); ; {
		keys, nextPosition, err := scanPage(position)
		require.NoError(t, err)
		if len(keys) > limit || nextPosition >= 1<<48 || len(scannedKeys) > modelKeyCount {
			t.Fatalf("a scan with limit %d returned %d keys and position %d", limit, len(keys), nextPosition)
		}
		if scannedKeys, position = append(scannedKeys, keys...), nextPosition; position == 0 {
			return sortKeys(scannedKeys)
		}
	}
}
