package changestream

import (
	"encoding/binary"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// scriptedNode is a sole voter of cluster version 7, whose snapshot has the time 30.
type scriptedNode struct {
	wireVersion int
	records     []Record
	changes     []Change
}

func (n scriptedNode) connectClient(t *testing.T) *Client {
	var cluster *topology.Cluster
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		frames := []Frame{{Changes: n.changes, Progress: []Progress{{RangeCursor: RangeCursor{CompleteTime: 100}}}}}
		switch request.URL.Path {
		case ClusterPath:
			_ = json.NewEncoder(writer).Encode(ClusterReply{Cluster: cluster, CanServe: true, WireVersion: n.wireVersion}) // The client may have left.
			return
		case SnapshotPath:
			frames = []Frame{{Snapshots: []OpenedSnapshot{{Snapshot{Time: 30}, RangeCursor{Term: 1, Index: 1}}}}, {Records: n.records, IsSnapshotEnd: true}}
		}
		_, err := io.Copy(io.Discard, request.Body)
		assert.NoError(t, err)
		for _, frame := range frames {
			data := frame.AppendTo(nil)
			_, err := writer.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(data))), data...))
			assert.NoError(t, err)
		}
		assert.NoError(t, http.NewResponseController(writer).Flush())
		<-request.Context().Done()
	}))
	cluster, err := topology.NewCluster(1, 1, []topology.Site{{Name: "a", Region: "a", IsVoter: true}},
		[]topology.Node{{ID: 1, Name: "a-0", Site: "a", PeerAddress: "127.0.0.1:1", ClientAddress: "127.0.0.1:2", AdminAddress: server.Listener.Addr().String()}})
	require.NoError(t, err)
	cluster.ClusterVersion = topology.ClusterVersion7
	server.Start()
	t.Cleanup(server.Close)
	client, err := Connect(t.Context(), Options{Config: &config.Config{Cluster: cluster}})
	require.NoError(t, err)
	return client
}

func TestExportAtEarlierReleaseFailsOnlyForUndecidedExpiry(t *testing.T) {
	for _, test := range []struct {
		wireVersion int
		deadline    Time
		expected    error
	}{{0, 0, nil}, {0, 31, nil}, {0, 30, ErrEarlierRelease}, {8, 30, nil}} {
		node := scriptedNode{wireVersion: test.wireVersion, records: []Record{{Key: []byte("hold"), Exists: true, ExpiresAt: test.deadline}}}
		_, err := node.connectClient(t).Export(t.Context(), "", func([]Record) error { return nil })
		require.ErrorIs(t, err, test.expected, "%+v", test)
	}
}

func TestSilentVoterIsAcceptedOnlyIfNoPeerRunsEarlierRelease(t *testing.T) {
	cluster := buildTwelveSites(t)
	cluster.ClusterVersion = topology.ClusterVersion7
	silent := probeResult{node: &cluster.Nodes[7], err: io.EOF}
	newAnswer := func(peerVersion int) probeResult {
		return probeResult{node: &cluster.Nodes[8], reply: ClusterReply{Cluster: cluster, WireVersion: 8, LowestPeerWireVersion: peerVersion}}
	}
	require.NoError(t, checkWireVersions([]probeResult{newAnswer(7)}), "the peer is neither a voter nor a source")
	require.NoError(t, checkWireVersions([]probeResult{silent, newAnswer(8)}))
	require.NotErrorIs(t, checkWireVersions([]probeResult{silent}), ErrEarlierRelease, "an outage is no downgrade")
	for _, results := range [][]probeResult{{silent}, {silent, newAnswer(0)}, {silent, newAnswer(7), newAnswer(8)}} {
		require.ErrorContains(t, checkWireVersions(results), "the release of node site-07-0 is unknown")
	}
}
