package sim

import (
	"time"

	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// logQuorumScenarios reboot voters while one of five is absent (rule R6).
var logQuorumScenarios = []scenario{
	{"four-rebooted-voters-resume", 5, 1, nil, func(s *simulation) { s.resumeWithoutVoter(5, 1, 2, 3, 4) }},
	{"two-rebooted-voters-resume", 5, 1, nil, func(s *simulation) { s.resumeWithoutVoter(5, 3, 4) }},
	{"three-rebooted-voters-resume-without-leader", 5, 0, nil, func(s *simulation) { s.resumeWithoutVoter(1, 2, 3, 4) }},
	{"four-logs-outvote-one-disk-snapshot", 5, 0, nil, func(s *simulation) {
		backups := s.writeToFirstThreeVoters()
		s.rebootNodes(3)
		s.restoreDisk(2, backups[2])
		s.requireWriteWithin(4, 4*s.leasePeriod)
	}},
	{"three-logs-resume-nothing", 5, 0, nil, func(s *simulation) {
		backups := s.writeToFirstThreeVoters()
		s.crashNodes(3)
		s.restoreDisk(2, backups[2])
		s.requireLastingBlockage()
	}},
	{"unsynced-answer-confirms-no-log", 5, 0, nil, func(s *simulation) {
		s.waitUntilServing()
		s.crashNodes(5)
		s.getNode(1).diskStalledUntil[replica.LogQueue] = s.now + 8*s.leasePeriod
		s.rebootNodes(4)
		if s.runFor(7 * s.leasePeriod); s.getNode(4).process.engine.GetStatus().RecoveringRangeCount == 0 {
			s.failf("unsynced-answer", "node 4 runs although node 1 has not stored its generation")
		}
		s.runUntilVoting(4)
	}},
	{"restored-voter-meets-two-running-voters", 5, 2, nil, func(s *simulation) {
		backup := s.backUpDisk(1)
		s.dropMessages(nodeIDs{1, 4, 5}, nodeIDs{2, 3, 6, 7})
		s.requireWriteWithin(1, 2*s.leasePeriod)
		s.repeatWrites(1, s.leasePeriod)
		s.startBesideTwoRunningVoters(backup)
	}},
	{"rebooted-voter-meets-two-running-voters", 5, 2, nil, func(s *simulation) {
		backup := s.backUpDisk(1)
		s.crashNodes(1)
		s.dropMessages(nodeIDs{4, 5}, nodeIDs{2, 3, 6, 7})
		s.runFor(2 * s.leasePeriod)
		s.startBesideTwoRunningVoters(backup)
	}},
	{"lost-log-is-no-fourth", 5, 0, nil, func(s *simulation) { s.restoreTwoVoters(func(d *disk) { d.isRolledBack = true }) }},
	{"copied-log-is-no-fourth", 5, 0, nil, func(s *simulation) { s.restoreTwoVoters(func(d *disk) { d.isCopy = true }) }},
	{"four-logs-need-the-non-voter-sites", 5, 1, nil, func(s *simulation) {
		s.crashNodes(5, 6)
		s.rebootNodes(1, 2, 3, 4)
		s.requireLastingBlockage()
	}},
	{"lossless-recovery-outvotes-one-disk-snapshot", 5, 2, nil, func(s *simulation) {
		s.crashNodes(6, 7)
		backups := s.writeToFirstThreeVoters()
		s.rebootNodes(3)
		s.restoreDisk(2, backups[2])
		s.startNodes(6) // Half of the non-voter sites suffice for rule R8, but not for rule R6.
		o := s.newOperator()
		o.mode, s.checksEveryRecovery = forcedrecovery.ResumeIfLossless, true
		o.requireResumption()
	}},
	{"lossless-recovery-loses-fourth-log-at-the-fence", 5, 2, nil, func(s *simulation) {
		s.crashNodes(5, 7)
		s.rebootNodes(1, 2, 3, 4)
		first := s.newOperator()
		first.mode, first.beforeFences = forcedrecovery.ResumeIfLossless, func() { s.crashNodes(4) }
		first.requireRefusal(forcedrecovery.ErrTooFewLogs)
		s.startNodes(4)
		second := s.newOperator()
		second.mode = forcedrecovery.ResumeIfLossless
		second.requireResumption()
	}},
	{"later-epoch-returns-to-four-disk-snapshots", 5, 1, nil, func(s *simulation) {
		snapshots := s.backUpDisks(1, 2, 3, 4, 6)
		s.recoverWithout(1, 2)
		s.repeatWrites(5, time.Second)
		s.crashNodes(5)
		s.suspendChecks()
		s.restoreDisks(snapshots)
		s.restartChecks()
		s.requireWriteWithin(1, 4*s.leasePeriod)
		s.repeatWrites(1, time.Second)
		// After a power loss, only the Raft logs have those writes, and each store has a prefix of the epoch of node 5.
		for _, id := range (nodeIDs{1, 2, 3, 4, 6}) {
			s.restoreDisk(id, s.getNode(id).disk.cloneDisk())
		}
		s.startNodes(5)
		s.runFor(5 * s.leasePeriod)
		s.checksEveryRecovery = true
		s.newOperator().requireRefusal(forcedrecovery.ErrConflict)
		o := s.newOperator()
		o.keptNodes = nodeIDs{1}
		o.requireResumption()
	}},
	{"missing-leader-has-forgotten-acknowledgement", 5, 0, nil, func(s *simulation) {
		// Only node 2 acknowledges the write, and then forgets it. With node 3, node 1 would have a majority for it.
		backup := s.backUpDisk(2)
		s.crashNodes(3, 4, 5)
		s.startWrite(1, 0)
		s.runFor(s.leasePeriod / 20)
		leaderTerm := s.getStoredTerm(1)
		s.isolateNode(1)
		s.dropMessages(nodeIDs{3, 4, 5}, nodeIDs{3, 4, 5}, transport.RaftChannel) // No election raises their terms.
		s.startNodes(3, 4, 5)
		s.restoreDisk(2, backup)
		s.runUntil(func() bool { return s.hasDecidedRecovery(2) })
		s.crashNodes(2, 3, 4, 5)
		s.healLinks()
		lastIndex := len(s.getStoredLog(3).Entries)
		s.startNodes(3, 4)
		s.runUntil(func() bool { return len(s.getStoredLog(3).Entries) > lastIndex })
		if s.getStoredTerm(3) <= leaderTerm {
			s.failf("stale-term", "node 3 accepts entries in term %d, in which node 2 has forgotten an acknowledgement", leaderTerm)
		}
	}},
}

func (s *simulation) resumeWithoutVoter(absent topology.NodeID, rebooted ...topology.NodeID) {
	s.crashNodes(absent)
	s.rebootNodes(rebooted...)
	s.requireWriteWithin(4, 3*s.leasePeriod)
}

// writeToFirstThreeVoters commits writes without the voters 4 and 5, and crashes voter 1. It returns earlier disks of the voters 2 and 3.
func (s *simulation) writeToFirstThreeVoters() map[topology.NodeID]disk {
	backups := s.backUpDisks(2, 3)
	s.crashNodes(4, 5)
	s.repeatWrites(1, 3*time.Second)
	s.crashNodes(1, 2, 3)
	s.runFor(s.leasePeriod / 10)
	s.startNodes(4, 5)
	return backups
}

// restoreTwoVoters restores voter 2 undetectably, and voter 3 with the evidence that addEvidence adds.
func (s *simulation) restoreTwoVoters(addEvidence func(*disk)) {
	backups := s.writeToFirstThreeVoters()
	detected := backups[3]
	addEvidence(&detected)
	s.rebootNodes(4, 5)
	s.restoreDisk(2, backups[2])
	s.restoreDisk(3, detected)
	s.requireLastingBlockage()
}

func (s *simulation) requireLastingBlockage() {
	s.runFor(5 * s.leasePeriod)
	s.requireNoAnswer(4)
}

// startBesideTwoRunningVoters starts voter 1 on backup, while 4 and 5 are cut off. The connected nodes have the same state whether
// or not the voters 1, 4 and 5 have committed writes since the backup, so they must not serve.
func (s *simulation) startBesideTwoRunningVoters(backup disk) {
	s.crashNodes(1)
	s.healLinks()
	s.dropMessages(nodeIDs{4, 5}, nodeIDs{1, 2, 3, 6, 7})
	s.restoreDisk(1, backup)
	s.runFor(5 * s.leasePeriod)
	s.requireNoAnswer(2)
	s.healLinks()
}
