package changelog

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/storage"
)

const testMemoryBytes = 8 << 10

// testLog has one range, whose entry at each index becomes visible at that time.
type testLog struct {
	*Log
	t *testing.T
}

func openTestLog(t *testing.T, path string, checksumSeed uint64) testLog {
	archive, err := OpenArchive(path, checksumSeed, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return testLog{NewLog(1, make([]byte, testMemoryBytes), archive), t}
}

func createArchivedLog(t *testing.T) testLog {
	l := openTestLog(t, filepath.Join(t.TempDir(), "changes"), 1)
	require.NoError(t, l.archive.ExtendRetention(time.Now().Add(time.Hour)))
	return l
}

// buildData makes every fiftieth entry larger than the log's memory.
func buildData(index uint64) []byte {
	if index%50 == 25 {
		return bytes.Repeat([]byte{byte(index)}, 2*testMemoryBytes)
	}
	return bytes.Repeat([]byte{byte(index)}, int(index*37%300))
}

func (l testLog) appendEntries(firstIndex, lastIndex uint64) {
	random := rand.New(rand.NewPCG(firstIndex, lastIndex))
	var batch []Record
	for index := firstIndex; index <= lastIndex; index++ {
		batch = append(batch, Record{Position: storage.Position{Term: 1, Index: index}, PreviousTerm: 1, Data: buildData(index)})
		if index == lastIndex || random.IntN(3) == 0 {
			l.Append(0, batch, func() clock.Interval { return clock.Interval{Latest: int64(index)} })
			batch = nil
		}
	}
}

func (l testLog) readIndexes(offset int64) (indexes []uint64, endOffset int64) {
	var records []byte
	for _, endOffset = l.CopyHeads(nil); offset < endOffset; {
		records, offset = l.ReadRecords(records, offset, endOffset)
		for reader := wire.NewReader(records); reader.HasMore(); {
			record := ReadRecord(&reader)
			require.Equal(l.t, buildData(record.Index), record.Data)
			indexes = append(indexes, record.Index)
		}
	}
	require.IsIncreasing(l.t, indexes)
	return indexes, endOffset
}

// countSuffix requires that the log has consecutive entries up to lastIndex from offset on.
func (l testLog) countSuffix(offset int64, lastIndex uint64) int {
	indexes, _ := l.readIndexes(offset)
	require.Equal(l.t, lastIndex, indexes[len(indexes)-1])
	require.Len(l.t, indexes, int(lastIndex-indexes[0]+1))
	return len(indexes)
}

func (l testLog) listFiles() []string {
	paths, err := filepath.Glob(filepath.Join(l.archive.path, "*.changes"))
	require.NoError(l.t, err)
	return paths
}

func TestLogRetainsOnlyForReadersAndWithinItsMemory(t *testing.T) {
	l := openTestLog(t, filepath.Join(t.TempDir(), "changes"), 1)
	l.appendEntries(1, 10)
	heads, endOffset := l.CopyHeads(nil)
	require.Equal(t, []storage.Position{{Term: 1, Index: 10}}, heads)
	require.Zero(t, endOffset)
	require.NoDirExists(t, l.archive.path)

	require.NoError(t, l.archive.ExtendRetention(time.Now().Add(time.Hour)))
	require.NoError(t, l.archive.Maintain(time.Now(), 0, 1<<30))
	l.appendEntries(11, 1010)
	require.InDelta(t, 40, l.countSuffix(0, 1010), 20)
	require.Less(t, l.memoryBytes, 2*testMemoryBytes)
	require.Empty(t, l.listFiles())
}

func TestArchiveOutlastsMemoryAndRestart(t *testing.T) {
	l := createArchivedLog(t)
	l.appendEntries(1, 200)
	l = openTestLog(t, l.archive.path, 1)
	require.Equal(t, 200, l.countSuffix(0, 200))
	l.appendEntries(201, 400)
	for time := 0; time < 400; time += 13 {
		surplusCount := l.countSuffix(l.FindOffset(int64(time)), 400) - (400 - time)
		require.True(t, surplusCount >= 0 && surplusCount < 40, "%d entries precede time %d", surplusCount, time)
	}
}

func TestReaderMissesNothingDuringAppends(t *testing.T) {
	l := createArchivedLog(t)
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() { l.appendEntries(1, 1000) })
	for offset, lastIndex := int64(0), uint64(0); lastIndex < 1000; {
		indexes, endOffset := l.readIndexes(offset)
		for _, index := range indexes {
			lastIndex++
			require.Equal(t, lastIndex, index)
		}
		offset = endOffset
	}
}

func TestArchiveStaysWithinItsLimits(t *testing.T) {
	l := createArchivedLog(t)
	l.appendEntries(1, 1010)
	require.NoError(t, l.archive.Maintain(time.Now(), 100<<10, 1<<30))
	require.InDelta(t, 200, l.countSuffix(0, 1010), 50)
	require.NoError(t, l.archive.Maintain(time.Now(), 1<<30, -50<<10))
	require.InDelta(t, 90, l.countSuffix(0, 1010), 40)

	require.NoError(t, l.archive.Maintain(time.Now(), 1<<30, -1<<20))
	l.appendEntries(1011, 1100)
	require.Empty(t, l.listFiles(), "the disk is full")
	require.NoError(t, l.archive.Maintain(time.Now(), 1<<30, 1<<30))
	l.appendEntries(1101, 1300)
	require.GreaterOrEqual(t, l.countSuffix(0, 1300), 200)

	require.NoError(t, l.archive.Maintain(time.Now().Add(2*time.Hour), 1<<30, 1<<30))
	l.appendEntries(1301, 1400)
	require.Empty(t, l.listFiles(), "the retention has ended")
}

func TestArchiveContinuesAfterAWriteError(t *testing.T) {
	l := createArchivedLog(t)
	l.appendEntries(1, 10)
	require.NoError(t, os.RemoveAll(l.archive.path))
	l.appendEntries(11, 20)
	require.ErrorIs(t, l.archive.Maintain(time.Now(), 1<<30, 1<<30), os.ErrNotExist)
	require.NoError(t, l.archive.ExtendRetention(time.Now().Add(time.Hour)))
	l.appendEntries(21, 200)
	require.GreaterOrEqual(t, l.countSuffix(0, 200), 180)
}

func TestDamagedAndForeignFilesOnlyLoseRecords(t *testing.T) {
	l := createArchivedLog(t)
	l.appendEntries(1, 300)
	random := rand.New(rand.NewPCG(1, 1))
	for index, path := range l.listFiles()[:20] {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if offset := random.IntN(len(content)); index%2 == 0 {
			content = content[:offset]
		} else {
			content[offset] ^= 1
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	indexes, _ := openTestLog(t, l.archive.path, 1).readIndexes(0)
	require.InDelta(t, 230, len(indexes), 50)
	indexes, _ = openTestLog(t, l.archive.path, 2).readIndexes(0)
	require.Empty(t, indexes)
}

// BenchmarkAppend measures a batch of 100 entries of 2 KB.
func BenchmarkAppend(b *testing.B) {
	for name, retention := range map[string]time.Duration{"memory": 0, "files": time.Hour} {
		b.Run(name, func(b *testing.B) {
			archive, err := OpenArchive(b.TempDir(), 1, slog.Default())
			require.NoError(b, err)
			require.NoError(b, archive.ExtendRetention(time.Now().Add(retention)))
			l, batch := NewLog(1, make([]byte, 64<<20), archive), make([]Record, 100)
			for index := range batch {
				batch[index].Data = make([]byte, 2100)
			}
			for count := 0; b.Loop(); count++ {
				if count%100 == 0 {
					require.NoError(b, archive.Maintain(time.Now(), 256<<20, 1<<30))
				}
				l.Append(0, batch, func() clock.Interval { return clock.Unbounded })
			}
		})
	}
}
