package sim

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// isDisasterSeed selects the seeds that run runRandomDisasters, since other faults rarely block a range.
func isDisasterSeed(seed uint64) bool { return seed%8 == 3 }

func drawDisasterSettings(seed uint64) settings {
	random, chosen := rand.New(rand.NewPCG(seed, 8)), drawSettings(seed)
	chosen.voterSiteCount, chosen.rangeCount, chosen.slotCount, chosen.copiesPerSite = drawElement(random, 3, 3, 4, 5, 5), 1, 1, 1
	chosen.siteNodeCounts = slices.Repeat([]int{1}, chosen.voterSiteCount+1+random.IntN(2))
	chosen.commandInterval, chosen.clockSettings, chosen.hasEqualNonces = chosen.leasePeriod/8, clockSettings{}, false
	return chosen
}

// runRandomDisasters blocks a range repeatedly, and lets operators compete for it. No write that is acknowledged after the
// last loss of a disk may be lost, and no two epochs may serve at once (rule R8).
func (s *simulation) runRandomDisasters() {
	s.checksEveryRecovery, s.servingBallots = true, map[topology.RangeID]lineage.Ballot{}
	s.checkServingEpochs()
	s.startChangeReaders()
	s.checkConvergence()
	var backups []disk
	for _, n := range s.nodes {
		backups = append(backups, n.disk.cloneDisk())
	}
	if s.drawChance(0.3) {
		s.runRecoveryWithLostSource()
		s.checkConvergence()
	}
	for range 1 + s.random.IntN(2) {
		s.runCompetingRecoveries()
		s.checkConvergence()
	}
	s.checkRolesReturn() // abandonEpoch needs the voters of the backups.
	if s.servingBallots[0] != 0 && s.drawChance(0.9) {
		s.abandonEpoch(backups)
	}
	s.checkLiveness()
}

// checkServingEpochs repeats itself until the end of the run.
func (s *simulation) checkServingEpochs() {
	s.schedule(s.leasePeriod/10, s.checkServingEpochs)
	servingNodes := map[topology.RangeID]topology.NodeID{}
	for _, p := range s.listProcesses() {
		for _, next := range p.engine.ListCopies() {
			if !next.IsServing {
				continue
			}
			if other := servingNodes[next.Range]; other != 0 && s.servingBallots[next.Range] != next.Ancestry.GetBallot() {
				s.failf("split-epoch", "nodes %d and %d serve range %d in different epochs", other, next.Node, next.Range)
			}
			servingNodes[next.Range], s.servingBallots[next.Range] = next.Node, next.Ancestry.GetBallot()
		}
	}
}

// loseDisk restarts the node with another disk, and the checks with new keys.
func (s *simulation) loseDisk(n *node, replacement disk) {
	s.replaceDisk(n, s.drawDuration(0, s.leasePeriod/2), func() disk { return replacement })
	s.suspendChecks()
	s.restartChecks()
}

// drawPartition replaces all link faults. It returns a side with the largest minority of the voters, or with no node.
func (s *simulation) drawPartition(wasInMinority map[*node]bool) (isInMinority map[*node]bool) {
	if s.drawChance(0.3) {
		s.linkFaults = nil
		return nil
	}
	// Consecutive majorities usually share as few voters as possible.
	return s.cutOffMinority(chooseValue(s.drawChance(0.7), wasInMinority, nil))
}

// cutOffMinority replaces all link faults with a partition. Its minority has no voter in isExcluded.
func (s *simulation) cutOffMinority(isExcluded map[*node]bool) (isInMinority map[*node]bool) {
	isInMinority, s.linkFaults = map[*node]bool{}, nil
	voters := slices.DeleteFunc(slices.Clone(s.nodes[:s.voterSiteCount]), func(n *node) bool { return isExcluded[n] })
	s.random.Shuffle(len(voters), reflect.Swapper(voters))
	for index, n := range s.nodes {
		if slices.Contains(voters[:(s.voterSiteCount-1)/2], n) || index >= s.voterSiteCount && s.drawChance(0.5) {
			s.tracef("the partition includes node %d", n.id)
			isInMinority[n] = true
		}
	}
	s.addLinkFault(time.Hour, linkFault{lossChance: 1, isAffected: func(from, to *node, _ transport.Channel) bool { return isInMinority[from] != isInMinority[to] }})
	return isInMinority
}

// runRecoveryWithLostSource reboots the smallest majority, which alone has the last writes, and loses one disk during its recovery.
func (s *simulation) runRecoveryWithLostSource() {
	s.isOperatorOnCall = true
	isInMinority := s.cutOffMinority(nil)
	s.runFor(s.drawDuration(s.leasePeriod, 3*s.leasePeriod))
	for _, n := range s.selectNodes(func(n *node) bool { return !isInMinority[n] }) {
		s.cutPower(n, s.drawDuration(0, s.leasePeriod/2))
	}
	o := s.startRandomOperator(nil)
	s.loseDiskOfEpochSource()
	o.isInterrupted, s.linkFaults = true, nil
}

func (s *simulation) runCompetingRecoveries() {
	s.isOperatorOnCall = true
	isInMinority, erasedShare := s.drawPartition(nil), drawElement(s.random, 0, 0.3, 0.8)
	failNode := func(n *node) {
		if s.drawChance(erasedShare) {
			s.loseDisk(n, newDisk(s.cluster))
		} else {
			s.cutPower(n, s.drawDuration(0, s.leasePeriod/2))
		}
	}
	for _, n := range s.nodes[:s.voterSiteCount] {
		failNode(n)
	}
	var operators []*operator
	for range 2 + s.random.IntN(3) {
		for range 1 + s.random.IntN(2) {
			operators = append(operators, s.startRandomOperator(drawElement(s.random, nil, isInMinority, isInMinority)))
		}
		// A partition just after the order of an epoch lets another majority begin a competing one.
		if len(isInMinority) > 0 && s.drawChance(0.5) && s.runUntilResumption(8*s.leasePeriod) {
			isInMinority = s.cutOffMinority(isInMinority)
			operators = append(operators, s.startRandomOperator(isInMinority))
			s.runFor(5 * s.leasePeriod)
		}
		s.runFor(s.drawDuration(3*s.leasePeriod, 8*s.leasePeriod))
		if target := drawElement(s.random, s.nodes...); s.drawChance(0.3) {
			s.restartNode(target, s.drawLogDuration(time.Millisecond, 8*s.leasePeriod))
		}
		// The voters that both majorities share are the only ones that know of the earlier recovery.
		wasInMinority := isInMinority
		isInMinority = s.drawPartition(wasInMinority)
		for _, n := range s.nodes[:s.voterSiteCount] {
			if !wasInMinority[n] && !isInMinority[n] && s.drawChance(0.5) {
				failNode(n)
			}
		}
	}
	s.linkFaults = nil
	for _, o := range operators {
		o.isInterrupted = true
	}
}

// runUntilResumption reports whether an operator has ordered an epoch before the timeout.
func (s *simulation) runUntilResumption(timeout time.Duration) bool {
	resumedCount := s.result.Counts["resumed range"]
	for deadline := s.now + timeout; s.now < deadline; {
		if s.runFor(s.leasePeriod / 20); s.result.Counts["resumed range"] > resumedCount {
			return true
		}
	}
	return false
}

// abandonEpoch recovers from backups while one node is absent, which then returns with its epoch. That must stop nothing,
// unless the others restart at that time. The operator must then keep their history.
func (s *simulation) abandonEpoch(backups []disk) {
	s.result.Counts["abandoned epoch"]++
	absent := drawElement(s.random, s.nodes...)
	s.requireNoError(absent.disk.store.Sync())
	absent.isRetired = true
	s.addLinkFault(time.Hour, linkFault{lossChance: 1, isAffected: func(from, to *node, _ transport.Channel) bool { return from == absent || to == absent }})
	if s.drawChance(0.5) {
		s.crashNode(absent)
	}
	isVoterAbsent := int(absent.id) <= s.voterSiteCount
	isRolledBack := !isVoterAbsent || s.drawChance(0.5)
	// Unless one restore is declared, the other voters can be a log quorum, and then continue the old epoch without a recovery.
	var declared *node
	if recovery.GetLogQuorum(s.cluster.GetVoters(0)) < s.voterSiteCount {
		declared = s.nodes[int(absent.id)%s.voterSiteCount]
	}
	for index, n := range s.nodes {
		if backups[index].isRolledBack = isRolledBack || n == declared; n != absent {
			s.loseDisk(n, backups[index])
		}
	}
	if isVoterAbsent && isRolledBack { // Without a voter, leasekv recover needs logs that look merely rebooted.
		s.newOperator().requireRefusal(forcedrecovery.ErrMissingNodes)
		absent.isRetired, s.linkFaults = false, nil
		s.startNode(absent)
	}
	s.checkConvergence()
	if s.isOperatorOnCall = s.drawChance(0.5); s.isOperatorOnCall {
		for _, n := range s.selectNodes(func(*node) bool { return true }) {
			s.cutPower(n, s.leasePeriod/10)
		}
	}
	absent.isRetired, s.linkFaults = false, nil
	s.startNode(absent)
	s.checkConvergence()
}
