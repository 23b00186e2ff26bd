//go:build long

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func (d *deployment) waitForReplacement(site, standby string) {
	waitUntil(d.t, func() error {
		if report := d.runTool("status"); !strings.Contains(report, "standby "+standby+" votes instead of "+site) || strings.Contains(report, "are moving") {
			return fmt.Errorf("the status lacks a completed replacement:\n%s", report)
		}
		return nil
	})
}

func TestVoterChangesItsAddressAfterItsReplacement(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, []string{"a", "b", "c", "d"})
	keys := d.writeKeys("a-0", 20)
	d.runTool("site", "demote", "d")
	d.runTool("site", "set-standbys", "d")
	d.runTool("config", "set", "standby_delay=1s")
	d.stopNode("c-0", syscall.SIGKILL)
	d.waitForReplacement("c", "d")
	// The delay prevents the return of the role, because moveNodes waits until every node has the version of the file.
	d.requireRefusal("is stored, but has not reached c-0", "config", "set", "standby_delay=1h")
	d.moveNodes("c-0")
	d.requireKeys("c-0", keys)
	require.NotNil(t, d.loadConfig().Cluster.FindReplacement("c"), "the address change has undone the automatic move")
}

func TestStandbyReplacesAVoter(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, []string{"a", "b", "c", "d"})
	keys := d.writeKeys("a-0", 20)
	d.requireRefusal("expected a duration from 1s", "config", "set", "standby_delay=0s")
	d.requireRefusal("is a voter site", "site", "set-standbys", "a")
	d.runTool("site", "demote", "d")
	d.runTool("site", "set-standbys", "--auto")
	d.runTool("config", "set", "standby_delay=1s")

	d.stopNode("c-0", syscall.SIGKILL)
	d.waitForReplacement("c", "d")
	d.stopNode("b-0", syscall.SIGKILL)
	d.requireKeys("d-0", keys)

	// Only the standby keeps its data, and cluster.toml still names c as a voter.
	d.stopNode("a-0", syscall.SIGKILL)
	for _, name := range []string{"a-0", "b-0"} {
		require.NoError(t, os.RemoveAll(filepath.Join(d.directory, fmt.Sprint("data-", d.loadConfig().Cluster.FindNode(name).ID))))
		d.startNode(name)
	}
	waitUntil(t, func() error {
		if report := d.runTool("status", "--json"); !strings.Contains(report, `"reachable_node_count": 3`) {
			return fmt.Errorf("expected three reachable nodes:\n%s", report)
		}
		return nil
	})
	require.Contains(t, d.runTool("recover", "--accept-data-loss", "--absent=c"), "this command resumed 16")
	d.requireKeys("a-0", keys)

	d.runTool("site", "set-standbys", "c")
	cluster := d.loadConfig().Cluster
	require.True(t, cluster.FindSite("c").IsStandby && cluster.FindSite("d").IsVoter && cluster.FindReplacement("c") == nil, "%+v", cluster.Sites)
}
