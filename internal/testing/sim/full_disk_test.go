package sim

import (
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// fullDiskScenarios leave the voters less space than the floor of some use.
var fullDiskScenarios = []scenario{
	{"full-majority-takes-only-deletions", 3, 1, nil, func(s *simulation) {
		s.runTemplate(4, "SET key id")
		s.limitDiskSpace(diskMargin*7/32, 2, 3)
		s.runFor(s.leasePeriod / 2)
		s.requireSpaceRefusal(4, "SET key id")
		s.runTemplate(4, "DEL key")
		s.limitDiskSpace(0, 2, 3)
		s.runFor(s.leasePeriod / 2)
		s.requireSpaceRefusal(4, "DEL key")
		s.requireReadsWithin(4, time.Millisecond)
		s.freeDiskSpace(2, 3)
		s.requireWriteWithin(4, s.leasePeriod)
	}},
	{"full-voters-reboot-and-serve-reads", 3, 1, nil, func(s *simulation) {
		s.repeatWrites(4, time.Second)
		s.limitDiskSpace(diskMargin*7/64, 1, 2, 3)
		s.rebootNodes(1, 2, 3)
		s.runFor(4 * s.leasePeriod)
		for _, n := range s.nodes {
			s.runTemplate(n.id, "GET key")
		}
		s.requireSpaceRefusal(4, "SET key id")
		s.freeDiskSpace(1, 2, 3)
	}},
}

func (s *simulation) requireSpaceRefusal(id topology.NodeID, template string) {
	write := s.startTemplate(id, template)
	if s.runUntil(func() bool { return write.outcome != pending }); !strings.HasPrefix(write.reply, "-OOM voter ") {
		s.failf("space-refusal", "%v has the reply %q, expected OOM", write, write.reply)
	}
}
