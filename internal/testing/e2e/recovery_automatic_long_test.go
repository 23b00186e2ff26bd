//go:build long

package e2e

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

// These are the voters other than London's.
var laggingVoters, currentVoters = []string{"ashburn-0", "san-jose-0"}, []string{"sao-paulo-0", "singapore-0"}

// reservedPorts has the ports of all parallel clusters. A port that is free may belong to a node that is down.
var reservedPorts = struct {
	sync.Mutex
	basePorts []int
}{}

// reserveBasePort returns a base port whose cluster shares no port with another parallel cluster, until the test ends.
func reserveBasePort(t *testing.T, nodeCount int) (basePort int) {
	isOverlapping := func(other int) bool {
		// Each kind of port begins at a multiple of portStep from the base port.
		const portStep, maxNodeCount = config.StandardClusterClientPortOffset, 16
		distance := max(basePort-other, other-basePort)
		return distance < 3*config.PortSpacing && (distance+maxNodeCount)%portStep < 2*maxNodeCount
	}
	waitUntil(t, func() (err error) {
		reservedPorts.Lock()
		defer reservedPorts.Unlock()
		basePort, err = devcluster.FindFreeBasePort(nodeCount)
		if err != nil || slices.ContainsFunc(reservedPorts.basePorts, isOverlapping) {
			return errors.Join(err, errors.New("found no unreserved base port"))
		}
		reservedPorts.basePorts = append(reservedPorts.basePorts, basePort)
		return nil
	})
	t.Cleanup(func() {
		reservedPorts.Lock()
		defer reservedPorts.Unlock()
		reservedPorts.basePorts = slices.DeleteFunc(reservedPorts.basePorts, func(other int) bool { return other == basePort })
	})
	return basePort
}

func startParallelCluster(t *testing.T, nodesPerSite int) *recoveryCluster {
	t.Parallel()
	return startRecoveryCluster(t, devcluster.Options{NodesPerSite: nodesPerSite, BasePort: reserveBasePort(t, 8*nodesPerSite)})
}

func (c *recoveryCluster) createBackup(ctx context.Context, name string) error {
	directory := c.getNode(name).DataDirectory
	return errors.Join(c.PauseNode(ctx, name), os.CopyFS(directory+".backup", os.DirFS(directory)), c.ResumeNode(ctx, name))
}

// restoreBackup also reboots the node, which then cannot tell that its disk is old.
func (c *recoveryCluster) restoreBackup(ctx context.Context, name string) error {
	directory := c.getNode(name).DataDirectory
	return errors.Join(c.eraseDisk(ctx, name), os.Rename(directory+".backup", directory))
}

// requireNoStaleRead reads the cards at each of names for several lease periods, and accepts refusals.
func (c *recoveryCluster) requireNoStaleRead(expected string, names ...string) {
	c.t.Helper()
	for deadline := time.Now().Add(6 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		for _, name := range names {
			_ = c.readKeys(name, "card:", expected)
		}
	}
}

func TestRecoveryOfAMinorityIsAutomatic(t *testing.T) {
	c := startParallelCluster(t, 1)
	failed := []string{"ashburn-0", "london-0", "tokyo-0"}
	c.applyToNodes(c.createBackup, failed...)
	for _, injectFault := range []func(context.Context, string) error{c.KillNode, c.powerOffNode, c.eraseDisk, c.restoreBackup} {
		c.writeCards("sydney-0", "stolen")
		c.applyToNodes(injectFault, failed...)
		c.applyToNodes(c.StartNode, failed...)
		c.requireRecovered("stolen")
	}
}

// The old voter set of the backup consists of london-1 and four drained nodes, which all answer.
func TestRecoveryFromABackupWithAnOldVoterSet(t *testing.T) {
	c := startParallelCluster(t, 2)
	c.applyToNodes(c.createBackup, "london-1")
	for _, name := range []string{"ashburn-1", "san-jose-1", "sao-paulo-1", "singapore-1"} {
		c.runTool("node", "drain", name)
	}
	c.requireRecovered("active")
	c.applyToNodes(c.KillNode, laggingVoters...)
	c.writeCards("sydney-0", "stolen")
	c.applyToNodes(c.KillNode, currentVoters...)
	c.applyToNodes(c.restoreBackup, "london-1")
	for _, names := range [][]string{{"london-1"}, laggingVoters} {
		c.applyToNodes(c.StartNode, names...)
		c.requireNoStaleRead("stolen", "london-1")
	}
	c.applyToNodes(c.StartNode, currentVoters...)
	c.requireRecovered("stolen")
}

// The first host was not rebooted, so its runtime directory shows its old log as intact.
func TestRecoveryOfAVoterThatReturnsToItsFirstHost(t *testing.T) {
	c := startParallelCluster(t, 1)
	london := c.getNode("london-0")
	directories := []string{london.DataDirectory, london.RuntimeDirectory}
	c.applyToNodes(c.StopNode, london.Name)
	for _, directory := range directories {
		require.NoError(t, os.Rename(directory, directory+".first-host"))
	}
	c.applyToNodes(c.StartNode, london.Name)
	c.requireRecovered("active")
	c.applyToNodes(c.KillNode, laggingVoters...)
	c.writeCards("sydney-0", "stolen")
	c.applyToNodes(c.KillNode, currentVoters...)
	c.applyToNodes(c.eraseDisk, london.Name)
	for _, directory := range directories {
		require.NoError(t, os.Rename(directory+".first-host", directory))
	}
	c.applyToNodes(c.StartNode, slices.Concat(laggingVoters, []string{london.Name})...)
	c.requireNoStaleRead("stolen", london.Name)
	c.applyToNodes(c.StartNode, currentVoters...)
	c.requireRecovered("stolen")
}

func TestRecoveryOfARebootedMajorityIsAutomatic(t *testing.T) {
	c := startParallelCluster(t, 1)
	for _, rebooted := range [][]string{world8Voters[:3], world8Voters, c.listRunningNodes()} {
		c.writeCards("sydney-0", "stolen")
		c.applyToNodes(c.powerOffNode, rebooted...)
		c.applyToNodes(c.StartNode, rebooted...)
		c.requireRecovered("stolen")
	}
	require.Contains(t, c.runTool("recover"), "this command resumed 0")
}

func TestRecoveryOfCopiedVotersWaitsForEveryHolder(t *testing.T) {
	c := startParallelCluster(t, 1)
	c.applyToNodes(c.KillNode, world8Voters...)
	c.applyToNodes(c.KillNode, "sydney-0")
	for _, name := range world8Voters {
		directory := c.getNode(name).DataDirectory
		require.NoError(t, errors.Join(os.Rename(directory, directory+".old"), os.CopyFS(directory, os.DirFS(directory+".old")), os.RemoveAll(c.getNode(name).RuntimeDirectory)))
	}
	c.applyToNodes(c.StartNode, world8Voters...)
	require.ErrorContains(t, c.buildCommand("recover").Run(), "exit status 1") // It first waits for an automatic recovery.
	c.requireClusterDown("london-0")
	c.applyToNodes(c.StartNode, "sydney-0")
	c.requireRecovered("active")
	require.Zero(t, c.getHighestEpoch())
}
