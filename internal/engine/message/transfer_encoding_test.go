package message

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
)

func TestSnapshotChunkKeepsEncodings(t *testing.T) {
	var chunk SnapshotChunk
	var expected []storage.Write
	for _, encoding := range []storage.Encoding{0x91, storage.PlainString, 1} {
		write := storage.Write{Key: []byte{byte(encoding)}, Record: storage.Record{Value: []byte("value"), Version: 6, Exists: true, Encoding: encoding}}
		chunk.AddWrite(&write)
		expected = append(expected, write)
	}
	decoder := NewDecoder(chunk.AppendTo(nil, 0), 1)
	decoder.ReadNext()
	_, writes := decoder.ReadSnapshotChunk()
	require.Equal(t, expected, writes)
}
