package sim

import "time"

// coverScenarios start a cover while the holder's committed log lags (rules R1 and R2).
var coverScenarios = []scenario{
	{"cover-starts-before-release", 1, 1, useLongGrants, func(s *simulation) {
		// The first stream loses the intent, so only the cover of the second stream announces the entry.
		s.isolateNode(2)
		s.startWrite(1, 0)
		s.runFor(100 * time.Millisecond)
		s.healLinks()
		s.dropFeed(2)
		s.runFor(3 * time.Second)
	}},
	{"grants-precede-cover", 1, 1, useSnapshots, func(s *simulation) {
		// Node 1 grants without a cover while it recovers, and then covers with a base above the write that node 2 lacks.
		s.isolateNode(2)
		s.startWrite(1, 0)
		s.runFor(2 * time.Second)
		s.restoreDisk(1, s.backUpDisk(1))
		s.healLinks()
		s.dropFeed(2)
		for end := s.now + 2*s.leasePeriod; s.now < end; s.runFor(10 * time.Millisecond) {
			s.probeReads(s.getNode(2).process)
		}
	}},
}
