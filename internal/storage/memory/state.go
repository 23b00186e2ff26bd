package memory

import (
	"bytes"
	"maps"
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

// rangeData is the content of one range. Byte slices are immutable, so copies share them.
type rangeData struct {
	state          storage.RangeState
	tombstoneFloor uint64
	records        map[string]storage.Record
}

// storeState is the content of a store. The zero rangeData represents an empty range.
type storeState map[topology.RangeID]rangeData

// change is one atomic step in the history of a store: a sequence of updates, or a purge of all tombstones if it is empty.
type change []*storage.Update

func (s storeState) cloneState() storeState {
	clone := make(storeState, len(s))
	for rangeID, data := range s {
		data.records = maps.Clone(data.records)
		clone[rangeID] = data
	}
	return clone
}

func (s storeState) applyChange(step change) {
	if len(step) == 0 {
		s.purgeTombstones()
	}
	for _, update := range step {
		s.applyUpdate(update)
	}
}

func (s storeState) applyUpdate(update *storage.Update) {
	data := s[update.Range]
	if update.Clear {
		data = rangeData{}
	}
	data.tombstoneFloor = max(data.tombstoneFloor, update.TombstoneFloor)
	if data.records == nil && len(update.Writes) > 0 {
		data.records = map[string]storage.Record{}
	}
	for _, write := range update.Writes {
		data.records[string(write.Key)] = write.Record
	}
	if update.Applied != (storage.Position{}) {
		data.state.Applied = update.Applied
	}
	if update.Metadata != nil {
		data.state.Metadata = update.Metadata
	}
	s[update.Range] = data
}

func (s storeState) purgeTombstones() {
	for rangeID, data := range s {
		for key, record := range data.records {
			if !record.Exists {
				data.tombstoneFloor = max(data.tombstoneFloor, record.Version)
				delete(data.records, key)
			}
		}
		s[rangeID] = data
	}
}

// selectWrites returns the records that isSelected accepts, sorted by key. The values are shared.
func (d rangeData) selectWrites(isSelected func(storage.Record) bool) []storage.Write {
	var writes []storage.Write
	for key, record := range d.records {
		if isSelected(record) {
			writes = append(writes, storage.Write{Key: []byte(key), Record: record})
		}
	}
	slices.SortFunc(writes, func(left, right storage.Write) int { return bytes.Compare(left.Key, right.Key) })
	return writes
}

// cloneUpdate returns a deep copy of update, in which a tombstone has only a version.
func cloneUpdate(update storage.Update) *storage.Update {
	update.Metadata = bytes.Clone(update.Metadata)
	update.Writes = slices.Clone(update.Writes)
	for index := range update.Writes {
		write := &update.Writes[index]
		write.Key = bytes.Clone(write.Key)
		if write.Exists {
			write.Value = bytes.Clone(write.Value)
		} else {
			write.Record = storage.Record{Version: write.Version}
		}
	}
	return &update
}
