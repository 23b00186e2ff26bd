package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const scenarioStandbyDelay = 4 * time.Second

func useStandbys(count int) func(*settings) {
	return func(chosen *settings) { chosen.addStandbys(count, scenarioStandbyDelay) }
}

// useStandbysWithSources has two standbys, and the clocks that restartWithSourceError assumes of the other nodes.
func useStandbysWithSources(chosen *settings) {
	useScheduledWrites(chosen)
	useStandbys(2)(chosen)
}

var standbyScenarios = []scenario{
	{"standbys-replace-two-voters-before-a-third-fails", 5, 2, useStandbys(2), func(s *simulation) {
		s.crashNodes(1, 2)
		s.waitForVoters(3, 4, 5, 6, 7)
		s.crashNodes(3)
		s.requireWriteWithin(4, s.leasePeriod)
		s.startNodes(1, 2, 3)
		s.waitForVoters(1, 2, 3, 4, 5)
	}},
	{"standby-fails-during-its-promotion", 3, 2, useStandbys(2), func(s *simulation) {
		s.crashNodes(3)
		s.runUntil(func() bool { return s.cluster.Version > 1 })
		s.crashNodes(4)
		s.waitForVoters(1, 2, 5)
		s.startNodes(3, 4)
		s.waitForVoters(1, 2, 3)
	}},
	{"standby-is-cut-off-with-the-voter", 3, 2, useStandbys(2), func(s *simulation) {
		s.partitionNodes(3, 4)
		s.waitForVoters(1, 2, 5)
		s.requireMoveCount(1)
	}},
	{"standby-with-a-wrong-clock-is-passed-over", 3, 2, useStandbysWithSources, func(s *simulation) {
		s.restartWithSourceError(4, time.Hour)
		s.crashNodes(3)
		s.waitForVoters(1, 2, 5)
	}},
	// Once the estimate of the third voter has expired, nothing disputes the clock of node 4.
	{"standby-does-not-decide-between-disagreeing-voters", 3, 2, useStandbysWithSources, func(s *simulation) {
		s.restartWithSourceError(1, time.Hour)
		s.restartWithSourceError(4, time.Hour)
		s.runFor(2 * s.leasePeriod)
		s.requireClockOffset(4, time.Hour)
		s.areSupervisorsStopped = true
		s.crashNodes(3)
		s.runFor(2 * time.Minute)
		s.runUntil(func() bool { return !s.getNode(4).process.engine.GetStatus().IsClockDisputed })
		s.areSupervisorsStopped = false
		s.runFor(2 * scenarioStandbyDelay)
		if !strings.Contains(s.lastObstacle, "cannot become a voter") {
			s.failf("wrong-status", "the obstacle is %q", s.lastObstacle)
		}
		s.requireMoveCount(0)
		s.startNodes(3)
	}},
	{"flapping-voter-keeps-its-role", 3, 1, useStandbys(1), func(s *simulation) {
		for range 3 {
			s.isolateNode(3)
			s.runFor(scenarioStandbyDelay)
			s.healLinks()
			s.runFor(s.leasePeriod)
		}
		s.requireMoveCount(0)
	}},
	{"move-needs-no-other-site", 3, 4, useStandbys(1), func(s *simulation) {
		s.crashNodes(3, 7)
		s.waitForVoters(1, 2, 4)
		s.requireContinuousService(1)
	}},
	{"restored-voters-forget-automatic-moves", 3, 3, useStandbys(3), func(s *simulation) {
		original, backups := s.cluster, s.backUpDisks(1, 2, 3)
		s.replaceEveryVoter()
		s.restoreDisks(backups)
		o := s.newOperator(4, 5, 6)
		o.knownCluster, o.assumesCurrentFile = original, true
		o.requireRefusal(forcedrecovery.ErrMissingNodes)
		s.requireWriteWithin(4, s.leasePeriod)
	}},
	{"destroyed-standbys-have-every-vote", 3, 8, useStandbys(3), func(s *simulation) {
		original, restored := s.cluster, nodeIDs{1, 7, 8, 9, 10, 11}
		backups := s.backUpDisks(restored...)
		s.replaceEveryVoter()
		s.healLinks()
		s.partitionNodes(restored...)
		s.runFor(s.leasePeriod)
		s.restoreDisks(backups)
		o := s.newOperator()
		o.destroyedNodes, o.assumesCurrentFile = nodeIDs{2, 3, 4, 5, 6}, true
		var err error
		o.knownCluster, err = original.RemoveDestroyedNodes(o.destroyedNodes, nil)
		s.requireNoError(err)
		o.requireRefusal(forcedrecovery.ErrUnfencedVoters)
		s.requireWriteWithin(4, s.leasePeriod)
		for _, id := range restored {
			s.restoreDisk(id, newDisk(s.cluster))
		}
	}},
}

// waitForVoters waits until the first of ids has them as the settled voters of every range.
func (s *simulation) waitForVoters(ids ...topology.NodeID) {
	s.waitUntil("not-replaced", s.getConvergenceTimeout()+2*s.standbyDelay, func() string {
		p := s.getNode(ids[0]).process
		if voters := p.cluster.GetVoters(0); !slices.Equal(voters, slices.Sorted(slices.Values(ids))) || p.engine.GetStatus().MovingRangeCount > 0 {
			return fmt.Sprintf("node %d has or awaits the voters %v, expected %v; the last obstacle is %q", ids[0], voters, ids, s.lastObstacle)
		}
		return ""
	})
}

func (s *simulation) requireMoveCount(expected int) {
	if count := s.result.Counts["automatic voter move"]; count != expected {
		s.failf("wrong-plan", "%d voter roles have moved, expected %d", count, expected)
	}
}

// replaceEveryVoter cuts off the voters 1 to 3, each after a standby has replaced the previous one.
func (s *simulation) replaceEveryVoter() {
	for id := topology.NodeID(1); id <= 3; id++ {
		s.healLinks()
		s.partitionNodes(nodeIDs{1, 2, 3}[:id]...)
		s.waitForVoters(id+1, id+2, id+3)
	}
}
