package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/settings"
)

func (d *secureDeployment) requireToolError(t *testing.T, expected, arguments string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), executable, strings.Fields(arguments)...)
	command.Dir = d.operatorDirectory
	output, err := command.CombinedOutput()
	require.Error(t, err, "%s", output)
	require.Contains(t, string(output), expected)
}

// runningDeployment is a secureDeployment after bootstrap.
type runningDeployment struct {
	*secureDeployment
	processes map[string]*exec.Cmd
}

func (d *secureDeployment) startCluster(t *testing.T) runningDeployment {
	t.Helper()
	d.distributeFiles(t)
	running := runningDeployment{d, map[string]*exec.Cmd{}}
	for _, node := range d.cluster.Nodes {
		running.processes[node.Name] = d.startNode(t, node.Name)
	}
	d.runTool(t, "bootstrap")
	return running
}

func (d runningDeployment) signalNodes(t *testing.T, signal syscall.Signal, names ...string) {
	t.Helper()
	for _, name := range names {
		require.NoError(t, d.processes[name].Process.Signal(signal))
		if signal == syscall.SIGKILL {
			_ = d.processes[name].Wait() // It reports the signal.
		}
		if signal == syscall.SIGSTOP {
			_, err := syscall.Wait4(d.processes[name].Process.Pid, nil, syscall.WUNTRACED, nil)
			require.NoError(t, err)
		}
	}
}

func TestUserCommandEditsFileOnlyIfNodesObeyIt(t *testing.T) {
	t.Parallel()
	d := newSecureDeployment(t)
	d.requireToolError(t, "add --offline", "user remove edge-reader")
	d.runTool(t, "user remove edge-reader --offline")
	d.startCluster(t)
	d.runTool(t, "user add fraud")
	d.requireToolError(t, "node's certificate", "user add backdoor --without-quorum")
	host := secureDeployment{operatorDirectory: filepath.Join(d.hostsDirectory, "london-0")}
	host.requireToolError(t, "admin.password", "user remove app")
	host.requireToolError(t, "admin.password", "user list")
}

func TestNodeThatMissedRemovalsObeysNoRemovedUser(t *testing.T) {
	t.Parallel()
	d, ctx := newSecureDeployment(t).startCluster(t), t.Context()
	d.runTool(t, "user add former --role admin")
	address, access := d.cluster.FindNode("tokyo-0").AdminAddress, d.loadAccess(t, security.ApplicationUserName)
	former, application := admin.NewUserClient(d.loadAccess(t, "former"), address), d.connectWithAccess(t, "tokyo-0", access)
	setValue(t, application, "card", "frozen")
	d.signalNodes(t, syscall.SIGKILL, "tokyo-0")
	d.requireToolError(t, "has not reached tokyo-0", "user remove former")

	// The node starts with its old users, and requests reach it before any voter does.
	d.signalNodes(t, syscall.SIGSTOP, "london-0", "sydney-0")
	require.NoError(t, os.Remove(security.GetUsersPath(filepath.Join(d.hostsDirectory, "tokyo-0")))) // The node ignores it.
	d.processes["tokyo-0"] = d.startNode(t, "tokyo-0")
	waitUntil(t, func() error { return former.Call(ctx, http.MethodGet, "/healthz", nil, nil) })
	backdoor := &security.UserChange{Action: security.AddUser, UserEntry: security.UserEntry{
		Name: "backdoor", Role: security.RoleReadWrite, PasswordHashes: []security.PasswordHash{security.HashPassword("secret")},
	}}
	outcomes := make(chan error)
	for _, skipsQuorum := range []bool{false, true} {
		go func() {
			outcomes <- former.Call(ctx, http.MethodPost, settings.Path, settings.Change{User: backdoor, SkipsQuorum: skipsQuorum}, nil)
		}()
	}
	time.Sleep(200 * time.Millisecond) // The requests must fail in either order.
	d.signalNodes(t, syscall.SIGCONT, "london-0", "sydney-0")
	require.Error(t, <-outcomes)
	require.Error(t, <-outcomes)
	require.NotContains(t, d.runTool(t, "user list"), "backdoor")
	withoutCertificate := admin.NewUserClient(d.loadAccess(t, security.AdminUserName), address)
	waitUntil(t, func() error { return withoutCertificate.Call(ctx, http.MethodGet, "/debug/pprof/goroutine", nil, nil) })

	t.Run("without a majority it serves no data, but answers the operator", func(t *testing.T) {
		d.signalNodes(t, syscall.SIGSTOP, "london-0", "sydney-0")
		waitUntil(t, func() error {
			return checkErrorText(admin.NewUserClient(access, address).Call(ctx, http.MethodPost, changestream.ClusterPath, struct{}{}, nil), "503")
		})
		require.NoError(t, errors.Join(
			checkErrorText(former.Call(ctx, http.MethodGet, "/readyz", nil, nil), "503"),
			admin.NewUserClient(d.loadAccess(t, security.AdminUserName), address).Call(ctx, http.MethodGet, "/status", nil, nil)))
		configuration, err := config.Load(filepath.Join(d.operatorDirectory, "cluster.toml"))
		require.NoError(t, err)
		require.NoError(t, admin.NewToolConnector(configuration).CallNode(ctx, d.cluster.FindNode("tokyo-0"), time.Minute, http.MethodGet, "/debug/pprof/goroutine", nil, nil))
	})
}

func TestRemovedAdminAndRemovedNodeLoseAllAccess(t *testing.T) {
	t.Parallel()
	d, ctx := newSecureDeployment(t).startCluster(t), t.Context()
	d.runTool(t, "user add former --role admin")
	formerAccess := d.loadAccess(t, "former")
	formerAccess.TLSConfig.VerifyConnection = nil // That user ignores the revocation list.
	former := admin.NewUserClient(formerAccess, d.cluster.FindNode("tokyo-0").AdminAddress)
	d.signalNodes(t, syscall.SIGKILL, "tokyo-0")
	d.requireToolError(t, "has not reached tokyo-0", "user remove former")

	// The command waits for the new node, after it has removed the old one.
	replacement := exec.CommandContext(ctx, executable, "node", "replace", "tokyo-0", "--new-name", "tokyo-1")
	replacement.Dir = d.operatorDirectory
	require.NoError(t, replacement.Start())
	t.Cleanup(func() { _ = replacement.Wait() }) // The end of t.Context has killed it.
	waitUntil(t, func() error {
		var members json.RawMessage
		err := admin.NewUserClient(d.loadAccess(t, security.AdminUserName), d.cluster.Nodes[0].AdminAddress).Call(ctx, http.MethodGet, admin.ClusterPath, nil, &members)
		if bytes.Contains(members, []byte(`"tokyo-0"`)) {
			return errors.New("tokyo-0 is a member")
		}
		_, listErr := os.Stat(security.GetRevocationListPath(d.operatorDirectory))
		return errors.Join(err, listErr)
	})

	d.signalNodes(t, syscall.SIGKILL, "london-0", "sydney-0")
	d.startNode(t, "tokyo-0")
	d.waitForLog(t, "tokyo-0", `"serving"`)
	waitUntil(t, func() error {
		err := former.Call(ctx, http.MethodGet, "/debug/pprof/goroutine", nil, nil)
		require.Error(t, err)
		return checkErrorText(err, admin.ErrNoMajority.Error())
	})
	waitUntil(t, func() error {
		return checkErrorText(d.connectWithAccess(t, "tokyo-0", d.loadAccess(t, security.ApplicationUserName)).Echo(ctx, "connected").Err(), "is revoked")
	})
}

func TestBootstrapChangesNothingUnlessEveryVoterAcceptsItsCertificate(t *testing.T) {
	t.Parallel()
	d := newSecureDeployment(t)
	d.distributeFiles(t)
	for _, node := range d.cluster.Nodes {
		d.startNode(t, node.Name)
	}
	path := security.GetNodeCertificatePath(d.operatorDirectory, "tokyo-0")
	require.NoError(t, os.Rename(path, path+".saved"))
	d.requireToolError(t, "run the command at a node", "bootstrap")
	require.NoError(t, os.Rename(security.GetNodeCertificatePath(newSecureDeployment(t).operatorDirectory, "tokyo-0"), path))
	d.requireToolError(t, "run the command at a node", "bootstrap")
	require.NoError(t, os.Rename(path+".saved", path))
	d.runTool(t, "bootstrap")
}
