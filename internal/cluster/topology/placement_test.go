package topology

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopiesAreOnDifferentHosts(t *testing.T) {
	createNode := func(index int, host rune) Node {
		formatAddress := func(port int) string { return fmt.Sprintf("%c:%d", host, port+index) }
		return Node{
			ID: NodeID(index + 1), Name: fmt.Sprint("a-", index), Site: "a",
			PeerAddress: formatAddress(9000), ClientAddress: formatAddress(7000), AdminAddress: formatAddress(8000),
		}
	}
	// Each letter is the host of a node. The value is the highest number of second copies that a node needs.
	for layout, maxCopyCount := range map[string]int{"xyz": 1, "xxyy": 1, "xxxxyyyy": 1, "xxyyzz": 1, "xxxy": 3} {
		var nodes []Node
		for index, host := range layout {
			nodes = append(nodes, createNode(index, host))
		}
		adjacent, err := NewCluster(64, 2, []Site{{Name: "a", Region: "a", IsVoter: true}}, nodes)
		require.NoError(t, err)
		separated, err := adjacent.SeparateCopyHosts()
		require.NoError(t, err)
		copyCounts := map[NodeID]int{}
		for index, interval := range separated.HolderIntervals["a"] {
			require.Equal(t, []NodeID{nodes[index].ID, nodes[(index+1)%len(nodes)].ID}, adjacent.HolderIntervals["a"][index].Nodes)
			copyCounts[interval.Nodes[1]]++
			require.LessOrEqual(t, copyCounts[interval.Nodes[1]], maxCopyCount, layout)
		}
		grown, err := adjacent.AddNodes("a", []Node{createNode(len(nodes), 'x')})
		require.NoError(t, err)
		for _, cluster := range []*Cluster{separated, grown} {
			hosts := indexHosts(cluster.Nodes)
			for _, interval := range cluster.HolderIntervals["a"] {
				require.NotEqual(t, hosts[interval.Nodes[0]], hosts[interval.Nodes[1]], layout)
			}
		}
	}
}
