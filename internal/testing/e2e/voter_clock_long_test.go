//go:build long

package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

func (c *recoveryCluster) setClockOffsets(offset time.Duration, names ...string) {
	c.applyToNodes(func(ctx context.Context, name string) error {
		return c.SetClockOffset(ctx, name, float64(offset.Milliseconds()))
	}, names...)
}

func (c *recoveryCluster) requireCommandError(expected string, arguments ...string) {
	c.t.Helper()
	output, err := c.buildCommand(arguments...).CombinedOutput()
	require.Error(c.t, err, "%s", output)
	require.Regexp(c.t, expected, string(output))
}

func TestRecoveryGivesNoVoteToAWrongClock(t *testing.T) {
	t.Parallel()
	c := &recoveryCluster{startRegions(t, devcluster.Options{}), t}
	c.setClockOffsets(time.Hour, "mumbai-0", "chennai-0")
	c.applyToNodes(c.KillNode, "london-0", "paris-0")
	c.requireCommandError("nothing was changed: node .* would become a voter", "recover", "--accept-data-loss", "--assume-powered-off", "--destroyed=london,paris")
	c.setClockOffsets(0, "chennai-0")
	require.Regexp(t, `the voter sites are rome, chennai, delhi\.|the voter sites are chennai, delhi, rome\.`,
		c.runTool("recover", "--accept-data-loss", "--assume-powered-off", "--destroyed=london,paris"))
}

func TestNewKeyspaceGivesNoVoteToAWrongClock(t *testing.T) {
	t.Parallel()
	c := &recoveryCluster{startRegions(t, devcluster.Options{}), t}
	c.setClockOffsets(time.Hour, "mumbai-0")
	waitUntil(t, func() error {
		state, err := c.GetNodeStatus(t.Context(), c.getNode("mumbai-0"))
		if err == nil && state.MaxClockOffsetMs < 60_000 {
			return fmt.Errorf("max_clock_offset_ms is %v, expected an hour", state.MaxClockOffsetMs)
		}
		return err
	})
	c.requireCommandError("node mumbai-0 cannot become a voter", "keyspace", "create", "cards=card:@mumbai,chennai,delhi")
	c.writeCards("delhi-0", "frozen") // The prefix is not reserved.
}
