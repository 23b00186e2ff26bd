//go:build long

package node

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage/logstore"
)

func fetchRecordsFromVoter(ctx context.Context, t *testing.T, handler http.HandlerFunc) [][]byte {
	voter := httptest.NewServer(handler)
	defer voter.Close()
	nodes := []topology.Node{
		{ID: 1, Name: "a-0", Site: "a", PeerAddress: "a:1", ClientAddress: "a:2", AdminAddress: strings.TrimPrefix(voter.URL, "http://")},
		{ID: 2, Name: "b-0", Site: "b", PeerAddress: "b:1", ClientAddress: "b:2", AdminAddress: "b:3"},
	}
	cluster, err := topology.NewCluster(1, 1, []topology.Site{{Name: "a", Region: "a", IsVoter: true}, {Name: "b", Region: "b"}}, nodes)
	require.NoError(t, err)
	s := &server{self: nodes[1], options: Options{Config: &config.Config{}}}
	s.cluster.Store(cluster)
	return s.fetchRecords(ctx, logstore.RecordID{})
}

func sendRecordSlowly(writer http.ResponseWriter, _ *http.Request) {
	const chunkCount = 40
	_, _ = io.WriteString(writer, `["`)
	for range chunkCount {
		_, _ = io.WriteString(writer, "AAAA")
		_ = http.NewResponseController(writer).Flush()
		time.Sleep((recordFetchTimeout + time.Second) / chunkCount)
	}
	_, _ = io.WriteString(writer, `"]`)
}

func TestRecordFetchContinuesWhileBytesArrive(t *testing.T) {
	t.Parallel()
	assert.Len(t, fetchRecordsFromVoter(t.Context(), t, sendRecordSlowly), 1)
}

func TestRecordFetchEndsWhenNodeStops(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), recordFetchTimeout/10)
	defer cancel()
	assert.Empty(t, fetchRecordsFromVoter(ctx, t, sendRecordSlowly))
}

func TestRecordFetchContinuesWhileVoterSearches(t *testing.T) {
	t.Parallel()
	expected := [][]byte{[]byte("record")}
	assert.Equal(t, expected, fetchRecordsFromVoter(t.Context(), t, func(writer http.ResponseWriter, _ *http.Request) {
		assert.NoError(t, json.NewEncoder(writer).Encode(searchWithHeartbeats(writer, func() [][]byte {
			time.Sleep(recordFetchTimeout + time.Second)
			return expected
		})))
	}))
}
