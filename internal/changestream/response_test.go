package changestream

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http/httputil"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// readFrameAtRate receives frame as one HTTP chunk over a link of bytesPerSecond, in simulated time.
func readFrameAtRate(t *testing.T, frame *Frame, bytesPerSecond int) (received *Frame, err error) {
	var stream bytes.Buffer
	encoded := frame.AppendTo(nil)
	_, err = httputil.NewChunkedWriter(&stream).Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(encoded))), encoded...))
	require.NoError(t, err)
	synctest.Test(t, func(*testing.T) {
		reader, writer := io.Pipe()
		response := &nodeResponse{body: io.NopCloser(httputil.NewChunkedReader(reader)), rangeCount: 1, silenceTimeout: followSilenceTimeout}
		response.silenceTimer = time.AfterFunc(followSilenceTimeout, func() { writer.CloseWithError(os.ErrDeadlineExceeded) })
		go func() { received, err = response.readFrame() }()
		for stream.Len() > 0 {
			time.Sleep(time.Second / 8)
			_, _ = writer.Write(stream.Next(bytesPerSecond / 8)) // readFrame reports the timeout.
		}
		synctest.Wait()
	})
	return received, err
}

func TestSilenceTimeoutDoesNotLimitTheTransferOfAFrame(t *testing.T) {
	frame := &Frame{Records: []Record{{Key: []byte("key"), Value: bytes.Repeat([]byte("v"), 1<<20), Exists: true}}}
	received, err := readFrameAtRate(t, frame, 16<<10)
	require.NoError(t, err)
	require.Equal(t, frame, received)

	_, err = readFrameAtRate(t, frame, 1<<10)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}
