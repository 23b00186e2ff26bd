//go:build long

package node

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"leasekv/internal/config"
	"leasekv/internal/storage/logstore"
	"leasekv/internal/topology"
)

func fetchRecordsFromVoter(t *testing.T, handler http.HandlerFunc) [][]byte {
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
	return s.fetchRecords(logstore.RecordID{})
}

func TestRecordFetchContinuesWhileBytesArrive(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{0, recordFetchTimeout + time.Second} {
		const chunkCount = 40
		assert.Len(t, fetchRecordsFromVoter(t, func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(writer, `["`)
			for range chunkCount {
				_, _ = io.WriteString(writer, "AAAA")
				_ = http.NewResponseController(writer).Flush()
				time.Sleep(duration / chunkCount)
			}
			_, _ = io.WriteString(writer, `"]`)
		}), 1, "transfer of %v", duration)
	}
}

func TestRecordFetchOutlastsStalledTransfer(t *testing.T) {
	t.Parallel()
	assert.Len(t, fetchRecordsFromVoter(t, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, `["AAAAAAAA`)
		_ = http.NewResponseController(writer).Flush()
		time.Sleep(recordFetchTimeout + time.Second)
		_, _ = io.WriteString(writer, `"]`)
	}), 1)
}

func TestEmptyRepliesDoNotExtendRecordFetch(t *testing.T) {
	t.Parallel()
	path := t.TempDir()
	store, err := logstore.Open(path, logstore.Options{})
	require.NoError(t, err)
	startedAt := time.Now()
	assert.Empty(t, fetchRecordsFromVoter(t, newRecordsRoute(store, path).Handler.ServeHTTP))
	assert.Less(t, time.Since(startedAt), maxRecordFetchDuration/2)
	require.NoError(t, store.Close())
}
