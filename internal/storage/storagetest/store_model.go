package storagetest

import (
	"maps"
	"math/rand/v2"
	"strconv"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

const modelKeyCount = 24

var modelRangeIDs = [...]topology.RangeID{0, 1, 255, topology.SlotCount - 1}

// modelRecord is a comparable storage.Record.
type modelRecord struct {
	value     string
	version   uint64
	expiresAt int64
	exists    bool
	encoding  storage.Encoding
}

func convertRecord(record storage.Record) modelRecord {
	return modelRecord{string(record.Value), record.Version, record.ExpiresAt, record.Exists, record.Encoding}
}

type modelRange struct {
	applied               storage.Position
	metadata              string
	hasState, hasMetadata bool
	tombstoneFloor        uint64
	records               map[string]modelRecord
}

// storeModel is indexed like modelRangeIDs. Its record maps are immutable, so a copy is a snapshot.
type storeModel [len(modelRangeIDs)]modelRange

func newStoreModel() (model storeModel) {
	for index := range model {
		model[index].records = map[string]modelRecord{}
	}
	return model
}

// getModelKey returns distinct keys for distinct arguments, except that each range has the empty key.
func getModelKey(rangeIndex, keyIndex int) string {
	if keyIndex == 0 {
		return ""
	}
	if keyIndex%4 == 3 {
		return string(keyvalue.NewDeduplicationKey(strconv.Itoa(rangeIndex), []byte(strconv.Itoa(keyIndex))))
	}
	return strconv.Itoa(rangeIndex) + "\x00\xff" + strconv.Itoa(keyIndex)
}

// generateUpdate returns a random update at the log index version, and applies it to the model.
func (m *storeModel) generateUpdate(random *rand.Rand, version uint64) storage.Update {
	rangeIndex := random.IntN(len(m))
	state := &m[rangeIndex]
	update := storage.Update{Range: modelRangeIDs[rangeIndex], Clear: random.IntN(25) == 0}
	if update.Clear {
		*state = newStoreModel()[0]
	}
	if random.IntN(10) == 0 {
		update.TombstoneFloor = random.Uint64N(version)
		state.tombstoneFloor = max(state.tombstoneFloor, update.TombstoneFloor)
	}
	state.records = maps.Clone(state.records)
	for range random.IntN(6) {
		key, record := getModelKey(rangeIndex, random.IntN(modelKeyCount)), storage.Record{Version: version}
		if random.IntN(3) > 0 {
			record.Exists, record.Value, record.ExpiresAt = true, generateBytes(random), max(0, random.Int64N(20)-10)
			record.Encoding = storage.Encoding(version % 2 * version)
		}
		state.records[key] = convertRecord(record)
		update.Writes = append(update.Writes, storage.Write{Key: []byte(key), Record: record})
	}
	if random.IntN(2) == 0 {
		update.Applied = storage.Position{Term: version / 50, Index: version}
		state.applied, state.hasState = update.Applied, true
	}
	if random.IntN(6) == 0 {
		update.Metadata = append([]byte{}, generateBytes(random)...)
		state.metadata, state.hasMetadata, state.hasState = string(update.Metadata), true, true
	}
	return update
}

func (m *storeModel) purgeTombstones() {
	for index := range m {
		state := &m[index]
		for _, record := range state.records {
			if !record.exists && record.version > state.tombstoneFloor {
				state.tombstoneFloor = record.version
			}
		}
		state.records = state.selectRecords(func(record modelRecord) bool { return record.exists })
	}
}

func (r modelRange) selectRecords(isSelected func(modelRecord) bool) map[string]modelRecord {
	records := maps.Clone(r.records)
	maps.DeleteFunc(records, func(_ string, record modelRecord) bool { return !isSelected(record) })
	return records
}
