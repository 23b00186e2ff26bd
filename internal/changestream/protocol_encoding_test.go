package changestream

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/storage"
)

func TestUnsupportedEncodingIsNotDelivered(t *testing.T) {
	for _, encoding := range []storage.Encoding{storage.PlainString, 0x91} {
		write := storage.Write{Key: []byte("key"), Record: storage.Record{Value: []byte("value"), Exists: true, Encoding: encoding}}
		_, err := ConvertWrite(write)
		require.Equal(t, encoding == storage.PlainString, err == nil)
		_, err = DecodeFrame(keyvalue.AppendWrite(append(new(Frame).AppendTo(nil), 0), &write), 1)
		require.Equal(t, encoding == storage.PlainString, err == nil)
	}
}
