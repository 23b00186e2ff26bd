package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/membership"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/settings"
)

func TestUserCommandsChangeEveryNodeWithoutFiles(t *testing.T) {
	d, ctx := newSecureDeployment(t), t.Context()
	require.Contains(t, d.runTool(t, "user add fraud --role read-write"), "Copy it to every node")
	d.distributeFiles(t)
	d.runTool(t, "user add former")
	d.copyFile(t, "users.toml", "london-0", "users.toml")
	processes := map[string]*exec.Cmd{}
	for _, node := range d.cluster.Nodes {
		processes[node.Name] = d.startNode(t, node.Name)
	}
	require.Contains(t, d.runTool(t, "bootstrap"), "Nodes have different settings or users")
	fraudAccess := d.loadAccess(t, "fraud")
	openConnection := d.connectWithAccess(t, "tokyo-0", fraudAccess)
	setValue(t, openConnection, "key", "value")

	require.Regexp(t, `(?s)in force at 3 of 3 nodes.*london-0 differed`, d.runTool(t, "user remove fraud"))
	require.ErrorContains(t, openConnection.Get(ctx, "key").Err(), "NOAUTH")
	require.ErrorContains(t, d.connectWithAccess(t, "london-0", d.loadAccess(t, "former")).Get(ctx, "key").Err(), "WRONGPASS")
	require.NotContains(t, d.runTool(t, "status"), "different settings")

	t.Run("a node certificate replaces a lost password and users.toml", func(t *testing.T) {
		require.NoError(t, os.Remove(security.GetPasswordPath(d.operatorDirectory, security.AdminUserName)))
		require.NoError(t, os.Remove(security.GetUsersPath(d.operatorDirectory)))
		t.Setenv("LEASEKV_ADMIN_USER", "node:sydney-0")
		d.runTool(t, "user rotate-password admin")
	})
	require.Regexp(t, `admin +admin +2`, d.runTool(t, "user list"))

	t.Run("the monitor role reads no password hash, and its actions are denied", func(t *testing.T) {
		access := d.loadAccess(t, security.MonitorUserName)
		monitor := admin.NewUserClient(access, d.cluster.Nodes[0].AdminAddress)
		for _, path := range []string{"/status", admin.ClusterPath, membership.Path, settings.Path} {
			var document json.RawMessage
			waitUntil(t, func() error { return monitor.Call(ctx, http.MethodGet, path, nil, &document) })
			require.NotContains(t, string(document), "password_sha256", path)
		}
		require.ErrorContains(t, monitor.Call(ctx, http.MethodPost, settings.Path, settings.Change{}, nil), "403")
		access.Password = "wrong"
		_, err := admin.NewUserClient(access, d.cluster.Nodes[0].AdminAddress).GetStatus(ctx)
		require.ErrorContains(t, err, "401")
	})

	t.Run("the audit log has each action and refusal", func(t *testing.T) {
		d.waitForLog(t, "london-0", `"msg":"audit: admin login failed","node":"london-0","user":"monitor","address":"127.0.0.1:`)
		d.waitForLog(t, "london-0", `"msg":"audit: admin request denied","node":"london-0","user":"monitor"`)
		logs := d.readLog(t, "london-0") + d.readLog(t, "sydney-0") + d.readLog(t, "tokyo-0")
		require.Regexp(t, `audit: admin action.*"user":"admin","address":"127.*"command":"user remove fraud","status":200`, logs)
		require.Regexp(t, `audit: admin action.*"user":"node:sydney-0".*"command":"user rotate-password admin"`, logs)
		state, err := admin.NewUserClient(d.loadAccess(t, security.AdminUserName), d.cluster.Nodes[0].AdminAddress).GetStatus(ctx)
		require.NoError(t, err)
		require.Equal(t, []uint64{1, 1}, []uint64{state.FailedAdminLoginCount, state.DeniedAdminRequestCount})
		require.Positive(t, state.AdminActionCount)
	})

	t.Run("a node that missed a removal runs no command of that user after its start", func(t *testing.T) {
		d.runTool(t, "user add absent --role read-write")
		access := d.loadAccess(t, "absent")
		require.NoError(t, processes["tokyo-0"].Process.Kill())
		_ = processes["tokyo-0"].Wait() // It reports the signal.
		d.requireToolError(t, "has not reached tokyo-0", "user remove absent")
		signalVoters := func(signal syscall.Signal) {
			require.NoError(t, errors.Join(processes["london-0"].Process.Signal(signal), processes["sydney-0"].Process.Signal(signal)))
		}
		signalVoters(syscall.SIGSTOP)
		delete(processes, "tokyo-0")
		d.startNode(t, "tokyo-0")
		var client *redis.Client
		waitUntil(t, func() error {
			client = d.connectWithAccess(t, "tokyo-0", access)
			return client.Echo(ctx, "authenticated").Err()
		})
		outcome := make(chan error)
		go func() { outcome <- client.Set(ctx, "key", "changed", 0).Err() }()
		time.Sleep(100 * time.Millisecond) // The command should arrive first, but must fail in either order.
		signalVoters(syscall.SIGCONT)
		require.Error(t, <-outcome)
		requireValue(t, d.connectWithAccess(t, "tokyo-0", d.loadAccess(t, security.ReaderUserName)), "key", "value")
	})

	t.Run("a node that restarts alone, with the old users.toml, refuses the user", func(t *testing.T) {
		for _, process := range processes {
			require.NoError(t, process.Process.Kill())
			_ = process.Wait() // It reports the signal.
		}
		d.requireToolError(t, "no member of the cluster answers", "user remove app")
		d.startNode(t, "tokyo-0")
		// ECHO needs no majority, so only a refused login fails it.
		valid := d.connectWithAccess(t, "tokyo-0", d.loadAccess(t, security.ReaderUserName))
		waitUntil(t, func() error { return valid.Echo(ctx, "text").Err() })
		waitUntil(t, func() error { return checkErrorText(openConnection.Echo(ctx, "text").Err(), "CLUSTERDOWN") })
	})
}

func TestConfigSetChangesRunningCluster(t *testing.T) {
	t.Parallel()
	cluster, ctx := startClockCluster(t), t.Context()
	waitForTiming := func(maxRoundTripMs float64) {
		for _, node := range cluster.Nodes {
			waitUntil(t, func() error {
				state, err := cluster.GetNodeStatus(ctx, &node)
				if err == nil && (state.MaxRoundTripMs != maxRoundTripMs || state.IsLeasePeriodUnconfirmed || state.LeadMs != 0 || !state.IsReady) {
					err = fmt.Errorf("%s has the status %+v", node.Name, state)
				}
				return err
			})
		}
	}
	requireDataCommandError(t, cluster, "allows round trips of up to 125ms", "config", "set", "lease_period=500ms")
	requireDataCommandError(t, cluster, "not a cluster-wide setting", "config", "get", "memory_limit")
	runUnderWrites(t, cluster, "", new(atomic.Int64), func() {
		require.Contains(t, runDataCommand(t, cluster, "config", "set", "lease_period=3s", "visibility.mode=none"), "in force at 4 of 4 nodes")
		waitForTiming(750)
	})
	require.Equal(t, "3s\n", runDataCommand(t, cluster, "config", "get", "lease_period"))
	require.Equal(t, "none", runJSONCommand[settings.Values](t, cluster, "config", "get")["visibility.mode"])

	// The node misses a change, and returns with a file that has neither value.
	require.NoError(t, cluster.KillNode(ctx, "c-0"))
	requireDataCommandError(t, cluster, "has not reached c-0", "config", "set", "lease_period=4s")
	waitForStatusText(t, cluster, "A raised lease_period has not reached every node")
	file, err := config.ReadFile(cluster.GetConfigPath())
	require.NoError(t, err)
	file.LeasePeriod = "1s"
	require.NoError(t, file.Write(cluster.GetConfigPath()))
	require.NoError(t, cluster.StartNode(ctx, "c-0"))
	waitForTiming(1000)
}

func TestLeasePeriodIsRaisedWhileRoundTripsPreventLeases(t *testing.T) {
	t.Parallel()
	cluster := startClockCluster(t)
	for _, site := range []string{"a", "b", "c"} {
		require.NoError(t, cluster.SlowSite(t.Context(), site, 300))
	}
	waitForStatusText(t, cluster, "0 of 4 nodes are ready")
	runDataCommand(t, cluster, "config", "set", "lease_period=6s", "--without-quorum")
	setValue(t, connectToNode(t, cluster, "d-0"), "key", "value")
}

func TestUpgradeFinishNeedsEveryMemberAndEndsDowngrades(t *testing.T) {
	d, requireContent := startReleasedCluster(t, 2)
	requireDiskFormat := func(expected int) {
		for id := 1; id <= len(d.loadConfig().Cluster.Nodes); id++ {
			content, err := os.ReadFile(filepath.Join(d.directory, fmt.Sprint("data-", id), "identity.json"))
			require.NoError(t, err)
			require.Contains(t, string(content), fmt.Sprint(`"format_version": `, expected))
		}
	}
	require.Contains(t, d.runTool("status"), "The upgrade is unfinished")
	require.Equal(t, "8\n", d.runTool("config", "get", "cluster_version"))
	d.runTool("config", "set", "visibility.mode=recent")
	d.requireRefusal("standbys need cluster version 9", "site", "set-standbys", "d")
	d.requireRefusal("needs cluster version 9", "config", "set", "standby_delay=1m")
	d.stopNode("d-0", syscall.SIGKILL)
	d.requireRefusal("node d-0 does not answer", "upgrade", "finish")
	requireDiskFormat(4)

	d.startNode("d-0")
	d.waitUntilReady()
	for range 2 {
		d.runTool("upgrade", "finish")
	}
	requireDiskFormat(6)
	require.Equal(t, "10\n", d.runTool("config", "get", "cluster_version"))
	require.NotContains(t, d.runTool("status"), "unfinished")
	state, err := admin.NewClient(d.loadConfig().Cluster.FindNode("d-0").AdminAddress).GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, 10, state.MinWireVersion)
	requireContent("d-0")
}
