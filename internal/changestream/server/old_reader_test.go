package server

import (
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/storage"
)

func TestReaderWithoutHashesIsRefusedAtItsFirstHash(t *testing.T) {
	recorder := httptest.NewRecorder()
	old := &response{request: changestream.Request{Match: []byte("card*")}, writer: recorder}
	hash := storage.Record{Exists: true, Encoding: storage.PlainHash}
	require.False(t, old.selectWrite(&storage.Write{Key: []byte("other"), Record: hash}))
	require.False(t, old.hasHash)
	require.True(t, old.selectWrite(&storage.Write{Key: []byte("card"), Record: hash}))
	require.ErrorIs(t, old.sendFrame(&changestream.Frame{}, nil), errReaderLacksHashes)
	require.Zero(t, recorder.Body.Len())

	var readers oldReaders
	readers.addResponse(old)
	require.True(t, readers.isRefused(&response{request: old.request}))
	require.False(t, readers.isRefused(&response{request: changestream.Request{Match: []byte("other")}}))
	require.False(t, readers.isRefused(&response{request: changestream.Request{Match: old.request.Match, AcceptsHashes: true}}))
}
