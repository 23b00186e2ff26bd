package changelog

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/cardrecord"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/compression"
)

const (
	erasedRange topology.RangeID = 300
	erasedText                   = "4111-regional"
)

var testErasure = Erasure{Start: erasedRange, End: erasedRange + 1}

func openTwoRangeLog(t *testing.T, path string) *Log {
	archive, err := OpenArchive(path, 1, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, archive.ExtendRetention(time.Now().Add(time.Hour)))
	return NewLog(int(erasedRange)+1, make([]byte, testMemoryBytes), archive)
}

// appendToBothRanges gives the records of erasedRange every size in an interval.
func appendToBothRanges(l *Log, firstIndex, lastIndex uint64) {
	for index := firstIndex; index <= lastIndex; index++ {
		position := storage.Position{Term: 1, Index: index}
		l.Append(topology.GlobalKeyspace, []Record{
			{Position: position, PreviousTerm: 1, Data: buildData(index)},
			{Range: erasedRange, Position: position, PreviousTerm: 1, Data: append([]byte(erasedText), make([]byte, index)...)},
		}, func() clock.Interval { return clock.Interval{Latest: int64(index)} })
	}
}

func countRecords(t *testing.T, l *Log) map[topology.RangeID]int {
	counts := map[topology.RangeID]int{}
	_, endOffset := l.CopyHeads(nil)
	var records []byte
	for offset := int64(0); offset < endOffset; {
		records, offset = l.ReadRecords(records, offset, endOffset)
		for reader := wire.NewReader(records); reader.HasMore(); {
			if record := ReadRecord(&reader); record.Index != 0 {
				require.True(t, record.Range == erasedRange || bytes.Equal(buildData(record.Index), record.Data))
				counts[record.Range]++
			}
			require.NoError(t, reader.GetError())
		}
	}
	return counts
}

func hasErasedText(t *testing.T, directory string) (isFound bool) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		isFound = isFound || bytes.Contains(content, []byte(erasedText))
	}
	return isFound
}

func trainDictionary(index uint64) *compression.Dictionary {
	var samples [][]byte
	for seed := range uint64(32) {
		samples = append(samples, cardrecord.AppendRecord(nil, cardrecord.Limit, 32*index+seed, false))
	}
	return new(compression.Registry).TrainCandidate(samples, nil)
}

func TestErasureKeepsDictionariesOfOtherRanges(t *testing.T) {
	path := t.TempDir()
	l, ids := openTwoRangeLog(t, path), map[topology.RangeID]compression.DictionaryID{}
	for index, rangeID := range []topology.RangeID{0, erasedRange, unknownRange} {
		dictionary := trainDictionary(uint64(index))
		ids[rangeID] = dictionary.ID
		l.RetainDictionaries(rangeID, compression.Set{}.WithCurrent(dictionary))
	}
	appendToBothRanges(l, 1, 1)
	l = openTwoRangeLog(t, path)
	require.Len(t, l.archive.dictionaries, len(ids))
	require.NoError(t, l.EraseRanges(t.Context(), testErasure))
	l = openTwoRangeLog(t, path)
	for rangeID, id := range ids {
		require.Equal(t, rangeID == 0, l.FindDictionary(id) != nil, "whether the dictionary of range %d is retained", rangeID)
	}
}

func TestErasureRemovesOnlyItsRanges(t *testing.T) {
	path, isRetained := t.TempDir(), true
	l := openTwoRangeLog(t, path)
	l.SetRangeFilter(func(rangeID topology.RangeID) bool { return rangeID != erasedRange || isRetained })
	dictionary := trainDictionary(0)
	for round := range 2 { // The site returns to the keyspace, and leaves it again.
		isRetained = true
		require.NoError(t, l.ResetErasure(erasedRange))
		l.RetainDictionaries(erasedRange, compression.Set{}.WithCurrent(dictionary))
		appendToBothRanges(l, uint64(round*300+1), uint64(round*300+290))
		require.True(t, hasErasedText(t, path))
		isRetained = false
		require.NoError(t, l.EraseRanges(t.Context(), testErasure))
		appendToBothRanges(l, uint64(round*300+291), uint64(round*300+300))
		require.False(t, hasErasedText(t, path))
		require.False(t, l.IsArchiving(erasedRange))
		require.NoFileExists(t, l.archive.getDictionaryPath(erasedRange, dictionary.ID))
		require.Equal(t, map[topology.RangeID]int{0: round*300 + 300}, countRecords(t, l))
	}
	require.Equal(t, map[topology.RangeID]int{0: 600}, countRecords(t, openTwoRangeLog(t, path)))
}

func TestErasureClearsFilesOfAnotherDirectory(t *testing.T) {
	path := t.TempDir()
	appendToBothRanges(openTwoRangeLog(t, path), 1, 100)
	restored := openTestLog(t, path, 2)
	require.NoError(t, restored.EraseRanges(t.Context(), testErasure))
	require.False(t, hasErasedText(t, path))
}

func TestPaddingHasEverySize(t *testing.T) {
	for size := 5; size < 17_000; size++ {
		padding := bytes.Repeat([]byte{0xff}, size)
		writePadding(padding)
		for reader := wire.NewReader(padding); reader.HasMore(); {
			if record := ReadRecord(&reader); reader.GetError() != nil || record.Index != 0 || bytes.Count(record.Data, []byte{0}) != len(record.Data) {
				t.Fatalf("the padding of %d bytes is invalid", size)
			}
		}
	}
}
