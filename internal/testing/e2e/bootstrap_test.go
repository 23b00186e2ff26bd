package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// startEmptiedFirstNode adds b-0 to a cluster of a-0, kills killedNodes, which must include a-0, and starts a-0 without
// data and with its first configuration, in other.toml.
func startEmptiedFirstNode(t *testing.T, killedNodes ...string) *deployment {
	d := startDeployment(t, []string{"a"})
	firstFile, err := os.ReadFile(filepath.Join(d.directory, "cluster.toml"))
	require.NoError(t, err)
	d.changeMembership([]string{"b-0"}, "site", "add", "b", "--region=b", d.allocateHost())
	for _, name := range killedNodes {
		d.stopNode(name, syscall.SIGKILL)
	}
	require.NoError(t, os.RemoveAll(filepath.Join(d.directory, "data-1")))
	require.NoError(t, os.Truncate(filepath.Join(d.directory, "nodes.log"), 0))
	d.startNodeWithConfig("a-0", firstFile)
	return d
}

func (d *deployment) removeChangeMarker(directory string) {
	require.NoError(d.t, os.Remove(filepath.Join(directory, ".membership-changed-"+topology.FormatID(d.loadConfig().DeploymentID))))
}

func TestEmptiedFirstNodeRefusesBootstrap(t *testing.T) {
	t.Parallel()
	d := startEmptiedFirstNode(t, "a-0")
	d.removeChangeMarker(d.directory)
	d.removeChangeMarker(d.getRuntimeDirectory("a-0"))
	d.waitForLogText("node 2 is not in this node's cluster configuration")
	d.requireRefusal("the node with ID 2 has cluster ID", "bootstrap", "--config=other.toml")
}

func TestEmptiedFirstNodeRefusesBootstrapWhileOtherMembersAreDown(t *testing.T) {
	t.Parallel()
	d := startEmptiedFirstNode(t, "a-0", "b-0")
	// The directory of the commands and the node's runtime directory each suffice for a refusal.
	for _, directory := range []string{d.directory, d.getRuntimeDirectory("a-0")} {
		d.requireRefusal("the membership of this deployment has changed", "bootstrap", "--config=other.toml")
		d.removeChangeMarker(directory)
	}
	// Without any marker, only bootstrap_before distinguishes the node from a new one.
	file, err := config.ReadFile(filepath.Join(d.directory, "other.toml"))
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(24*time.Hour), file.BootstrapBefore, time.Hour)
	for _, file.BootstrapBefore = range []time.Time{{}, time.Now().Add(-time.Minute)} {
		require.NoError(t, file.Write(filepath.Join(d.directory, "expired.toml")))
		d.requireRefusal("this cluster may exist already", "bootstrap", "--config=expired.toml")
	}
	d.runTool("bootstrap", "--config=other.toml")
}

func TestMarkerAtTheLastVoterLeavesEveryVoterUnchanged(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	require.NoError(t, os.WriteFile(filepath.Join(d.directory, "hosts"), []byte("a a 127.0.0.1\nb b 127.0.0.1\nc c 127.0.0.1\n"), 0o600))
	d.runTool("init", "--hosts=hosts", "--ranges=16", fmt.Sprint("--base-port=", findBasePort()), "--set=memory_limit=512MiB")
	configuration, directory := d.loadConfig(), d.getRuntimeDirectory("c-0")
	require.NoError(t, errors.Join(os.MkdirAll(directory, 0o700), configuration.WriteChangeMarker(directory, &topology.Cluster{Version: 2})))
	for _, node := range configuration.Cluster.Nodes {
		d.startNode(node.Name)
	}
	d.requireRefusal("the membership of this deployment has changed", "bootstrap")
	d.removeChangeMarker(directory)
	d.runTool("bootstrap") // It refuses if any node has a cluster ID.
}
