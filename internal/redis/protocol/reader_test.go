package protocol

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestPipelineIsParsedFromSingleBytes(t *testing.T) {
	reader := Reader{Source: iotest.OneByteReader(bytes.NewReader(EncodePipeline("SET a 1", "PING")))}
	var reply Reply
	for _, expected := range [][]string{{"SET", "a", "1"}, {"PING"}} {
		require.NoError(t, reader.ReadReply(&reply))
		require.Len(t, reply.Elements, len(expected))
		for index, element := range reply.Elements {
			require.Equal(t, expected[index], string(element.Data))
		}
	}
	require.ErrorIs(t, reader.ReadReply(&reply), io.EOF)
}

func TestRESP3IsMalformedUnlessAccepted(t *testing.T) {
	for input, expected := range map[string]Kind{"_\r\n": KindNull, "=5\r\ntxt:a\r\n": KindVerbatim, "%1\r\n+a\r\n:1\r\n": KindMap} {
		var reply Reply
		reader := Reader{Source: strings.NewReader(input)}
		require.ErrorIs(t, reader.ReadReply(&reply), ErrMalformedReply)
		reader = Reader{Source: strings.NewReader(input), AcceptsRESP3: true}
		require.NoError(t, reader.ReadReply(&reply))
		require.Equal(t, expected, reply.Kind)
		require.Empty(t, reader.GetUnparsedBytes())
	}
}

func BenchmarkReadReply(b *testing.B) {
	value := strings.Repeat("v", 200)
	input, source := AppendCommand(nil, value, value, value), new(bytes.Reader)
	reader := Reader{Source: source}
	var reply Reply
	for b.Loop() {
		source.Reset(input)
		if err := reader.ReadReply(&reply); err != nil {
			b.Fatal(err)
		}
	}
}

func FuzzReader(f *testing.F) {
	f.Add([]byte("%1\r\n=5\r\ntxt:a\r\n*3\r\n_\r\n$-1\r\n:1\r\n+OK\r\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		reply, err := (&Reader{Source: bytes.NewReader(input), AcceptsRESP3: true}).ReadEncodedReply()
		if err != nil {
			return
		}
		require.True(t, bytes.HasPrefix(input, reply))
		if err := new(Reply).Decode(reply); err != nil {
			require.ErrorIs(t, err, ErrMalformedReply)
		}
		_, err = (&Reader{Source: bytes.NewReader(reply[:len(reply)-1]), AcceptsRESP3: true}).ReadEncodedReply()
		require.Error(t, err)
	})
}
