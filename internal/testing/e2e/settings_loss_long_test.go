//go:build long

package e2e

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (d runningDeployment) restartNodes(t *testing.T, names ...string) {
	t.Helper()
	for _, name := range names {
		d.processes[name] = d.startNode(t, name)
	}
}

func TestVoterThatLostItsSettingsConfirmsNobodyAfterSecondRestart(t *testing.T) {
	t.Parallel()
	d, ctx := newSecureDeployment(t).startCluster(t), t.Context()
	removed := d.connectWithAccess(t, "tokyo-0", d.loadAccess(t, "edge-reader"))
	d.runTool(t, "user add fraud")
	d.signalNodes(t, syscall.SIGKILL, "tokyo-0")
	// The log has no record of this change, so only the files of the settings do.
	require.Contains(t, d.removeUserWithoutQuorum(t, "edge-reader"), "has not reached tokyo-0")
	d.signalNodes(t, syscall.SIGKILL, "london-0", "sydney-0")

	path := filepath.Join(d.hostsDirectory, "london-0", "data", "settings")
	require.NoError(t, os.Remove(path))
	d.restartNodes(t, "london-0", "tokyo-0")
	waitUntil(t, func() error { _, err := os.Stat(path); return err })
	d.signalNodes(t, syscall.SIGKILL, "london-0")
	d.restartNodes(t, "london-0")
	for deadline := time.Now().Add(6 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		require.Error(t, removed.Exists(ctx, "card").Err())
	}

	d.restartNodes(t, "sydney-0")
	waitUntil(t, func() error { return checkErrorText(removed.Exists(ctx, "card").Err(), "WRONGPASS") })
	require.Eventually(t, func() bool {
		content, err := os.ReadFile(path)
		return err == nil && !bytes.Contains(content, []byte("unverified"))
	}, time.Minute, 20*time.Millisecond, "the next restart must not need every voter")
}

// removeUserWithoutQuorum returns the command's output, and its error if it has one.
func (d runningDeployment) removeUserWithoutQuorum(t *testing.T, name string) string {
	removal := exec.CommandContext(t.Context(), executable, "user", "remove", name, "--without-quorum")
	removal.Dir, removal.Env = d.operatorDirectory, append(os.Environ(), "LEASEKV_ADMIN_USER=node:london-0")
	output, err := removal.CombinedOutput()
	if err != nil {
		return string(output) + err.Error()
	}
	return string(output)
}
