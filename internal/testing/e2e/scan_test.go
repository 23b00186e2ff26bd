package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
	"github.com/leasekv/leasekv/internal/dev/diskfault"
)

// startScannedCluster starts the voter site a and the non-voter site b, and returns the sorted keys that it writes.
func startScannedCluster(t *testing.T, nodesPerSite int, settings ...string) (cluster *devcluster.Cluster, keys []string) {
	topologyPath := filepath.Join(t.TempDir(), "topology.json")
	require.NoError(t, os.WriteFile(topologyPath,
		[]byte(`{"sites":[{"name":"a","region":"a","voter":true},{"name":"b","region":"b"}],"rtt_ms":[[0,2],[2,0]]}`), 0o600))
	cluster = startCluster(t, devcluster.Options{Topology: topologyPath, NodesPerSite: nodesPerSite, RangeCount: 16, Settings: settings})
	client := connectToNode(t, cluster, "a-0")
	for index := range 60 {
		keys = append(keys, fmt.Sprintf("key:%02d", index))
		setValue(t, client, keys[index], "value")
	}
	return cluster, keys
}

// scanOnce repeats one SCAN call until it gets no error.
func scanOnce(t *testing.T, client *redis.Client, cursor uint64) (page []string, nextCursor uint64) {
	t.Helper()
	waitUntil(t, func() (err error) {
		page, nextCursor, err = client.Scan(t.Context(), cursor, "*", 7).Result()
		return err
	})
	return page, nextCursor
}

func finishScan(t *testing.T, client *redis.Client, cursor uint64) (keys []string) {
	t.Helper()
	for isFinished := false; !isFinished; isFinished = cursor == 0 {
		var page []string
		page, cursor = scanOnce(t, client, cursor)
		keys = append(keys, page...)
	}
	return keys
}

// requireClusterScan fails if a new cluster client's first scan without an error misses a key.
func requireClusterScan(t *testing.T, seed *redis.Client, expected []string) {
	t.Helper()
	waitUntil(t, func() error {
		client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{seed.Options().Addr}, MaxRedirects: -1, DialerRetries: 1})
		defer func() { require.NoError(t, client.Close()) }()
		var mutex sync.Mutex
		var keys []string
		err := client.ForEachMaster(t.Context(), func(ctx context.Context, node *redis.Client) error {
			mutex.Lock()
			defer mutex.Unlock()
			iterator := node.Scan(ctx, 0, "*", 7).Iterator()
			keys = slices.AppendSeq(keys, iterator.Vals(ctx))
			return iterator.Err()
		})
		if err != nil {
			return err
		}
		slices.Sort(keys)
		require.Equal(t, expected, slices.Compact(keys))
		keyCount, err := client.DBSize(t.Context()).Result()
		if err == nil && keyCount != int64(len(expected)) {
			return fmt.Errorf("DBSIZE is %d, expected %d", keyCount, len(expected))
		}
		return err
	})
}

func TestScanAcrossAFailureAndASnapshot(t *testing.T) {
	cluster, keys := startScannedCluster(t, 3, "copies_per_site=2")
	ctx, restarted := t.Context(), connectToNode(t, cluster, "b-0")
	survivors := []*redis.Client{connectToNode(t, cluster, "b-1"), connectToNode(t, cluster, "b-2")}
	requireClusterScan(t, restarted, keys)
	firstPage, cursor := scanOnce(t, restarted, 0)

	require.NoError(t, cluster.KillNode(ctx, "b-0"))
	for _, client := range slices.Backward(survivors) {
		requireValue(t, client, firstPage[0], "value") // Forwarding makes b-2 advertise b-1, which has forwarded nothing yet.
		require.ElementsMatch(t, keys, append(finishScan(t, client, cursor), firstPage...))
		requireClusterScan(t, client, keys)
	}

	node, err := cluster.FindNode("b-0")
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	require.NoError(t, cluster.StartNode(ctx, node.Name))
	require.ElementsMatch(t, keys, append(finishScan(t, restarted, cursor), firstPage...))
	for _, client := range append(survivors, restarted) {
		requireClusterScan(t, client, keys)
	}
}

func TestScanDoesNotOmitAKeyThatTheStoreLacks(t *testing.T) {
	cluster, keys := startScannedCluster(t, 1)
	ctx, client := t.Context(), connectToNode(t, cluster, "b-0")
	require.NoError(t, cluster.SetDiskFault(ctx, "b-0", diskfault.Hung))
	setValue(t, connectToNode(t, cluster, "a-0"), "unstored", "value")
	require.ElementsMatch(t, append(keys, "unstored"), finishScan(t, client, 0), "a voter answers instead")
	require.NoError(t, cluster.SetDiskFault(ctx, "b-0", diskfault.None))
	require.ElementsMatch(t, append(keys, "unstored"), finishScan(t, client, 0))
}

func TestSlotMapHasTheClientPortWithoutAnOffset(t *testing.T) {
	cluster, _ := startScannedCluster(t, 1, "cluster_client_port_offset=0")
	client := connectToNode(t, cluster, "b-0")
	require.Contains(t, client.ClusterNodes(t.Context()).Val(), " "+client.Options().Addr+"@")
}

func TestScanAcrossARangeMove(t *testing.T) {
	d := startDeployment(t, []string{"a"})
	keys, ctx, standalone := d.writeKeys("a-0", 100), t.Context(), d.connectToNode("a-0")
	options := standalone.Options()
	routed := redis.NewClient(&redis.Options{
		Addr: d.loadConfig().GetListenAddresses("a-0").ClusterClient, TLSConfig: options.TLSConfig, Username: options.Username, Password: options.Password,
	})
	defer func() { require.NoError(t, routed.Close()) }()
	firstPage, cursor := scanOnce(t, standalone, 0)
	_, routedCursor := scanOnce(t, routed, 0)

	d.changeMembership([]string{"a-1"}, "node", "add", "a-1", "--site=a", d.allocateHost())
	require.ElementsMatch(t, keys, append(finishScan(t, standalone, cursor), firstPage...))
	require.ErrorContains(t, routed.Scan(ctx, routedCursor, "*", 7).Err(), "the slot map has changed")
	require.ElementsMatch(t, keys, finishScan(t, routed, 0), "a client that does not know a-1 yet")
}

// A slot map from before the loss of the disk may give the node every slot.
func TestEmptiedNodeListsEveryKeyForClusterClient(t *testing.T) {
	cluster, keys := startScannedCluster(t, 2, "copies_per_site=2")
	node, err := cluster.FindNode("b-0")
	require.NoError(t, err)
	require.NoError(t, cluster.KillNode(t.Context(), node.Name))
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	require.NoError(t, cluster.StartNode(t.Context(), node.Name))
	configuration, err := config.Load(cluster.GetConfigPath())
	require.NoError(t, err)
	routed := redis.NewClient(&redis.Options{Addr: configuration.GetListenAddresses(node.Name).ClusterClient})
	defer routed.Close()
	waitUntil(t, func() error {
		var listed []string
		iterator := routed.Scan(t.Context(), 0, "*", 7).Iterator()
		if listed = slices.AppendSeq(listed, iterator.Vals(t.Context())); iterator.Err() == nil {
			require.ElementsMatch(t, keys, listed)
		}
		return iterator.Err()
	})
}

// Only a node that knows every slot map saves their history.
func TestHistoryOfSlotMapsOutlastsStopsButNoCrash(t *testing.T) {
	cluster, keys := startScannedCluster(t, 1)
	node, err := cluster.FindNode("a-0")
	require.NoError(t, err)
	ctx, path := t.Context(), filepath.Join(node.DataDirectory, "slot-map-history")
	startNode := func() {
		require.NoError(t, cluster.StartNode(ctx, node.Name))
		require.ElementsMatch(t, keys, finishScan(t, connectToNode(t, cluster, node.Name), 0))
	}
	for range 2 {
		require.NoError(t, cluster.StopNode(ctx, node.Name))
		require.FileExists(t, path)
		startNode()
	}
	require.NoError(t, cluster.KillNode(ctx, node.Name))
	startNode()
	require.NoError(t, cluster.StopNode(ctx, node.Name))
	require.NoFileExists(t, path)
}
