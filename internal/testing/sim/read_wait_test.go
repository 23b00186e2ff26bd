//go:build long

package sim

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/wan"
)

// TestReadsThroughOneFault bounds the wait of reads of keys that are written all the time, at the sites that a
// fault does not touch, and the time until writes are as fast as before.
func TestReadsThroughOneFault(t *testing.T) {
	network, err := wan.LoadTopology("world40")
	require.NoError(t, err)
	maxWaits := [...]time.Duration{60 * time.Millisecond, 150 * time.Millisecond}
	var mutex sync.Mutex
	var episodes [len(maxWaits)][]*episode
	runSeeds(t, min(*failoverSeedCount, 12), func(seed uint64) {
		result := runScript(seed, getTraceOutput(), getTimingSettings(network), func(s *simulation) {
			f := startTimingRun(s, 2*time.Millisecond)
			f.runFor(4 * f.leasePeriod)
			usualLatency := f.measureMedianWrite()
			kind, voterCount := failoverFaults[seed/2%3], int(seed%2)
			target := drawElement(f.random, chooseValue(voterCount == 1, f.nodes[:f.voterSiteCount], f.nodes[f.voterSiteCount:])...)
			measured := &episode{touched: map[*node]bool{target: true}}
			f.current = measured
			f.tracef("fault %q at node %d", kind.name, target.id)
			kind.inject(s, target, 2*time.Second)
			if voterCount == 1 && seed > 6 {
				target.messagesLostUntil = s.now
			}
			f.runFor(4 * time.Second)
			if latency := f.measureMedianWrite(); voterCount == 0 && latency > usualLatency*11/10 {
				t.Errorf("seed %d: the median write takes %v two seconds after the fault, and took %v before it", seed, latency, usualLatency)
			}
			f.current = measured
			f.runFor(4 * f.leasePeriod) // The leaderships return.
			if measured.slowestRead > maxWaits[voterCount] {
				t.Errorf("seed %d, %s of node %d: a read has waited %v, expected at most %v", seed, kind.name, target.id, measured.slowestRead, maxWaits[voterCount])
			}
			measured.releaseNodes()
			mutex.Lock()
			defer mutex.Unlock()
			episodes[voterCount] = append(episodes[voterCount], measured)
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	})
	for voterCount, group := range episodes {
		t.Logf("%d voters: slowest read %s; slowest write %s", voterCount,
			describeQuantiles(group, func(e *episode) time.Duration { return e.slowestRead }),
			describeQuantiles(group, func(e *episode) time.Duration { return e.slowestWrite }))
	}
}

func (f *timingRun) measureMedianWrite() time.Duration {
	measured := &episode{touched: f.current.touched}
	f.current = measured
	f.runFor(1500 * time.Millisecond)
	slices.Sort(measured.writeLatencies)
	return measured.writeLatencies[len(measured.writeLatencies)/2]
}

// The second outage starts in the interval in which an outage of another voter would stop the postponements.
func TestReadsThroughASecondOutageOfOneVoter(t *testing.T) {
	network, err := wan.LoadTopology("world8")
	require.NoError(t, err)
	runSeeds(t, 5, func(seed uint64) {
		result := runScript(seed, getTraceOutput(), getTimingSettings(network), func(s *simulation) {
			f := startTimingRun(s, 2*time.Millisecond)
			f.runFor(4 * f.leasePeriod)
			target := f.nodes[int(seed)%f.voterSiteCount]
			f.current = &episode{touched: map[*node]bool{target: true}}
			for _, durations := range [][2]time.Duration{{500 * time.Millisecond, 900 * time.Millisecond}, {2 * time.Second, 4 * time.Second}} {
				f.lastFaultAt = f.now
				f.isolateNode(target.id)
				f.runFor(durations[0])
				f.healLinks()
				f.runFor(durations[1])
			}
			if e := f.current; e.slowestRead > 150*time.Millisecond || e.longestStall > f.leasePeriod || e.failureCount > 0 {
				t.Errorf("seed %d: a read has waited %v and a write %v, and %d writes have failed; expected at most 150ms, %v and 0",
					seed, e.slowestRead, e.longestStall, e.failureCount, f.leasePeriod)
			}
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	})
}
