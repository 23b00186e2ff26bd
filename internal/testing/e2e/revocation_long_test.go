//go:build long

package e2e

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/security"
)

func TestOperatorRemovesUserAndRecoversWithoutMajority(t *testing.T) {
	t.Parallel()
	d := newSecureDeployment(t).startCluster(t)
	access, removedAccess := d.loadAccess(t, security.ApplicationUserName), d.loadAccess(t, "edge-reader")
	application := d.connectWithAccess(t, "tokyo-0", access)
	setValue(t, application, "card", "frozen")
	waitUntil(t, func() error { return application.Get(t.Context(), "card").Err() })
	d.signalNodes(t, syscall.SIGKILL, "london-0", "sydney-0")

	removal := exec.CommandContext(t.Context(), executable, "user", "remove", "edge-reader", "--without-quorum")
	removal.Dir, removal.Env = d.operatorDirectory, append(os.Environ(), "LEASEKV_ADMIN_USER=node:tokyo-0")
	output, err := removal.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "NOT in force: it has not reached london-0, sydney-0")

	d.runTool(t, "recover --accept-data-loss --assume-powered-off --destroyed london-0,sydney-0")
	waitUntil(t, func() error { return application.Get(t.Context(), "card").Err() })
	require.ErrorContains(t, d.connectWithAccess(t, "tokyo-0", removedAccess).Get(t.Context(), "card").Err(), "WRONGPASS")
}
