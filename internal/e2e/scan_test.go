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

	"leasekv/internal/devcluster"
	"leasekv/internal/storage/disk"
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

// finishScan continues a scan at cursor, and repeats each call that gets an error.
func finishScan(t *testing.T, client *redis.Client, cursor uint64) (keys []string) {
	for isFinished := false; !isFinished; isFinished = cursor == 0 {
		waitUntil(t, func() error {
			page, nextCursor, err := client.Scan(t.Context(), cursor, "*", 7).Result()
			if err == nil {
				keys, cursor = append(keys, page...), nextCursor
			}
			return err
		})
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
	var firstPage []string
	var cursor uint64
	waitUntil(t, func() (err error) {
		firstPage, cursor, err = restarted.Scan(ctx, 0, "*", 5).Result()
		return err
	})

	require.NoError(t, cluster.KillNode(ctx, "b-0"))
	for _, client := range slices.Backward(survivors) {
		requireValue(t, client, firstPage[0], "value") // Forwarding makes b-2 notice the failure, which its substitute b-1 must too.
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
	require.NoError(t, cluster.SetDiskFault(ctx, "b-0", disk.Hung))
	setValue(t, connectToNode(t, cluster, "a-0"), "unstored", "value")
	if page, _, err := client.Scan(ctx, 0, "*", 1000).Result(); !redis.IsTryAgainError(err) {
		t.Errorf("SCAN returned %d keys and error %v, expected TRYAGAIN", len(page), err)
	}
	require.NoError(t, cluster.SetDiskFault(ctx, "b-0", disk.NoFault))
	require.ElementsMatch(t, append(keys, "unstored"), finishScan(t, client, 0))
}

func TestSlotMapHasTheClientPortWithoutAnOffset(t *testing.T) {
	cluster, _ := startScannedCluster(t, 1, "cluster_client_port_offset=0")
	client := connectToNode(t, cluster, "b-0")
	require.Contains(t, client.ClusterNodes(t.Context()).Val(), " "+client.Options().Addr+"@")
}
