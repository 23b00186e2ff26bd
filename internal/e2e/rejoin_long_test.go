//go:build long

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"leasekv/internal/admin"
	"leasekv/internal/knownissue"
	"leasekv/internal/topology"
)

// startNodeWithReplacedPeers leaves a-0 with a data directory and a cluster.toml from before the replacement of both other nodes.
func startNodeWithReplacedPeers(t *testing.T, changesAddresses bool, stoppedNames ...string) *deployment {
	d := startDeployment(t, []string{"a", "b", "c"})
	dataDirectory, backupDirectory := filepath.Join(d.directory, fmt.Sprint("data-", d.processes["a-0"].id)), t.TempDir()
	originalFile := d.swapConfigFile(nil)
	d.stopNode("a-0", syscall.SIGTERM)
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(dataDirectory)))
	d.startNode("a-0")
	for _, name := range []string{"b-0", "c-0"} {
		d.waitUntilReady()
		d.stopNode(name, syscall.SIGKILL)
		arguments := []string{"node", "replace", name}
		if changesAddresses {
			arguments = append(arguments, d.allocateHost())
		}
		d.changeMembership([]string{name}, arguments...)
	}
	for _, name := range append(stoppedNames, "a-0") {
		d.stopNode(name, syscall.SIGKILL)
	}
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(backupDirectory)))
	d.startNodeWithConfig("a-0", originalFile)
	return d
}

func TestNodeRejoinsAfterEveryPeerWasReplaced(t *testing.T) {
	t.Parallel()
	d := startNodeWithReplacedPeers(t, false)
	d.waitUntilReady()
	d.requireKeys("a-0", d.writeKeys("b-0", 20))
}

func TestNodeRejoinsAfterEveryPeerWasReplacedAtAnotherAddress(t *testing.T) {
	t.Parallel()
	configuration := startNodeWithReplacedPeers(t, true).loadConfig()
	nodes := []topology.Node{*configuration.Cluster.FindNode("a-0")}
	assert.Eventually(knownissue.ExpectFailure(t, "node-knows-no-current-peer"), func() bool {
		return admin.QueryNodes(t.Context(), nodes, admin.NewToolConnector(configuration), time.Second)[0].Problem == ""
	}, 12*time.Second, 200*time.Millisecond)
}

// A recovery may have abandoned the configuration of a node without a majority.
func TestNodeFetchesNoConfigurationFromAPeerThatIsNotReady(t *testing.T) {
	t.Parallel()
	configuration := startNodeWithReplacedPeers(t, false, "b-0").loadConfig()
	time.Sleep(12 * time.Second) // a-0 has asked both peers.
	state := admin.QueryNodes(t.Context(), []topology.Node{*configuration.Cluster.FindNode("a-0")}, admin.NewToolConnector(configuration), time.Minute)[0].Status
	require.NotNil(t, state)
	require.EqualValues(t, 1, state.ConfigVersion)
}
