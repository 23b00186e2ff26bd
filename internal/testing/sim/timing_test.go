package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// episode is a set of overlapping faults that leave a majority, and what clients at the other sites measured.
type episode struct {
	name           string
	voterCount     int
	touched        map[*node]bool
	slowestWrite   time.Duration
	slowestDetail  string
	longestStall   time.Duration // As slowestWrite, from the last fault on.
	failureCount   int
	writeLatencies []time.Duration
	// blockedTime is for how long reads of a key that is written all the time waited for more than 10 ms.
	blockedTime     time.Duration
	slowestRead     time.Duration
	readsPerNode    float64
	failedReadCount int
	lateReadOrigins []*node // Of each read that waited for more than 10 ms.
	// unleasedTime is for how long keys without writes could not be read locally, summed over the untouched nodes.
	unleasedTime        time.Duration
	firstUnleasedDetail string
}

// releaseNodes lets an episode outlive its run without retaining the whole simulation.
func (e *episode) releaseNodes() { e.touched, e.lateReadOrigins = nil, nil }

// timingRun measures write latency through faults, with the round trips of a real topology and default settings.
// The simulator charges nothing for CPU, so the figures are those of the protocol alone.
type timingRun struct {
	*simulation
	rangeKeys     [][]byte
	writeInterval time.Duration
	current       *episode
	lastFaultAt   time.Duration
}

// sortVotersFirst returns sites in the order of the simulated nodes.
func sortVotersFirst(sites []topology.Site) []topology.Site {
	return slices.SortedStableFunc(slices.Values(sites), func(a, b topology.Site) int { return strings.Compare(fmt.Sprint(b.IsVoter), fmt.Sprint(a.IsVoter)) })
}

func getTimingSettings(network *wan.Topology) settings {
	return getTimingSettingsWithVoters(network, 5)
}

func getTimingSettingsWithVoters(network *wan.Topology, voterCount int) settings {
	sites := sortVotersFirst(network.Sites)
	chosen := getScenarioSettings(voterCount, len(sites)-voterCount)
	chosen.rangeCount, chosen.visibility.Mode, chosen.checkpointInterval = timingRangeCount, replica.ScheduleAll, 2*time.Second
	chosen.clockBound, chosen.diskLatency, chosen.jitter = time.Millisecond, 2*time.Millisecond, time.Millisecond
	chosen.leaderSites = getSimulatedSiteNames(sites, strings.Split(*timingLeaderSites, ","))
	chosen.getLatency = func(from, to int) time.Duration { return network.GetRoundTrip(sites[from].Name, sites[to].Name) / 2 }
	return chosen
}

func startTimingRun(s *simulation, writeInterval time.Duration) *timingRun {
	f := &timingRun{simulation: s, writeInterval: writeInterval, current: &episode{}}
	s.isHistoryIgnored = true
	f.createKeys()
	f.waitUntilServing()
	f.sendCommands()
	return f
}

func (f *timingRun) createKeys() {
	f.rangeKeys = make([][]byte, f.rangeCount)
	for number := 0; slices.ContainsFunc(f.rangeKeys, func(key []byte) bool { return key == nil }); number++ {
		key := fmt.Appendf(nil, "key-%d", number)
		f.rangeKeys[topology.HashSlot(key).GetRange(f.rangeCount)] = key
	}
}

// probeLeases reads a key without writes at every untouched node.
func (f *timingRun) probeLeases(rangeID int) {
	slot, keys := topology.HashSlot(f.rangeKeys[rangeID]), [][]byte{[]byte("idle")}
	for _, n := range f.nodes {
		if f.current.touched[n] || n.process == nil {
			continue
		}
		if _, isLocal := n.process.engine.ReadLocal(slot, keys, make([]storage.Record, 1), new([]byte)); isLocal {
			continue
		}
		f.tracef("node %d has no lease of range %d", n.id, rangeID)
		if f.current.unleasedTime == 0 {
			f.current.firstUnleasedDetail = fmt.Sprintf("node %d, range %d, at %.3f s", n.id, rangeID, f.now.Seconds())
		}
		f.current.unleasedTime += f.writeInterval
	}
}

// sendCommands sends one write and one read, and schedules itself again.
func (f *timingRun) sendCommands() {
	f.schedule(f.drawDuration(0, 2*f.writeInterval), f.sendCommands)
	origin, rangeID, startedAt, current := drawElement(f.random, f.nodes...), f.random.IntN(f.rangeCount), f.now, f.current
	f.probeLeases(rangeID)
	p, key := origin.process, f.rangeKeys[rangeID]
	if p == nil || p.isPaused {
		return
	}
	read, err := command.Parse(2, [][]byte{[]byte("GET"), key})
	f.requireNoError(err)
	write, err := command.Parse(2, [][]byte{[]byte("INCR"), key})
	f.requireNoError(err)
	write.Priority = command.UnpipelinedPriority
	current.readsPerNode += 1 / float64(len(f.nodes))
	p.callEngine(localSource, func() {
		if _, isLocal := p.engine.ReadLocal(read.Slot, read.Keys, make([]storage.Record, 1), new([]byte)); !isLocal && !current.touched[origin] {
			p.engine.Submit(read, func(reply []byte, _ bool) {
				current.failedReadCount += chooseValue(bytes.HasPrefix(reply, []byte("-")), 1, 0)
				if wait := f.now - startedAt; wait > current.slowestRead && !f.current.touched[origin] {
					f.tracef("a read of node %d in range %d has waited %v", origin.id, rangeID, wait)
					current.slowestRead = wait
				}
				if f.now-startedAt > 10*time.Millisecond {
					current.blockedTime += f.writeInterval
					current.lateReadOrigins = append(current.lateReadOrigins, origin)
				}
			})
		}
		isAnswered := false
		f.schedule(answerTimeout, func() {
			if !isAnswered && !current.touched[origin] && !f.current.touched[origin] && p.isRunning() {
				f.failf("no-answer", "a write of node %d to range %d has no answer", origin.id, rangeID)
			}
		})
		p.engine.Submit(write, func(reply []byte, _ bool) {
			isAnswered = true
			if current.touched[origin] || f.current.touched[origin] {
				return
			}
			if bytes.HasPrefix(reply, []byte("-")) {
				f.tracef("a write of node %d to range %d fails: %q", origin.id, rangeID, reply)
				current.failureCount++
			}
			latency := f.now - startedAt
			current.longestStall = max(current.longestStall, min(latency, f.now-f.lastFaultAt))
			if current.writeLatencies = append(current.writeLatencies, latency); latency > current.slowestWrite {
				current.slowestWrite = latency
				current.slowestDetail = fmt.Sprintf("node %d, range %d, from %.3f s", origin.id, rangeID, startedAt.Seconds())
			}
		})
	})
}
