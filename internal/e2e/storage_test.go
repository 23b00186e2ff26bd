package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"leasekv/internal/devcluster"
)

const damagedValue = "a value that is damaged on the disk"

// overwriteStoredValue writes prefix over damagedValue in the store of node, which must have stored it.
func overwriteStoredValue(node devcluster.Node, prefix string) error {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "store", "*.log"))
	if err != nil || len(paths) != 1 {
		return fmt.Errorf("the store has the log segments %v, expected one: %w", paths, err)
	}
	file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := os.ReadFile(paths[0])
	offset := bytes.LastIndex(content, []byte(damagedValue))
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

func TestCorruptStoreIsFetchedAgain(t *testing.T) {
	cluster, ctx := startFourSites(t), t.Context()
	setValue(t, connectToNode(t, cluster, "b-0"), "key", damagedValue)
	for _, node := range []devcluster.Node{cluster.Nodes[0], cluster.Nodes[3]} { // A voter and a non-voter.
		client := connectToNode(t, cluster, node.Name)
		waitUntil(t, func() error { return overwriteStoredValue(node, "") })
		require.NoError(t, cluster.StopNode(ctx, node.Name)) // The restart empties the record cache.
		require.NoError(t, cluster.StartNode(ctx, node.Name))
		waitUntil(t, func() error { return cluster.WaitUntilReady(ctx) })
		require.NoError(t, overwriteStoredValue(node, "A"))
		waitUntil(t, func() error {
			if value, err := client.Get(ctx, "key").Result(); err == nil && value != damagedValue {
				t.Fatalf("%s answered %q, expected %q", node.Name, value, damagedValue)
			}
			return checkNodeLog(node, "checksum mismatch")
		})
		waitUntil(t, func() error { return checkNodeLog(node, node.Name+" stops") })
		waitUntil(t, func() error { return cluster.StartNode(ctx, node.Name) })
		requireValue(t, client, "key", damagedValue)
		require.NoError(t, checkNodeLog(node, "the store is corrupt"))
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "store.corrupt")))
		waitUntil(t, func() error { return cluster.WaitUntilReady(ctx) })
	}
}

func TestCorruptStoreOfSoleVoterIsKept(t *testing.T) {
	topologyPath := filepath.Join(t.TempDir(), "topology.json")
	require.NoError(t, os.WriteFile(topologyPath, []byte(`{"sites":[{"name":"a","region":"r","voter":true}],"rtt_ms":[[0]]}`), 0o600))
	cluster := startCluster(t, devcluster.Options{Topology: topologyPath, RangeCount: 4})
	node := cluster.Nodes[0]
	setValue(t, connectToNode(t, cluster, node.Name), "key", damagedValue)
	require.NoError(t, cluster.StopNode(t.Context(), node.Name))
	indexPath := filepath.Join(node.DataDirectory, "store", "index")
	require.NoError(t, os.WriteFile(indexPath, []byte("damaged"), 0o600))
	_ = cluster.StartNode(t.Context(), node.Name) // It may notice that the process exits.
	waitUntil(t, func() error { return checkNodeLog(node, "this node is the only voter") })
	if content, err := os.ReadFile(indexPath); string(content) != "damaged" {
		t.Fatalf("the index is %q with error %v, expected it to be unchanged", content, err)
	}
}
