package changestream

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"leasekv/internal/knownissue"
)

// startSilentNode starts a sole node that never answers, except at answeredPath, where it says that it cannot serve.
func startSilentNode(t *testing.T, answeredPath string, timeout time.Duration) Options {
	options := startScriptedNode(t)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == answeredPath {
			assert.NoError(t, json.NewEncoder(writer).Encode(ClusterReply{Cluster: options.Config.Cluster}))
			return
		}
		_, _ = io.Copy(io.Discard, request.Body) // Only then does the server notice a closed connection.
		<-request.Context().Done()
	}))
	t.Cleanup(server.Close)
	options.Config.Cluster.GetNode(1).AdminAddress, options.UnavailableTimeout = server.Listener.Addr().String(), timeout
	return options
}

func TestConnectToSilentNodeEndsAtTimeout(t *testing.T) {
	options, startedAt := startSilentNode(t, "", 50*time.Millisecond), time.Now()
	_, err := ConnectWithRetries(t.Context(), options, func(error) {})
	require.ErrorIs(t, err, errNoServingNode)
	require.Less(t, time.Since(startedAt), probeTimeout)
}

// measureRemainingTimeout fails one request of a new reader with each of failures, and returns the time until the reader ends.
func measureRemainingTimeout(t *testing.T, client *Client, failures ...error) (elapsed time.Duration) {
	r := newReader(client, ReadOptions{}, &Cursor{Ranges: []RangeCursor{{Term: 1, Index: 1}}}, Consumer{})
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // No request is sent.
	defer r.goroutines.Wait()
	for _, failure := range failures {
		r.assignRanges(ctx)
		require.NoError(t, r.receiveFailure(r.ranges[0].owner, failure))
	}
	for r.checkAvailability() == nil {
		elapsed += tickInterval
	}
	return elapsed
}

func TestSilenceCountsTowardTimeoutOnce(t *testing.T) {
	silence := silenceError(3 * time.Second)
	for timeout, expected := range map[time.Duration]time.Duration{time.Minute: 57 * time.Second, 4 * time.Second: 3 * time.Second, time.Second: time.Second} {
		client := &Client{options: startScriptedNode(t), initial: ClusterReply{Cluster: buildTwelveSites(t)}}
		client.options.UnavailableTimeout = timeout
		require.Equal(t, expected, measureRemainingTimeout(t, client, silence, silence))
		require.Equal(t, timeout, measureRemainingTimeout(t, client, io.EOF, silence))
	}
}

func TestStartupWithoutServingNodeCountsTowardFirstTimeout(t *testing.T) {
	client, err := ConnectWithRetries(t.Context(), startSilentNode(t, ClusterPath, time.Minute), func(error) {})
	require.NoError(t, err)
	time.Sleep(2 * tickInterval)
	require.LessOrEqual(t, measureRemainingTimeout(t, client, io.EOF), time.Minute-2*tickInterval)
	require.Equal(t, time.Minute, measureRemainingTimeout(t, client, io.EOF))
}

func TestExportFromSilentNodeEndsAtTimeout(t *testing.T) {
	client, err := Connect(t.Context(), startSilentNode(t, ClusterPath, 10*time.Millisecond))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err = client.Export(ctx, "", nil)
	require.Error(t, err)
	assert.NoError(knownissue.ExpectFailure(t, "timeout-waits-for-silent-node"), ctx.Err())
}
