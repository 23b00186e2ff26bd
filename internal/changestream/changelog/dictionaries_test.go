package changelog

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/cardrecord"
	"github.com/leasekv/leasekv/internal/storage/compression"
)

func TestArchiveKeepsDictionariesAsLongAsRecords(t *testing.T) {
	var samples [][]byte
	for seed := range uint64(32) {
		samples = append(samples, cardrecord.AppendRecord(nil, cardrecord.Limit, seed, false))
	}
	dictionary, l := new(compression.Registry).TrainCandidate(samples, nil), createArchivedLog(t)
	require.True(t, l.IsArchiving(0))
	require.NoError(t, l.archive.ExtendRetention(time.Now().Add(3*MaxRetention)))
	l.RetainDictionaries(0, compression.Set{}.WithCurrent(dictionary))
	l = openTestLog(t, l.archive.path, 1)
	require.NoError(t, l.archive.Maintain(time.Now().Add(MaxRetention/2), 1<<20, 1<<20))
	require.NotNil(t, l.FindDictionary(dictionary.ID))

	path := l.archive.getDictionaryPath(0, dictionary.ID)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)-1]++
	require.NoError(t, os.WriteFile(path, content, 0o600))
	l = openTestLog(t, l.archive.path, 1)
	require.Nil(t, l.FindDictionary(dictionary.ID), "the file is damaged")

	require.NoError(t, l.archive.Maintain(time.Now().Add(2*MaxRetention), 1<<20, 1<<20))
	require.NoFileExists(t, path)
}
