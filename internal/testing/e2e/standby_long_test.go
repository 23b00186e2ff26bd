//go:build long

package e2e

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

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
	waitUntil(t, func() error {
		if report := d.runTool("status"); !strings.Contains(report, "standby d votes instead of c") || strings.Contains(report, "are moving") {
			return fmt.Errorf("the status lacks a completed replacement:\n%s", report)
		}
		return nil
	})
	d.stopNode("b-0", syscall.SIGKILL)
	require.Contains(t, d.runTool("recover"), "All 16 ranges serve")
	d.requireKeys("d-0", keys)

	d.runTool("site", "set-standbys", "c")
	cluster := d.loadConfig().Cluster
	require.True(t, cluster.FindSite("c").IsStandby && cluster.FindSite("d").IsVoter && cluster.FindReplacement("c") == nil, "%+v", cluster.Sites)
}
