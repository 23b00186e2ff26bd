//go:build long

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

// TestPartitionBesideStarvedVoters cuts the voter of london off. The clients are at the other sites, except sao-paulo.
func TestPartitionBesideStarvedVoters(t *testing.T) {
	t.Parallel()
	const settlingTime, cutTime, maxWriteLatency = 4 * time.Second, 10 * time.Second, 1500 * time.Millisecond
	network, err := wan.LoadTopology("world8")
	require.NoError(t, err)
	sites := sortVotersFirst(network.Sites)
	for name, stealShares := range map[string]map[string]float64{
		"no steal":     {},
		"one voter":    {"sao-paulo": 0.68},
		"every voter":  {"ashburn": 0.33, "san-jose": 0.28, "sao-paulo": 0.68, "singapore": 0.19},
		"higher steal": {"ashburn": 0.5, "san-jose": 0.5, "sao-paulo": 0.8, "singapore": 0.3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runScript(*firstSeed, getTraceOutput(), getTimingSettings(network), func(s *simulation) {
				s.isHistoryIgnored = true
				s.waitUntilServing()
				var isolated *node
				var origins []*node
				for index, n := range s.nodes {
					n.cpuCosts = cpuCosts{perCall: 20 * time.Microsecond, perKiB: 60 * time.Microsecond}
					if share := stealShares[sites[index].Name]; share > 0 {
						s.stealCPUTime(n, share, 2*settlingTime+cutTime)
					}
					if sites[index].Name == "london" {
						isolated = n
					} else if sites[index].Name != "sao-paulo" {
						origins = append(origins, n)
					}
				}
				writes, reads := startOpenLoad(s, origins, 1000, 2048), startOpenLoad(s, origins, 400, 0)
				s.runFor(settlingTime)
				measureLoads(s, settlingTime, writes, reads)
				require.Zero(t, writes.failureCount, "failed writes before the partition")
				s.cutLinks(cutTime, func(from, to *node, _ transport.Channel) bool { return (from == isolated) != (to == isolated) })
				measureLoads(s, cutTime, writes, reads)
				t.Logf("%s: writes %v, reads %v", name, writes, reads)
				var marker assert.TestingT = t
				if len(stealShares) > 1 {
					require.LessOrEqual(t, writes.maxLatency, 3*time.Second)
					marker = knownissue.ExpectIntermittentFailure(t, "partition-beside-starved-voters")
				}
				assert.Zero(t, writes.failureCount+reads.failureCount)
				assert.LessOrEqual(marker, writes.maxLatency, maxWriteLatency)
			})
			require.Nil(t, result.Violation)
		})
	}
}
