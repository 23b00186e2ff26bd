package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// The voter still reaches its neighbor, which has no copy of the range and must turn to other sites.
func TestVoterLosesWANPathBesideNeighbor(t *testing.T) {
	t.Parallel()
	for voterIndex := range 3 { // One of them leads.
		chosen := getScenarioSettings(3, 1)
		chosen.rangeCount, chosen.siteNodeCounts = 2, []int{2, 2, 2, 1}
		result := runScript(*firstSeed, getTraceOutput(), chosen, func(s *simulation) {
			s.waitUntilServing()
			s.checkWrites()
			voter := s.getNode(s.cluster.GetVoters(s.slots[0].id.GetRange(s.rangeCount))[voterIndex])
			neighbor := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n.site == voter.site && n != voter })]
			s.addLinkFault(time.Hour, linkFault{lossChance: 1, isAffected: func(from, to *node, _ transport.Channel) bool {
				return from.site != to.site && (from == voter || to == voter)
			}})
			s.requireWriteLatency(7, s.leasePeriod)
			s.runFor(s.leasePeriod)
			s.requireSuccess(s.startCommand(neighbor.process, s.slots[0], step{kind: getAllStep}))
			s.requireWriteLatency(neighbor.id, s.leasePeriod/2)
			s.requireNoAnswer(voter.id)
			s.healLinks()
			s.checkWrites()
		})
		require.Nil(t, result.Violation, "voter %d", voterIndex)
	}
}

func TestWritesResumeAfterFaultOnLimitedLinks(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, valueSize = 1 << 20, 4 << 10
	for name, injectFault := range map[string]func(*simulation){
		"leader crashes":    func(s *simulation) { s.crashNodes(1) },
		"leader is cut off": func(s *simulation) { s.isolateNode(1) },
		"holder is cut off": func(s *simulation) { s.isolateNode(5) },
		"voter loses disk":  func(s *simulation) { s.restoreDisk(2, newDisk(s.cluster)) },
	} {
		t.Log(name)
		requireNoViolation(t, useScheduledWrites, func(s *simulation) {
			for _, n := range s.nodes {
				n.uplink.bytesPerSecond, n.downlink.bytesPerSecond = bytesPerSecond, bytesPerSecond
			}
			request, err := command.Parse(2, [][]byte{[]byte("SET"), []byte("large"), make([]byte, valueSize)})
			s.requireNoError(err)
			origin := s.getNode(4).process
			// The leader sends each value to as many as four nodes, which takes half of its uplink.
			for delay := time.Duration(0); delay < 5*s.leasePeriod; delay += 8 * time.Second * valueSize / bytesPerSecond {
				s.schedule(delay, func() {
					origin.callEngine(localSource, func() { origin.engine.Submit(request, func([]byte, bool) {}) })
				})
			}
			s.runFor(s.leasePeriod)
			injectFault(s)
			s.requireWriteLatency(4, s.leasePeriod)
			s.repeatWrites(4, s.leasePeriod)
			s.healLinks()
			s.startNodes(1)
			s.checkWrites()
		})
	}
}
