package e2e

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

func TestInfoCountsEachKeyAtOneNode(t *testing.T) {
	const keyCount = 20
	cluster := startCluster(t, devcluster.Options{Topology: "../../../test/clients/testdata/one-site.json", NodesPerSite: 2, RangeCount: 16})
	writer := connectToNode(t, cluster, cluster.Nodes[0].Name)
	for index := range keyCount {
		require.NoError(t, writer.Set(t.Context(), fmt.Sprint("key", index), index, 0).Err())
	}
	waitUntil(t, func() error {
		totalCount := 0
		for _, node := range cluster.Nodes {
			var count int
			if _, err := fmt.Sscanf(connectToNode(t, cluster, node.Name).InfoMap(t.Context()).Item("Keyspace", "db0"), "keys=%d,", &count); err != nil {
				return err
			}
			totalCount += count
		}
		if totalCount != keyCount {
			return fmt.Errorf("the nodes report %d keys, expected %d", totalCount, keyCount)
		}
		return nil
	})
	info := writer.InfoMap(t.Context())
	for _, field := range [][2]string{{"Memory", "used_memory"}, {"Memory", "maxmemory"}, {"Stats", "total_commands_processed"}, {"CPU", "used_cpu_user"}} {
		value, err := strconv.ParseFloat(info.Item(field[0], field[1]), 64)
		require.NoError(t, err, field[1])
		require.Positive(t, value, field[1])
	}
}
