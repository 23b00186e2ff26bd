package workload

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/redis/routing/routingtest"
	"github.com/leasekv/leasekv/internal/testing/stalltest"
)

// startRoutedCluster returns a loaded site with two copies.
func startRoutedCluster(t testing.TB) (*fakeCluster, Options) {
	cluster := startFakeCluster(t, 0, 0)
	nodes := routingtest.StartCluster(t, func(request routingtest.Request) string {
		if request.Arguments[0] == "CLUSTER" {
			return fmt.Sprintf("*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n$9\r\n127.0.0.1\r\n:%d\r\n", request.Node.Listener.Addr().(*net.TCPAddr).Port)
		}
		return cluster.handleCommand(request.Node.Name, request.Arguments)
	}, "a-0", "a-1").Nodes
	cluster.sites = []Site{{Name: "a", Nodes: []Node{{Name: "a-0", ClientAddress: nodes["a-0"].GetAddress()}, {Name: "a-1", ClientAddress: nodes["a-1"].GetAddress()}}}}
	options := cluster.newOptions()
	options.ValueSizes, options.IsRouted, options.ControlShare, options.SkipLoad = CardValues, true, 0.5, true
	require.NoError(t, Load(t.Context(), options))
	return cluster, options
}

func TestOnlyRoutedRunHidesARefusingNode(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		cluster, options := startRoutedCluster(t)
		cluster.setIntercept(func(nodeName string, arguments []string) string {
			if nodeName == "a-0" && arguments[0] == "MGET" {
				return "-CLUSTERDOWN\r\n"
			}
			return ""
		})
		report, err := Run(t.Context(), options)
		require.NoError(t, err)
		require.Zero(t, report.Total.Checks.FailureCount+report.Total.Control.FailureCount)
		require.InEpsilon(t, 400, report.Total.Checks.Count, 0.25)
		require.InEpsilon(t, 200, report.Total.Control.Count, 0.25)
		options.IsRouted = false
		report, err = Run(t.Context(), options)
		require.Error(t, err)
		require.Equal(t, []string{"a"}, report.SitesOverLimit)
	})
}

func TestRoutedRunResendsIncrementsUnderOnce(t *testing.T) {
	t.Parallel()
	cluster, options := startRoutedCluster(t)
	options.IsHotCounter = true
	cluster.setIntercept(func(_ string, arguments []string) string {
		if arguments[0] == "INCRBY" || arguments[0] == "ONCE" && cluster.values[arguments[1]] == "" {
			cluster.executeCommand(cluster.values, arguments)
			return "-UNCERTAIN timeout\r\n"
		}
		return ""
	})
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Zero(t, report.Total.Writes.FailureCount)
}

func TestRoutedRunChecksReplies(t *testing.T) {
	t.Parallel()
	cluster, options := startRoutedCluster(t)
	cluster.setIntercept(func(_ string, arguments []string) string {
		return map[string]string{"SET": "+OK\r\n", "ECHO": "$1\r\nx\r\n"}[arguments[0]]
	})
	report, err := Run(t.Context(), options)
	require.Error(t, err)
	require.Regexp(t, "to ECHO.*stale read or lost write", strings.Join(report.Violations, " "))
}

func TestCheckLimit(t *testing.T) {
	for _, test := range []struct {
		check, control Milliseconds
		expected       bool
	}{
		{5, 0, true}, {5, 2, true}, {5.1, 2, false}, {13, 10, true}, {13.1, 10, false},
		{6, failureLatency, false}, {failureLatency, failureLatency, false},
	} {
		site := SiteReport{Checks: Latency{Count: 1, P99: test.check}, Control: Latency{P99: test.control}}
		site.applyCheckLimit()
		require.Equal(t, test.expected, site.IsWithinLimit, "%+v", test)
	}
	site := SiteReport{Checks: Latency{Count: 1000, P99: 1}, FallbackCount: 11}
	site.applyCheckLimit()
	require.False(t, site.IsWithinLimit)
}

func TestStealShare(t *testing.T) {
	first := status.MachineTimes{MachineCPUSeconds: 100, MachineStealSeconds: 50}
	require.Equal(t, 0.25, getStealShare(status.MachineTimes{MachineCPUSeconds: 108, MachineStealSeconds: 52}, first))
	require.Negative(t, getStealShare(status.MachineTimes{}, status.MachineTimes{}))
}

// listParts divides each site into two parts.
func listParts(options Options) (parts []Options) {
	for _, site := range options.Sites {
		for index := range 2 {
			options.Share = &Share{SiteName: site.Name, PartIndex: index, PartCount: 2}
			parts = append(parts, options)
		}
	}
	return parts
}

func TestMergeParts(t *testing.T) {
	t.Parallel()
	parts := listParts(startFakeCluster(t, 2, 3).newOptions())
	for _, part := range parts {
		require.NoError(t, Load(t.Context(), part))
	}
	results := measureSharesSoon(t, parts)
	report, err := Merge(results, time.Millisecond)
	require.NoError(t, err)
	require.NoError(t, report.Err())
	require.InEpsilon(t, 400, report.Total.Checks.Count, 0.25)
	require.Len(t, report.Nodes, 6)
	require.Greater(t, report.ProbeReads.Count, report.ProbeReads.FailureCount)
	require.Zero(t, report.MissingResultCount)

	report, err = Merge(results[:1], time.Millisecond)
	require.NoError(t, err)
	require.Equal(t, 2, report.MissingResultCount)
	require.Contains(t, report.SitesOverLimit, "site1")
	results[1].PartCount = 3
	_, err = Merge(results, time.Millisecond)
	require.ErrorContains(t, err, "differently")
}
