package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// operatorScenarios inject faults during and after leasekv recover (rule R8).
var operatorScenarios = []scenario{
	{"source-is-partitioned-from-nodes-and-operator", 5, 1, nil, func(s *simulation) { partitionSource(s, 1) }},
	{"source-is-partitioned-from-nodes", 5, 1, nil, func(s *simulation) { partitionSource(s) }},
	{"second-recovery-on-the-other-side", 5, 2, nil, func(s *simulation) {
		moveAcceptorToOtherSide(s, s.backUpDisk(3))
		s.resumeRanges(1, 2, 7)
		s.restartChecks()
		s.requireWriteWithin(4, 2*s.leasePeriod)
		s.requireNoAnswer(1)
		s.isOperatorOnCall = false
	}},
	{"emptied-acceptor-allows-no-second-recovery", 5, 2, nil, func(s *simulation) {
		moveAcceptorToOtherSide(s, newDisk(s.cluster))
		s.newOperator(1, 2, 7).requireRefusal(forcedrecovery.ErrMissingNodes)
		s.restartChecks()
	}},
	{"two-operators-plan-one-epoch", 5, 2, nil, func(s *simulation) {
		s.dropMessages(nodeIDs{1, 2}, nodeIDs{3, 4})
		s.crashNodes(6)
		s.isolateNode(7)
		s.rebootNodes(1, 2, 3, 4, 5)
		first, second := s.newOperator(3, 4).startCommand(), s.newOperator(1, 2).startCommand()
		first.beforeResumption = func() { s.isolateNode(5) }
		s.runFor(8 * s.leasePeriod)
		first.isInterrupted, second.isInterrupted = true, true
		ballots := map[lineage.Epoch]lineage.Ballot{}
		for _, p := range s.listProcesses() {
			for _, ballot := range p.engine.ListCopies()[0].Ancestry {
				epoch := lineage.GetEpoch(uint64(ballot))
				if ballots[epoch] != 0 && ballots[epoch] != ballot {
					s.failf("split-epoch", "epoch %d has begun twice", epoch)
				}
				ballots[epoch] = ballot
			}
		}
	}},
	{"absent-voters-replace-a-failed-acceptor", 5, 1, nil, func(s *simulation) {
		s.recoverWithout(4, 5)
		s.repeatWrites(1, time.Second)
		s.crashNodes(1)
		s.startNodes(4, 5)
		s.requireWriteWithin(6, 5*s.leasePeriod)
		s.runFor(2 * s.leasePeriod)
		s.crashNodes(2)
		s.requireWriteWithin(6, 3*s.leasePeriod)
	}},
	{"absent-voter-of-three-replaces-a-failed-acceptor", 3, 1, nil, func(s *simulation) {
		s.recoverWithout(3)
		s.repeatWrites(1, time.Second)
		s.crashNodes(1)
		s.startNodes(3)
		s.requireWriteWithin(4, 5*s.leasePeriod)
	}},
	{"absent-voter-is-removed", 5, 1, nil, func(s *simulation) {
		s.recoverWithout(4, 5)
		s.startNodes(4)
		s.retireNode(5)
		// Each step of a membership command waits until no range is moving.
		s.waitUntilServing()
		s.applyConfiguration(slices.Delete(slices.Clone(s.cluster.Sites), 4, 5), slices.Delete(slices.Clone(s.cluster.Nodes), 4, 5))
	}},
	{"acceptor-returns-to-former-host", 3, 1, nil, func(s *simulation) {
		s.backUpDisk(2)
		formerHost := s.getNode(2).disk.copyDisk()
		s.recoverWithout(3)
		s.startNodes(3)
		s.waitUntilServing()
		// Only nodes 1 and 2 have the writes. Node 2 then has an intact log of the earlier epoch, and gets its copy from node 3.
		s.dropMessages(nodeIDs{1, 2}, nodeIDs{3, 4})
		s.repeatWrites(1, 3*time.Second)
		s.crashNodes(1)
		s.restoreDisk(2, formerHost)
		s.healLinks()
		s.runFor(5 * s.leasePeriod)
		s.requireNoAnswer(3)
	}},
	{"acceptors-have-forgotten-their-generations", 4, 1, nil, func(s *simulation) {
		// Only node 4, a former voter, still knows them.
		s.rebootNodes(1, 2, 3)
		s.waitUntilServing()
		s.moveVoterRoles(1, 2, 3)
		s.crashNodes(4)
		s.restoreDisks(map[topology.NodeID]disk{1: newDisk(s.cluster), 2: newDisk(s.cluster), 3: newDisk(s.cluster)})
		s.resumeRanges()
		s.isOperatorOnCall = false
	}},
	{"recoveries-have-different-voters", 3, 2, nil, func(s *simulation) {
		// The first epoch has the voters 1, 2 and 4. Node 2 has only its fence, and is a majority of the next configuration with node 3.
		s.rebootNodes(1, 2, 3)
		s.dropMessages(nodeIDs{1, 4}, nodeIDs{2, 3, 5})
		original, sites := s.cluster.Sites, slices.Clone(s.cluster.Sites)
		sites[2].IsVoter, sites[3].IsVoter = false, true
		s.applyConfiguration(sites, s.cluster.Nodes)
		s.resumeRanges(3)
		s.applyConfiguration(original, s.cluster.Nodes)
		s.newOperator(1, 4).requireRefusal(forcedrecovery.ErrMissingNodes)
	}},
	{"operator-keeps-history-of-one-holder", 1, 3, nil, func(s *simulation) {
		backup := s.backUpDisk(1)
		s.dropMessages(nodeIDs{2, 3}, allNodes)
		s.repeatWrites(1, 3*time.Second)
		s.runFor(s.leasePeriod)
		s.healLinks()
		s.isolateNode(4)
		s.suspendChecks()
		s.restoreDisk(1, backup)
		s.runFor(4 * s.leasePeriod)
		s.healLinks()
		s.requireBlockage(2, "node-4 has writes that the voters have lost")
		o := s.newOperator()
		o.keptNodes = nodeIDs{4}
		o.requireResumption()
		s.isHistoryIgnored, s.isOperatorOnCall = false, false
	}},
	{"voter-without-lease-replaces-no-copy", 3, 1, nil, func(s *simulation) {
		// Snapshots of running machines let epoch 0 serve again. Node 3 then brings back epoch 1, which lacks those writes.
		snapshots := s.backUpDisks(1, 2, 4)
		for id := range snapshots {
			snapshots[id] = s.getNode(id).disk.copyDisk()
		}
		s.recoverWithout(2)
		s.isolateNode(3)
		s.suspendChecks()
		for _, id := range (nodeIDs{1, 2, 4}) {
			s.restoreDisk(id, snapshots[id])
		}
		s.runFor(2 * s.leasePeriod)
		s.restartChecks()
		s.requireWriteWithin(1, 2*s.leasePeriod)
		s.repeatWrites(1, time.Second)
		s.healLinks()
		s.runFor(5 * s.leasePeriod)
		s.checksEveryRecovery = true
		s.newOperator().requireRefusal(forcedrecovery.ErrConflict)
		o := s.newOperator()
		o.keptNodes = nodeIDs{1}
		o.requireResumption()
	}},
	{"holder-restarts-during-delta-into-epoch", 3, 1, nil, func(s *simulation) {
		interrupted := s.backUpDisk(4)
		s.recoverWithout(3)
		s.startNodes(3)
		s.waitUntilServing()
		states, err := interrupted.store.LoadRanges()
		s.requireNoError(err)
		metadata, err := rangelog.DecodeMetadata(states[0].Metadata)
		s.requireNoError(err)
		metadata.ConsistentFrom = s.getNode(1).process.engine.ListCopies()[0].Committed
		s.requireNoError(interrupted.store.Apply([]storage.Update{{Metadata: metadata.Encode()}}))
		s.restoreDisk(4, interrupted)
	}},
	{"superseded-intact-disk-is-not-lossless", 3, 0, nil, func(s *simulation) { recoverWithFormerHost(s, disk.copyDisk) }},
	{"superseded-rebooted-disk-is-not-lossless", 3, 0, nil, func(s *simulation) { recoverWithFormerHost(s, disk.cloneDisk) }},
	{"silent-voter-has-the-confirmers", 3, 1, nil, func(s *simulation) { returnAcceptorToOldEpoch(s, newDisk(s.cluster)) }},
	{"silent-voter-needs-no-confirmer", 3, 0, nil, func(s *simulation) { returnAcceptorToOldEpoch(s, newDisk(s.cluster)) }},
	{"silent-voter-joins-original-of-copied-disk", 3, 0, nil, func(s *simulation) {
		s.backUpDisk(2)
		s.crashNodes(2)
		returnAcceptorToOldEpoch(s, s.getNode(2).disk.cloneDisk())
	}},
	{"destroyed-voter-needs-no-fence", 3, 0, nil, func(s *simulation) {
		s.retireNode(3)
		s.rebootNodes(1, 2)
		s.checksEveryRecovery = true
		s.newOperator().requireRefusal(forcedrecovery.ErrMissingNodes)
		s.applyConfiguration(s.cluster.Sites[:2], s.cluster.Nodes[:2])
		s.newOperator().requireRefusal(forcedrecovery.ErrMissingNodes)
		s.newOperator().declareRemovedNodes().requireResumption()
		s.isOperatorOnCall = false
	}},
	{"replaced-voter-keeps-serving", 3, 2, nil, func(s *simulation) {
		// Nodes 1 and 2 get neither of the configurations that replace them as voters.
		s.dropMessages(nodeIDs{1, 2}, nodeIDs{3, 4, 5, 6})
		sites, nodes := slices.Clone(s.cluster.Sites), slices.Clone(s.cluster.Nodes)
		sites[0].IsVoter, sites[3].IsVoter, nodes[1] = false, true, s.createNode(nodes[1].Site)
		s.configureCluster(sites, nodes)
		s.newOperator(1, 2).requireRefusal(forcedrecovery.ErrMissingNodes)
		s.requireWriteWithin(1, s.leasePeriod)
		s.retireNode(2)
	}},
	{"emptied-voter-forgets-voter-move", 3, 2, nil, func(s *simulation) { forgetVoterMove(s, nodeIDs{1, 5}, nodeIDs{2, 3, 4}, 2) }},
	{"emptied-voters-forget-voter-moves", 3, 2, nil, func(s *simulation) { forgetVoterMove(s, nodeIDs{1}, nodeIDs{3, 4, 5}, 2, 3) }},
	{"lossless-recovery-is-repeated-after-restart-of-acceptor", 3, 1, nil, func(s *simulation) {
		s.crashNodes(3)
		s.rebootNodes(1, 2)
		first := s.newOperator()
		first.mode, first.beforeResumption = forcedrecovery.ResumeAssumingNoRestore, func() { s.restartNode(s.getNode(2), 0) }
		first.startCommand()
		s.runFor(10 * s.leasePeriod)
		first.isInterrupted = true
		second := s.newOperator()
		second.mode = forcedrecovery.ResumeAssumingNoRestore
		second.requireResumption()
		s.isOperatorOnCall = false
	}},
	{"best-copy-misses-one-fence", 3, 1, nil, func(s *simulation) {
		backups := s.backUpDisks(1, 2, 3)
		s.repeatWrites(1, time.Second)
		s.restoreDisks(backups)
		s.checksEveryRecovery = true
		o := s.newOperator().startCommand()
		o.beforeFences = func() { o.unreachable, o.beforeFences = nodeIDs{4}, func() { o.unreachable = nil } }
		s.requireNoError(o.waitUntilDone().err)
	}},
	{"lossless-recovery-is-refused", 3, 1, nil, func(s *simulation) {
		s.crashNodes(3)
		s.restoreDisk(2, newDisk(s.cluster))
		o := s.newOperator()
		o.mode = forcedrecovery.ResumeIfLossless
		o.requireRefusal(forcedrecovery.ErrDataLoss)
		s.isOperatorOnCall = false // Without a fence, the range resumes when node 3 starts.
	}},
	{"fence-at-one-non-voter-stops-nothing", 3, 1, nil, func(s *simulation) {
		p := s.getNode(4).process
		p.callEngine(localSource, func() {
			p.engine.StopVoters([]forcedrecovery.Fence{{Epoch: 1, Voters: s.cluster.GetVoters(0)}}, func() {})
		})
		if o := s.newOperator().startCommand().waitUntilDone(); o.err != nil || s.hasOperatorActed {
			s.failf("wrong-plan", "the command has stopped a range that serves, or has failed with %v", o.err)
		}
	}},
	{"epoch-of-wire-version-6-has-one-voter", 3, 1, nil, func(s *simulation) {
		// The disk of node 1 is as that release leaves it directly after it has begun an epoch.
		forming, position := s.backUpDisk(1), storage.Position{Term: uint64(lineage.NewBallot(1, 0)), Index: 1 << 24}
		metadata := rangelog.Metadata{Membership: &rangelog.Membership{Voters: nodeIDs{1}, IsAwaitingQuorum: true}, Lineage: lineage.Unrelated}
		s.requireNoError(errors.Join(
			forming.store.Apply([]storage.Update{{Applied: position, Metadata: metadata.Encode()}}), forming.store.Sync(),
			forming.log.Append([]storage.LogUpdate{{
				Clear: true, Base: &storage.LogBase{Position: position, Voters: nodeIDs{1}}, HardState: storage.HardState{Term: position.Term, Commit: position.Index},
			}})))
		s.restoreDisk(1, forming)
		s.requireBlockage(1, "has not finished")
		s.resumeRanges()
		s.isOperatorOnCall = false
	}},
	{"voter-change-waits-for-release-of-previous", 5, 1, nil, func(s *simulation) {
		s.isolateNode(6)
		sites := slices.Clone(s.cluster.Sites)
		sites[3].IsVoter, sites[4].IsVoter = false, false
		s.applyConfiguration(sites, s.cluster.Nodes)
		for ; s.canReadLocally(s.getNode(6).process, s.slots[0]); s.runFor(time.Millisecond) {
			if voters := s.getNode(1).process.engine.ListCopies()[0].VoterSets[0]; len(voters) < 4 {
				s.failf("early-change", "the voters are %v while node 6 has a lease from the original five", voters)
			}
		}
	}},
}

// moveAcceptorToOtherSide resumes the range on one side of a partition. Node 3 then starts on the other side with replacement.
func moveAcceptorToOtherSide(s *simulation, replacement disk) {
	s.dropMessages(nodeIDs{1, 2, 3, 7}, nodeIDs{4, 5, 6})
	s.rebootNodes(1, 2, 3)
	s.resumeRanges(4, 5, 6)
	s.healLinks()
	s.dropMessages(nodeIDs{1, 2, 7}, nodeIDs{3, 4, 5, 6})
	s.suspendChecks()
	s.restoreDisk(3, replacement)
}

// partitionSource isolates node 1 just before it begins an epoch. A second run must resume the range without it.
func partitionSource(s *simulation, unreachable ...topology.NodeID) {
	s.crashNodes(5)
	s.isolateNode(6) // With its report, four logs would need no operator.
	s.rebootNodes(1, 2, 3, 4)
	first := s.newOperator()
	first.beforeResumption = func() { s.isolateNode(1) }
	first.startCommand()
	s.runUntil(func() bool { return s.getNode(1).process.engine.GetStatus().ResumedRangeCount > 0 })
	first.isInterrupted = true
	s.resumeRanges(unreachable...)
	s.requireWriteWithin(2, 2*s.leasePeriod)
	s.requireNoAnswer(1)
	s.isOperatorOnCall = false
}

// forgetVoterMove moves the voter roles while the nodes stale are cut off. The nodes emptied then join those without their disks.
func forgetVoterMove(s *simulation, stale, voters nodeIDs, emptied ...topology.NodeID) {
	separate := func(side nodeIDs) (others nodeIDs) {
		others = slices.DeleteFunc(nodeIDs{1, 2, 3, 4, 5}, func(id topology.NodeID) bool { return slices.Contains(side, id) })
		s.healLinks()
		s.dropMessages(side, others)
		return others
	}
	original, sites := s.cluster, slices.Clone(s.cluster.Sites)
	for index := range sites {
		sites[index].IsVoter = slices.Contains(voters, topology.NodeID(index+1))
	}
	separate(stale)
	s.configureCluster(sites, s.cluster.Nodes)
	s.giveConfiguration(s.getNode(3).process)
	s.runFor(15 * s.leasePeriod)
	s.crashNodes(emptied...)
	serving := separate(slices.Concat(stale, emptied))
	s.runFor(s.leasePeriod / 10)
	for _, id := range emptied {
		s.restoreDisk(id, newDisk(original))
	}
	o := s.newOperator(serving...)
	o.knownCluster = original
	o.requireRefusal(forcedrecovery.ErrMissingNodes)
	s.requireWriteWithin(4, s.leasePeriod)
}

// recoverWithFormerHost returns node 2 to a disk that lacks the last writes, and keeps it from learning that from node 3.
func recoverWithFormerHost(s *simulation, prepareDisk func(disk) disk) {
	formerHost := s.moveToSpareHost(2)
	s.isolateNode(3)
	s.repeatWrites(1, 3*time.Second)
	s.crashNodes(1)
	s.restoreDisk(2, prepareDisk(formerHost))
	o := s.newOperator()
	o.mode = forcedrecovery.ResumeIfLossless
	o.requireRefusal(forcedrecovery.ErrDataLoss)
	s.isOperatorOnCall = false
}

func (s *simulation) rebootNodes(ids ...topology.NodeID) { s.restoreDisks(s.backUpDisks(ids...)) }

// recoverWithout reboots the voters other than absent, which stay down, and runs leasekv recover --if-lossless --assume-no-restore.
func (s *simulation) recoverWithout(absent ...topology.NodeID) {
	s.crashNodes(absent...)
	s.rebootNodes(slices.DeleteFunc(slices.Clone(s.cluster.GetVoters(0)), func(id topology.NodeID) bool { return slices.Contains(absent, id) })...)
	o := s.newOperator()
	o.mode = forcedrecovery.ResumeAssumingNoRestore
	o.requireResumption()
	s.isOperatorOnCall = false
}

// requireNoAnswer requires that neither a read nor a write succeeds at the node.
func (s *simulation) requireNoAnswer(id topology.NodeID) {
	for _, kind := range []stepKind{getAllStep, setStep} {
		op := s.startCommand(s.getNode(id).process, s.slots[0], step{kind: kind})
		if s.runFor(answerTimeout); op.outcome == succeeded {
			s.failf("split-history", "%v succeeds", op)
		}
	}
}

// returnAcceptorToOldEpoch tries a recovery with node 1, and node 2 on spareDisk. It then joins the former host of node 2 with the other nodes.
func returnAcceptorToOldEpoch(s *simulation, spareDisk disk) {
	s.backUpDisk(2)
	s.dropMessages(nodeIDs{1, 2}, nodeIDs{3, 4})
	formerHost := s.getNode(2).disk
	s.restoreDisk(2, spareDisk)
	s.checksEveryRecovery = true
	err := s.newOperator(3, 4).startCommand().waitUntilDone().err
	if err == nil {
		s.repeatWrites(1, time.Second)
	} else if !errors.Is(err, forcedrecovery.ErrMissingNodes) {
		s.requireNoError(err)
	}
	s.healLinks()
	s.isolateNode(1)
	s.restoreDisk(2, formerHost)
	s.runFor(5 * s.leasePeriod)
}
