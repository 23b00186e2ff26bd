package sim

import (
	"time"

	"github.com/leasekv/leasekv/internal/network/transport"
)

// In keyspacePauseScenarios nodes 1 and 2 share a host, and theirs is the only voter site of the first slot's keyspace (rule R5).
var keyspacePauseScenarios = []scenario{
	{"paused-keyspace-has-second-site", 1, 2, useSoleKeyspaceVoter(0, 1), (*simulation).runPauseOfKeyspaceSite},
	{"paused-keyspace-has-one-site", 1, 2, useSoleKeyspaceVoter(0), (*simulation).runPauseOfKeyspaceSite},
	{"paused-keyspace-has-lost-second-site", 3, 1, useSoleKeyspaceVoter(0, 3), func(s *simulation) {
		s.crashNodes(5)
		s.runPauseOfKeyspaceSite()
	}},
	{"keyspace-of-one-site-is-cut-off", 3, 0, useSoleKeyspaceVoter(0), func(s *simulation) {
		s.measureWriteTime(s.nodes[:2], s.slots[0], 4)
		s.dropMessages(nodeIDs{1, 2}, nodeIDs{3, 4})
		s.measureWriteTime(s.nodes[:2], s.slots[0], 20)
	}},
}

func useSoleKeyspaceVoter(siteIndexes ...int) func(*settings) {
	return func(chosen *settings) {
		useScheduledWrites(chosen)
		chosen.siteNodeCounts[0], chosen.rangeCount, chosen.slotCount = 2, 2, 2
		chosen.keyspaceSettings = keyspaceSettings{keyspaceSiteIndexes: siteIndexes, keyspaceVoterCount: 1}
	}
}

// runPauseOfKeyspaceSite pauses nodes 1 and 2 while a write of node 2 is in transit to node 1.
func (s *simulation) runPauseOfKeyspaceSite() {
	s.runFor(3 * time.Second)
	s.hasWrongClocks = true
	s.runTemplate(2, "SET key id")
	s.stallMessages(transitPauseDuration+200*time.Millisecond, nodeIDs{2}, allNodes, transport.RequestChannel)
	s.startTemplate(2, "SET key id")
	s.runFor(time.Millisecond)
	s.startMachinePause(2, transitPauseDuration)
	s.pauseMachine(1, transitPauseDuration, func() {})
	s.requireNoOverwrite(s.startTemplate(1, "SET key id"))
	s.runFor(answerTimeout)
}
