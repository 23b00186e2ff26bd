package e2e

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

// secureDeployment is a cluster made as docs/security.md describes: each node has a directory with only its files.
type secureDeployment struct {
	executable        string // Empty for this build.
	operatorDirectory string
	hostsDirectory    string
	cluster           *topology.Cluster
	deploymentID      uint64
}

func newSecureDeployment(t *testing.T, extraHosts ...string) *secureDeployment {
	t.Helper()
	return newSecureDeploymentOf(t, executable, "--clock none", extraHosts...)
}

func newSecureDeploymentOf(t *testing.T, executablePath, initFlags string, extraHosts ...string) *secureDeployment {
	t.Helper()
	d := &secureDeployment{executable: executablePath, operatorDirectory: t.TempDir(), hostsDirectory: t.TempDir()}
	basePort, err := devcluster.FindFreeBasePort(3 + len(extraHosts))
	require.NoError(t, err)
	hosts := "london europe 127.0.0.1\nsydney oceania 127.0.0.1\ntokyo asia 127.0.0.1\n" + strings.Join(extraHosts, "\n")
	require.NoError(t, os.WriteFile(filepath.Join(d.operatorDirectory, "hosts"), []byte(hosts), 0o600))
	d.runTool(t, fmt.Sprintf("init --hosts hosts --ranges 8 --base-port %d --set memory_limit=128MiB %s", basePort, initFlags))
	configuration, err := config.Load(filepath.Join(d.operatorDirectory, "cluster.toml"))
	require.NoError(t, err)
	d.cluster, d.deploymentID = configuration.Cluster, configuration.DeploymentID
	return d
}

func (d *secureDeployment) newCommand(t *testing.T, arguments string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), cmp.Or(d.executable, executable), strings.Fields(arguments)...)
	command.Dir = d.operatorDirectory
	return command
}

func (d *secureDeployment) runTool(t *testing.T, arguments string) string {
	t.Helper()
	output, err := d.newCommand(t, arguments).CombinedOutput()
	if err != nil {
		t.Fatalf("leasekv %s: %v\n%s", arguments, err, output)
	}
	return string(output)
}

func (d *secureDeployment) copyFile(t *testing.T, source, nodeName, destination string) {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(d.operatorDirectory, source))
	require.NoError(t, err)
	path := filepath.Join(d.hostsDirectory, nodeName, destination)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, disk.ReplaceFile(disk.OS{}, path, content, 0o600))
}

func (d *secureDeployment) distributeFiles(t *testing.T) {
	t.Helper()
	for _, node := range d.cluster.Nodes {
		for _, path := range []string{"cluster.toml", "ca.crt", "users.toml", "nodes/" + node.Name + ".pem"} {
			d.copyFile(t, path, node.Name, path)
		}
	}
}

// startNode runs the node until the test ends.
func (d *secureDeployment) startNode(t *testing.T, nodeName string) *exec.Cmd {
	t.Helper()
	logFile, err := os.Create(filepath.Join(d.hostsDirectory, nodeName, "log"))
	require.NoError(t, err)
	defer logFile.Close()
	command := d.newCommand(t, "serve --data-dir data --runtime-dir run --log-format json --node "+nodeName)
	command.Dir, command.Stderr = filepath.Join(d.hostsDirectory, nodeName), logFile
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of t.Context has killed it.
	return command
}

func (d *secureDeployment) readLog(t *testing.T, nodeName string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(d.hostsDirectory, nodeName, "log"))
	require.NoError(t, err)
	return string(content)
}

func (d *secureDeployment) waitForLog(t *testing.T, nodeName, expected string) {
	t.Helper()
	waitUntil(t, func() error {
		if content := d.readLog(t, nodeName); !strings.Contains(content, expected) {
			return fmt.Errorf("the log of %s lacks %q:\n%s", nodeName, expected, content)
		}
		return nil
	})
}

func (d *secureDeployment) loadAccess(t *testing.T, userName string) security.ClientAccess {
	t.Helper()
	access, err := security.LoadClientAccess(d.operatorDirectory, userName)
	require.NoError(t, err)
	return access
}

func (d *secureDeployment) connectWithAccess(t *testing.T, nodeName string, access security.ClientAccess) *redis.Client {
	t.Helper()
	client := redis.NewClient(&redis.Options{
		Addr: d.cluster.FindNode(nodeName).ClientAddress, MaxRetries: -1, ClientName: "no-resends", DialerRetries: 1, ReadTimeout: 10 * time.Second,
		TLSConfig: access.TLSConfig, Username: access.UserName, Password: access.Password,
	})
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	return client
}

func checkErrorText(err error, expected string) error {
	if err == nil || !strings.Contains(err.Error(), expected) {
		return fmt.Errorf("the error is %q, expected %q", fmt.Sprint(err), expected)
	}
	return nil
}

func TestSecureDeployment(t *testing.T) {
	d, foreign, ctx := newSecureDeployment(t), newSecureDeployment(t), t.Context()
	d.distributeFiles(t)
	processes := make(map[string]*exec.Cmd)
	for _, node := range d.cluster.Nodes {
		processes[node.Name] = d.startNode(t, node.Name)
	}
	d.runTool(t, "bootstrap")
	const key, value = "card:1:freeze", "stolen-in-sydney"
	london, applicationAccess := d.cluster.FindNode("london-0"), d.loadAccess(t, security.ApplicationUserName)
	application := d.connectWithAccess(t, "sydney-0", applicationAccess)
	reader := d.connectWithAccess(t, "london-0", d.loadAccess(t, security.ReaderUserName))
	setValue(t, application, key, value)
	requireValue(t, reader, key, value)

	t.Run("clients need TLS, the right CA and a password", func(t *testing.T) {
		for expected, access := range map[string]security.ClientAccess{
			"unknown authority": foreign.loadAccess(t, security.ApplicationUserName),
			"NOAUTH":            {TLSConfig: applicationAccess.TLSConfig},
			"WRONGPASS":         {TLSConfig: applicationAccess.TLSConfig, UserName: security.ReaderUserName, Password: applicationAccess.Password},
			"NOPERM":            d.loadAccess(t, security.MonitorUserName),
			"":                  {UserName: applicationAccess.UserName, Password: applicationAccess.Password}, // No TLS: any error.
		} {
			require.NoError(t, checkErrorText(d.connectWithAccess(t, "london-0", access).Get(ctx, key).Err(), expected))
		}
	})

	t.Run("an edge reader cannot unfreeze a card", func(t *testing.T) {
		for _, command := range [][]any{{"SET", key, "open"}, {"DEL", key}, {"GETDEL", key}, {"PEXPIRE", key, 1}, {"INCR", key}} {
			require.NoError(t, checkErrorText(reader.Do(ctx, command...).Err(), "NOPERM"))
		}
		requireValue(t, reader, key, value)
	})

	t.Run("a user is added with key patterns and removed, without a restart", func(t *testing.T) {
		d.runTool(t, "user add limits --role read-write --keys limit:*")
		d.distributeFiles(t)
		client := d.connectWithAccess(t, "tokyo-0", d.loadAccess(t, "limits"))
		setValue(t, client, "limit:1", "500")
		require.NoError(t, checkErrorText(client.Del(ctx, key).Err(), "NOPERM"))
		require.NoError(t, checkErrorText(client.MGet(ctx, "limit:1", key).Err(), "NOPERM"))
		d.runTool(t, "user remove limits")
		d.distributeFiles(t)
		waitUntil(t, func() error { return checkErrorText(client.Get(ctx, "limit:1").Err(), "WRONGPASS") })
	})

	t.Run("the admin port checks roles", func(t *testing.T) {
		credentials, err := security.LoadCredentials(filepath.Join(d.hostsDirectory, "tokyo-0"), "tokyo-0")
		require.NoError(t, err)
		anonymous := admin.NewUserClient(security.ClientAccess{TLSConfig: applicationAccess.TLSConfig}, london.AdminAddress)
		monitor := admin.NewUserClient(d.loadAccess(t, security.MonitorUserName), london.AdminAddress)
		require.NoError(t, errors.Join(
			anonymous.Call(ctx, http.MethodGet, "/healthz", nil, nil),
			checkErrorText(anonymous.Call(ctx, http.MethodGet, "/metrics", nil, nil), "401"),
			checkErrorText(anonymous.Call(ctx, http.MethodGet, "/debug/pprof/heap", nil, nil), "401"),
			monitor.Call(ctx, http.MethodGet, "/metrics", nil, nil),
			checkErrorText(monitor.Call(ctx, http.MethodGet, "/debug/pprof/heap", nil, nil), "403"),
			checkErrorText(monitor.Bootstrap(ctx, admin.BootstrapRequest{ClusterID: 1}), "403"),
			admin.NewUserClient(d.loadAccess(t, security.AdminUserName), london.AdminAddress).Call(ctx, http.MethodGet, "/debug/pprof/heap", nil, nil),
			admin.NewNodeClient(credentials, d.deploymentID, london).Call(ctx, http.MethodGet, "/debug/pprof/heap", nil, nil),
		))
		if output := d.runTool(t, "status"); !strings.Contains(output, "london") {
			t.Errorf("status printed %s", output)
		}
	})

	t.Run("the peer port refuses a certificate of another CA", func(t *testing.T) {
		credentials, err := security.LoadCredentials(foreign.operatorDirectory, "tokyo-0")
		require.NoError(t, err)
		clientConfig := credentials.GetPeerClientConfig("london-0")
		clientConfig.VerifyConnection = nil
		connection, err := tls.Dial("tcp", london.PeerAddress, clientConfig)
		require.NoError(t, err) // In TLS 1.3 the server's refusal follows the handshake.
		defer connection.Close()
		_, err = connection.Read(make([]byte, 1))
		require.NoError(t, checkErrorText(err, "bad certificate"))
	})

	t.Run("an invalid certificate is ignored, and a new CA is loaded without a restart", func(t *testing.T) {
		d.copyFile(t, "nodes/tokyo-0.pem", "london-0", "nodes/london-0.pem")
		d.waitForLog(t, "london-0", "keeping the previous credentials")
		requireValue(t, d.connectWithAccess(t, "london-0", applicationAccess), key, value)
		for _, arguments := range []string{"cert rotate-ca", "cert issue --all", "cert retire-ca"} {
			d.runTool(t, arguments)
			d.distributeFiles(t)
		}
		for _, node := range d.cluster.Nodes {
			requireValue(t, d.connectWithAccess(t, node.Name, d.loadAccess(t, security.ReaderUserName)), key, value)
		}
		requireValue(t, reader, key, value) // Its connection is older than the rotation.
	})

	t.Run("the certificate of one node is not accepted for another", func(t *testing.T) {
		require.NoError(t, processes["tokyo-0"].Process.Kill())
		_ = processes["tokyo-0"].Wait() // It reports the signal.
		d.copyFile(t, "nodes/sydney-0.pem", "tokyo-0", "nodes/tokyo-0.pem")
		require.NoError(t, checkErrorText(d.startNode(t, "tokyo-0").Wait(), "exit status 1"))
		const refusal = `that of node \"sydney-0\", expected \"tokyo-0\"`
		d.waitForLog(t, "tokyo-0", refusal)

		credentials, err := security.LoadCredentials(d.operatorDirectory, "sydney-0")
		require.NoError(t, err)
		listener, err := net.Listen("tcp", d.cluster.FindNode("tokyo-0").PeerAddress)
		require.NoError(t, err)
		defer listener.Close()
		for err = io.EOF; errors.Is(err, io.EOF); { // A connection that measures the segment size sends nothing.
			connection, acceptErr := listener.Accept()
			require.NoError(t, acceptErr)
			err = tls.Server(connection, credentials.GetPeerServerConfig()).Handshake()
			require.NoError(t, connection.Close())
		}
		require.NoError(t, checkErrorText(err, "bad certificate"))
	})

	t.Run("a node rejoins under the new CA", func(t *testing.T) {
		setValue(t, application, "card:2:freeze", value)
		d.distributeFiles(t)
		d.startNode(t, "tokyo-0")
		requireValue(t, d.connectWithAccess(t, "tokyo-0", d.loadAccess(t, security.ReaderUserName)), "card:2:freeze", value)
	})

	t.Run("logs have no values or passwords", func(t *testing.T) {
		for _, node := range d.cluster.Nodes {
			content := d.readLog(t, node.Name)
			if !strings.HasPrefix(content, `{"time"`) || strings.Contains(content, value) || strings.Contains(content, applicationAccess.Password) {
				t.Errorf("the log of %s is:\n%s", node.Name, content)
			}
		}
	})
}

func TestServeLeavesLoopbackOnlyWithTLSOrInsecure(t *testing.T) {
	d := &secureDeployment{operatorDirectory: t.TempDir()}
	basePort, err := devcluster.FindFreeBasePort(1)
	require.NoError(t, err)
	d.runTool(t, fmt.Sprint("init --insecure --clock none --site london:europe:127.0.0.1 --base-port ", basePort))
	path := filepath.Join(d.operatorDirectory, "cluster.toml")
	file, err := config.ReadFile(path)
	require.NoError(t, err)
	file.Nodes[0].ClientListenAddress = fmt.Sprint(":", basePort)
	require.NoError(t, file.Write(path))
	command := exec.CommandContext(t.Context(), executable, "serve", "--node", "london-0", "--data-dir", "data")
	command.Dir = d.operatorDirectory
	if output, err := command.CombinedOutput(); err == nil || !bytes.Contains(output, []byte("pass --insecure")) {
		t.Errorf("serve returned %v and printed %s", err, output)
	}
}

func TestDevClusterWithTLS(t *testing.T) {
	cluster := startCluster(t, devcluster.Options{Topology: "world8", RangeCount: 8, UsesTLS: true})
	require.NoError(t, cluster.SlowSite(t.Context(), "london", 1))
	manifest, err := devcluster.LoadManifest(cluster.Directory)
	require.NoError(t, err)
	if manifest.TLS == nil || manifest.TLS.PasswordPaths[security.ReaderUserName] != security.GetPasswordPath(cluster.Directory, security.ReaderUserName) {
		t.Errorf("the TLS files of the manifest are %+v", manifest.TLS)
	}
}
