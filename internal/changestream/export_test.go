package changestream

import (
	"encoding/binary"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestExportIncludesRenewalOfPassedDeadline(t *testing.T) {
	e := newExporter(nil, "", nil)
	e.time = 30
	require.NoError(t, e.addChanges([]Change{
		{Record: Record{Key: []byte("in the cut")}, Time: 30},
		{Record: Record{Key: []byte("before the renewal")}, Time: 40},
		{Record: Record{Key: []byte("in another range")}, Time: 40, Range: 1},
		{Record: Record{Key: []byte("renewed")}, Time: 50, ChangeDeadlines: ChangeDeadlines{RenewedExpiration: 30}},
		{Record: Record{Key: []byte("renewed later")}, Time: 50, ChangeDeadlines: ChangeDeadlines{RenewedExpiration: 31}},
	}))
	require.Equal(t, []string{"before the renewal", "in the cut", "renewed"}, slices.Sorted(maps.Keys(e.overlay)))
}

func TestExportRefusesCutThatIncludesInexactTime(t *testing.T) {
	e := newExporter(nil, "", nil)
	e.time = 30
	require.NoError(t, e.addChanges([]Change{{Time: 31, IsTimeInexact: true}}))
	require.ErrorIs(t, e.addChanges([]Change{{Range: 1, Time: 30, IsTimeInexact: true}}), ErrInexactTime)
}

func TestChangesAfterCutDoNotCountTowardExportLimit(t *testing.T) {
	newChange := func(index uint64, key string, valueBytes int, renewedDeadline Time) Change {
		record := Record{Key: []byte(key), Value: make([]byte, valueBytes), Exists: true}
		return Change{Record: record, Index: index, Time: 28 + Time(index), ChangeDeadlines: ChangeDeadlines{RenewedExpiration: renewedDeadline}}
	}
	readOverlay := func(changes ...Change) ([]string, error) {
		e := newExporter(scriptedNode{changes: changes}.connectClient(t), "", &Cursor{Ranges: []RangeCursor{{Term: 1, Index: 1}}})
		e.time, e.maxBytes = 30, 10_000
		err := e.readOverlay(t.Context())
		return slices.Sorted(maps.Keys(e.overlay)), err
	}
	keys, err := readOverlay(newChange(2, "in the cut", 1, 0), newChange(3, "a", 6000, 0), newChange(4, "b", 6000, 0))
	require.ErrorIs(t, err, errFinished)
	require.Equal(t, []string{"in the cut"}, keys)

	keys, err = readOverlay(newChange(3, "a", 6000, 0), newChange(4, "a", 6000, 0), newChange(5, "renewed", 1, 30), newChange(6, "b", 6000, 0))
	require.ErrorIs(t, err, errFinished)
	require.Equal(t, []string{"a", "renewed"}, keys, "the renewal adds discarded changes to the cut")

	_, err = readOverlay(newChange(3, "a", 6000, 0), newChange(4, "b", 6000, 0), newChange(5, "renewed", 1, 30))
	require.ErrorContains(t, err, "over 10000 bytes were written")
}

func TestExportNamesDiskShortage(t *testing.T) {
	_, err := scriptedNode{refusals: []Refusal{{Cause: DiskShortage}}}.connectClient(t).Export(t.Context(), "", func([]Record) error { return nil })
	require.ErrorContains(t, err, "node a-0: the node is short of disk space")
}

func TestTruncatedExportNamesPossibleCauses(t *testing.T) {
	_, err := scriptedNode{truncatesSnapshot: true}.connectClient(t).Export(t.Context(), "", func([]Record) error { return nil })
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.ErrorContains(t, err, "short of disk space")
}

// scriptedNode is a sole voter, whose snapshot has the time 30.
type scriptedNode struct {
	records []Record
	changes []Change
	// refusals accompany the records.
	refusals []Refusal
	// truncatesSnapshot closes the connection after the first frame of a snapshot response.
	truncatesSnapshot bool
}

func (n scriptedNode) connectClient(t *testing.T) *Client {
	var cluster *topology.Cluster
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		frames := []Frame{{Changes: n.changes, Progress: []Progress{{RangeCursor: RangeCursor{CompleteTime: 100}}}}}
		switch request.URL.Path {
		case ClusterPath:
			_ = json.NewEncoder(writer).Encode(ClusterReply{Cluster: cluster, CanServe: true}) // The client may have left.
			return
		case SnapshotPath:
			frames = []Frame{{Snapshots: []OpenedSnapshot{{Snapshot{Time: 30}, RangeCursor{Term: 1, Index: 1}}}}, {Records: n.records, Refusals: n.refusals, IsSnapshotEnd: true}}
		}
		_, err := io.Copy(io.Discard, request.Body)
		assert.NoError(t, err)
		for _, frame := range frames {
			data := frame.AppendTo(nil)
			_, err := writer.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(data))), data...))
			assert.NoError(t, err)
			if n.truncatesSnapshot && request.URL.Path == SnapshotPath {
				assert.NoError(t, http.NewResponseController(writer).Flush())
				panic(http.ErrAbortHandler)
			}
		}
		assert.NoError(t, http.NewResponseController(writer).Flush())
		<-request.Context().Done()
	}))
	cluster, err := topology.NewCluster(1, 1, []topology.Site{{Name: "a", Region: "a", IsVoter: true}},
		[]topology.Node{{ID: 1, Name: "a-0", Site: "a", PeerAddress: "127.0.0.1:1", ClientAddress: "127.0.0.1:2", AdminAddress: server.Listener.Addr().String()}})
	require.NoError(t, err)
	server.Start()
	t.Cleanup(server.Close)
	client, err := Connect(t.Context(), Options{Config: &config.Config{Cluster: cluster}})
	require.NoError(t, err)
	return client
}
