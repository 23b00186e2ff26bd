package rangelog

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
)

func buildWriteEntry(t *testing.T, index uint64, keys ...[]byte) *Entry {
	var writes []storage.Write
	for _, key := range keys {
		writes = append(writes, storage.Write{Key: key, Record: storage.Record{Exists: true, Value: fmt.Append(nil, index)}})
	}
	entry, err := DecodeEntry(storage.Position{Term: 1, Index: index}, EncodeCommand(RequestID{}, Schedule{}, nil, writes))
	require.NoError(t, err)
	return entry
}

func TestWriteIndexMatchesALinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	createKey := func() []byte { return fmt.Append(nil, random.IntN(20)) }
	var log Log
	var index WriteIndex
	for range 2000 {
		var batch []*Entry
		for range random.IntN(4) {
			position := storage.Position{Term: 1, Index: log.GetLastIndex() + uint64(len(batch)) + 1}
			entry := buildWriteEntry(t, position.Index, createKey(), createKey())
			if random.IntN(8) == 0 {
				entry = &Entry{Position: position, Kind: SealEntry, SealedUntil: 1 + random.Int64N(100)}
				entry.Data = EncodeSeal(entry.SealedUntil)
			}
			batch = append(batch, entry)
		}
		if random.IntN(3) == 0 {
			index.ExtendTo(&log, batch)
			afterIndex := index.GetBaseIndex() + random.Uint64N(log.GetLastIndex()-index.GetBaseIndex()+1)
			entries, key := append(append([]*Entry(nil), log.GetEntriesAfter(afterIndex)...), batch...), createKey()
			require.Equal(t, FindRecord(entries, key, HashKey(key)), index.FindRecord(key, afterIndex))
			record := storage.Record{ExpiresAt: 1 + random.Int64N(100), Version: afterIndex}
			require.Equal(t, FindSeal(entries, &record) != nil, index.IsSealed(&record))
		}
		for _, entry := range batch {
			log.AppendEntry(entry)
		}
		switch prefixIndex := log.Base.Index + random.Uint64N(uint64(log.GetLength())+1); random.IntN(20) {
		case 0:
			log.DropPrefix(prefixIndex)
		case 1:
			log.PackPrefix(prefixIndex)
		case 2, 3:
			index.DropPrefix(prefixIndex)
		}
	}
	index.DropPrefix(log.GetLastIndex())
	require.Equal(t, WriteIndex{baseIndex: log.GetLastIndex()}, index)
}

func TestWriteIndexDropsTheKeysOfItsPrefix(t *testing.T) {
	var log Log
	var index WriteIndex
	for entryIndex := uint64(1); entryIndex <= 1000; entryIndex++ {
		log.AppendEntry(buildWriteEntry(t, entryIndex, []byte("counter"), fmt.Append(nil, entryIndex)))
		index.ExtendTo(&log, nil)
		index.DropPrefix(max(entryIndex, 10) - 10)
	}
	require.Len(t, index.records, 11)
}
