package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/dev/diskfault"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

func TestHealthChecksFollowTheAbilityToServe(t *testing.T) {
	t.Parallel()
	cluster := startFourSites(t)
	client := connectToNode(t, cluster, "d-0")
	checkReady := func() error {
		return admin.NewClient(cluster.Nodes[3].AdminAddress).Call(t.Context(), http.MethodGet, "/readyz", nil, nil)
	}
	cutFromVoter := func(site string) {
		require.NoError(t, cluster.CutLinks(t.Context(), []wan.Link{{From: site, To: "d"}, {From: "d", To: site}}))
	}
	waitForStatusText(t, cluster, `(?m)^a +a +voter +1/1 +4/4 +[1-4] `)
	cutFromVoter("a")
	waitForStatusText(t, cluster, `Voters that some nodes cannot reach: d-0: cannot reach a-0\.`)
	waitUntil(t, checkReady)
	setValue(t, client, "key", "value")

	cutFromVoter("b")
	waitUntil(t, func() error {
		if reply := client.Ping(t.Context()); !redis.IsClusterDownError(reply.Err()) {
			return fmt.Errorf("%v, expected CLUSTERDOWN", reply)
		}
		return nil
	})
	require.Contains(t, client.ClusterInfo(t.Context()).Val(), "cluster_state:fail")
	require.ErrorContains(t, checkReady(), "cannot reach a-0, b-0")
	waitForStatusText(t, cluster, `Nodes without a majority of the voters: d-0: cannot reach a-0, b-0\.`)

	require.NoError(t, cluster.HealNetwork(t.Context()))
	waitUntil(t, checkReady)
	require.NoError(t, client.Ping(t.Context()).Err())
	require.Contains(t, client.ClusterInfo(t.Context()).Val(), "cluster_state:ok")
}

func TestIdleClusterNamesStalledDiskAndSlowLink(t *testing.T) {
	t.Parallel()
	cluster := startFourSites(t)
	require.NoError(t, cluster.SetDiskFault(t.Context(), "d-0", diskfault.Stalled))
	require.NoError(t, cluster.SlowSite(t.Context(), "d", 600))
	waitForStatusText(t, cluster, `d-0: a sync of the disk takes at least`)
	waitForStatusText(t, cluster, `d-0: the round trip to a-0, b-0, c-0 exceeds the 500 ms that lease_period allows`)
	waitForStatusText(t, cluster, `d-0: the round trip to .* is \d+ ms longer than usual`)
	require.NoError(t, cluster.SetDiskFault(t.Context(), "d-0", diskfault.None))
}
