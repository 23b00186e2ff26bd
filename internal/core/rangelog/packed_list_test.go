package rangelog

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
)

func listTerms(list *packedEntries) (terms []uint64) {
	for offset := range list.getLength() {
		terms = append(terms, list.getEntry(offset).term)
	}
	return terms
}

func TestPackedEntriesMatchASlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var list packedEntries
	var expected []uint64
	for range 1000 {
		earlierCopy, earlierExpected := list, slices.Clone(expected)
		count := random.IntN(len(expected) + 1)
		if random.IntN(2) == 0 {
			count = min(count/packedChunkLength*packedChunkLength+len(list.head), len(expected))
		}
		if random.IntN(2) == 0 {
			list.dropPrefix(count)
			expected = expected[count:]
		} else {
			list.dropSuffix(count)
			expected = expected[:count]
		}
		for range random.IntN(5) * random.IntN(3) * packedChunkLength / 3 {
			term := random.Uint64()
			list.appendEntry(packedEntry{term: term})
			expected = append(expected, term)
		}
		require.True(t, slices.Equal(expected, listTerms(&list)))
		require.True(t, slices.Equal(earlierExpected, listTerms(&earlierCopy)))
	}
}

func TestPackingDoesNotCopyTheLog(t *testing.T) {
	const entryCount = 100 * packedChunkLength
	var log Log
	for index := uint64(1); index <= entryCount; index++ {
		log.AppendEntry(&Entry{Position: storage.Position{Term: 1, Index: index}})
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	log.PackPrefix(entryCount)
	runtime.ReadMemStats(&after)
	require.Less(t, (after.TotalAlloc-before.TotalAlloc)/entryCount, uint64(128))
}
