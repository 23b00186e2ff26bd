package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"leasekv/internal/devcluster"
)

// The two voters that keep their disks lack the last writes, so only the non-voters have those.
func TestRecoveryAfterAMajorityLosesItsDisks(t *testing.T) {
	c := startRecoveryCluster(t, devcluster.Options{UsesTLS: true})
	require.NoError(t, c.PartitionSites(t.Context(), "london", "singapore"))
	c.writeCards("sydney-0", "stolen")
	waitUntil(t, func() error { return c.readKeys("sydney-0", "card:", "stolen") })
	c.applyToNodes(c.eraseDisk, world8Voters[:3]...)
	require.NoError(t, c.HealNetwork(t.Context()))
	c.applyToNodes(c.StartNode, world8Voters[:3]...)
	c.requireBlocked("a majority of the voters has empty or older disks|has writes that the voters lack")
	c.runTool("recover", "--accept-data-loss")
	c.requireRecovered("stolen")
}
