package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/storage/storagetest"
)

func (d *deployment) waitForLogText(expected string) {
	d.t.Helper()
	waitUntil(d.t, func() error {
		content, err := os.ReadFile(filepath.Join(d.directory, "nodes.log"))
		if err == nil && !bytes.Contains(content, []byte(expected)) {
			err = fmt.Errorf("the nodes' log lacks %q", expected)
		}
		return err
	})
}

func (d *deployment) editFile(name string, edit func(string) string) {
	content, err := os.ReadFile(filepath.Join(d.directory, name))
	require.NoError(d.t, err)
	require.NoError(d.t, os.WriteFile(filepath.Join(d.directory, name), []byte(edit(string(content))), 0o600))
}

// startReleasedCluster starts the fixture that storagetest.ExtractCluster describes, on other ports, and checks its content.
func startReleasedCluster(t *testing.T, formatVersion int) (_ *deployment, requireContent func(name string)) {
	const fixtureBasePort = 21400
	d, basePort, names := newDeployment(t), findBasePort(), []string{"a-0", "b-0", "c-0", "d-0"}
	storagetest.ExtractCluster(t, formatVersion, disk.OS{}, d.directory, "")
	var portPairs []string
	for index := range 3 * len(names) {
		offset := index%3*config.PortSpacing + index/3
		portPairs = append(portPairs, fmt.Sprint(":", fixtureBasePort+offset), fmt.Sprint(":", basePort+offset))
	}
	replacePorts := strings.NewReplacer(portPairs...).Replace
	d.editFile("cluster.toml", replacePorts)
	for index, name := range names {
		d.editFile(filepath.Join("data", name, "configuration"), replacePorts)
		for _, parent := range []string{filepath.Join(d.directory, "data"), filepath.Join(d.directory, "runtime")} {
			require.NoError(t, os.Rename(filepath.Join(parent, name), fmt.Sprint(parent, "-", index+1)))
		}
		d.startNode(name)
	}
	requireContent = func(name string) {
		client := d.connectToNode(name)
		for prefix, keyCount := range map[string]int{"key:": 200, "expiring:": 50, "late:": 50} {
			for index := range keyCount {
				requireValue(t, client, fmt.Sprint(prefix, index), fmt.Sprint("value:", index))
			}
		}
		for index := range 20 {
			requireValue(t, client, fmt.Sprint("large:", index), fmt.Sprintf("%065536d", 180+index))
		}
		for prefix, expected := range map[string]int64{"expiring:": 4102444800000, "deleted:": -2, "expired:": -2} {
			for index := range 50 {
				var expiresAt int64
				waitUntil(t, func() (err error) {
					expiresAt, err = client.Do(t.Context(), "PEXPIRETIME", fmt.Sprint(prefix, index)).Int64()
					return err
				})
				// The clock of this machine may be behind the one that made the fixture.
				if isPending := prefix == "expired:" && expiresAt > time.Now().Add(-time.Minute).UnixMilli(); !isPending {
					require.Equal(t, expected, expiresAt, "PEXPIRETIME %s%d at %s", prefix, index, name)
				}
			}
		}
		value := fmt.Sprint(d.processes[name].command.Process.Pid)
		setValue(t, client, "new", value)
		for _, reader := range names {
			requireValue(t, d.connectToNode(reader), "new", value)
		}
	}
	d.waitUntilReady()
	for _, name := range names {
		requireContent(name)
	}
	return d, requireContent
}

func TestClusterOfFormat1IsUpgraded(t *testing.T) {
	d, requireContent := startReleasedCluster(t, 1)

	// An empty node joins although cluster.toml has no deployment_id.
	d.stopNode("d-0", syscall.SIGKILL)
	require.NoError(t, os.RemoveAll(filepath.Join(d.directory, "data-4")))
	d.startNode("d-0")
	d.waitUntilReady()
	requireContent("d-0")

	// The cluster ID becomes the deployment_id, one node at a time.
	answer, err := admin.NewClient(d.loadConfig().Cluster.Nodes[0].AdminAddress).GetStatus(t.Context())
	require.NoError(t, err)
	d.editFile("cluster.toml", func(content string) string { return fmt.Sprintf("deployment_id = %q\n%s", answer.ClusterID, content) })
	d.stopNode("a-0", syscall.SIGKILL)
	d.startNode("a-0")
	d.waitUntilReady()
	requireContent("a-0")
}

// The two clusters have the same names and addresses, and no certificates that could tell them apart.
func TestAddressReusedByAnotherCluster(t *testing.T) {
	first, second, basePort := newDeployment(t), newDeployment(t), findBasePort()
	for _, d := range []*deployment{first, second} {
		d.runTool("init", "--site=a:a:127.0.0.1", "--site=b:b:127.0.0.1", "--voters=a", "--ranges=4", fmt.Sprint("--base-port=", basePort),
			"--insecure", "--clock=stated", "--set=clock.bound=1ms")
	}
	first.startNode("a-0")
	first.startNode("b-0")
	first.runTool("bootstrap")
	first.waitUntilReady()
	first.stopNode("a-0", syscall.SIGKILL)

	second.requireRefusal("belongs to the cluster with deployment_id", "serve", "--node=a-0", "--runtime-dir=runtime-1",
		"--data-dir="+filepath.Join(first.directory, "data-1"))
	second.startNode("a-0")
	second.waitForLogText("they describe different clusters")
	second.requireRefusal("they describe different clusters", "bootstrap")
	first.stopNode("b-0", syscall.SIGKILL)
	first.requireRefusal("they describe different clusters", "bootstrap")
	second.requireRefusal("leasekv recover", "bootstrap", "--timeout=2s")
	second.runTool("bootstrap", "--not-installed=b")
	second.startNode("b-0")
	second.waitUntilReady()

	second.stopNode("b-0", syscall.SIGKILL)
	storePath := filepath.Join("data-2", "store")
	require.NoError(t, os.RemoveAll(filepath.Join(second.directory, storePath)))
	require.NoError(t, os.Rename(filepath.Join(first.directory, storePath), filepath.Join(second.directory, storePath)))
	second.requireRefusal("data-2/store/index belongs to node 2", "serve", "--node=b-0", "--data-dir=data-2", "--runtime-dir=runtime-2")
}
