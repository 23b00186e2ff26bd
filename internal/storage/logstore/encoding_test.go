package logstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

func TestCacheAndRepairKeepEncoding(t *testing.T) {
	damaged, intact := newHarness(t, true), newHarness(t, true)
	expected := storage.Record{Version: 1, Value: []byte("value"), Exists: true, Encoding: 0x91}
	for _, h := range []*harness{damaged, intact} {
		require.NoError(t, h.store.Apply([]storage.Update{{Writes: buildWrites(0, 1, expected), Applied: storage.Position{Term: 1, Index: 1}}}))
	}
	damaged.Restart() // It empties the cache.
	store := damaged.store
	source, holder, _ := store.findRecord(0, store.getFingerprint(getKey(0)))
	_, err := holder.file.WriteAt([]byte{0}, source.GetOffset()+int64(record.WriteHeaderBytes+len(getKey(0))))
	require.NoError(t, err)
	store.options.FetchRecords = intact.store.ReadRecords
	for range 3 {
		actual, _, err := store.Get(0, getKey(0), nil)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	require.Less(t, store.cache.GetMissCount(), uint64(3), "no read used the cache")
}

func FuzzDecodeWrite(f *testing.F) {
	for _, encoding := range []storage.Encoding{storage.PlainString, 0x91} {
		encoded := record.AppendWrite(nil, 0, &storage.Write{Key: []byte("key"), Record: storage.Record{Version: 2, Exists: true, Encoding: encoding}})
		f.Add(encoded)
		f.Add(encoded[:len(encoded)-1])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded, again storage.Write
		if len(data) < record.HeaderBytes || record.Record(data).DecodeWrite(&decoded) != nil || !decoded.Exists {
			return
		}
		encoded := record.Record(record.AppendWrite(nil, 0, &decoded))
		require.Len(t, encoded, record.GetWriteSize(&decoded))
		require.NoError(t, encoded.DecodeWrite(&again))
		require.Equal(t, decoded, again)
	})
}
