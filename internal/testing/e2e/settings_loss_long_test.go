//go:build long

package e2e

import (
	"bytes"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func (d runningDeployment) connectAsNode(t *testing.T, name string) *admin.Client {
	t.Helper()
	access, err := security.LoadNodeAccess(d.operatorDirectory, name)
	require.NoError(t, err)
	return admin.NewUserClient(access, d.cluster.FindNode(name).AdminAddress)
}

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

func startClusterOfVersion7(t *testing.T, extraHosts ...string) runningDeployment {
	d := runningDeployment{newSecureDeployment(t, extraHosts...), map[string]*exec.Cmd{}}
	d.distributeFiles(t)
	for _, node := range d.cluster.Nodes {
		d.restartNodes(t, node.Name)
	}
	requests := map[string]admin.BootstrapRequest{}
	for name := range d.processes {
		waitUntil(t, func() error {
			state, err := d.connectAsNode(t, name).GetStatus(t.Context())
			requests[name] = admin.BootstrapRequest{ClusterID: 1, ProcessID: state.ProcessID, ClusterVersion: topology.ClusterVersion7}
			return err
		})
	}
	for name, request := range requests {
		require.NoError(t, d.connectAsNode(t, name).Bootstrap(t.Context(), request))
	}
	d.runTool(t, "user add fraud")
	require.Equal(t, "7\n", d.runTool(t, "config get cluster_version"))
	return d
}

func TestUserChangeWithoutQuorumNeedsEveryNodeAtVersion7(t *testing.T) {
	t.Parallel()
	d := startClusterOfVersion7(t)
	require.NotContains(t, d.removeUserWithoutQuorum(t, "fraud"), "exit status")
	d.signalNodes(t, syscall.SIGKILL, "tokyo-0")
	require.Regexp(t, "(?s)could undo changes that tokyo-0 may have.*exit status 1", d.removeUserWithoutQuorum(t, "edge-reader"))
	users := d.runTool(t, "user list")
	require.Contains(t, users, "edge-reader")
	require.NotContains(t, users, "fraud")
}

func TestSettingWithoutQuorumLosesToMissedRemovalAtVersion7(t *testing.T) {
	t.Parallel()
	d := startClusterOfVersion7(t)
	d.signalNodes(t, syscall.SIGKILL, "tokyo-0")
	d.requireToolError(t, "has not reached tokyo-0", "user remove fraud")
	d.signalNodes(t, syscall.SIGSTOP, "london-0", "sydney-0")
	d.restartNodes(t, "tokyo-0")
	client, outcome := d.connectAsNode(t, "tokyo-0"), make(chan error, 1)
	change := settings.Change{RequestID: "late", SkipsQuorum: true, Assignments: []string{"visibility.mode=none"}}
	waitUntil(t, func() error { return client.Call(t.Context(), http.MethodGet, settings.Path, nil, nil) })
	go func() { outcome <- client.Call(t.Context(), http.MethodPost, settings.Path, change, nil) }()
	d.waitForLog(t, "tokyo-0", "adopted the cluster's settings")
	d.signalNodes(t, syscall.SIGCONT, "london-0", "sydney-0")
	require.ErrorContains(t, <-outcome, "a change that node tokyo-0 had missed has replaced this one")
	require.NotContains(t, d.runTool(t, "user list"), "fraud")
}

// storeUserRemoval returns once nodeName has stored the removal, and skips the command's wait for the nodes that are down.
func (d runningDeployment) storeUserRemoval(t *testing.T, nodeName, userName string) {
	t.Helper()
	removal := exec.CommandContext(t.Context(), executable, "user", "remove", userName, "--timeout=1m")
	removal.Dir = d.operatorDirectory
	require.NoError(t, removal.Start())
	require.Eventually(t, func() bool {
		content, err := os.ReadFile(filepath.Join(d.hostsDirectory, nodeName, "data", "settings"))
		return err == nil && !bytes.Contains(content, []byte(userName))
	}, time.Minute, 20*time.Millisecond)
	_ = removal.Process.Kill() // It may have exited.
	_ = removal.Wait()
}

func TestChangeAfterRecoveryUndoesNoLostRemovalAtVersion7(t *testing.T) {
	t.Parallel()
	d := startClusterOfVersion7(t, "paris europe 127.0.0.1", "berlin europe 127.0.0.1", "madrid europe 127.0.0.1")
	var voters []string
	var nonVoter string
	for _, node := range d.cluster.Nodes {
		if slices.Contains(d.cluster.GetVoters(0), node.ID) {
			voters = append(voters, node.Name)
		} else {
			nonVoter = node.Name
		}
	}
	d.signalNodes(t, syscall.SIGKILL, voters[0])
	d.storeUserRemoval(t, nonVoter, "fraud")
	d.signalNodes(t, syscall.SIGKILL, append([]string{nonVoter}, voters[1:]...)...)
	for _, name := range voters[1:] {
		require.NoError(t, os.RemoveAll(filepath.Join(d.hostsDirectory, name, "data")))
	}
	d.restartNodes(t, voters...)
	for _, name := range voters[1:] {
		d.waitForLog(t, name, "adopted the cluster's settings")
	}
	d.runTool(t, "recover --accept-data-loss")
	require.Contains(t, d.runTool(t, "user list"), "fraud")
	for _, change := range []settings.Change{
		{Assignments: []string{"visibility.mode=none"}}, {User: &security.UserChange{Action: security.RemoveUser, UserEntry: security.UserEntry{Name: "edge-reader"}}},
	} {
		assert.ErrorContains(t, d.connectAsNode(t, voters[0]).Call(t.Context(), http.MethodPost, settings.Path, change, nil), "could undo changes that "+nonVoter+" may have")
	}

	d.restartNodes(t, nonVoter)
	waitUntil(t, func() error { _, err := d.connectAsNode(t, nonVoter).GetStatus(t.Context()); return err })
	d.runTool(t, "user add support")
	require.NotContains(t, d.runTool(t, "user list"), "fraud")

	d.signalNodes(t, syscall.SIGKILL, nonVoter)
	d.storeUserRemoval(t, voters[0], "support") // Only the first change needs every node.
}
