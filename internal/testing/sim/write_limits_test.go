package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
)

func TestLeadThatCoversALongLeaseLetsWritesSucceed(t *testing.T) {
	chosen := getScenarioSettings(3, 1)
	chosen.leasePeriod, chosen.visibility = time.Minute, replica.VisibilityPolicy{Mode: replica.ScheduleAll, LeadCoversExpiry: true}
	result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		s.waitUntilServing()
		s.runFor(s.leasePeriod)
		s.requireSuccess(s.startWrite(4, 0))
	})
	require.Nil(t, result.Violation)
}

// runLateProposal delivers a proposal of node 4 after a write that node 2 starts when endWrite has returned.
func runLateProposal(t *testing.T, chosen settings, delay time.Duration, endWrite func(*simulation)) (isOverwritten bool) {
	result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		s.waitUntilServing()
		s.stallMessages(delay, nodeIDs{4}, allNodes, transport.RequestChannel)
		abandoned := s.startWrite(4, 0)
		s.runFor(s.leasePeriod / 10)
		endWrite(s)
		successor := s.overwriteUncertainWrite(abandoned, 2)
		isOverwritten = s.slots[0].keys[0].latestValue != successor.id
	})
	require.Nil(t, result.Violation)
	return isOverwritten
}

// This is the assumption on abandoned writes in docs/guarantees.md: the successor does not wait for the write's deadline.
func TestWriteOfALostConnectionCanFollowItsSuccessorBeforeItsDeadline(t *testing.T) {
	isOverwritten := runLateProposal(t, getScenarioSettings(3, 1), 3*time.Second, func(s *simulation) { s.crashNode(s.getNode(4)) })
	require.True(t, isOverwritten)
}
