package sim

import (
	"strings"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// crashFounders crashes the nodes after the configuration that adds the keyspace has named their processes, and before they receive it.
func (s *simulation) crashFounders(ids ...topology.NodeID) {
	s.reserveKeyspace()
	s.publishKeyspace()
	s.crashNodes(ids...)
	s.runFor(s.leasePeriod)
}

// forgetKeyspaceLogs gives two of the three voters their disks from before the keyspace was added, after it has acknowledged writes.
func (s *simulation) forgetKeyspaceLogs(precedesReservation bool, modify func(*disk)) {
	backups := s.backUpDisks(4, 5)
	if s.reserveKeyspace(); !precedesReservation {
		backups = s.backUpDisks(4, 5)
	}
	s.publishKeyspace()
	s.startKeyspaceClients()
	s.checkWrites()
	for _, id := range (nodeIDs{4, 5}) {
		restored := backups[id].cloneDisk()
		modify(&restored)
		s.restoreDisk(id, restored)
	}
	s.isOperatorOnCall = false
	s.runFor(5 * s.leasePeriod)
	if blockages := s.getNode(6).process.engine.GetStatus().Blockages; len(blockages) != 1 || !strings.Contains(blockages[0].Cause, "empty or older disks") {
		s.failf("not-blocked", "node 6 reports the blockages %v, expected a majority of lost logs", blockages)
	}
	s.restartChecks()
	s.newOperator().requireResumption()
}

var keyspaceFounderScenarios = []scenario{
	{"keyspace-founders-restart", 3, 3, useLaterKeyspace, func(s *simulation) {
		s.isOperatorOnCall = false
		s.crashFounders(4, 5)
		s.startNodes(4, 5)
		s.startKeyspaceClients()
	}},
	{"all-keyspace-founders-reboot-twice", 3, 3, func(chosen *settings) {
		useLaterKeyspace(chosen)
		chosen.keyspaceSiteIndexes = append(chosen.keyspaceSiteIndexes, 2)
	}, func(s *simulation) {
		s.isOperatorOnCall = false
		s.crashFounders(4, 5, 6)
		s.rebootNodes(4, 5)
		s.runFor(2 * s.leasePeriod)
		s.rebootNodes(4, 5, 6)
		s.startKeyspaceClients()
	}},
	{"keyspace-founders-are-rolled-back", 3, 3, useLaterKeyspace, func(s *simulation) {
		s.forgetKeyspaceLogs(false, func(d *disk) { d.isRolledBack = true })
	}},
	{"keyspace-founders-have-disks-from-before-the-reservation", 3, 3, useLaterKeyspace, func(s *simulation) {
		s.forgetKeyspaceLogs(true, func(*disk) {})
	}},
}
