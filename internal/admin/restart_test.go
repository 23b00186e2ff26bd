package admin

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestHealthCheckIgnoresOnlyTheNodeToStop(t *testing.T) {
	for name, test := range map[string]struct {
		applyFault    func(diagnosedCluster)
		expectedError string
	}{
		"healthy":                     {func(diagnosedCluster) {}, ""},
		"the node itself is down":     {func(c diagnosedCluster) { delete(c, "a-0"); c.cutOff("b-0", "a-0"); c.cutOff("d-0", "a-0") }, ""},
		"slow disk at a non-voter":    {func(c diagnosedCluster) { c["d-0"].DiskProbeMs = 2 * status.SlowSyncMs }, ""},
		"slow disk at a voter":        {func(c diagnosedCluster) { c["b-0"].DiskProbeMs = 2 * status.SlowSyncMs }, "b-0: a sync of the disk"},
		"two other nodes are down":    {func(c diagnosedCluster) { delete(c, "c-0"); delete(c, "d-0") }, "c-0: unreachable (also unhealthy: d-0)"},
		"a non-voter is not ready":    {func(c diagnosedCluster) { c["d-0"].IsReady = false }, "d-0: not ready"},
		"a ready voter is recovering": {func(c diagnosedCluster) { c["b-0"].RecoveringRangeCount = 2 }, "b-0: 2 ranges are recovering"},
		"membership change":           {func(c diagnosedCluster) { c["d-0"].MovingRangeCount = 3 }, "d-0: 3 ranges are in a membership change"},
		"a path to a voter is down":   {func(c diagnosedCluster) { c.cutOff("d-0", "b-0") }, "d-0: cannot reach b-0"},
	} {
		t.Run(name, func(t *testing.T) {
			err := buildDiagnosedReport(t, test.applyFault).CheckHealthy("a-0")
			if test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}

func TestVoterRedundancyNeedsThreeVoters(t *testing.T) {
	report := buildDiagnosedReport(t, func(diagnosedCluster) {})
	require.NoError(t, report.CheckVoterRedundancy("a-0"))
	require.ErrorContains(t, report.CheckVoterRedundancy("e-0"), `"e-0" is not a member`)

	sites := slices.Clone(report.Cluster.Sites)
	sites[2].IsVoter = false
	var err error
	report.Cluster, err = topology.NewCluster(4, 1, sites, report.Cluster.Nodes)
	require.NoError(t, err)
	require.ErrorContains(t, report.CheckVoterRedundancy("a-0"), "voter count is 2")
	require.NoError(t, report.CheckVoterRedundancy("c-0"))
}

func TestNodeVersionCheckNamesBothVersions(t *testing.T) {
	report := buildDiagnosedReport(t, func(c diagnosedCluster) { delete(c, "d-0") })
	require.NoError(t, report.CheckNodeVersion("a-0", "v2"))
	require.EqualError(t, report.CheckNodeVersion("a-0", "v3"), "a-0 runs version v2, expected v3")
	require.Error(t, report.CheckNodeVersion("d-0", "v2"))
}
