package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

const recoveryKeyCount = 100

var world8Voters = []string{"ashburn-0", "san-jose-0", "sao-paulo-0", "london-0", "singapore-0"}

// recoveryCluster has the sites of world8, and two sets of recoveryKeyCount keys. The keys "old:N" are written once, before
// any fault or backup. The keys "card:N" begin as "active", and writeCards overwrites them.
type recoveryCluster struct {
	*devcluster.Cluster
	t *testing.T
}

func startRecoveryCluster(t *testing.T, options devcluster.Options) *recoveryCluster {
	options.RangeCount = 8
	c := &recoveryCluster{startCluster(t, options), t}
	c.writeKeys("london-0", "old:", "unchanged")
	c.writeCards("london-0", "active")
	return c
}

// applyToNodes calls action, such as KillNode, for each of names.
func (c *recoveryCluster) applyToNodes(action func(context.Context, string) error, names ...string) {
	c.t.Helper()
	for _, name := range names {
		require.NoError(c.t, action(c.t.Context(), name), name)
	}
}

func (c *recoveryCluster) getNode(name string) *devcluster.Node {
	node, err := c.FindNode(name)
	require.NoError(c.t, err)
	return node
}

// powerOffNode kills a node and empties its runtime directory, as a reboot does.
func (c *recoveryCluster) powerOffNode(ctx context.Context, name string) error {
	return errors.Join(c.KillNode(ctx, name), os.RemoveAll(c.getNode(name).RuntimeDirectory))
}

func (c *recoveryCluster) eraseDisk(ctx context.Context, name string) error {
	return errors.Join(c.powerOffNode(ctx, name), os.RemoveAll(c.getNode(name).DataDirectory))
}

// runPipeline sends the command with each key of prefix, followed by arguments, and resends none.
func (c *recoveryCluster) runPipeline(name, command, prefix string, arguments ...any) ([]redis.Cmder, error) {
	access, err := c.LoadClientAccess(security.ApplicationUserName)
	require.NoError(c.t, err)
	client := redis.NewClient(&redis.Options{
		Addr: c.getNode(name).ClientAddress, MaxRetries: -1, ClientName: "no-resends", ReadTimeout: 10 * time.Second,
		TLSConfig: access.TLSConfig, Username: access.UserName, Password: access.Password,
	})
	defer client.Close()
	return client.Pipelined(c.t.Context(), func(pipeline redis.Pipeliner) error {
		for index := range recoveryKeyCount {
			pipeline.Do(c.t.Context(), append([]any{command, fmt.Sprint(prefix, index)}, arguments...)...)
		}
		return nil
	})
}

func (c *recoveryCluster) writeKeys(name, prefix, value string) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		_, err := c.runPipeline(name, "SET", prefix, value)
		return err
	})
}

func (c *recoveryCluster) writeCards(name, value string) {
	c.t.Helper()
	c.writeKeys(name, "card:", value)
}

// readKeys fails the test on any reply other than expected or an error, and returns the first error.
func (c *recoveryCluster) readKeys(name, prefix, expected string) error {
	c.t.Helper()
	replies, err := c.runPipeline(name, "GET", prefix)
	for _, reply := range replies {
		if value := reply.(*redis.Cmd).Val(); value != nil || errors.Is(reply.Err(), redis.Nil) {
			require.Equal(c.t, expected, value, "%v at %s", reply.Args(), name)
		}
	}
	return err
}

func (c *recoveryCluster) listRunningNodes() (names []string) {
	for _, node := range c.Nodes {
		if c.IsRunning(&node) {
			names = append(names, node.Name)
		}
	}
	return names
}

// requireKeys reads the keys of prefix at every running node.
func (c *recoveryCluster) requireKeys(prefix, expected string) {
	c.t.Helper()
	for _, name := range c.listRunningNodes() {
		waitUntil(c.t, func() error { return c.readKeys(name, prefix, expected) })
	}
}

// requireRecovered checks that every running node has the old keys and expectedCard, reads new writes, and becomes ready.
func (c *recoveryCluster) requireRecovered(expectedCard string) {
	c.t.Helper()
	c.requireKeys("card:", expectedCard)
	c.requireKeys("old:", "unchanged")
	names := c.listRunningNodes()
	for _, writer := range []string{names[0], names[len(names)-1]} {
		c.writeCards(writer, "written at "+writer)
		c.requireKeys("card:", "written at "+writer)
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	require.NoError(c.t, c.WaitUntilReady(ctx, names...))
}

func (c *recoveryCluster) buildCommand(arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Minute)
	c.t.Cleanup(cancel)
	return exec.CommandContext(ctx, executable, append(arguments, "--config", c.GetConfigPath())...)
}

func (c *recoveryCluster) runTool(arguments ...string) string {
	c.t.Helper()
	output, err := c.buildCommand(arguments...).CombinedOutput()
	c.t.Logf("%q:\n%s", arguments, output)
	require.NoError(c.t, err)
	return string(output)
}

func (c *recoveryCluster) newRecoveryClient() *admin.RecoveryClient {
	configuration, err := config.Load(c.GetConfigPath())
	require.NoError(c.t, err)
	return &admin.RecoveryClient{
		Context: c.t.Context(), Connector: admin.NewToolConnector(configuration), Cluster: configuration.Cluster, Timeout: 10 * time.Second,
	}
}

// getHighestEpoch returns the highest epoch that a running node has begun or has a fence for.
func (c *recoveryCluster) getHighestEpoch() (epoch lineage.Epoch) {
	copiesByNode := c.newRecoveryClient().ListCopies()
	require.Len(c.t, copiesByNode, len(c.listRunningNodes()))
	for _, copies := range copiesByNode {
		for _, next := range copies {
			epoch = max(epoch, next.Epoch, next.MinEpoch)
		}
	}
	return epoch
}

// requireClusterDown checks that the node refuses a read and a write of every card.
func (c *recoveryCluster) requireClusterDown(name string) {
	c.t.Helper()
	waitUntil(c.t, func() error { // The leases from before the fault expire first.
		replies, _ := c.runPipeline(name, "GET", "card:")
		return checkClusterDown(replies)
	})
	waitUntil(c.t, func() error { // A write that is forwarded to a stalled node gets UNCERTAIN.
		replies, _ := c.runPipeline(name, "SET", "card:", "refused")
		for _, reply := range replies {
			require.Regexp(c.t, `^(CLUSTERDOWN|TRYAGAIN|UNCERTAIN)`, fmt.Sprint(reply.Err()), "%v at %s", reply, name)
		}
		return checkClusterDown(replies)
	})
}

func checkClusterDown(replies []redis.Cmder) error {
	for _, reply := range replies {
		if !redis.IsClusterDownError(reply.Err()) && !redis.HasErrorPrefix(reply.Err(), "CLUSTERDOWN_PIPELINED ") {
			return fmt.Errorf("%v, expected CLUSTERDOWN", reply)
		}
	}
	return nil
}

// requireBlocked checks that status matches causePattern, that every running node refuses commands, and that recover
// with recoverArguments and without --accept-data-loss fails and changes nothing.
func (c *recoveryCluster) requireBlocked(causePattern string, recoverArguments ...string) {
	c.t.Helper()
	waitForStatusText(c.t, c.Cluster, causePattern)
	readState := func() string {
		content, err := os.ReadFile(c.GetConfigPath())
		require.NoError(c.t, err)
		return fmt.Sprintf("epoch %d\n%s", c.getHighestEpoch(), content)
	}
	stateBefore := readState()
	output, err := c.buildCommand(append([]string{"recover"}, recoverArguments...)...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "8 of 8 ranges are blocked, and nothing was changed") {
		c.t.Fatalf("recover without --accept-data-loss ended with %v:\n%s", err, output)
	}
	require.Equal(c.t, stateBefore, readState())
	for _, name := range c.listRunningNodes() {
		c.requireClusterDown(name)
	}
}
