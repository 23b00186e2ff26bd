//go:build long

package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

var (
	regionLossDelay     = flag.Duration("standby-delay", 15*time.Second, "standby_delay of TestThirdVoterFailsAfterLossOfRegion")
	regionLossSeedCount = flag.Uint64("region-loss-seed-count", 1, "number of seeds of TestThirdVoterFailsAfterLossOfRegion")
)

// The region with two of the five voter sites of world40 stays down, and a third voter site fails after twice standby_delay.
func TestThirdVoterFailsAfterLossOfRegion(t *testing.T) {
	t.Parallel()
	network, err := wan.LoadTopology("world40")
	require.NoError(t, err)
	chosen, sites, standbys := getTimingSettings(network), sortVotersFirst(network.Sites), topology.SelectStandbySites(network.Sites, nil)
	chosen.addStandbys(0, *regionLossDelay)
	var lostRegion string
	for index, site := range sites {
		if slices.Contains(standbys, site.Name) {
			chosen.standbyIndexes = append(chosen.standbyIndexes, index)
		}
		if site.IsVoter && slices.ContainsFunc(sites[:index], func(other topology.Site) bool { return other.Region == site.Region }) {
			lostRegion = site.Region
		}
	}
	runSeeds(t, *regionLossSeedCount, func(seed uint64) {
		result := runScript(seed, getTraceOutput(), chosen, func(s *simulation) {
			f, down := startTimingRun(s, 20*time.Millisecond), map[*node]bool{}
			runPhase := func(name string, duration, writeLimit time.Duration) {
				f.current = &episode{touched: down}
				f.runFor(duration)
				t.Logf("seed %d, %s: slowest write %v, slowest read %v", seed, name, f.current.slowestWrite.Truncate(time.Millisecond), f.current.slowestRead.Truncate(time.Millisecond))
				assert.LessOrEqual(t, f.current.slowestWrite, writeLimit, "seed %d, %s: %s", seed, name, f.current.slowestDetail)
				assert.Zero(t, f.current.failureCount+f.current.failedReadCount, "seed %d, %s", seed, name)
				assert.Zero(t, f.current.unleasedTime, "seed %d, %s: %s", seed, name, f.current.firstUnleasedDetail)
			}
			f.runFor(5 * s.leasePeriod)
			for _, n := range s.selectNodes(func(n *node) bool { return sites[n.id-1].Region == lostRegion }) {
				down[n] = true
				s.crashNode(n)
			}
			runPhase("loss of the region", answerTimeout, writeTargets[2])
			runPhase("replacements", 2*s.standbyDelay-answerTimeout+10*time.Second, writeTargets[0])
			s.requireMoveCount(2)
			third := s.getNode(drawElement(s.random, s.cluster.GetVoters(0)[:3]...))
			down[third] = true
			s.crashNode(third)
			runPhase("loss of "+sites[third.id-1].Name, 2*answerTimeout, writeTargets[1])
			for _, n := range s.nodes {
				s.startNode(n)
			}
			runPhase("returns", s.standbyDelay+min(s.standbyDelay, time.Minute), writeTargets[1])
			s.waitForVoters(1, 2, 3, 4, 5)
		})
		assert.Nil(t, result.Violation, "seed %d", seed)
	})
}
