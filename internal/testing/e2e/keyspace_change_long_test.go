//go:build long

package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

func (d *deployment) requireWrongSite(nodeName, key string) {
	d.t.Helper()
	require.ErrorContains(d.t, d.connectToNode(nodeName).Get(d.t.Context(), key).Err(), "WRONGSITE")
}

// emptyNode restarts a node without its data.
func (d *deployment) emptyNode(name string) {
	id := d.processes[name].id
	d.stopNode(name, syscall.SIGKILL)
	require.NoError(d.t, os.RemoveAll(filepath.Join(d.directory, fmt.Sprint("data-", id))))
}

func TestKeyspaceIsCreatedAndMovedUnderLoad(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, []string{"a", "b", "c", "d"})
	client, initialFile := d.connectToNode("b-0"), d.swapConfigFile(nil)
	setValue(t, client, "in:card", "global")
	d.requireRefusal("the prefix has keys", "keyspace", "create", "india=in:@b,c,d")
	d.requireRefusal(`site "e" is not in the cluster`, "keyspace", "create", "india=in:@b,c,e")
	d.requireRefusal("no keyspace is being created", "keyspace", "cancel")
	requireValue(t, client, "in:card", "global")
	require.NoError(t, client.Del(t.Context(), "in:card").Err())

	d.changeUnderLoad(nil, nil, "keyspace", "create", "india=in:@b,c,d")
	setValue(t, client, "in:card", "regional")
	d.requireWrongSite("a-0", "in:card")
	d.requireRefusal(`keyspace "india" exists`, "keyspace", "create", "india=in:@b,c,d")
	d.requireRefusal("overlaps", "keyspace", "create", "inner=in:x@a")

	d.emptyNode("d-0") // It learns of the keyspace from its peers.
	d.startNodeWithConfig("d-0", initialFile)
	requireValue(t, d.connectToNode("d-0"), "in:card", "regional")
	d.waitUntilReady()

	d.requireRefusal(`votes in keyspace "india"`, "site", "remove", "d")
	d.requireRefusal("name the new voter sites with --voters", "keyspace", "set", "india", "--sites=a,b,c")
	d.changeUnderLoad(nil, nil, "keyspace", "set", "india", "--sites=a,b,c", "--voters=a,b,c")
	requireValue(t, d.connectToNode("a-0"), "in:card", "regional")
	d.requireWrongSite("d-0", "in:card")
	d.runTool("keyspace", "set", "india", "--forwarding")
	requireValue(t, d.connectToNode("d-0"), "in:card", "regional")
	require.Contains(t, strings.Join(strings.Fields(d.runTool("keyspace", "list")), " "), "india in: a,b,c a,b,c forward")
}

func TestKeyspaceSurvivesAnInterruptedCreationNewNodesAndARecovery(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, []string{"a", "b", "c", "d", "e"})
	interrupted := d.startTool("keyspace", "create", "india=in:@c,d,e")
	waitUntil(t, func() error {
		if d.loadConfig().Cluster.Reservation == nil {
			return fmt.Errorf("the prefix is not reserved")
		}
		return nil
	})
	interrupted.killProcess(t)
	require.ErrorContains(t, d.connectToNode("a-0").Get(t.Context(), "in:card").Err(), "TRYAGAIN a keyspace is being created")
	d.runTool("keyspace", "create", "india=in:@c,d,e")
	setValue(t, d.connectToNode("c-0"), "in:card", "regional")
	d.changeMembership([]string{"c-1"}, "node", "add", "c-1", "--site=c", d.allocateHost())

	for _, name := range []string{"d-0", "e-0"} {
		d.emptyNode(name)
	}
	d.requireRefusal("NOT in force: it has not reached d-0, e-0", "user", "remove", "monitor")
	d.startNode("d-0")
	d.startNode("e-0")
	d.requireRefusal("in keyspace india", "recover")
	require.Contains(t, d.runTool("recover", "--keyspace=global"), "The keyspaces india are not considered")
	d.runTool("recover", "--keyspace=india", "--accept-data-loss")
	requireValue(t, d.connectToNode("e-0"), "in:card", "regional")
}

// Such a node would answer for the keyspace's keys from the global keyspace, and no newer configuration would correct it.
func TestNodeWithoutTheInitialKeyspacesIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startRegions(t, devcluster.Options{})
	node, err := cluster.FindNode("delhi-0")
	require.NoError(t, err)
	file, err := config.ReadFile(cluster.GetConfigPath())
	require.NoError(t, err)
	file.Keyspaces = nil
	require.NoError(t, errors.Join(cluster.KillNode(t.Context(), node.Name), os.RemoveAll(node.DataDirectory), file.Write(cluster.GetConfigPath())))
	require.NoError(t, cluster.StartNode(t.Context(), node.Name))
	waitUntil(t, func() error {
		if log, err := os.ReadFile(node.LogPath); !bytes.Contains(log, []byte("peer's list of initial keyspaces")) {
			return errors.Join(err, errors.New("the log has no refusal"))
		}
		return nil
	})
	require.ErrorContains(t, connectToNode(t, cluster, node.Name).Get(t.Context(), "in:card").Err(), "LOADING")
}
