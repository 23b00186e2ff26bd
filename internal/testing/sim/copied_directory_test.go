package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// restoreCopies is restoreDisks for backups of files, which the nodes recognize as copies.
func (s *simulation) restoreCopies(backups map[topology.NodeID]disk) {
	for id, backup := range backups {
		backup.isCopy = true
		backups[id] = backup
	}
	s.restoreDisks(backups)
}

func TestCopiedMajorityWaitsForEveryHolder(t *testing.T) {
	for _, hasLaterWrites := range []bool{true, false} {
		requireNoViolation(t, useSites(3, 3), func(s *simulation) {
			s.dropMessages(nodeIDs{1, 2, 3, 6}, nodeIDs{4, 5})
			s.runFor(s.leasePeriod)
			backups := s.backUpDisks(1, 2, 3)
			if hasLaterWrites {
				s.repeatWrites(1, time.Second)
			}
			s.crashNodes(1, 2, 3)
			s.healLinks()
			s.isolateNode(6)
			s.runFor(s.leasePeriod)
			s.restoreCopies(backups)
			s.runFor(3 * s.leasePeriod)
			s.requireBlockage(1, "older disks")
			s.healLinks()
			if hasLaterWrites {
				s.checksEveryRecovery = true
				s.newOperator().requireResumption()
			}
			s.runFor(2 * s.leasePeriod)
			s.requireWriteWithin(1, s.leasePeriod)
		})
	}
}

func TestCopiedMinorityNeedsOnlyMostHolders(t *testing.T) {
	requireNoViolation(t, useSites(3, 3), func(s *simulation) {
		backups := s.backUpDisks(3)
		s.repeatWrites(1, time.Second)
		s.crashNodes(6)
		s.rebootNodes(1, 2)
		s.restoreCopies(backups)
		s.runFor(3 * s.leasePeriod)
		s.requireWriteWithin(3, s.leasePeriod)
	})
}

// backUpShortLeasePeriod returns backups of three voters whose lease period the network no longer supports.
func backUpShortLeasePeriod(s *simulation) map[topology.NodeID]disk {
	s.applyLeasePeriod(s.leasePeriod / 16)
	backups := s.backUpDisks(1, 2, 3)
	s.applyLeasePeriod(s.leasePeriod)
	for _, l := range s.links {
		l.latency = 70 * time.Millisecond
	}
	return backups
}

func TestCopiedVotersReplaceAnUnusableLeasePeriod(t *testing.T) {
	requireNoViolation(t, useSites(3, 0), func(s *simulation) {
		s.restoreCopies(backUpShortLeasePeriod(s))
		s.runFor(5 * s.leasePeriod)
		s.requireWriteWithin(1, s.leasePeriod)
	})
}

func TestDistantCopiedVoterKeepsTheLeasePeriod(t *testing.T) {
	requireNoViolation(t, useSites(3, 0), func(s *simulation) {
		s.applyLeasePeriod(s.leasePeriod / 4)
		backups := s.backUpDisks(3)
		s.addLinkFault(10*s.leasePeriod, linkFault{delay: 90 * time.Millisecond, isAffected: func(from, to *node, _ transport.Channel) bool { return from.id == 3 || to.id == 3 }})
		s.restoreCopies(backups)
		s.runFor(10 * s.leasePeriod)
		assert.Equal(t, s.leasePeriod/4, s.getNode(3).disk.settings.LeasePeriods.Current)
	})
}

func TestCopiedMajorityNoticesAHolderThatReachesOnlyOneVoter(t *testing.T) {
	requireNoViolation(t, useSites(3, 3), func(s *simulation) {
		s.dropMessages(nodeIDs{1, 2, 6}, nodeIDs{3, 4, 5})
		s.runFor(2 * s.leasePeriod)
		backups := s.backUpDisks(1, 2)
		s.repeatWrites(1, time.Second)
		s.crashNodes(1, 2)
		s.healLinks()
		s.dropMessages(nodeIDs{6}, nodeIDs{1, 3, 4, 5})
		s.runFor(s.leasePeriod)
		s.restoreCopies(backups)
		s.runFor(4 * s.leasePeriod)
		for _, id := range (nodeIDs{1, 2}) {
			assert.Zero(t, s.getNode(id).process.engine.GetStatus().LeasedRangeCount)
		}
		s.healLinks()
		s.checksEveryRecovery = true
		s.newOperator().requireResumption()
	})
}
