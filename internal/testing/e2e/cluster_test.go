package e2e

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

func TestWorld8(t *testing.T) {
	cluster := startCluster(t, devcluster.Options{Topology: "world8", RangeCount: 64})
	sydney, london := connectToNode(t, cluster, "sydney-0"), connectToNode(t, cluster, "london-0")
	ctx := t.Context()

	t.Run("a write in Sydney is read in London at once", func(t *testing.T) {
		for round := range 3 {
			setValue(t, sydney, "{card:1}:freeze", strconv.Itoa(round))
			requireValue(t, london, "{card:1}:freeze", strconv.Itoa(round))
		}
	})

	t.Run("a partitioned site refuses reads and never answers stale", func(t *testing.T) {
		setValue(t, london, "{card:2}:freeze", "open")
		require.NoError(t, cluster.PartitionSites(ctx, "sydney"))
		setValue(t, london, "{card:2}:freeze", "frozen")
		if value, err := sydney.Get(ctx, "{card:2}:freeze").Result(); !redis.IsClusterDownError(err) {
			t.Errorf("the partitioned site answered %q, %v; expected CLUSTERDOWN", value, err)
		}
		requireValue(t, london, "{card:2}:freeze", "frozen")
		require.NoError(t, cluster.HealNetwork(ctx))
		requireValue(t, sydney, "{card:2}:freeze", "frozen")
	})

	t.Run("acknowledged writes survive the crash of every node and the loss of two disks", func(t *testing.T) {
		const keyCount = 200
		waitUntil(t, func() error {
			_, err := london.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
				for index := range keyCount {
					pipeline.Set(ctx, fmt.Sprint("key:", index), index, 0)
				}
				return nil
			})
			return err
		})
		for _, node := range cluster.Nodes {
			require.NoError(t, cluster.KillNode(ctx, node.Name))
		}
		for _, node := range cluster.Nodes {
			if node.Site == "london" || node.Site == "ashburn" {
				require.NoError(t, os.RemoveAll(node.DataDirectory))
			}
			require.NoError(t, cluster.StartNode(ctx, node.Name))
		}
		waitUntil(t, func() error { return cluster.WaitUntilReady(ctx) })
		for index := range keyCount {
			requireValue(t, london, fmt.Sprint("key:", index), strconv.Itoa(index))
			requireValue(t, sydney, fmt.Sprint("key:", index), strconv.Itoa(index))
		}
	})
}

func TestStandaloneAndClusterClientsOnASiteOfThreeNodes(t *testing.T) {
	topologyPath := t.TempDir() + "/topology.json"
	require.NoError(t, os.WriteFile(topologyPath, []byte(`{"sites":[{"name":"a","region":"r","voter":true}],"rtt_ms":[[0]]}`), 0o600))
	cluster := startCluster(t, devcluster.Options{Topology: topologyPath, NodesPerSite: 3, RangeCount: 16})
	standalone := connectToNode(t, cluster, "a-0")
	routed := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{cluster.Nodes[1].ClientAddress}})
	defer func() { require.NoError(t, routed.Close()) }()
	ctx := t.Context()
	for index := range 30 {
		key := fmt.Sprint("key:", index)
		require.NoError(t, standalone.Set(ctx, key, 1, 0).Err())
		require.NoError(t, routed.Do(ctx, "SET", key, 2, "IFEQ", 1).Err())
		if err := standalone.Do(ctx, "SET", key, 3, "IFEQ", 1).Err(); !errors.Is(err, redis.Nil) {
			t.Fatalf("SET IFEQ with an old value returned %v, expected nil", err)
		}
		require.NoError(t, standalone.IncrBy(ctx, key, 40).Err())
		requireValue(t, routed, key, "42")
	}
}
