package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/policy"
)

// clockSettings are the parameters of the clock faults that the protocol must tolerate in every visibility mode.
type clockSettings struct {
	// hasWrongSources makes sources report a wrong time, at any non-voter sites and a minority of the voter sites.
	hasWrongSources bool
	// hasExactSources is for scripts that make sources wrong themselves. The other sources then have no error.
	hasExactSources bool
	// maxAsymmetry bounds the unstated difference between the delays of the two directions of a path.
	maxAsymmetry time.Duration
	// statedAsymmetries adds to that what the operator has stated, by site.
	statedAsymmetries map[string]time.Duration
	// fastReadError is by how much clock.Source.ReadFast overestimates the elapsed time.
	fastReadError time.Duration
	// omitsPauseMargin lets leases last as long as their grants, so that the probes find a release that is slightly early.
	omitsPauseMargin bool
}

func (chosen *settings) drawClockSettings(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 2))
	chosen.maxAsymmetry = drawElement(random, 0, 0, chosen.minLatency/10, chosen.minLatency)
	chosen.fastReadError = drawElement(random, 0, time.Millisecond)
	if random.IntN(4) == 0 {
		chosen.statedAsymmetries = map[string]time.Duration{"site-2": chosen.minLatency / 2, "site-4": -chosen.minLatency / 2}
	}
	chosen.hasWrongSources = !chosen.hasWrongClocks && random.IntN(3) == 0
	chosen.omitsPauseMargin = random.IntN(4) != 0
	if chosen.hasWrongSources {
		chosen.faultNames = append(chosen.faultNames, "wrong source")
	}
}

// getSourceBound returns the error bound that sources report. A node with a wrong source depends on the assumption
// that the correct voters' bounds exceed their errors by half of the asymmetry of its fastest exchanges with them.
// Jitter and drift are part of that asymmetry.
func (chosen *settings) getSourceBound() time.Duration {
	if !chosen.hasWrongSources {
		return chosen.clockBound
	}
	return chosen.clockBound + chosen.maxAsymmetry/2 + chosen.jitter + time.Duration(float64(chosen.maxLatency)*clock.MaxDrift)
}

// sourceError is the error of a wrong clock source: offset at startedAt, which then changes at rate.
type sourceError struct {
	startedAt, offset time.Duration
	rate              float64
}

// clockFaultState keeps the wrong sources within the assumption.
type clockFaultState struct {
	wrongSites []string // Every site that has had a wrong source.
	siteLists  [][]topology.Site
}

// hasWrongMajority reports whether the wrong sites are more than a minority of the voters among sites.
func (s *simulation) hasWrongMajority(sites []topology.Site) bool {
	var voterCount, wrongCount int
	for _, site := range sites {
		if site.IsVoter {
			voterCount++
			wrongCount += chooseValue(slices.Contains(s.wrongSites, site.Name), 1, 0)
		}
	}
	return 2*wrongCount >= voterCount
}

// configureClocks notes the latest configuration, and makes the sources of some of its new nodes wrong from the start.
func (s *simulation) configureClocks() {
	s.siteLists = append(s.siteLists, s.cluster.Sites)
	for _, n := range s.nodes {
		if (s.hasWrongSources || s.hasExactSources) && n.disk.store == nil {
			n.drift = drawElement(s.random, minSymmetricDrift, maxSymmetricDrift)
		}
		if s.hasExactSources {
			n.wallOffset = 0
		}
		if s.hasWrongSources && n.disk.store == nil && s.drawChance(0.4) {
			s.injectWrongSource(n, s.drawLogDuration(s.leasePeriod, s.faultPhase))
		}
	}
}

// injectWrongSource starts a sudden or a gradual error. Half of the errors last for the rest of the run.
func (s *simulation) injectWrongSource(target *node, duration time.Duration) {
	if !s.hasWrongSources {
		return
	}
	s.wrongSites = append(s.wrongSites, target.site)
	if slices.ContainsFunc(s.siteLists, s.hasWrongMajority) {
		s.wrongSites = s.wrongSites[:len(s.wrongSites)-1]
		return
	}
	injected, sign := sourceError{startedAt: s.now}, drawElement[time.Duration](s.random, -1, 1)
	if s.drawChance(0.3) {
		injected.rate = float64(sign) * drawElement(s.random, 0.0005, 0.005, 0.1)
	} else {
		injected.offset = sign * s.drawLogDuration(100*time.Microsecond, drawElement(s.random, s.leasePeriod/4, s.leasePeriod, 80_000*time.Hour))
	}
	s.tracef("node %d has the source error %+v", target.id, injected)
	s.result.Counts["source error"]++
	target.sourceError = injected
	if s.drawChance(0.5) {
		s.schedule(duration, func() { target.sourceError = sourceError{} })
	}
}

// restoreClockMajority corrects the wrong sources if they, together with the voters that are down, leave a node without a
// bounded time. Such a node cannot determine which source is wrong, so it must not complete a cut at the present.
func (s *simulation) restoreClockMajority() {
	isFaulty := func(id topology.NodeID) bool {
		return s.getNode(id).isRetired || s.getNode(id).sourceError != sourceError{}
	}
	hasMajority := true
	for rangeID := range topology.RangeID(s.cluster.CountAllRanges()) {
		voters := s.cluster.GetVoters(rangeID)
		hasMajority = hasMajority && 2*len(slices.DeleteFunc(slices.Clone(voters), isFaulty)) > len(voters)
	}
	if hasMajority || !slices.ContainsFunc(s.listProcesses(), func(p *process) bool { return !p.engine.ReadWallTime(0).IsBounded() }) {
		return
	}
	for _, p := range s.listProcesses() {
		s.tracef("node %d has the interval %+v, and gets a correct source", p.node.id, p.engine.ReadWallTime(0))
		p.node.sourceError = sourceError{}
	}
}

// clockPauseState is the part of a process that tracks the pauses of its machine.
type clockPauseState struct {
	clockPauseCount uint64
	isProbeDisabled bool
}

// suspendNode pauses the process. As with clock.Clock, its elapsed clock then measures a suspend as too long, and a
// live migration as no less than the longest lease.
func (s *simulation) suspendNode(target *node, duration time.Duration) {
	minExcess := min(policy.Timing{Period: s.leasePeriod}.GetMaxGrantDuration()-duration, 0)
	s.suspendProcess(target.process, duration, s.drawDuration(chooseValue(target.process.isPaused, 0, minExcess), 4*time.Second))
}

func (s *simulation) suspendProcess(p *process, duration, excess time.Duration) {
	p.clockPauseCount++
	s.schedule(duration, func() {
		p.clockOrigin += excess
		p.resumedAt = p.Read().Elapsed
	})
	s.pauseProcess(p, duration)
}

// Read implements clock.Source.
func (p *process) Read() clock.Reading {
	s, n := p.simulation, p.node
	uptime := time.Duration(float64(s.now-p.startedAt) * minClockRate * (1 + n.drift))
	reading := clock.Reading{
		Elapsed: clock.Instant(p.clockOrigin + uptime), ResumedAt: p.resumedAt, Wall: clock.Unbounded, SystemTime: wallEpoch + int64(s.now),
	}
	if p.unmeasuredPathCount == 0 {
		reading.SystemTime += int64(n.sourceError.offset) + int64(n.sourceError.rate*float64(s.now-n.sourceError.startedAt))
	}
	if s.now >= n.unboundedUntil {
		wall, bound := reading.SystemTime+int64(n.wallOffset), int64(s.getSourceBound())
		reading.Wall = clock.Interval{Earliest: wall - bound, Latest: wall + bound}
	}
	return reading
}

const (
	// minClockRate is the rate of the elapsed clock of a node whose drift is zero.
	minClockRate = 1 - clock.MaxDrift/2
	// The drift of a node with a wrong source is between these.
	minSymmetricDrift = (1-clock.MaxSymmetricDrift)/minClockRate - 1
	maxSymmetricDrift = (1+clock.MaxSymmetricDrift)/minClockRate - 1
)

// ReadFast implements clock.Source. Only ReadLocal calls it.
func (p *process) ReadFast() clock.Reading {
	reading := p.Read()
	reading.Elapsed, reading.ElapsedError = reading.Elapsed.Add(p.simulation.fastReadError), p.simulation.fastReadError
	p.simulation.preemptRead()
	return reading
}
