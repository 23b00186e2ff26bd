package keyvalue

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/wire"
)

// Replicas of different releases compare digests of these bytes.
func TestPlainWriteHasReleasedFormat(t *testing.T) {
	write := Write{Key: []byte("k"), Record: Record{Value: []byte("v"), ExpiresAt: 5, Exists: true}}
	require.Equal(t, "\x01k\x06\x01v", string(AppendWrite(nil, &write)))
	require.Equal(t, "\x01k\x00", string(AppendWrite(nil, &Write{Key: write.Key})))
}

func FuzzWriteRoundTrip(f *testing.F) {
	for _, encoding := range []byte{0, 1, 0x80, 0xff} {
		f.Add([]byte("key"), []byte("value"), uint32(5), encoding)
		f.Add([]byte{}, []byte{}, uint32(0), encoding)
	}
	f.Fuzz(func(t *testing.T, key, value []byte, expiresAt uint32, encoding byte) {
		write := Write{Key: append([]byte{}, key...), Record: Record{
			Value: append([]byte{}, value...), Version: 7, ExpiresAt: int64(expiresAt), Exists: true, Encoding: Encoding(encoding),
		}}
		encoded := AppendWrite(nil, &write)
		reader := wire.NewReader(encoded)
		require.Equal(t, write, ReadWrite(&reader, 7))
		require.NoError(t, reader.GetError())
		require.False(t, reader.HasMore())

		reader = wire.NewReader(encoded)
		readWriteBody(&reader, 7) // This is the decoder of cluster version 8.
		require.Equal(t, write.Encoding == PlainString, reader.GetError() == nil)
	})
}
