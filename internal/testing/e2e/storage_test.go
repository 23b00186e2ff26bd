package e2e

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

const damagedValue = "a value that is damaged on the disk"

// overwriteStoredValue writes prefix over damagedValue in the store of node, which must have stored it.
func overwriteStoredValue(node devcluster.Node, prefix string) error {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "store", "*.log"))
	if err != nil || len(paths) == 0 { // The value is in the first one. A node that notices the damage starts a second.
		return fmt.Errorf("the store has no log segment: %w", err)
	}
	file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := os.ReadFile(paths[0])
	offset := bytes.LastIndex(content, []byte(damagedValue[1:])) - 1 // The first byte may be damaged already.
	if offset < 0 {
		return fmt.Errorf("%s lacks the value: %w", paths[0], err)
	}
	_, err = file.WriteAt([]byte(prefix), int64(offset))
	return err
}

func checkNodeLog(node devcluster.Node, expected string) error {
	content, err := os.ReadFile(node.LogPath)
	if err == nil && !strings.Contains(string(content), expected) {
		err = fmt.Errorf("the log of %s lacks %q", node.Name, expected)
	}
	return err
}

// readDamagedValue damages the value at a running node, and reads it until the node logs expectedMessage.
func readDamagedValue(t *testing.T, cluster *devcluster.Cluster, node devcluster.Node, expectedMessage string) {
	client, ctx := connectToNode(t, cluster, node.Name), t.Context()
	waitUntil(t, func() error { return overwriteStoredValue(node, "") })
	require.NoError(t, cluster.StopNode(ctx, node.Name)) // The restart empties the record cache.
	require.NoError(t, cluster.StartNode(ctx, node.Name))
	waitUntil(t, func() error { return cluster.WaitUntilReady(ctx) })
	require.NoError(t, overwriteStoredValue(node, "A"))
	waitUntil(t, func() error {
		if value, err := client.Get(ctx, "key").Result(); err == nil && value != damagedValue {
			t.Fatalf("%s answered %q, expected %q", node.Name, value, damagedValue)
		}
		return checkNodeLog(node, expectedMessage)
	})
}

func TestDamagedRecordIsFetchedFromVoter(t *testing.T) {
	cluster := startFourSites(t)
	setValue(t, connectToNode(t, cluster, "b-0"), "key", damagedValue)
	for _, node := range []devcluster.Node{cluster.Nodes[0], cluster.Nodes[3]} { // A voter and a non-voter.
		readDamagedValue(t, cluster, node, "replaced a damaged record")
		requireValue(t, connectToNode(t, cluster, node.Name), "key", damagedValue)
		require.Error(t, checkNodeLog(node, node.Name+" stops"))
	}
}

func TestDamagedRecordWithoutOtherCopyStopsNode(t *testing.T) {
	cluster, node := startSoleVoterWithValue(t)
	readDamagedValue(t, cluster, node, "checksum mismatch")
	waitUntil(t, func() error { return checkNodeLog(node, node.Name+" stops") })
}

func TestCorruptStoreIsFetchedAgain(t *testing.T) {
	cluster, ctx := startFourSites(t), t.Context()
	setValue(t, connectToNode(t, cluster, "b-0"), "key", damagedValue)
	for _, node := range []devcluster.Node{cluster.Nodes[0], cluster.Nodes[3]} { // A voter and a non-voter.
		overwriteAtOtherVoters := func(prefix string) {
			for _, voter := range cluster.Nodes[:3] {
				if voter.Name != node.Name {
					waitUntil(t, func() error { return overwriteStoredValue(voter, prefix) })
				}
			}
		}
		overwriteAtOtherVoters("A") // They answer reads from their caches, but cannot supply the record for a repair.
		readDamagedValue(t, cluster, node, "checksum mismatch")
		waitUntil(t, func() error { return checkNodeLog(node, node.Name+" stops") })
		overwriteAtOtherVoters(damagedValue[:1])
		waitUntil(t, func() error { return cluster.StartNode(ctx, node.Name) })
		requireValue(t, connectToNode(t, cluster, node.Name), "key", damagedValue)
		require.NoError(t, checkNodeLog(node, "the store is corrupt"))
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "store.corrupt")))
		waitUntil(t, func() error { return cluster.WaitUntilReady(ctx) })
	}
}

func TestStoreThatIsCorruptAtStartIsFetchedAgain(t *testing.T) {
	cluster, ctx := startFourSites(t), t.Context()
	setValue(t, connectToNode(t, cluster, "b-0"), "key", damagedValue)
	for _, node := range []devcluster.Node{cluster.Nodes[0], cluster.Nodes[3]} { // A voter and a non-voter.
		waitUntil(t, func() error { return overwriteStoredValue(node, "") })
		require.NoError(t, cluster.StopNode(ctx, node.Name))
		require.NoError(t, overwriteStoredValue(node, "A"))
		require.NoError(t, cluster.StartNode(ctx, node.Name))
		requireValue(t, connectToNode(t, cluster, node.Name), "key", damagedValue)
		require.NoError(t, checkNodeLog(node, "the store is corrupt"))
		require.DirExists(t, filepath.Join(node.DataDirectory, "store.corrupt"))
		waitUntil(t, func() error { return cluster.WaitUntilReady(ctx) })
	}
}

func damageStoreFiles(t *testing.T, node devcluster.Node, names ...string) {
	for _, name := range names {
		require.NoError(t, os.WriteFile(filepath.Join(node.DataDirectory, "store", name), []byte("damaged"), 0o600))
	}
}

// readStorageFiles returns the files of the store and the Raft log, by path.
func readStorageFiles(t *testing.T, node devcluster.Node) map[string][]byte {
	contents := map[string][]byte{}
	for _, name := range []string{"store", "log"} {
		require.NoError(t, filepath.WalkDir(filepath.Join(node.DataDirectory, name), func(path string, entry os.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				contents[path], err = os.ReadFile(path)
			}
			return err
		}))
	}
	return contents
}

// requireRefusedStart also requires that the start changes no file of the store or the Raft log.
func requireRefusedStart(t *testing.T, cluster *devcluster.Cluster, node devcluster.Node, expectedMessage string) {
	expected := readStorageFiles(t, node)
	_ = cluster.StartNode(t.Context(), node.Name) // It may notice that the process exits.
	waitUntil(t, func() error { return checkNodeLog(node, expectedMessage) })
	require.True(t, maps.EqualFunc(expected, readStorageFiles(t, node), bytes.Equal), "the refused start has changed a file")
}

func startSoleVoterWithValue(t *testing.T) (*devcluster.Cluster, devcluster.Node) {
	topologyPath := filepath.Join(t.TempDir(), "topology.json")
	require.NoError(t, os.WriteFile(topologyPath, []byte(`{"sites":[{"name":"a","region":"r","voter":true}],"rtt_ms":[[0]]}`), 0o600))
	cluster := startCluster(t, devcluster.Options{Topology: topologyPath, RangeCount: 4})
	node := cluster.Nodes[0]
	setValue(t, connectToNode(t, cluster, node.Name), "key", damagedValue)
	return cluster, node
}

func TestCorruptStoreOfSoleVoterIsKept(t *testing.T) {
	cluster, node := startSoleVoterWithValue(t)
	require.NoError(t, cluster.StopNode(t.Context(), node.Name))
	damageStoreFiles(t, node, "index")
	requireRefusedStart(t, cluster, node, "this node is the only voter")
}
