package sim

import (
	"bytes"
	"time"

	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// epochScenarios let a voter of an earlier epoch learn of a later one (rule R8).
var epochScenarios = []scenario{
	{"epoch-loses-base-of-recovered-log", 3, 1, useSnapshots, func(s *simulation) {
		// Node 3 has decided its recovery, and waits until its store durably has a log base that node 4 lacks.
		s.isolateNode(4)
		s.restoreDisk(3, s.backUpDisk(3))
		s.getNode(3).diskStalledUntil[replica.SyncQueue] = s.now + 5*s.leasePeriod
		for range 3 {
			s.repeatWrites(1, time.Second/10)
		}
		s.runUntil(func() bool { return s.hasDecidedRecovery(3) })
		s.suspendChecks()
		s.beginEpochAt(4, 1, 2, 3, 4)
		s.runFor(2 * s.leasePeriod)
		s.healLinks()
		s.isOperatorOnCall = false
		s.checkConvergence()
	}},
	{"voter-restarts-before-removal-position", 3, 1, nil, func(s *simulation) {
		s.isolateNode(3)
		s.rebootNodes(1, 2)
		rolledBack := s.backUpDisk(3)
		rolledBack.isRolledBack = true
		s.restoreDisk(3, rolledBack)
		s.resumeRanges(3)
		s.isOperatorOnCall = false
		// Node 3 removes its voter of the earlier epoch after the next sync, at a position later than its store in backup.
		s.getNode(3).diskStalledUntil[replica.SyncQueue] = s.now + 3*s.leasePeriod
		s.healLinks()
		s.runFor(s.leasePeriod)
		backup := s.backUpDisk(3)
		s.repeatWrites(1, time.Second)
		oldMetadata := s.getStoredLog(3).Metadata
		s.runUntil(func() bool {
			stored := s.getStoredLog(3)
			return stored.Base.Index == 0 && !bytes.Equal(stored.Metadata, oldMetadata)
		})
		// It restarts without a Raft log, and the feed reaches that position only after all subscriptions are complete.
		backup.log = s.getNode(3).disk.copyDisk().log
		s.stallMessages(s.leasePeriod/10, allNodes, nodeIDs{3}, transport.FeedChannel)
		s.restoreDisk(3, backup)
		s.checkConvergence()
		s.runUntilVoting(3)
	}},
	{"only-a-holder-has-later-epoch", 1, 3, nil, func(s *simulation) {
		// A single voter receives no Raft message, so only the copy report of node 4 names the later epoch.
		backups := s.backUpDisks(1, 2, 3)
		s.suspendChecks()
		s.restoreDisk(1, newDisk(s.cluster))
		s.resumeRanges()
		s.repeatWrites(1, time.Second)
		s.isolateNode(4)
		s.restoreDisks(backups)
		s.requireWriteWithin(1, 5*s.leasePeriod)
		s.healLinks()
		s.requireBlockage(1, "node-4 has")
		s.resumeRanges()
		s.checkConvergence()
	}},
}
