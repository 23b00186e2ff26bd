package spill

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableGroupsEntriesByKey(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	for _, maxPartitionSize := range []int{defaultMaxPartitionSize, blockSize} {
		table, err := NewTable()
		require.NoError(t, err)
		table.maxPartitionSize = maxPartitionSize
		expected := make(map[string][]string)
		for index := range 30_000 {
			key, payload := fmt.Sprint(max(index%6000, 1000)), fmt.Sprintf("%1000d", index)
			expected[key] = append(expected[key], payload)
			require.NoError(t, table.AddEntry([]byte(key), []byte(payload)))
		}
		partition, maxKeyCount := make(map[string][]string), 0
		require.NoError(t, table.VisitPartitions(func(key, payload []byte) error {
			partition[string(key)] = append(partition[string(key)], string(payload))
			return nil
		}, func() error {
			for key, payloads := range partition {
				require.Equal(t, expected[key], payloads)
				delete(expected, key)
			}
			maxKeyCount = max(maxKeyCount, len(partition))
			clear(partition)
			return nil
		}))
		require.Empty(t, expected)
		require.LessOrEqual(t, maxKeyCount, maxPartitionSize/5000+1)
		files, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, files)
		require.NoError(t, table.Close())
	}
}

func TestKeySetFileGrowsWithItsKeys(t *testing.T) {
	const keyCount = 30_000
	set, err := NewKeySet()
	require.NoError(t, err)
	defer set.Close()
	for index := range keyCount {
		require.NoError(t, set.AddKey(fmt.Append(nil, 2*index)))
	}
	require.Less(t, set.getOffset(len(set.hashCounts)-1, hashesPerPage-1), int64(64*keyCount), "the end of the first pages")
	for index := range 2 * keyCount {
		isPresent, err := set.HasKey(fmt.Append(nil, index))
		require.NoError(t, err)
		require.Equal(t, index%2 == 0, isPresent, index)
	}
}

func TestKeySetWithSeveralPagesPerBucket(t *testing.T) {
	set, err := NewKeySet()
	require.NoError(t, err)
	defer set.Close()
	set.maxBucketCount = 4
	for index := 0; index < 4000; index += 2 {
		require.NoError(t, set.AddKey(fmt.Append(nil, index%2000)))
	}
	require.Equal(t, 1000, set.hashCounts[0]+set.hashCounts[1]+set.hashCounts[2]+set.hashCounts[3])
	for index := range 2000 {
		isPresent, err := set.HasKey(fmt.Append(nil, index))
		require.NoError(t, err)
		require.Equal(t, index%2 == 0, isPresent, index)
	}
}

func TestErrorNamesTemporaryDirectory(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	_, err := NewTable()
	require.ErrorContains(t, err, "TMPDIR")
}
