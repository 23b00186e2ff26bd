package e2e

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/advice"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

func TestAdviseMeasuresAClusterWithLeaderSites(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, []string{"a", "b", "c"})
	d.requireRefusal(`"paris", which is not a site`, "config", "set", `leader_sites=["paris"]`)
	d.runTool("config", "set", `leader_sites=["b"]`)
	waitUntil(t, func() error {
		var report admin.Report
		require.NoError(t, json.Unmarshal([]byte(d.runTool("status", "--json")), &report))
		if count := report.Sites[1].LeaderRangeCount; count != 16 {
			return fmt.Errorf("site b leads %d ranges, expected 16", count)
		}
		return nil
	})
	var document struct {
		Options  []advice.Option
		Topology wan.Topology
	}
	require.NoError(t, json.Unmarshal([]byte(d.runTool("advise", "--json")), &document))
	require.Equal(t, []string{"b"}, document.Options[0].LeaderSites)
	require.Len(t, document.Options[0].LatencyBySite, 3)
	require.NoError(t, document.Topology.Validate())
	require.Positive(t, document.Topology.GetRoundTrip("a", "c"))
}
