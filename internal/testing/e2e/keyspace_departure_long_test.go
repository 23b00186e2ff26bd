//go:build long

package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/client"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
	"github.com/leasekv/leasekv/internal/storage/datadir"
)

func hasHistoryText(t *testing.T, node *devcluster.Node, text string) (isFound bool) {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, datadir.ChangesName, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		isFound = isFound || bytes.Contains(content, []byte(text))
	}
	return isFound
}

func TestSiteThatLeavesAKeyspaceKeepsNoPathToItsData(t *testing.T) {
	t.Parallel()
	const value = "4111-regional"
	c := &recoveryCluster{startRegions(t, devcluster.Options{}), t}
	c.runTool("keyspace", "set", "india", "--sites=mumbai,chennai,delhi,london")
	london, err := c.FindNode("london-0")
	require.NoError(t, err)
	follower := connectGoClient(t, c.Cluster, "london")
	cursor, err := follower.GetKeyspaceCursor(t.Context(), "india")
	require.NoError(t, err)
	changeCounts, result := make(chan int, 1), make(chan error, 1)
	go func() {
		result <- follower.FollowChanges(t.Context(), cursor, client.ChangeConsumer{HandleChanges: func(changes []client.Change) error {
			if changes[0].Key != "in:card" {
				return fmt.Errorf("the follower got %s", changes[0].Key)
			}
			changeCounts <- len(changes)
			return nil
		}})
	}()
	mumbai := connectToNode(t, c.Cluster, "mumbai-0")
	setValue(t, mumbai, "in:card", value)
	require.Equal(t, 1, <-changeCounts)
	waitForHistory := func(expected bool) {
		waitUntil(t, func() error {
			if hasHistoryText(t, london, value) != expected {
				return fmt.Errorf("the presence of the value in the history of london-0 is %t, expected %t", !expected, expected)
			}
			return nil
		})
	}
	waitForHistory(true)

	c.runTool("keyspace", "set", "india", "--sites=mumbai,chennai,delhi")
	waitUntil(t, func() error {
		if _, err := follower.Get(t.Context(), "in:card"); err == nil {
			return errors.New("the client in london still reads the keyspace")
		}
		return nil
	})
	waitForHistory(false)
	require.ErrorContains(t, <-result, "WRONGSITE")
}
