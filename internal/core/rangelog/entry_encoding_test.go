package rangelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
)

func TestEntryKeepsEncodings(t *testing.T) {
	for encoding, storedKind := range map[storage.Encoding]EntryKind{storage.PlainString: CommandEntry, 0x91: encodedCommandEntry} {
		writes := []storage.Write{
			{Key: []byte("plain"), Record: storage.Record{Value: []byte("1"), Version: 3, Exists: true}},
			{Key: []byte("encoded"), Record: storage.Record{Value: []byte("2"), Version: 3, ExpiresAt: 9, Exists: true, Encoding: encoding}},
			{Key: []byte("deleted"), Record: storage.Record{Version: 3}},
		}
		data := EncodeCommand(RequestID{Origin: 1, Sequence: 2}, Schedule{}, []byte("+OK\r\n"), writes)
		require.Equal(t, storedKind, EntryKind(data[0]))
		decoded, err := DecodeEntry(storage.Position{Term: 1, Index: 3}, data)
		require.NoError(t, err)
		require.Equal(t, CommandEntry, decoded.Kind)
		require.Equal(t, writes, decoded.Writes)
	}
}
