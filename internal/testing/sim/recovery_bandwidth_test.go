package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
)

func (s *simulation) limitDownlinks(bytesPerSecond int) {
	for _, n := range s.nodes {
		n.downlink.bytesPerSecond = bytesPerSecond
	}
}

// submitValues sends node 1 an MSET to a random slot.
func (s *simulation) submitValues(valueCount, valueSize int) {
	arguments, tag := [][]byte{[]byte("MSET")}, s.random.IntN(256)
	for index := range valueCount {
		arguments = append(arguments, fmt.Appendf(nil, "{large-%d}%d", tag, index), make([]byte, valueSize))
	}
	request, err := command.Parse(2, arguments)
	s.requireNoError(err)
	p := s.getNode(1).process
	p.callEngine(localSource, func() { p.engine.Submit(request, func([]byte, bool) {}) })
}

func TestRebootedVoterRecoversOnLimitedLink(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, valueSize = 2 << 20, 8 << 10
	chosen := getScenarioSettings(5, 0)
	chosen.rangeCount, chosen.minLatency, chosen.maxLatency = 8, 50*time.Millisecond, 50*time.Millisecond
	result := runScript(*firstSeed, getTraceOutput(), chosen, func(s *simulation) {
		s.waitUntilServing()
		s.limitDownlinks(bytesPerSecond)
		var repeatWrite func()
		repeatWrite = func() {
			s.schedule(4*time.Second*valueSize/bytesPerSecond, repeatWrite)
			s.submitValues(1, valueSize)
		}
		repeatWrite()
		s.cutPower(s.getNode(5), 8*time.Second)
		s.runFor(9 * time.Second)
		s.runUntilVoting(5)
	})
	require.Nil(t, result.Violation)
}

// One entry takes longer on the link than the answers of a round count.
func TestRebootedVotersRecoverLargeEntryOnLimitedLink(t *testing.T) {
	t.Parallel()
	const bytesPerSecond = 1 << 20
	for _, rebooted := range []nodeIDs{{2, 3}, {1, 2, 3}} {
		result := runScript(1, getTraceOutput(), getScenarioSettings(3, 0), func(s *simulation) {
			s.waitUntilServing()
			leader := s.getNode(1)
			s.runUntil(func() bool { return isLeader(leader) })
			s.checkWrites()
			s.dropMessages(nodeIDs{1}, allNodes, transport.RaftChannel)
			lastIndex := leader.process.engine.ListCopies()[0].Known.Index
			s.submitValues(3, bytesPerSecond)
			s.runFor(s.leasePeriod / 10)
			require.Greater(t, leader.process.engine.ListCopies()[0].Known.Index, lastIndex)
			for _, id := range rebooted {
				s.cutPower(s.getNode(id), 0)
			}
			s.runFor(s.leasePeriod / 4)
			s.healLinks()
			s.limitDownlinks(bytesPerSecond)
			s.waitUntilServing()
			s.checkWrites()
		})
		require.Nil(t, result.Violation, "rebooted nodes %v", rebooted)
	}
}
