package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptiedFirstNodeRefusesBootstrap(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, []string{"a"})
	firstFile, err := os.ReadFile(filepath.Join(d.directory, "cluster.toml"))
	require.NoError(t, err)
	d.changeMembership([]string{"b-0"}, "site", "add", "b", "--region=b", d.allocateHost())
	d.stopNode("a-0", syscall.SIGKILL)
	require.NoError(t, os.RemoveAll(filepath.Join(d.directory, "data-1")))
	require.NoError(t, os.Truncate(filepath.Join(d.directory, "nodes.log"), 0))
	d.startNodeWithConfig("a-0", firstFile)
	d.waitForLogText("node 2 is not in this node's cluster configuration")
	d.requireRefusal("the node with ID 2 has cluster ID", "bootstrap", "--config=other.toml")
}
