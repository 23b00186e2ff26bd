package server

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/changestream/changelog"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/storage"
)

// unleasedNode belongs to cluster 7, and has no lease on any of its two ranges.
type unleasedNode struct{ Leases }

func (unleasedNode) ReadWallTime(topology.RangeID) clock.Interval { return clock.Unbounded }

func (unleasedNode) CreateStoreBarrier(topology.RangeID) replica.StoreBarrier {
	return replica.StoreBarrier{}
}

func (unleasedNode) DescribeCluster() (changestream.ClusterReply, error) {
	return changestream.ClusterReply{ClusterID: 7, Cluster: &topology.Cluster{RangeCount: 2}}, nil
}

func (unleasedNode) OpenSnapshot(topology.RangeID, storage.Position) replica.Snapshot {
	panic("a snapshot was opened without a proof")
}

func (unleasedNode) NewMergedCursor() storage.MergedCursor { return nil }

func buildUserEntries(keyPattern string) []security.UserEntry {
	return []security.UserEntry{{
		Name: "fraud", Role: security.RoleReadOnly, KeyPatterns: []string{keyPattern}, PasswordHashes: []security.PasswordHash{security.HashPassword("secret")},
	}}
}

type testServer struct {
	*httptest.Server
	users *security.Users
}

func startTestServer(t *testing.T) testServer {
	users, err := security.NewUsers(buildUserEntries("*"))
	require.NoError(t, err)
	archive, err := changelog.OpenArchive(t.TempDir(), 0, slog.Default())
	require.NoError(t, err)
	s := httptest.NewServer(New(unleasedNode{}, Options{Log: changelog.NewLog(2, make([]byte, 1<<12), archive), Archive: archive, Users: users, Logger: slog.Default()}))
	s.Client().Timeout = 30 * time.Second
	t.Cleanup(s.Close)
	return testServer{s, users}
}

func (s testServer) postRequest(t *testing.T, path, password, body string) (statusCode int, _ io.Reader) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.URL+path, strings.NewReader(body))
	require.NoError(t, err)
	request.SetBasicAuth("fraud", password)
	response, err := s.Client().Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	return response.StatusCode, response.Body
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	s := startTestServer(t)
	for _, path := range []string{changestream.ClusterPath, changestream.FollowPath, changestream.SnapshotPath} {
		statusCode, _ := s.postRequest(t, path, "wrong", `{"cluster_id":"7"}`)
		require.Equal(t, http.StatusUnauthorized, statusCode)
	}
	for body, expected := range map[string]string{
		`{`:                  "invalid request body",
		`{"cluster_id":"8"}`: "cluster_id is 8, expected 7",
		`{"cluster_id":"7","cursors":[{"range":2}]}`:             "cursor 0 has range 2",
		`{"cluster_id":"7","cursors":[{"range":1},{"range":1}]}`: "cursor 1 has range 1",
	} {
		statusCode, reply := s.postRequest(t, changestream.SnapshotPath, "secret", body)
		content, err := io.ReadAll(reply)
		require.NoError(t, err)
		require.Equal(t, http.StatusBadRequest, statusCode)
		require.Contains(t, string(content), expected)
	}
}

func TestResponseEndsWhenPermissionsChange(t *testing.T) {
	for expectedCode, entries := range map[int][]security.UserEntry{http.StatusForbidden: buildUserEntries("card:*"), http.StatusUnauthorized: buildUserEntries("*")} {
		if expectedCode == http.StatusUnauthorized {
			entries[0].Name = "other"
		}
		s := startTestServer(t)
		statusCode, frames := s.postRequest(t, changestream.FollowPath, "secret", `{"cluster_id":"7"}`)
		require.Equal(t, http.StatusOK, statusCode)
		require.NoError(t, s.users.Replace(entries))
		_, err := io.Copy(io.Discard, frames)
		require.NoError(t, err)
		statusCode, _ = s.postRequest(t, changestream.FollowPath, "secret", `{"cluster_id":"7"}`)
		require.Equal(t, expectedCode, statusCode)
	}
}

func TestReaderCountIsBounded(t *testing.T) {
	s, statusCounts := startTestServer(t), map[int]int{}
	for range maxResponseWeight + 1 {
		statusCode, _ := s.postRequest(t, changestream.FollowPath, "secret", `{"cluster_id":"7"}`)
		statusCounts[statusCode]++
	}
	require.Equal(t, map[int]int{http.StatusOK: maxResponseWeight, http.StatusServiceUnavailable: 1}, statusCounts)
}
