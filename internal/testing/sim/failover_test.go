package sim

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
)

var (
	timingTopology    = flag.String("topology", "world8", "topology of TestFailoverTime and TestSteadyState")
	failoverSeedCount = flag.Uint64("failover-seed-count", defaultFailoverSeedCount, "number of seeds of TestFailoverTime, from first-seed on")
)

const (
	// With 32 ranges, each pair of a leader and its successor occurs.
	timingRangeCount = 32
	episodesPerSeed  = 3
)

// promisedWriteTime is the lease period plus the clock bound. No write at an untouched site may take longer,
// from its start or from the last fault that began meanwhile.
const promisedWriteTime = 2001 * time.Millisecond

// writeTargets are for one fault, by the number of faulted voter sites. Faults that overlap with each other or with
// a transfer of leadership can add up, so the targets are required of nine episodes in ten.
var writeTargets = [...]time.Duration{1200 * time.Millisecond, 1500 * time.Millisecond, promisedWriteTime}

var failoverFaults = []faultKind{
	{"crash", (*simulation).restartNode},
	{"pause", func(s *simulation, target *node, duration time.Duration) { s.pauseProcess(target.process, duration) }},
	{"partition", cutFromNearestVoters(topology.MaxVoterCount, 1)},
	{"half", cutFromNearestVoters(2, 2)},
	{"most", cutFromNearestVoters(3, 2)},
	{"cut-out", func(s *simulation, target *node, duration time.Duration) {
		s.cutLinks(duration, func(from, _ *node, _ transport.Channel) bool { return from == target })
	}},
	{"cut-in", func(s *simulation, target *node, duration time.Duration) {
		s.cutLinks(duration, func(_, to *node, _ transport.Channel) bool { return to == target })
	}},
	{"slow200", addRoundTrip(200 * time.Millisecond)},
	{"slow800", addRoundTrip(800 * time.Millisecond)},
	{"flap", func(s *simulation, target *node, duration time.Duration) {
		for start := time.Duration(0); start < duration; {
			period := drawElement[time.Duration](s.random, 150, 300, 600, 900) * time.Millisecond
			s.schedule(start, func() { cutFromNearestVoters(topology.MaxVoterCount, 1)(s, target, period) })
			start += 2 * period
		}
	}},
	{"stop", (*simulation).drainNode},
	{"reboot", (*simulation).cutPower},
	{"wipe", func(s *simulation, target *node, duration time.Duration) {
		s.replaceDisk(target, duration, func() disk { return newDisk(target.disk.cluster) })
	}},
	{"rollback", func(s *simulation, target *node, duration time.Duration) {
		backup := target.disk.cloneDisk()
		s.restartNode(target, 100*time.Millisecond)
		s.schedule(duration+2*time.Second, func() { s.replaceDisk(target, 100*time.Millisecond, backup.copyDisk) })
	}},
	{"stalled-disk", func(s *simulation, target *node, duration time.Duration) {
		for queue := range replica.QueueCount {
			target.diskStalledUntil[queue] = s.now + duration
		}
	}},
	{"clock", func(s *simulation, target *node, duration time.Duration) { target.unboundedUntil = s.now + duration }},
}

// cutFromNearestVoters cuts the target off from voterCount voters, and from every nonVoterStride-th other node.
func cutFromNearestVoters(voterCount, nonVoterStride int) func(*simulation, *node, time.Duration) {
	return func(s *simulation, target *node, duration time.Duration) {
		voters := slices.DeleteFunc(slices.Clone(s.nodes[:s.voterSiteCount]), func(n *node) bool { return n == target })
		slices.SortFunc(voters, func(a, b *node) int { return cmp.Compare(s.getLink(target, a).latency, s.getLink(target, b).latency) })
		isCut := func(n *node) bool {
			return slices.Contains(voters[:min(voterCount, len(voters))], n) || int(n.id) > s.voterSiteCount && int(n.id)%nonVoterStride == 0
		}
		s.cutLinks(duration, func(from, to *node, _ transport.Channel) bool {
			return from == target && isCut(to) || to == target && isCut(from)
		})
	}
}

func addRoundTrip(roundTrip time.Duration) func(*simulation, *node, time.Duration) {
	return func(s *simulation, target *node, duration time.Duration) {
		s.addLinkFault(duration, linkFault{delay: roundTrip / 2, isAffected: func(from, to *node, _ transport.Channel) bool {
			return from == target || to == target
		}})
	}
}

// episodeMix selects the faults of an episode.
type episodeMix struct {
	drawVoterCount func(*rand.Rand) int
	// maxStagger bounds the time between the starts of two faults.
	maxStagger time.Duration
}

// runEpisode faults up to two voter sites and two other sites, and returns when the last fault ends.
func (f *timingRun) runEpisode(mix episodeMix, kinds []faultKind) *episode {
	const faultDuration = 3 * time.Second
	voterCount := mix.drawVoterCount(f.random)
	next := &episode{voterCount: voterCount, touched: map[*node]bool{}}
	f.current = next
	end := f.now
	// In some episodes the touched sites form one side of a partition instead.
	isMinority := f.drawChance(0.1)
	minority := faultKind{"minority", func(s *simulation, _ *node, duration time.Duration) {
		s.cutLinks(duration, func(from, to *node, _ transport.Channel) bool { return next.touched[from] != next.touched[to] })
	}}
	addFaults := func(prefix string, nodes []*node, count int) {
		for _, index := range f.random.Perm(len(nodes))[:count] {
			kind, target, fraction := drawElement(f.random, kinds...), nodes[index], f.random.Float64()
			if isMinority {
				kind = minority
			}
			delay, duration := time.Second+f.drawDuration(0, mix.maxStagger), time.Duration(fraction*fraction*2*float64(faultDuration))
			next.touched[target], next.name, end = true, next.name+" "+prefix+"-"+kind.name, max(end, f.now+delay+duration)
			f.schedule(delay, func() {
				f.tracef("fault %q at node %d for %v", kind.name, target.id, duration)
				f.lastFaultAt = f.now
				kind.inject(f.simulation, target, duration)
			})
		}
	}
	addFaults("v", f.nodes[:f.voterSiteCount], voterCount)
	addFaults("n", f.nodes[f.voterSiteCount:], max(f.random.IntN(3), 1-voterCount))
	f.runFor(end - f.now)
	return next
}

func TestFailoverTime(t *testing.T) {
	// A target for nine episodes in ten needs about 60 episodes in each group; with fewer, chance decides.
	seedCount := chooseValue(*failoverSeedCount == defaultFailoverSeedCount, max(*failoverSeedCount, 64), *failoverSeedCount)
	checkFailoverTime(t, seedCount, episodeMix{func(random *rand.Rand) int { return random.IntN(3) }, 1500 * time.Millisecond})
}

// TestFaultDuringElection starts the second voter's fault while the first one's ranges elect their leaders.
func TestFaultDuringElection(t *testing.T) {
	checkFailoverTime(t, *failoverSeedCount, episodeMix{func(*rand.Rand) int { return 2 }, 600 * time.Millisecond})
}

func checkFailoverTime(t *testing.T, seedCount uint64, mix episodeMix) {
	network, err := wan.LoadTopology(*timingTopology)
	if err != nil {
		t.Fatal(err)
	}
	var mutex sync.Mutex
	var episodes [len(writeTargets)][]*episode
	var missCounts [len(writeTargets)]int
	runSeeds(t, seedCount, func(seed uint64) {
		var completed []*episode
		result := runScript(seed, getTraceOutput(), getTimingSettings(network), func(s *simulation) {
			f := startTimingRun(s, 4*time.Millisecond)
			f.runFor(5 * f.leasePeriod)
			for range episodesPerSeed {
				completed = append(completed, f.runEpisode(mix, failoverFaults))
				f.runFor(answerTimeout)
				f.waitUntilServing()
				f.runFor(f.drawDuration(answerTimeout, 5*f.leasePeriod)) // The leaderships may not have spread out again.
			}
			f.runFor(answerTimeout)
		})
		mutex.Lock()
		defer mutex.Unlock()
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
		for _, e := range completed {
			e.releaseNodes()
			episodes[e.voterCount] = append(episodes[e.voterCount], e)
			description := fmt.Sprintf("seed %d,%s: %d failed writes and one of %v (%s)",
				seed, e.name, e.failureCount, e.slowestWrite.Truncate(time.Millisecond), e.slowestDetail)
			if e.unleasedTime > 0 {
				t.Errorf("seed %d,%s: untouched nodes lack a lease for %v (first %s), expected never", seed, e.name, e.unleasedTime, e.firstUnleasedDetail)
			}
			if e.longestStall > promisedWriteTime || e.failureCount > 0 {
				t.Errorf("%s, expected none above %v", description, promisedWriteTime)
			} else if e.slowestWrite > writeTargets[e.voterCount] {
				missCounts[e.voterCount]++
				t.Log(description)
			}
		}
	})
	for voterCount, group := range episodes {
		if 10*missCounts[voterCount] > len(group) {
			t.Errorf("%d of %d episodes exceed %v, expected at most a tenth", missCounts[voterCount], len(group), writeTargets[voterCount])
		}
		t.Logf("%d voter sites, %d episodes: slowest write %s; blocked reads %s", voterCount, len(group),
			describeQuantiles(group, func(e *episode) time.Duration { return e.slowestWrite }),
			describeQuantiles(group, func(e *episode) time.Duration { return e.blockedTime }))
	}
}

func describeQuantiles(episodes []*episode, getValue func(*episode) time.Duration) string {
	values := []time.Duration{0}
	for _, e := range episodes {
		values = append(values, getValue(e))
	}
	slices.Sort(values)
	last := len(values) - 1
	return fmt.Sprintf("median %d ms, p90 %d ms, maximum %d ms",
		values[(last+1)/2].Milliseconds(), values[last*9/10].Milliseconds(), values[last].Milliseconds())
}
