package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The unchanged directories are identical to a snapshot of the running machine, so only the flag can block the ranges.
func TestDeclaredRestoreBlocksASoleVoterAcrossRestarts(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, []string{"a"})
	key := d.writeKeys("a-0", 1)[0]
	for _, d.serveArguments = range [][]string{{"--restored"}, nil} {
		d.stopNode("a-0", syscall.SIGKILL)
		require.NoError(t, os.Truncate(filepath.Join(d.directory, "nodes.log"), 0))
		d.startNode("a-0")
		d.waitForLogText(`disk="rolled back"`)
		require.Regexp(t, "^(CLUSTERDOWN|LOADING|TRYAGAIN) ", d.connectToNode("a-0").Get(t.Context(), key).Err())
	}
}
