//go:build long

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

// a-0 has a data directory and a cluster.toml from before the replacement of both other nodes.
func TestNodeRejoinsAfterEveryPeerWasReplaced(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, []string{"a", "b", "c"})
	dataDirectory, backupDirectory := filepath.Join(d.directory, fmt.Sprint("data-", d.processes["a-0"].id)), t.TempDir()
	originalFile := d.swapConfigFile(nil)
	d.stopNode("a-0", syscall.SIGTERM)
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(dataDirectory)))
	d.startNode("a-0")
	for _, name := range []string{"b-0", "c-0"} {
		d.waitUntilReady()
		d.stopNode(name, syscall.SIGKILL)
		d.changeMembership([]string{name}, "node", "replace", name)
	}
	d.stopNode("a-0", syscall.SIGKILL)
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(backupDirectory)))
	d.startNodeWithConfig("a-0", originalFile)
	configuration := d.loadConfig()
	nodes := []topology.Node{*configuration.Cluster.FindNode("a-0")}
	isReady := func() bool {
		return admin.QueryNodes(t.Context(), nodes, admin.NewToolConnector(configuration), time.Second)[0].Problem == ""
	}
	if assert.Eventually(knownissue.ExpectFailure(t, "node-knows-no-current-peer"), isReady, 12*time.Second, 200*time.Millisecond) {
		return
	}
	client := d.connectToNode("a-0")
	waitUntil(t, func() error {
		if err := client.Get(t.Context(), "key").Err(); !redis.HasErrorPrefix(err, "CLUSTERDOWN") {
			return fmt.Errorf("the result of GET is %q, expected CLUSTERDOWN", fmt.Sprint(err))
		}
		return nil
	})
	d.stopNode("a-0", syscall.SIGKILL) // Only the file is outdated.
	d.startNode("a-0")
	d.waitUntilReady()
}
