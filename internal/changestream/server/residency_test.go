package server

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/changestream/changelog"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func (unleasedNode) CheckResidency(topology.KeyspaceID) error { return nil }

// leavingNode has the keyspace "eu" until hasLeft is set.
type leavingNode struct {
	unleasedNode
	hasLeft atomic.Bool
}

func (*leavingNode) DescribeCluster() (changestream.ClusterReply, error) {
	return changestream.ClusterReply{ClusterID: 7, Cluster: &topology.Cluster{RangeCount: 2, Keyspaces: []topology.Keyspace{{Name: "eu", Prefix: "eu:"}}}}, nil
}

func (n *leavingNode) CheckResidency(topology.KeyspaceID) error {
	if n.hasLeft.Load() {
		return errors.New("the site has left")
	}
	return nil
}

func TestSiteThatHasLeftKeyspaceEndsAndRefusesItsResponses(t *testing.T) {
	archive, err := changelog.OpenArchive(t.TempDir(), 0, slog.Default())
	require.NoError(t, err)
	node := new(leavingNode)
	s := testServer{Server: httptest.NewServer(New(node, Options{Log: changelog.NewLog(4, make([]byte, 1<<12), archive), Archive: archive, Logger: slog.Default()}))}
	defer s.Close()
	followRange := func(keyspace string, rangeID int) (int, io.Reader) {
		body := fmt.Sprintf(`{"cluster_id":"7","cursors":[{"range":%d,"term":"1","index":1}],"moved_ranges":[%[1]d]}`, rangeID)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.URL+changestream.FollowPath+"?keyspace="+keyspace, strings.NewReader(body))
		require.NoError(t, err)
		response, err := s.Client().Do(request)
		require.NoError(t, err)
		t.Cleanup(func() { _ = response.Body.Close() })
		return response.StatusCode, response.Body
	}
	defer s.CloseClientConnections()
	statusCode, running := followRange("eu", 2)
	require.Equal(t, http.StatusOK, statusCode)
	node.hasLeft.Store(true)
	statusCode, _ = followRange("eu", 2)
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	_, err = io.Copy(io.Discard, running) // Only the removal ends it.
	require.NoError(t, err)
	statusCode, _ = followRange("global", 0)
	require.Equal(t, http.StatusOK, statusCode)
}
