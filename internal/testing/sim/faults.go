package sim

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
)

type faultState struct {
	faultKinds       []faultKind // Those of this run.
	previousTarget   *node
	corruptedProcess *process
	lossState
	operatorState
	standbyState
	keyspaceState
	leasePeriodState
}

// faultKind injects a fault at a target node that is running. The fault ends by itself after duration.
type faultKind struct {
	name   string
	inject func(s *simulation, target *node, duration time.Duration)
}

var faultKinds = []faultKind{
	{"partition", func(s *simulation, target *node, duration time.Duration) {
		side := s.drawNodeSet(target)
		s.cutLinks(duration, func(from, to *node, _ transport.Channel) bool { return side[from] != side[to] })
	}},
	{"isolation", func(s *simulation, target *node, duration time.Duration) {
		s.cutLinks(duration, func(from, to *node, _ transport.Channel) bool { return from == target || to == target })
	}},
	{"one-way cut", func(s *simulation, target *node, duration time.Duration) {
		s.cutLinks(duration, s.drawLinkSet(target, 1<<transport.ChannelCount-1))
	}},
	{"stalled channels", func(s *simulation, target *node, duration time.Duration) {
		s.cutLinks(duration, s.drawLinkSet(target, 1+s.random.IntN(1<<transport.ChannelCount-1)))
	}},
	{"random links", func(s *simulation, _ *node, duration time.Duration) {
		mask, channelMask := s.random.Uint64(), drawElement(s.random, -1, 1<<transport.RaftChannel, 1<<transport.LeaseChannel)
		s.cutLinks(duration, func(from, to *node, channel transport.Channel) bool {
			return channelMask>>channel&1 != 0 && mask>>((8*min(from.id, to.id)+max(from.id, to.id))%64)&1 != 0
		})
	}},
	{"stalled feed", func(s *simulation, target *node, duration time.Duration) {
		other := drawElement(s.random, transport.RaftChannel, transport.SnapshotChannel)
		s.cutLinks(duration, func(_, to *node, channel transport.Channel) bool {
			return to == target && (channel == transport.FeedChannel || channel == other)
		})
	}},
	{"loss", func(s *simulation, target *node, duration time.Duration) {
		s.addLinkFault(duration, linkFault{isAffected: s.drawLinkSet(target, -1), lossChance: drawElement(s.random, 0.02, 0.3)})
	}},
	{"delay", func(s *simulation, target *node, duration time.Duration) {
		s.addLinkFault(duration, linkFault{isAffected: s.drawLinkSet(target, -1), delay: s.drawDuration(0, s.leasePeriod/2)})
	}},
	{"slow link", func(s *simulation, target *node, duration time.Duration) {
		s.addLinkFault(duration, linkFault{isAffected: s.drawLinkSet(target, -1), messageInterval: s.drawLogDuration(time.Millisecond, s.leasePeriod/10)})
	}},
	{"failed leaders", func(s *simulation, _ *node, _ time.Duration) { s.failLeaders(drawElement(s.random, s.slots...)) }},
	{"reboot during election", (*simulation).rebootDuringElection},
	{"pause", func(s *simulation, target *node, duration time.Duration) { s.pauseProcess(target.process, duration) }},
	{"slow CPU", (*simulation).slowCPU},
	{"repeated pauses", func(s *simulation, target *node, duration time.Duration) {
		s.repeatPauses(target, s.drawLogDuration(s.leasePeriod/40, s.leasePeriod/3), s.drawLogDuration(s.leasePeriod/100, s.leasePeriod), duration)
	}},
	{"CPU starvation", func(s *simulation, target *node, duration time.Duration) {
		s.slowCPU(target, duration)
		s.limitCPU(target.process, 0.1+s.random.Float64()/2, duration)
	}},
	{"slow site", (*simulation).injectSlowSite},
	{"crash", func(s *simulation, target *node, duration time.Duration) { s.restartNode(target, duration) }},
	{"quick restart", func(s *simulation, target *node, _ time.Duration) { s.restartNode(target, time.Millisecond) }},
	{"drain", (*simulation).drainNode},
	{"power loss", (*simulation).cutPower},
	{"power loss of all nodes", func(s *simulation, _ *node, duration time.Duration) {
		if s.drawChance(0.3) {
			for _, n := range s.nodes {
				s.cutPower(n, s.drawDuration(0, duration))
			}
		}
	}},
	{"operator recovery", (*simulation).injectOperatorRecovery},
	{"restored disk", (*simulation).restoreOneDisk},
	{"many restored disks", (*simulation).restoreManyDisks},
	{"restored machine", (*simulation).restoreMachine},
	{"host change", (*simulation).changeHost},
	{"slow disk", func(s *simulation, target *node, duration time.Duration) {
		for queue := range replica.RepairQueue { // That queue waits for the network.
			if s.drawChance(0.5) {
				s.tracef("node %d stalls queue %d", target.id, queue)
				target.diskStalledUntil[queue] = max(target.diskStalledUntil[queue], s.now+duration)
			}
		}
	}},
	{"tombstone purge", func(s *simulation, _ *node, _ time.Duration) {
		for _, n := range s.nodes {
			n.disk.store.PurgeTombstones()
		}
	}},
	{"clock step", func(s *simulation, target *node, duration time.Duration) {
		if target.wallOffset = -target.wallOffset; s.hasUnboundedClocks {
			target.unboundedUntil = s.now + duration
		}
		if s.hasWrongClocks {
			// Nodes that agree on a wrong time do not contradict each other.
			offset, affected := drawElement[time.Duration](s.random, -1, 1)*s.drawLogDuration(time.Millisecond, time.Hour), s.drawNodeSet(target)
			for _, n := range s.selectNodes(func(n *node) bool { return affected[n] }) {
				n.wallOffset = offset
			}
		}
	}},
	{"wrong source", (*simulation).injectWrongSource},
	{"suspend", (*simulation).suspendNode},
	{"CPU pressure", func(s *simulation, target *node, duration time.Duration) {
		target.schedulingDelay = 10 * time.Millisecond
		s.schedule(duration, func() { target.schedulingDelay = 0 })
	}},
	{"overload", func(s *simulation, _ *node, _ time.Duration) {
		if s.drawChance(0.1) {
			s.sendBulkWrites()
		}
	}},
	{"random policy", (*simulation).randomizePolicies},
	{"lease period change", (*simulation).changeLeasePeriod},
	{"membership change", func(s *simulation, _ *node, _ time.Duration) { s.changeMembership() }},
}

// injectFaults runs the fault phase.
func (s *simulation) injectFaults() {
	s.faultKinds = slices.DeleteFunc(append(slices.Clone(faultKinds), silentVoterFault, keyspaceChangeFault), func(kind faultKind) bool { return !slices.Contains(s.faultNames, kind.name) })
	if s.hasFullDisks {
		s.scheduleFullDisks()
	}
	if s.startsAtVersion8 || s.startsAtVersion9 {
		s.schedule(s.drawDuration(0, s.faultPhase), func() { s.finishUpgrade(s.getNode(drawElement(s.random, s.cluster.Nodes...).ID)) })
	}
	for end := s.now + s.faultPhase; s.now < end; s.runFor(s.drawDuration(0, 2*s.faultInterval)) {
		s.injectFault()
	}
}

func (s *simulation) injectFault() {
	running := s.selectNodes(func(n *node) bool { return n.process != nil })
	if len(running) == 0 {
		return
	}
	s.backUpNodes()
	kind, target := drawElement(s.random, s.faultKinds...), drawElement(s.random, running...)
	duration := s.drawLogDuration(s.leasePeriod/20, 3*s.leasePeriod)
	if s.drawChance(0.01) {
		duration = 12 * time.Second // Longer than a holder keeps an intent, or a voter a stream.
	}
	// Faults that overlap at one node reach more states, and so do those at a leader.
	if leaders := s.selectNodes(isLeader); len(leaders) > 0 && s.drawChance(0.25) {
		target = drawElement(s.random, leaders...)
	} else if slices.Contains(running, s.previousTarget) && s.drawChance(0.3) {
		target = s.previousTarget
	}
	s.previousTarget = target
	s.tracef("fault %q at node %d for %v", kind.name, target.id, duration)
	s.result.Counts[kind.name]++
	kind.inject(s, target, duration)
}

func isLeader(n *node) bool {
	return n.process != nil && n.process.engine.GetStatus().LeaderRangeCount > 0
}

// drawNodeSet returns target and a random subset of the other nodes.
func (s *simulation) drawNodeSet(target *node) map[*node]bool {
	set, share := map[*node]bool{}, drawElement(s.random, 0.3, 0.7)
	for _, n := range s.nodes {
		if set[n] = n == target || s.drawChance(share); set[n] {
			s.tracef("the fault includes node %d", n.id)
		}
	}
	return set
}

// drawLinkSet selects the channels of channelMask from target to some nodes, from those to target, or both.
func (s *simulation) drawLinkSet(target *node, channelMask int) func(from, to *node, channel transport.Channel) bool {
	others, directionMask := s.drawNodeSet(target), 1+s.random.IntN(3)
	s.tracef("the fault has channel mask %b and direction mask %b", channelMask, directionMask)
	return func(from, to *node, channel transport.Channel) bool {
		return channelMask>>channel&1 != 0 &&
			(directionMask&1 != 0 && from == target && others[to] || directionMask&2 != 0 && to == target && others[from])
	}
}

// cutLinks either drops the selected messages or delivers them after duration.
func (s *simulation) cutLinks(duration time.Duration, isAffected func(from, to *node, channel transport.Channel) bool) {
	fault := linkFault{isAffected: isAffected, isStalled: s.drawChance(0.5)}
	if !fault.isStalled {
		fault.lossChance = 1
	}
	s.tracef("the cut stalls messages: %v", fault.isStalled)
	s.addLinkFault(duration, fault)
}

func (s *simulation) restartNode(n *node, downtime time.Duration) {
	s.crashNode(n)
	s.schedule(downtime, func() { s.startNode(n) })
}

// drainNode stops the node once it reports that it has drained, or after the timeout of a real node.
func (s *simulation) drainNode(n *node, downtime time.Duration) {
	p, deadline := n.process, s.now+5*time.Second
	var poll func()
	poll = func() {
		p.callEngine(localSource, func() {
			if p.engine.Drain() || s.now > deadline {
				s.schedule(0, func() { s.restartNode(n, downtime) })
			} else {
				s.schedule(20*time.Millisecond, poll)
			}
		})
	}
	poll()
}
