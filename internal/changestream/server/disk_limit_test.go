package server

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
)

func TestBlockedSnapshotResponseEndsWhenDiskFallsBelowReserve(t *testing.T) {
	s, responses, results := New(unleasedNode{}, Options{Logger: slog.Default()}), make(chan *response, 1), make(chan error, 1)
	s.LimitSnapshots(80, 100)
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		r := &response{writer: writer}
		defer s.snapshots.addResponse(r)()
		responses <- r
		var err error
		for err == nil {
			err = r.sendFrame(new(changestream.Frame), make([]byte, snapshotFrameBytes))
		}
		results <- err
	}))
	t.Cleanup(listener.Close)
	testServer{Server: listener}.postRequest(t, changestream.SnapshotPath, "", "")
	r := <-responses
	s.LimitSnapshots(70, 100)
	s.LimitSnapshots(50, 40)
	require.False(t, r.isAborted())
	s.LimitSnapshots(50, 100)
	require.Error(t, <-results)
}
