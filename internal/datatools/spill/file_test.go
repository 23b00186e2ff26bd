package spill

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileStoresOnlyCiphertext(t *testing.T) {
	record := []byte("{card:4111111111111111}:freeze;")
	plaintext := bytes.Repeat(record, 100)
	var storedContents [2][]byte
	for index := range storedContents {
		file, err := CreateFile()
		require.NoError(t, err)
		defer file.Close()
		for offset := len(plaintext) - len(record); offset >= 0; offset -= len(record) {
			_, err := file.WriteAt(record, int64(offset))
			require.NoError(t, err)
		}
		for offset := range 40 {
			actual, err := io.ReadAll(io.NewSectionReader(file, int64(offset), 1<<20))
			require.NoError(t, err)
			require.Equal(t, plaintext[offset:], actual)
		}
		stored, err := io.ReadAll(file.file)
		require.NoError(t, err)
		require.Len(t, stored, len(plaintext))
		require.NotContains(t, string(stored), "41111111")
		require.Equal(t, 1, bytes.Count(stored, stored[:8]), "the key stream repeats")
		storedContents[index] = stored
	}
	require.NotEqual(t, storedContents[0], storedContents[1], "two files have the same key")
}
