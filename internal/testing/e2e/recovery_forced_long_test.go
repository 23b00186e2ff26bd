//go:build long

package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
)

func TestRecoveryOfARebootedMajorityWithoutSomeNodes(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		missingNodes []string
		cause        string
		flags        []string
	}{
		"two voters":          {world8Voters[:2], "does not answer, and too few other voters", []string{"--assume-no-restore"}},
		"two non-voter sites": {[]string{"tokyo-0", "johannesburg-0"}, "at most half of the non-voter sites answer", []string{"--absent=tokyo,johannesburg"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startParallelCluster(t, 1)
			c.writeCards("sydney-0", "stolen")
			c.applyToNodes(c.powerOffNode, slices.Concat(world8Voters, test.missingNodes)...)
			for _, voter := range world8Voters {
				if !slices.Contains(test.missingNodes, voter) {
					c.applyToNodes(c.StartNode, voter)
				}
			}
			c.requireBlocked(test.cause)
			require.Contains(t, c.runTool(append([]string{"recover", "--if-lossless"}, test.flags...)...), "8 ranges lose no acknowledged write")
			c.requireRecovered("stolen")
			c.writeCards("sydney-0", "replaced")
			c.applyToNodes(c.StartNode, test.missingNodes...)
			c.requireRecovered("replaced")
		})
	}
}

func TestFourRebootedVotersNeedNoOperator(t *testing.T) {
	c := startParallelCluster(t, 1)
	c.writeCards("sydney-0", "stolen")
	c.applyToNodes(c.powerOffNode, world8Voters...)
	c.applyToNodes(c.StartNode, slices.DeleteFunc(slices.Clone(world8Voters), func(name string) bool { return name == "singapore-0" })...)
	c.requireRecovered("stolen")
	c.writeCards("sydney-0", "replaced")
	c.applyToNodes(c.StartNode, "singapore-0")
	c.requireRecovered("replaced")
}

func TestRecoveryAfterAllVotersLoseTheirDisks(t *testing.T) {
	c := startParallelCluster(t, 1)
	c.requireKeys("card:", "active")
	c.applyToNodes(c.eraseDisk, world8Voters...)
	c.applyToNodes(c.StartNode, world8Voters...)
	c.requireBlocked("no voter that answers has a current copy")
	c.runTool("recover", "--accept-data-loss")
	c.requireRecovered("active")
}

func TestRecoveryAfterAllVotersAreRestored(t *testing.T) {
	c := startParallelCluster(t, 1)
	c.applyToNodes(c.createBackup, world8Voters...)
	c.writeCards("sydney-0", "stolen")
	c.requireKeys("card:", "stolen")
	c.applyToNodes(c.restoreBackup, world8Voters...)
	c.applyToNodes(c.StartNode, world8Voters...)
	c.requireBlocked("has writes that the voters lack")
	c.runTool("recover", "--accept-data-loss")
	c.requireRecovered("stolen")
}

// The test runs the coordinator itself, since a signal cannot be timed to precede ResumeRanges.
func TestRecoveryIsRepeatedAfterAnInterruption(t *testing.T) {
	c := startParallelCluster(t, 1)
	c.applyToNodes(c.powerOffNode, world8Voters...)
	c.applyToNodes(c.StartNode, world8Voters[:3]...)
	waitForStatusText(t, c.Cluster, "does not answer, and too few other voters")
	configuration, err := config.Load(c.GetConfigPath())
	require.NoError(t, err)
	client := c.newRecoveryClient()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	client.Context = ctx
	coordinator := forcedrecovery.Coordinator{
		Nodes: client, Cluster: configuration.Cluster, LeasePeriod: configuration.LeasePeriod, Mode: forcedrecovery.AcceptDataLoss, DrawNonce: rand.Uint64,
		ReportProgress: func(forcedrecovery.Progress) {}, ReportPlans: func([]forcedrecovery.Plan) { interrupt() },
	}
	_, err = coordinator.Run()
	require.ErrorIs(t, err, context.Canceled)

	// Without durable fences, the ranges would recover automatically once all voters run.
	c.applyToNodes(c.KillNode, world8Voters...)
	c.applyToNodes(c.StartNode, world8Voters...)
	c.requireBlocked("leasekv recover has stopped the voters and has not finished")
	c.runTool("recover", "--accept-data-loss")
	c.requireRecovered("active")
}

func TestRecoveryWithoutDestroyedVoters(t *testing.T) {
	t.Parallel()
	t.Run("all voter sites", func(t *testing.T) {
		c := startParallelCluster(t, 2)
		c.requireKeys("card:", "active")
		c.applyToNodes(c.eraseDisk, world8Voters...)
		c.applyToNodes(c.eraseDisk, "ashburn-1", "san-jose-1", "sao-paulo-1", "london-1", "singapore-1")
		const destroyedFlag = "--destroyed=ashburn,san-jose,sao-paulo,london,singapore"
		c.requireBlocked("(?s)ashburn-0.*: unreachable.*leasekv recover", destroyedFlag)
		c.recoverWithoutVoterMajority(destroyedFlag)
		c.requireRecovered("active")
		c.writeCards("sydney-0", "stolen")
		c.runTool("node", "drain", "tokyo-1")
		c.requireRecovered("stolen")
	})
	t.Run("one node of three voter sites", func(t *testing.T) {
		c := startParallelCluster(t, 2)
		c.requireKeys("card:", "active")
		c.applyToNodes(c.eraseDisk, world8Voters[:3]...)
		waitUntil(t, func() error { // Only the ranges of the three nodes fail.
			err := c.readKeys("sydney-0", "card:", "active")
			if !redis.IsClusterDownError(err) {
				return errors.Join(err, errors.New("expected CLUSTERDOWN"))
			}
			return nil
		})
		output, err := c.buildCommand("recover", "--accept-data-loss").CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "too few of their voters or copies answer")
		require.Zero(t, c.getHighestEpoch())
		waitForStatusText(t, c.Cluster, "ashburn-0.*: unreachable")
		c.recoverWithoutVoterMajority("--destroyed=ashburn-0,san-jose-0,sao-paulo-0")
		c.requireRecovered("active")
		c.writeCards("sydney-0", "stolen")
		c.runTool("site", "move-voter", "ashburn", "tokyo")
		c.requireRecovered("stolen")
	})
}

// recoverWithoutVoterMajority requires that destroyedFlag changes nothing, until --assume-powered-off accompanies it.
func (c *recoveryCluster) recoverWithoutVoterMajority(destroyedFlag string) {
	c.t.Helper()
	readState := func() string {
		content, err := os.ReadFile(c.GetConfigPath())
		require.NoError(c.t, err)
		client := c.newRecoveryClient()
		require.NoError(c.t, client.FetchNewestCluster())
		return fmt.Sprintf("epoch %d\n%s\n%s", c.getHighestEpoch(), client.Cluster.Encode(), content)
	}
	stateBefore := readState()
	output, err := c.buildCommand("recover", "--accept-data-loss", destroyedFlag).CombinedOutput()
	require.Error(c.t, err, "%s", output)
	require.Regexp(c.t, "nothing was changed: .* may be a majority of the voters.*--assume-powered-off", string(output))
	require.Equal(c.t, stateBefore, readState())
	c.runTool("recover", "--accept-data-loss", "--assume-powered-off", destroyedFlag)
}

func TestRecoveryWithoutDestroyedVotersOfAKeyspace(t *testing.T) {
	c := startParallelCluster(t, 1)
	c.runTool("keyspace", "create", "pacific=card:ap:@sydney,tokyo,johannesburg")
	c.writeKeys("sydney-0", "card:ap:", "frozen")
	c.requireRecovered("active")
	c.applyToNodes(c.eraseDisk, "tokyo-0", "johannesburg-0")
	waitForStatusText(t, c.Cluster, "tokyo-0.*: unreachable")
	c.recoverWithoutVoterMajority("--destroyed=tokyo,johannesburg")
	waitUntil(t, func() error { return c.readKeys("sydney-0", "card:ap:", "frozen") })
}

// Only sydney-0 can prove that the voters were restored, and it is down while they begin another history.
func TestRecoveryFromConflictingHistories(t *testing.T) {
	c := startParallelCluster(t, 1)
	laggingNonVoters := []string{"tokyo-0", "johannesburg-0"}
	c.applyToNodes(c.StopNode, laggingNonVoters...)
	c.applyToNodes(c.createBackup, world8Voters...)
	c.writeCards("sydney-0", "lost")
	c.requireKeys("card:", "lost")
	c.applyToNodes(c.StopNode, "sydney-0")
	c.applyToNodes(c.restoreBackup, world8Voters...)
	for _, name := range world8Voters { // Without their stamps the copies look original, as snapshots of the disks do.
		for _, fileName := range []string{"origin", "stamps"} {
			require.NoError(t, os.RemoveAll(filepath.Join(c.getNode(name).DataDirectory, "log", fileName)))
		}
	}
	c.applyToNodes(c.StartNode, slices.Concat(world8Voters, laggingNonVoters)...)
	c.requireRecovered("active")
	c.writeCards("london-0", "stolen") // The second history is now the longer one.

	c.applyToNodes(c.StartNode, "sydney-0")
	c.requireNoStaleRead("stolen", "sydney-0")
	c.requireBlocked("node sydney-0 has writes that the voters have lost and replaced")
	c.runTool("recover", "--accept-data-loss")
	c.requireRecovered("stolen")
}
