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

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage/logstore"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

func TestRecordFetchContinuesWhileBytesArrive(t *testing.T) {
	fetchRecords := func(duration time.Duration) [][]byte {
		const chunkCount = 40
		voter := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(writer, `["`)
			for range chunkCount {
				_, _ = io.WriteString(writer, "AAAA")
				_ = http.NewResponseController(writer).Flush()
				time.Sleep(duration / chunkCount)
			}
			_, _ = io.WriteString(writer, `"]`)
		}))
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
	require.Len(t, fetchRecords(0), 1)
	assert.Len(knownissue.ExpectFailure(t, "slow-link-fails-repair"), fetchRecords(recordFetchTimeout+time.Second), 1)
}
