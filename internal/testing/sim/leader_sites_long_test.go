//go:build long

package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/wan"
)

// TestFaultsWithLeaderSites holds world40 with two leader sites to the limits that apply without any.
func TestFaultsWithLeaderSites(t *testing.T) {
	network, err := wan.LoadTopology("world40")
	require.NoError(t, err)
	sites := sortVotersFirst(network.Sites)
	chosen := getTimingSettings(network)
	chosen.leaderSites = getSimulatedSiteNames(sites, []string{"london", "singapore"})
	for index, limits := range []struct {
		failedSites       string
		maxRead, maxWrite time.Duration
	}{
		{"sydney", 60 * time.Millisecond, writeTargets[0]},
		{"london", 150 * time.Millisecond, writeTargets[1]},
		{"singapore", 150 * time.Millisecond, writeTargets[1]},
		{"london singapore", promisedWriteTime, promisedWriteTime},
	} {
		t.Run(limits.failedSites, func(t *testing.T) {
			t.Parallel()
			seed := *firstSeed + uint64(index)
			kind, measured := failoverFaults[seed%3], &episode{touched: map[*node]bool{}}
			require.Nil(t, runScript(seed, getTraceOutput(), chosen, func(s *simulation) {
				run := startTimingRun(s, 4*time.Millisecond)
				run.runFor(3 * run.leasePeriod)
				run.current, run.lastFaultAt, run.writeInterval = measured, s.now, 2*time.Millisecond
				for siteIndex, site := range sites {
					if strings.Contains(limits.failedSites, site.Name) {
						measured.touched[s.nodes[siteIndex]] = true
						kind.inject(s, s.nodes[siteIndex], 2*time.Second)
					}
				}
				run.runFor(4 * time.Second)
				run.writeInterval = 4 * time.Millisecond
				run.runFor(4 * run.leasePeriod) // The leaderships return.
			}).Violation)
			t.Logf("%s: slowest read %v, write %v", kind.name, measured.slowestRead, measured.slowestWrite)
			assert.LessOrEqual(t, measured.slowestRead, limits.maxRead)
			assert.LessOrEqual(t, measured.slowestWrite, limits.maxWrite)
			assert.Zero(t, measured.failureCount+measured.failedReadCount)
			assert.Zero(t, measured.unleasedTime)
		})
	}
}
