package sim

import (
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// lateReleaseDelay is the time from the start of a late write until its release.
const lateReleaseDelay = 1800 * time.Millisecond

// useLongPostponements makes node 6 so distant that each promise is about 550 ms ahead.
func useLongPostponements(chosen *settings) {
	useLongGrants(chosen)
	chosen.visibility = replica.VisibilityPolicy{Mode: replica.ScheduleAll}
	chosen.getLatency = func(from, to int) time.Duration {
		return chooseValue(max(from, to) == 5, 500*time.Millisecond, 10*time.Microsecond)
	}
}

// startLateWrite writes through node 4, and delays the acknowledgement of node 6 to the given voters.
func (s *simulation) startLateWrite(voters ...topology.NodeID) *operation {
	s.runFor(s.leasePeriod)
	write := s.startWrite(4, 0)
	s.runFor(400 * time.Millisecond)
	s.stallMessages(lateReleaseDelay-900*time.Millisecond, nodeIDs{6}, voters, transport.LeaseChannel)
	return write
}

// readAfterWrite reads at node 5, which is stale if it still skips the write.
func (s *simulation) readAfterWrite(write *operation) {
	if write.outcome != pending {
		s.failf("precondition", "the write was not postponed")
	}
	s.runUntil(func() bool { return write.outcome != pending })
	s.startCommand(s.getNode(5).process, s.slots[0], step{kind: getStep})
}

// postponementScenarios have three voters, the origin 4, the reader 5 and the distant holder 6 (rule R9).
var postponementScenarios = []scenario{
	{"cover-during-postponement", 3, 3, useLongPostponements, func(s *simulation) {
		// Node 4 misses the watermarks, and learns of the release from the covers of its new streams.
		write := s.startLateWrite(1, 2, 3)
		s.runFor(lateReleaseDelay - 650*time.Millisecond)
		s.isolateNode(4)
		s.runFor(300 * time.Millisecond)
		s.healLinks()
		s.readAfterWrite(write)
	}},
	{"restart-during-postponement", 3, 3, useLongPostponements, restartDuringPostponement},
	{"minority-postpones", 3, 3, useLongPostponements, func(s *simulation) {
		// Node 5 has the promises of node 1. Both lack the watermarks of the other two voters.
		write := s.startLateWrite(1)
		s.runFor(500 * time.Millisecond)
		s.stallMessages(time.Second, nodeIDs{2, 3}, nodeIDs{1, 5}, transport.LeaseChannel)
		s.readAfterWrite(write)
	}},
	{"promise-reaches-waiting-read", 3, 3, useLongPostponements, func(s *simulation) {
		write := s.startLateWrite(1, 2, 3)
		s.runFor(700 * time.Millisecond)
		s.stallMessages(750*time.Millisecond, allNodes, nodeIDs{5}, transport.LeaseChannel)
		s.runFor(740 * time.Millisecond)
		read := s.startCommand(s.getNode(5).process, s.slots[0], step{kind: getStep})
		s.runFor(5 * time.Millisecond)
		if read.outcome != pending {
			s.failf("precondition", "the read does not wait before the promises arrive")
		}
		s.runFor(20 * time.Millisecond)
		if read.outcome != succeeded {
			s.failf("slow-read", "the read still waits after the promises have arrived")
		}
		s.readAfterWrite(write)
	}},
}

func restartDuringPostponement(s *simulation) {
	// Node 5 keeps the promises of the old processes, while node 4 gets those of the new ones.
	write := s.startLateWrite(1, 2, 3)
	s.runFor(lateReleaseDelay - 380*time.Millisecond)
	s.isolateNode(5)
	for _, n := range s.nodes[1:3] {
		s.crashNode(n)
		s.startNode(n)
		s.runUntilVoting(n.id)
	}
	s.readAfterWrite(write)
}
