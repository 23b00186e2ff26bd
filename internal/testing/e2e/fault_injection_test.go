package e2e

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFaultInjectionIsReportedOnlyIfEnabled(t *testing.T) {
	cluster := startFourSites(t)
	output, err := exec.CommandContext(t.Context(), executable, "status", "--data-dir", cluster.Directory).CombinedOutput()
	require.NoError(t, err)
	require.Contains(t, string(output), "Fault injection (--emulate-wan) is enabled")
	log, err := os.ReadFile(cluster.Nodes[0].LogPath)
	require.NoError(t, err)
	require.Contains(t, string(log), "fault injection is enabled")

	require.NotContains(t, startDeployment(t, []string{"a", "b", "c"}).runTool("status"), "--emulate-wan")
}
