package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

const maxDeploymentNodeCount = 12

// deployment is a TLS cluster that is set up and operated with the commands of docs/operations.md.
type deployment struct {
	t              *testing.T
	directory      string
	nextClientPort int
	serveArguments []string
	processes      map[string]*nodeProcess
}

type nodeProcess struct {
	id      topology.NodeID
	command *exec.Cmd
}

// findBasePort returns the first of free client ports with free admin and peer ports, below the ephemeral ones.
func findBasePort() int {
	basePort, err := devcluster.FindFreeBasePort(maxDeploymentNodeCount)
	if err != nil {
		panic(err)
	}
	return basePort
}

// newDeployment returns a deployment with an empty directory.
func newDeployment(t *testing.T) *deployment {
	d := &deployment{t: t, directory: t.TempDir(), processes: map[string]*nodeProcess{}}
	t.Cleanup(func() {
		for name := range d.processes {
			d.stopNode(name, syscall.SIGKILL)
		}
		if log, err := os.ReadFile(filepath.Join(d.directory, "nodes.log")); t.Failed() && err == nil {
			t.Logf("the nodes' log ends with:\n%s", log[max(0, len(log)-12000):])
		}
	})
	return d
}

// startDeployment starts one node for each element of nodeSites. Every site is a voter.
func startDeployment(t *testing.T, nodeSites []string, serveArguments ...string) *deployment {
	d, basePort := newDeployment(t), findBasePort()
	d.nextClientPort, d.serveArguments = basePort+len(nodeSites), serveArguments
	var hosts strings.Builder
	for _, site := range nodeSites {
		fmt.Fprintf(&hosts, "%s <b>%[1]s</b> 127.0.0.1\n", site) // A region is free text.
	}
	require.NoError(t, os.WriteFile(filepath.Join(d.directory, "hosts"), []byte(hosts.String()), 0o600))
	d.runTool("init", "--hosts=hosts", "--ranges=16", fmt.Sprint("--base-port=", basePort), "--clock=stated", "--set=clock.bound=1ms", "--set=memory_limit=512MiB", "--set="+shardCountSetting)
	for _, node := range d.loadConfig().Cluster.Nodes {
		d.startNode(node.Name)
	}
	d.runTool("bootstrap")
	d.waitUntilReady()
	return d
}

func (d *deployment) loadConfig() *config.Config {
	configuration, err := config.Load(filepath.Join(d.directory, "cluster.toml"))
	require.NoError(d.t, err)
	return configuration
}

func (d *deployment) allocateHost() string {
	d.nextClientPort++
	return fmt.Sprint("--host=127.0.0.1:", d.nextClientPort-1)
}

// getRuntimeDirectory returns the directory that a reboot of the node's machine empties.
func (d *deployment) getRuntimeDirectory(name string) string {
	return filepath.Join(d.directory, fmt.Sprint("runtime-", d.loadConfig().Cluster.FindNode(name).ID))
}

func (d *deployment) startNode(name string) {
	id := d.loadConfig().Cluster.FindNode(name).ID
	logFile, err := os.OpenFile(filepath.Join(d.directory, "nodes.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(d.t, err)
	defer logFile.Close()
	command := exec.Command(executable, append([]string{
		"serve", "--node=" + name, fmt.Sprint("--data-dir=data-", id), "--runtime-dir=" + d.getRuntimeDirectory(name),
	}, d.serveArguments...)...)
	command.Dir, command.Stderr, command.Env = d.directory, logFile, append(os.Environ(), "GOMAXPROCS=2")
	require.NoError(d.t, command.Start())
	d.processes[name] = &nodeProcess{id: id, command: command}
}

// stopNode fails the test if the node has exited by itself, or if SIGTERM does not stop it cleanly.
func (d *deployment) stopNode(name string, signal syscall.Signal) {
	command := d.processes[name].command
	delete(d.processes, name)
	require.NoError(d.t, command.Process.Signal(signal))
	if err := command.Wait(); signal == syscall.SIGTERM && err != nil || signal == syscall.SIGKILL && command.ProcessState.Exited() {
		d.t.Errorf("node %s ended with %v after %v", name, command.ProcessState, signal)
	}
}

// waitUntilReady waits for the running nodes.
func (d *deployment) waitUntilReady() {
	d.t.Helper()
	configuration := d.loadConfig()
	waitUntil(d.t, func() error {
		for _, node := range admin.QueryNodes(d.t.Context(), configuration.Cluster.Nodes, admin.NewToolConnector(configuration), 10*time.Second) {
			if node.Problem != "" && d.processes[node.Name] != nil {
				return fmt.Errorf("%s: %s", node.Name, node.Problem)
			}
		}
		return nil
	})
}

// toolRun is a leasekv command in the background.
type toolRun struct {
	command *exec.Cmd
	output  bytes.Buffer
}

func (d *deployment) startTool(arguments ...string) *toolRun {
	ctx, cancel := context.WithTimeout(d.t.Context(), 2*time.Minute)
	d.t.Cleanup(cancel)
	run := &toolRun{command: exec.CommandContext(ctx, executable, arguments...)}
	run.command.Dir, run.command.Stdout, run.command.Stderr = d.directory, &run.output, &run.output
	require.NoError(d.t, run.command.Start())
	return run
}

func (r *toolRun) killProcess(t *testing.T) {
	require.NoError(t, r.command.Process.Kill())
	_ = r.command.Wait() // It reports the signal.
}

func (d *deployment) finishTool(run *toolRun) string {
	d.t.Helper()
	if err := run.command.Wait(); err != nil {
		d.t.Fatalf("%q: %v\n%s", run.command.Args[1:], err, &run.output)
	}
	return run.output.String()
}

func (d *deployment) runTool(arguments ...string) string {
	d.t.Helper()
	return d.finishTool(d.startTool(arguments...))
}

func (d *deployment) requireRefusal(expected string, arguments ...string) {
	d.t.Helper()
	run := d.startTool(arguments...)
	if err := run.command.Wait(); err == nil || !strings.Contains(run.output.String(), expected) {
		d.t.Fatalf("%q ended with %v, expected an error with %q:\n%s", arguments, err, expected, &run.output)
	}
}

// waitForNewNode waits until a command has written the node to cluster.toml with an ID above lastID.
func (d *deployment) waitForNewNode(name string, lastID topology.NodeID) {
	d.t.Helper()
	waitUntil(d.t, func() error {
		if node := d.loadConfig().Cluster.FindNode(name); node == nil || node.ID <= lastID {
			return fmt.Errorf("cluster.toml has no new node %s", name)
		}
		return nil
	})
}

// changeMembership runs a command, starts the nodes that it adds, and stops those that it removes.
func (d *deployment) changeMembership(newNodes []string, arguments ...string) {
	d.t.Helper()
	lastID, startedAt := d.loadConfig().Cluster.GetNextNodeID()-1, time.Now()
	run := d.startTool(arguments...)
	for _, name := range newNodes {
		d.waitForNewNode(name, lastID)
		d.startNode(name)
	}
	output := d.finishTool(run)
	d.t.Logf("%q took %v:\n%s", arguments, time.Since(startedAt).Round(100*time.Millisecond), output)
	for name, process := range d.processes {
		if d.loadConfig().Cluster.GetNode(process.id) == nil {
			d.stopNode(name, syscall.SIGTERM)
		}
	}
}

func (d *deployment) connectToNode(name string) *redis.Client {
	configuration := d.loadConfig()
	access, err := security.LoadClientAccess(configuration.CredentialsDirectory, security.ApplicationUserName)
	require.NoError(d.t, err)
	client := redis.NewClient(&redis.Options{
		Addr: configuration.Cluster.FindNode(name).ClientAddress, TLSConfig: access.TLSConfig, Username: access.UserName, Password: access.Password,
		MaxRetries: -1, ClientName: "no-resends", ReadTimeout: 10 * time.Second,
	})
	d.t.Cleanup(func() { require.NoError(d.t, client.Close()) })
	return client
}

// writeKeys returns the sorted keys that it has written, each with itself as the value.
func (d *deployment) writeKeys(nodeName string, keyCount int) (keys []string) {
	for index := range keyCount {
		keys = append(keys, fmt.Sprint("key:", index))
	}
	client := d.connectToNode(nodeName)
	waitUntil(d.t, func() error {
		_, err := client.Pipelined(d.t.Context(), func(pipeline redis.Pipeliner) error {
			for _, key := range keys {
				pipeline.Set(d.t.Context(), key, key, 0)
			}
			return nil
		})
		return err
	})
	slices.Sort(keys)
	return keys
}

func (d *deployment) requireKeys(nodeName string, keys []string) {
	d.t.Helper()
	client := d.connectToNode(nodeName)
	for _, key := range keys {
		requireValue(d.t, client, key, key)
	}
}
