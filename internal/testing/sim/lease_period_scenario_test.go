package sim

import (
	"time"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// leasePeriodScenarios make a node wait out something that began under a longer lease period than it has (rule R11).
var leasePeriodScenarios = []scenario{
	{"lost-vote-of-raised-period", 5, 0, func(chosen *settings) { chosen.leasePeriod /= 4 }, func(s *simulation) {
		s.applyLeasePeriod(4 * s.leasePeriod)
		s.discardStoredSettings(3, 4, 5)
		delayLostVote(s, 900*time.Millisecond, transport.SnapshotChannel, transport.LeaseChannel) // Those channels carry the settings.
	}},
	{"restart-during-postponement-with-short-period-in-file", 3, 3, useLongPostponements, func(s *simulation) {
		s.applyLeasePeriod(s.leasePeriod)
		s.discardStoredSettings(2, 3)
		s.editedLeasePeriod = s.leasePeriod / 16
		restartDuringPostponement(s)
	}},
	{"rolling-restart-after-long-period", 3, 1, useScheduledWrites, func(s *simulation) {
		s.applyLeasePeriod(config.MaxLeasePeriod)
		s.applyLeasePeriod(s.leasePeriod)
		for _, n := range s.nodes[:3] {
			s.restartNode(n, 0)
			s.waitUntilServing()
			s.requireWriteWithin(4, s.leasePeriod)
		}
	}},
	{"raised-period-keeps-leases", 3, 1, func(chosen *settings) { chosen.leasePeriod /= 10 }, func(s *simulation) {
		s.setLeasePeriod(s.getNode(1), 100*s.leasePeriod)
		s.runFor(time.Second)
		for range 200 {
			if s.runFor(time.Millisecond); !s.canReadLocally(s.getNode(4).process, s.slots[0]) {
				s.failf("unavailable", "node 4 has no lease")
			}
		}
	}},
	{"resumption-after-lowered-period", 1, 1, nil, func(s *simulation) {
		s.applyLeasePeriod(config.MaxLeasePeriod)
		s.isolateNode(2)
		s.setLeasePeriod(s.getNode(1), s.leasePeriod)
		s.runFor(10 * time.Millisecond)
		s.resumeDuringLease(1)
	}},
	{"resumption-by-voter-that-forgot-raised-period", 1, 2, nil, func(s *simulation) {
		s.applyLeasePeriod(config.MaxLeasePeriod)
		s.discardStoredSettings(1)
		s.isolateNode(3)
		s.resumeDuringLease(1, 3)
	}},
	{"resumption-by-nodes-that-all-forgot-raised-period", 3, 2, func(chosen *settings) { chosen.leasePeriod /= 4 }, func(s *simulation) {
		s.applyLeasePeriod(config.MaxLeasePeriod)
		s.isolateNode(4)
		backup := s.backUpDisk(5)
		backup.settings = nil
		s.crashNodes(1, 2, 3, 5)
		s.runFor(s.leasePeriod / 10)
		for _, id := range (nodeIDs{1, 2, 3}) {
			s.restoreDisk(id, newDisk(s.cluster))
		}
		s.restoreDisk(5, backup)
		s.checksEveryRecovery = true
		s.resumeRanges(4)
		s.repeatWrites(1, time.Second)
	}},
	{"resumption-before-raised-period-is-stored", 1, 1, nil, func(s *simulation) {
		voter := s.getNode(1)
		voter.diskStalledUntil[replica.SyncQueue] = s.now + time.Hour
		s.setLeasePeriod(voter, config.MaxLeasePeriod)
		s.refitGrantDuration(2)
		s.crashNode(voter)
		voter.diskStalledUntil[replica.SyncQueue] = 0
		s.recordedSettings.Timestamp++ // The command has ended.
		s.resumeDuringLease(1)
	}},
	{"all-disks-restored-with-period-below-four-round-trips", 3, 0, func(chosen *settings) {
		chosen.minLatency, chosen.maxLatency = 65*time.Millisecond, 70*time.Millisecond
	}, func(s *simulation) {
		s.applyLeasePeriod(s.leasePeriod / 8)
		backups := s.backUpDisks(1, 2, 3)
		s.applyLeasePeriod(s.leasePeriod)
		s.suspendChecks()
		s.restoreDisks(backups)
		s.checkConvergence()
	}},
}

// applyLeasePeriod returns once every node has stored the confirmed period.
func (s *simulation) applyLeasePeriod(period time.Duration) {
	s.setLeasePeriod(s.getNode(1), period)
	s.runUntil(func() bool {
		return len(s.selectNodes(func(n *node) bool { return n.disk.settings == nil || !n.disk.settings.LeasePeriods.IsConfirmed() })) == 0
	})
	if s.voterSiteCount == 1 {
		s.refitGrantDuration(2)
	} else {
		s.runFor(3 * period)
	}
}

// refitGrantDuration restarts a holder, which would otherwise keep its grant duration for two periods.
func (s *simulation) refitGrantDuration(id topology.NodeID) {
	s.runFor(time.Second)
	s.restartNode(s.getNode(id), 0)
	s.runFor(10 * time.Second)
}

// discardStoredSettings makes the nodes start as if their disks were from before every change of the settings.
func (s *simulation) discardStoredSettings(ids ...topology.NodeID) {
	for _, id := range ids {
		s.getNode(id).disk.settings = nil
	}
}

// resumeDuringLease begins an epoch at the only voter, and writes while node 2 may still have its lease.
func (s *simulation) resumeDuringLease(answering ...topology.NodeID) {
	s.isolateNode(2)
	s.crashNodes(1)
	s.startNodes(1)
	s.beginEpochAt(1, answering...)
	for range 60 {
		s.runFor(100 * time.Millisecond)
		s.startWrite(1, 0)
	}
}
