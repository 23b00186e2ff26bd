package changestream

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/testing/knownissue"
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
	t.Parallel()
	options, startedAt := startSilentNode(t, "", 50*time.Millisecond), time.Now()
	_, err := ConnectWithRetries(t.Context(), options, func(error) {})
	require.ErrorIs(t, err, errNoServingNode)
	require.Less(t, time.Since(startedAt), probeTimeout)
}

func TestExportFromSilentNodeEndsAtTimeout(t *testing.T) {
	client, err := Connect(t.Context(), startSilentNode(t, ClusterPath, 10*time.Millisecond))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), snapshotSilenceTimeout/2)
	defer cancel()
	_, err = client.Export(ctx, "", nil)
	require.ErrorContains(t, err, "some ranges were unavailable")
	require.NoError(t, ctx.Err())
}

func TestReadFromSilentNodeEndsAtTimeout(t *testing.T) {
	client, err := Connect(t.Context(), startSilentNode(t, ClusterPath, 10*time.Millisecond))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	err = client.Read(ctx, ReadOptions{}, Consumer{})
	require.Error(t, err)
	if !errors.Is(err, context.DeadlineExceeded) {
		require.ErrorContains(t, err, "no node has served range")
	}
	assert.NotErrorIs(knownissue.ExpectFailure(t, "timeout-waits-for-silent-node"), err, context.DeadlineExceeded)
}
