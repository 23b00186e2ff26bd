package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
)

// swapConfigFile replaces cluster.toml by content unless that is nil, and returns the previous content.
func (d *deployment) swapConfigFile(content []byte) []byte {
	path := filepath.Join(d.directory, "cluster.toml")
	previous, err := os.ReadFile(path)
	require.NoError(d.t, err)
	if content != nil {
		require.NoError(d.t, os.WriteFile(path, content, 0o600))
	}
	return previous
}

func (d *deployment) startNodeWithConfig(name string, content []byte) {
	require.NoError(d.t, os.WriteFile(filepath.Join(d.directory, "other.toml"), content, 0o600))
	d.serveArguments = []string{"--config=other.toml"}
	d.startNode(name)
	d.serveArguments = nil
}

// copyAllDisks stops all nodes, copies their data directories from source to destination, and reboots them.
func (d *deployment) copyAllDisks(source, destination string) {
	nodes := d.loadConfig().Cluster.Nodes
	for _, node := range nodes {
		d.stopNode(node.Name, syscall.SIGKILL)
	}
	for _, node := range nodes {
		name := fmt.Sprint("data-", node.ID)
		require.NoError(d.t, os.RemoveAll(d.getRuntimeDirectory(node.Name)))
		require.NoError(d.t, os.RemoveAll(filepath.Join(destination, name)))
		require.NoError(d.t, os.CopyFS(filepath.Join(destination, name), os.DirFS(filepath.Join(source, name))))
		d.startNode(node.Name)
	}
	d.waitUntilReady()
}

// waitForFileConfiguration waits until every running node has the configuration of cluster.toml.
func (d *deployment) waitForFileConfiguration() {
	d.t.Helper()
	configuration := d.loadConfig()
	waitUntil(d.t, func() error {
		for _, node := range admin.QueryNodes(d.t.Context(), configuration.Cluster.Nodes, admin.NewToolConnector(configuration), 10*time.Second) {
			if d.processes[node.Name] != nil && (node.Status == nil || node.Status.ConfigurationID != configuration.Cluster.GetID()) {
				return fmt.Errorf("%s does not have configuration %+v", node.Name, configuration.Cluster.GetID())
			}
		}
		return nil
	})
}

func TestMembershipConvergesAfterItsRecordIsRolledBack(t *testing.T) {
	t.Parallel()
	for _, isHolderDown := range []bool{false, true} {
		t.Run(fmt.Sprint("isHolderDown=", isHolderDown), func(t *testing.T) {
			t.Parallel()
			d, backupDirectory := startDeployment(t, []string{"a", "b", "c", "d"}), t.TempDir()
			keys := d.writeKeys("a-0", 20)
			d.runTool("site", "demote", "d")
			oldFile := d.swapConfigFile(nil)
			d.copyAllDisks(d.directory, backupDirectory)
			d.runTool("site", "set-copies", "2")
			d.runTool("site", "set-copies", "3")
			lostVersion := d.loadConfig().Cluster.Version
			lostFile := d.swapConfigFile(oldFile)
			d.copyAllDisks(backupDirectory, d.directory)

			d.stopNode("d-0", syscall.SIGKILL)
			if isHolderDown {
				d.runTool("site", "set-copies", "4")
				require.Less(t, d.loadConfig().Cluster.Version, lostVersion)
				d.startNodeWithConfig("d-0", lostFile)
			} else {
				d.startNodeWithConfig("d-0", lostFile)
				d.waitUntilReady()
				d.runTool("site", "set-copies", "4")
				require.Equal(t, lostVersion+1, d.loadConfig().Cluster.Version)
			}
			require.Equal(t, 4, d.loadConfig().Cluster.CopiesPerSite)
			d.waitForFileConfiguration()
			d.requireKeys("d-0", keys)
		})
	}
}

func TestNodeWithAnEditedMembershipIsReportedAndCorrected(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, []string{"a", "b", "c"})
	expectedSites := d.loadConfig().Cluster.Sites
	d.stopNode("a-0", syscall.SIGKILL)
	require.NoError(t, os.RemoveAll(filepath.Join(d.directory, "data-1")))
	d.startNodeWithConfig("a-0", bytes.ReplaceAll(d.swapConfigFile(nil), []byte("<b>c</b>"), []byte("edited")))
	d.waitUntilReady()
	require.Contains(t, d.runTool("status"), "a-0: its membership version 1 differs")
	d.runTool("node", "resume")
	require.Equal(t, expectedSites, d.loadConfig().Cluster.Sites)
	d.waitForFileConfiguration()
}
