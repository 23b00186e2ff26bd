//go:build long

package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/workload"
)

// startWANDeployment has three voter sites with emulated delay.
func startWANDeployment(t *testing.T, nodeSites ...string) *deployment {
	return startDeployment(t, append([]string{"london", "ashburn", "san-jose"}, nodeSites...), "--emulate-wan=world8")
}

// runUnderLoad runs action during the purchase workload, which checks every reply and reads the writes back.
// The workload starts without the nodes in excluded, which may be gone at the end.
func (d *deployment) runUnderLoad(name string, action func(), excluded ...string) workload.Outcomes {
	d.t.Helper()
	profile, err := workload.NewProfile("small", 1)
	require.NoError(d.t, err)
	profile.ReadRate, profile.WriteRate, profile.HotWriteRate, profile.KeyCount = 600, 40, 10, 1500
	profile.WarmUp, profile.Duration, profile.Seed = time.Second, 4*time.Minute, uint64(time.Now().UnixNano())
	options, err := workload.NewOptions(d.loadConfig(), nil, profile)
	require.NoError(d.t, err)
	for index, site := range options.Sites {
		options.Sites[index].Nodes = slices.DeleteFunc(site.Nodes, func(node workload.Node) bool { return slices.Contains(excluded, node.Name) })
	}
	options.Sites = slices.DeleteFunc(options.Sites, func(site workload.Site) bool { return len(site.Nodes) == 0 })
	hasStarted, hasFinished, results := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	options.EndsWithDuring, options.During = true, func(ctx context.Context) error {
		close(hasStarted)
		select {
		case <-hasFinished:
		case <-ctx.Done():
		}
		return nil
	}
	var writeCount atomic.Int64
	options.Observe = func(observation workload.Observation) {
		if observation.IsWrite {
			writeCount.Add(1)
		}
	}
	var report *workload.Report
	go func() {
		var err error
		report, err = workload.Run(d.t.Context(), options)
		results <- err
	}()
	select {
	case err := <-results:
		d.t.Fatalf("%s: the workload did not start: %v", name, err)
	case <-hasStarted:
	}
	action()
	d.waitUntilReady()
	// An action can end before the first write, and the load should also meet the state that it leaves.
	writeCount.Store(0)
	waitUntil(d.t, func() error {
		if count := writeCount.Load(); count < 40 {
			return fmt.Errorf("%s: only %d writes have completed since", name, count)
		}
		return nil
	})
	close(hasFinished)
	if err := <-results; err != nil {
		d.t.Fatalf("%s: %v", name, err)
	}
	d.t.Logf("%s: %+v; checks %d, writes %d", name, report.Total.Outcomes, report.Total.Checks.Count, report.Total.Writes.Count)
	return report.Total.Outcomes
}

// changeUnderLoad makes a planned change, which must leave the outcome of no write unknown.
func (d *deployment) changeUnderLoad(newNodes, excluded []string, arguments ...string) {
	d.t.Helper()
	outcomes := d.runUnderLoad(fmt.Sprint(arguments[:2]), func() { d.changeMembership(newNodes, arguments...) }, excluded...)
	if outcomes.UnknownWriteCount > 0 {
		d.t.Errorf("%q left %d writes with an unknown outcome", arguments, outcomes.UnknownWriteCount)
	}
}

func TestSitesChangeUnderLoad(t *testing.T) {
	d := startWANDeployment(t)
	keys := d.writeKeys("london-0", 200)
	d.requireRefusal("2 voter sites", "site", "remove", "london")
	d.changeUnderLoad([]string{"tokyo-0", "tokyo-1"}, nil, "site", "add", "tokyo", "--region=asia", d.allocateHost(), d.allocateHost())
	d.changeUnderLoad(nil, nil, "site", "move-voter", "london", "tokyo")
	d.changeUnderLoad(nil, []string{"london-0"}, "site", "remove", "london")
	d.changeUnderLoad([]string{"sydney-0"}, nil, "site", "add", "sydney", "--region=oceania", "--voter", d.allocateHost())
	d.stopNode("san-jose-0", syscall.SIGKILL)
	d.changeUnderLoad(nil, []string{"san-jose-0"}, "site", "remove", "san-jose")
	d.requireKeys("sydney-0", keys)
}

func TestNodesChangeUnderLoad(t *testing.T) {
	d := startWANDeployment(t)
	keys := d.writeKeys("london-0", 200)
	d.runUnderLoad("add a node while a voter crashes", func() {
		run := d.startTool("node", "add", "london-1", "--site=london", d.allocateHost())
		d.waitForNewNode("london-1", 0)
		d.startNode("london-1")
		d.stopNode("london-0", syscall.SIGKILL)
		d.startNode("london-0")
		t.Log(d.finishTool(run))
	})
	d.changeUnderLoad(nil, nil, "node", "drain", "london-0")
	d.requireKeys("london-0", keys)
	d.changeUnderLoad(nil, []string{"london-0"}, "node", "remove", "london-0")
	d.requireRefusal("answers", "node", "replace", "ashburn-0")
	d.runUnderLoad("replace a voter", func() {
		d.stopNode("ashburn-0", syscall.SIGKILL)
		d.changeMembership([]string{"ashburn-0"}, "node", "replace", "ashburn-0")
	})
	d.runUnderLoad("rolling restart", func() {
		for _, node := range d.loadConfig().Cluster.Nodes {
			d.stopNode(node.Name, syscall.SIGTERM)
			d.startNode(node.Name)
			d.waitUntilReady()
		}
	})
	// The two nodes that joined are now the only quorum.
	d.stopNode("san-jose-0", syscall.SIGKILL)
	d.requireKeys("ashburn-0", keys)
	setValue(t, d.connectToNode("london-1"), "last", "write")
}

// The other nodes of the site gain and lose ranges and votes in the same change.
func TestIntervalsShiftUnderLoad(t *testing.T) {
	d := startWANDeployment(t, "london", "london")
	keys := d.writeKeys("ashburn-0", 200)
	d.changeUnderLoad([]string{"london-3"}, nil, "node", "add", "london-3", "--site=london", d.allocateHost())
	d.changeUnderLoad(nil, nil, "node", "drain", "london-0")
	d.changeUnderLoad(nil, []string{"london-0"}, "node", "remove", "london-0")
	d.stopNode("ashburn-0", syscall.SIGKILL)
	d.requireKeys("london-1", keys)
}

func TestNodesFinishAChangeAfterItsCommandAndAVoterCrash(t *testing.T) {
	d := startWANDeployment(t)
	keys := d.writeKeys("london-0", 200)
	d.runUnderLoad("add a node without the command", func() {
		interrupted := d.startTool("node", "add", "ashburn-1", "--site=ashburn", d.allocateHost())
		d.waitForNewNode("ashburn-1", 0)
		interrupted.killProcess(t)
		d.startNode("ashburn-1")
		waitForListing := func(expected string) {
			waitUntil(t, func() error {
				if run := d.startTool("node", "list"); run.command.Wait() != nil || !strings.Contains(run.output.String(), expected) {
					return fmt.Errorf("node list lacks %q:\n%s", expected, &run.output)
				}
				return nil
			})
		}
		// The voter with the lowest ID continues the change, so the next one must replace it.
		waitForListing(string(topology.StepDrop))
		d.stopNode("london-0", syscall.SIGKILL)
		waitForListing("no change is in progress")
		d.startNode("london-0")
	})
	if output := d.runTool("node", "resume"); !strings.Contains(output, "version 4: done") || d.loadConfig().Cluster.Version != 4 {
		t.Errorf("node resume did not write version 4 to cluster.toml:\n%s", output)
	}
	d.requireKeys("ashburn-1", keys)
}

func TestDeadVoterIsReplacedDuringAChangeThatIsThenAborted(t *testing.T) {
	d := startWANDeployment(t)
	keys := d.writeKeys("london-0", 50)
	stalled := d.startTool("site", "add", "tokyo", "--region=asia", d.allocateHost())
	d.waitForNewNode("tokyo-0", 0)
	d.stopNode("london-0", syscall.SIGKILL)
	replacement := d.startTool("node", "replace", "london-0", "--new-name=london-1", d.allocateHost())
	d.waitForNewNode("london-1", 0)
	d.startNode("london-1")
	d.changeMembership(nil, "node", "abort")
	for _, run := range []*toolRun{stalled, replacement} {
		if run.command.Wait() == nil {
			t.Errorf("%q succeeded although it was aborted:\n%s", run.command.Args[1:], &run.output)
		}
	}
	if cluster := d.loadConfig().Cluster; len(cluster.Nodes) != 3 || cluster.FindNode("london-1") == nil || cluster.GetNextNodeID() != 6 {
		t.Fatalf("the membership is %s", cluster.Encode())
	}
	d.stopNode("ashburn-0", syscall.SIGKILL)
	d.requireKeys("london-1", keys)
}

func TestTwoCopiesKeepReadsLocalWhenANodeDies(t *testing.T) {
	d := startWANDeployment(t, "london")
	keys := d.writeKeys("ashburn-0", 200)
	d.changeUnderLoad(nil, nil, "site", "set-copies", "2")
	d.runUnderLoad("kill a node", func() {
		d.stopNode("london-0", syscall.SIGKILL)
		configuration := d.loadConfig()
		client, err := admin.NewClusterClient(configuration, configuration.Cluster.FindNode("london-1").AdminAddress)
		require.NoError(t, err)
		// A loaded machine may cost the node its leases for a moment, but a missing copy would fail every round.
		waitUntil(t, func() error {
			before, err := client.GetStatus(t.Context())
			require.NoError(t, err)
			d.requireKeys("london-1", keys)
			after, err := client.GetStatus(t.Context())
			require.NoError(t, err)
			if remoteCount := after.RemoteReadCount - before.RemoteReadCount; remoteCount > 0 {
				return fmt.Errorf("%d reads left the site", remoteCount)
			}
			return nil
		})
	}, "london-0")
	d.changeUnderLoad(nil, []string{"london-0"}, "node", "remove", "london-0")
	d.stopNode("ashburn-0", syscall.SIGKILL)
	d.requireKeys("london-1", keys)
}

// The restored node refuses both of its peers, whose IDs are newer than its configuration.
func TestRecoveryFromABackupThatNamesNoCurrentPeer(t *testing.T) {
	t.Parallel()
	d := startWANDeployment(t)
	dataDirectory, backupDirectory := filepath.Join(d.directory, fmt.Sprint("data-", d.processes["london-0"].id)), t.TempDir()
	d.stopNode("london-0", syscall.SIGTERM)
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(dataDirectory)))
	d.startNode("london-0")
	for _, name := range []string{"ashburn-0", "san-jose-0"} {
		d.waitUntilReady()
		d.stopNode(name, syscall.SIGKILL)
		d.changeMembership([]string{name}, "node", "replace", name)
	}
	keys := d.writeKeys("ashburn-0", 20)
	d.stopNode("london-0", syscall.SIGKILL)
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(backupDirectory)))
	d.startNode("london-0")
	d.waitUntilReady()
	d.requireKeys("london-0", keys)
}

func TestAbortNeedsNoNewVoterThatFailedDuringTheSwitch(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, []string{"a", "b", "c"})
	keys := d.writeKeys("a-0", 20)
	d.stopNode("b-0", syscall.SIGTERM) // No vote moves while a voter is down.
	addition := d.startTool("node", "add", "c-1", "--site=c", d.allocateHost())
	d.waitForNewNode("c-1", 3)
	d.startNode("c-1")
	d.waitForLogText(`step="` + string(topology.StepSwitch))
	addition.killProcess(t)
	d.stopNode("c-1", syscall.SIGKILL)
	d.startNode("b-0")
	d.runTool("node", "abort")
	require.Nil(t, d.loadConfig().Cluster.FindNode("c-1"))
	d.requireKeys("c-0", keys)
}
