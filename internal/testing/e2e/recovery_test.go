package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

// writeLowLatencyTopology returns a file with the sites of world8, and round trips that allow a short lease_period.
func writeLowLatencyTopology(t *testing.T) string {
	var sites []map[string]any
	var roundTrips [][]int
	for index, name := range []string{"ashburn", "san-jose", "sao-paulo", "london", "johannesburg", "singapore", "tokyo", "sydney"} {
		sites = append(sites, map[string]any{"name": name, "region": name, "voter": slices.Contains(world8Voters, name+"-0")})
		roundTrips = append(roundTrips, slices.Repeat([]int{2}, 8))
		roundTrips[index][index] = 0
	}
	content, err := json.Marshal(map[string]any{"sites": sites, "rtt_ms": roundTrips})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "topology.json")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

// The two voters that keep their disks lack the last writes, so only the non-voters have those.
func TestRecoveryAfterAMajorityLosesItsDisks(t *testing.T) {
	c := startRecoveryCluster(t, devcluster.Options{Topology: writeLowLatencyTopology(t), UsesTLS: true, Settings: []string{"lease_period=1s"}})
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
