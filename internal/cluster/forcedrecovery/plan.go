package forcedrecovery

import (
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/core/recovery"
)

// indexMargin separates a new epoch from the entries that only unreachable nodes have. A key's version is an index, so a
// WATCH from the old epoch then still sees every later write as a change.
const indexMargin = 1 << 24

// Plan says how one range that cannot recover by itself would be resumed.
type Plan struct {
	Fence
	// Blockage is the most specific cause that a node reports.
	Blockage recovery.Blockage `json:"blockage"`
	// Copies has the report of each node that answered and has or should have the range.
	Copies []Copy `json:"-"`
	// Best is the copy to resume from. Its Resumable is zero if no node that answered has the keys.
	Best Copy `json:"best"`
	// DroppedEntryCount counts the entries that some node has had beyond Best. Each may be an acknowledged write.
	DroppedEntryCount uint64 `json:"dropped_entry_count"`
	// IsLossless is set if no acknowledged write can be missing from Best, unless a disk without proof was restored.
	IsLossless bool `json:"is_lossless"`
	// AssumesNoRestore is set if so few logs answer that IsLossless is wrong after a single undetected restore of a disk.
	AssumesNoRestore bool `json:"assumes_no_restore,omitempty"`
	// MissingNodes must answer, or be declared destroyed, before the range can be resumed.
	MissingNodes []topology.NodeID `json:"missing_nodes,omitempty"`
	// UnconfirmedNodes may know of later voters, or be among them. They must answer, or be declared destroyed or absent.
	UnconfirmedNodes []topology.NodeID `json:"unconfirmed_nodes,omitempty"`
	// UnfencedVoters do not answer, and may be a majority of the voters. The operator must assert that they are powered off.
	UnfencedVoters []topology.NodeID `json:"unfenced_voters,omitempty"`
	// NeedsEveryVoter is set if the range has no non-voter site, so that MissingNodes has every silent voter.
	NeedsEveryVoter bool `json:"needs_every_voter,omitempty"`
	// MayLackVoterChange is set if too few voters with a log answer to show that the silent nodes are no majority of a later voter set.
	MayLackVoterChange bool `json:"may_lack_voter_change,omitempty"`
	// NeedsStandbys is set if MissingNodes has standbys that may have become a majority of the voters.
	NeedsStandbys bool `json:"needs_standbys,omitempty"`
	// Conflict has the histories among which the operator must choose before the range can be resumed.
	Conflict []Branch `json:"conflict,omitempty"`
	// IsPartitioned is set if Best cannot reach the voters, and has entries that the nodes that can reach them lack.
	IsPartitioned bool `json:"is_partitioned,omitempty"`
	// mayLackLeasePeriod is set if a silent node may have a lease of a longer period than any disk that answers knows (rule R11).
	mayLackLeasePeriod bool
}

// survey is the state of one range at the nodes that answered.
type survey struct {
	cluster       *topology.Cluster // The view of the range's keyspace.
	rangeID       topology.RangeID
	copies        []Copy
	earlierCopies []Copy // Of the previous survey.
	silentCopies  []Copy // The last reports of the nodes that answered only earlier surveys.
	isAnswered    map[topology.NodeID]bool
	kept          []topology.NodeID // See Coordinator.KeptNodes.
	absent        []topology.NodeID // See Coordinator.AbsentNodes.
}

// omitCopies returns the survey without the copies that isOmitted accepts.
func (s *survey) omitCopies(isOmitted func(Copy) bool) *survey {
	rest := *s
	rest.copies = slices.DeleteFunc(slices.Clone(s.copies), isOmitted)
	return &rest
}

func (s *survey) getEpochs() (begun, fenced lineage.Epoch) {
	for _, next := range s.copies {
		begun, fenced = max(begun, next.Epoch), max(fenced, next.MinEpoch)
	}
	return begun, fenced
}

// findNewest returns the copy with the highest known position, and in a tie the one with the most voter sets.
func (s *survey) findNewest() (newest Copy) {
	for _, next := range s.copies {
		if newest.Known.IsBefore(next.Known) || newest.Known == next.Known && len(newest.VoterSets) < len(next.VoterSets) {
			newest = next
		}
	}
	return newest
}

// countVoters counts the voters whose copy isCounted accepts.
func (s *survey) countVoters(voters []topology.NodeID, isCounted func(Copy) bool) (count int) {
	for _, next := range s.copies {
		if slices.Contains(voters, next.Node) && isCounted(next) {
			count++
		}
	}
	return count
}

func (s *survey) hasCopy(id topology.NodeID, isCounted func(Copy) bool) bool {
	return slices.ContainsFunc(s.copies, func(next Copy) bool { return next.Node == id && isCounted(next) })
}

// isQuorum reports whether isCounted accepts the copies of a quorum of voters.
func (s *survey) isQuorum(voters []topology.NodeID, isCounted func(Copy) bool) bool {
	return rangelog.IsQuorum(voters, func(id topology.NodeID) bool { return s.hasCopy(id, isCounted) })
}

// listSilentNodes omits the destroyed nodes. One that was only removed can still serve with the nodes that lack the configuration.
func (s *survey) listSilentNodes(nodes []topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(id topology.NodeID) bool {
		return s.isAnswered[id] || slices.Contains(s.cluster.DestroyedNodeIDs, id)
	})
}

// findBlockage returns the zero Blockage if the range serves, or may still recover by itself.
func (s *survey) findBlockage() (blockage recovery.Blockage) {
	if index := slices.IndexFunc(s.copies, func(next Copy) bool { return next.IsServing && !next.IsCutOff }); index >= 0 {
		// A range that serves is stopped only for a voter that could take part in it.
		serving := s.copies[index]
		voters := slices.Concat(slices.Concat(serving.VoterSets...), s.cluster.GetVoters(s.rangeID))
		s = s.omitCopies(func(next Copy) bool {
			return next.IsCutOff || next.Ancestry.DivergesFrom(serving.Ancestry) || !slices.Contains(voters, next.Node)
		})
	}
	begun, fenced := s.getEpochs()
	newest, voters := s.findNewest(), s.cluster.GetVoters(s.rangeID)
	if len(newest.VoterSets) > 0 {
		voters = newest.VoterSets[0]
	}
	isRunning := func(next Copy) bool {
		return next.State == recovery.Running && next.Epoch == begun && !next.Ancestry.DivergesFrom(newest.Ancestry)
	}
	hasKeys := slices.ContainsFunc(s.copies, func(next Copy) bool {
		return isRunning(next) && !next.IsOrphaned && !next.Resumable.IsBefore(next.Known) && next.Resumable.Term == newest.Known.Term
	})
	if fenced <= begun && hasKeys && s.isQuorum(voters, isRunning) {
		if !s.isServing(begun) && s.countVoters(voters, func(next Copy) bool { return next.IsLogBehind }) == len(voters) {
			return recovery.Blockage{Cause: recovery.DisksLost} // Only a rollback takes a committed entry from every voter's log.
		}
		return blockage
	}
	for _, next := range s.copies {
		// The cause that made the operator stop the voters says more than the stop.
		if cause := next.Blockage.Cause; cause > blockage.Cause && cause != recovery.StoppedByOperator {
			blockage = next.Blockage
		}
	}
	silent := slices.DeleteFunc(slices.Clone(voters), func(id topology.NodeID) bool { return s.isAnswered[id] })
	hasLostLog := func(id topology.NodeID) bool {
		return s.isAnswered[id] && !s.hasCopy(id, func(next Copy) bool { return next.State != recovery.Lost })
	}
	switch {
	case blockage.Cause != recovery.NotBlocked:
	case slices.ContainsFunc(s.copies, func(next Copy) bool { return next.MinEpoch > next.Epoch }):
		blockage.Cause = recovery.StoppedByOperator
	case rangelog.IsQuorum(voters, hasLostLog):
		blockage.Cause = recovery.DisksLost // A voter with an empty disk reports no role, or even no copy, unless it is configured.
	case !rangelog.IsQuorum(voters, func(id topology.NodeID) bool { return s.isAnswered[id] }):
		blockage = recovery.Blockage{Cause: recovery.VoterMissing, Node: silent[0]}
	}
	return blockage
}

// countDroppedEntries returns a lower bound of the entries that best lacks.
func (s *survey) countDroppedEntries(best History) (count uint64) {
	last := best.Resumable
	for _, next := range s.copies {
		switch epoch := lineage.GetEpoch(next.Known.Term); {
		case epoch > best.getEpoch():
			count = max(count, 1) // The indexes of two epochs are not comparable.
		// As in Raft, the uncommitted entries of a lower log were never acknowledged.
		case last.IsBefore(next.Known), !best.ContainsPosition(next.Committed):
			count = max(count, max(next.Known.Index, last.Index+1)-last.Index)
		}
	}
	return count
}

// countNonVoterSites counts the sites that hold the range without voting, and those of them at which all holders answer.
func (s *survey) countNonVoterSites() (siteCount, answeredCount int) {
	for _, site := range s.cluster.Sites {
		if holders := s.cluster.GetHolders(site.Name, s.rangeID); len(holders) > 0 && !slices.Contains(s.cluster.GetVoters(s.rangeID), holders[0]) {
			siteCount++
			if len(s.listSilentNodes(holders)) == 0 {
				answeredCount++
			}
		}
	}
	return siteCount, answeredCount
}

// hasHalfOfNonVoterSites reports whether there are non-voter sites, and half of them or more answer. A silent voter could otherwise
// restart the old epoch by rule R6, with voters that return to disks from before their fences. No report excludes such a
// disk, since a copy on a spare host is Unproven, like the original after a reboot.
func (s *survey) hasHalfOfNonVoterSites() bool {
	siteCount, answeredCount := s.countNonVoterSites()
	return siteCount > 0 && 2*answeredCount >= siteCount
}

// mayLackVoterChange reports whether a majority of the last known voters is silent, destroyed or without a log. Those voters may have
// changed the voter set, unknown to every node that answers, and the later voters may still serve.
func (s *survey) mayLackVoterChange() bool {
	return slices.ContainsFunc(s.findNewest().VoterSets, func(voters []topology.NodeID) bool {
		return rangelog.IsQuorum(voters, func(id topology.NodeID) bool { return !s.hasCopy(id, s.hasLog) })
	})
}

// listVoterSets returns the voter sets that could serve beside an epoch that begins from best.
func (s *survey) listVoterSets(best Copy) [][]topology.NodeID {
	voterSets := append(slices.Concat(s.findNewest().VoterSets, best.VoterSets), s.cluster.GetVoters(s.rangeID))
	for _, next := range s.copies {
		if next.MinEpoch > best.getEpoch() {
			voterSets = append(voterSets, next.FenceVoterSets...)
		}
	}
	return voterSets
}

// listMissingNodes returns the silent nodes that leave no majority of a voter set that could serve, that may have the only copy,
// or whose history the operator keeps.
func (s *survey) listMissingNodes(best Copy) (missing []topology.NodeID) {
	voterSets, hasFencedSites := s.listVoterSets(best), s.hasHalfOfNonVoterSites()
	for _, voters := range voterSets {
		silent := s.listSilentNodes(voters)
		if !rangelog.IsQuorum(voters, func(id topology.NodeID) bool { return !slices.Contains(silent, id) }) || !hasFencedSites {
			missing = append(missing, silent...)
		}
	}
	needsEveryHolder := best.Resumable.Index == 0
	if s.mayLackVoterChange() {
		missing = append(missing, s.listSilentNodes(slices.Concat(voterSets...))...)
		siteCount, answeredCount := s.countNonVoterSites()
		needsEveryHolder = needsEveryHolder || len(missing) == 0 && !hasFencedSites && siteCount-answeredCount > 1 // Two sites can be a majority.
		// One change moves a sole vote to any node, and no other site needs to learn of that.
		if len(missing) == 0 && slices.ContainsFunc(s.findNewest().VoterSets, func(voters []topology.NodeID) bool { return len(voters) == 1 }) {
			missing = s.listSilentMembers()
		}
	}
	for _, site := range s.cluster.Sites {
		if needsEveryHolder {
			missing = append(missing, s.listSilentNodes(s.cluster.GetHolders(site.Name, s.rangeID))...)
		}
	}
	return sortNodeIDs(slices.Concat(missing, s.listSilentNodes(s.kept), s.listMissingCandidates()))
}

// knowsLatestVoters reports whether the nodes that answer would know of a change of the voters: half of the voters with their
// logs, and half of the non-voter sites or all but one.
func (s *survey) knowsLatestVoters() bool {
	siteCount, answeredCount := s.countNonVoterSites()
	return !s.mayLackVoterChange() && (s.hasHalfOfNonVoterSites() || siteCount-answeredCount <= 1)
}

// listMissingCandidates returns the silent nodes that automatic moves may have made a majority of the voters. The operator cannot
// rule that out, so naming them as absent does not suffice. A move can remove a voter before it adds one.
func (s *survey) listMissingCandidates() []topology.NodeID {
	silent := s.listSilentNodes(s.cluster.ListCandidateVoters(s.rangeID))
	if s.knowsLatestVoters() || 2*len(silent) < len(s.cluster.GetVoters(s.rangeID)) {
		return nil
	}
	return silent
}

// listUnconfirmedNodes returns every silent node that the operator has not named, unless the others know the latest voters.
func (s *survey) listUnconfirmedNodes() []topology.NodeID {
	if s.knowsLatestVoters() {
		return nil
	}
	return slices.DeleteFunc(s.listSilentMembers(), func(id topology.NodeID) bool { return slices.Contains(s.absent, id) })
}

// listSilentMembers includes the sites outside the range's keyspace, to which a change can have moved it.
func (s *survey) listSilentMembers() (silent []topology.NodeID) {
	for _, site := range s.cluster.SelectKeyspace(topology.GlobalKeyspace).Sites {
		silent = append(silent, s.listSilentNodes(s.cluster.GetSiteNodes(site.Name))...)
	}
	return silent
}

// isLogSuperseded reports whether a node knows a generation that voter can only have had on another disk.
func (s *survey) isLogSuperseded(voter Copy) bool {
	// While voter recovers, a report of the same survey may have a proposal that it made after its own report.
	reports := s.earlierCopies
	if voter.Proposals.First == 0 || voter.MinEpoch > voter.Epoch {
		reports = slices.Concat(reports, s.copies)
	}
	return slices.ContainsFunc(reports, func(other Copy) bool {
		known := other.Generations[voter.Node]
		if known == other.AcceptorGeneration && voter.MinEpoch >= other.Epoch {
			return false // The disk has the fence for which voter was given that generation.
		}
		return known > voter.Generations[voter.Node] || voter.Proposals.LogGeneration < known && known < voter.Proposals.First
	})
}

// hasLog reports whether nothing shows that the log of voter lacks an entry that it has acknowledged.
func (s *survey) hasLog(voter Copy) bool {
	return voter.State != recovery.Lost && !s.isLogSuperseded(voter)
}

// hasAllAcknowledgedWrites reports whether a majority of the voters has a log, and no copy has more than those logs.
func (s *survey) hasAllAcknowledgedWrites() bool {
	newest := s.findNewest()
	return len(newest.VoterSets) > 0 &&
		slices.ContainsFunc(s.copies, func(next Copy) bool {
			return s.hasLog(next) && !next.Known.IsBefore(newest.findLastEntry(newest.Known))
		}) &&
		!slices.ContainsFunc(newest.VoterSets, func(voters []topology.NodeID) bool { return !s.isQuorum(voters, s.hasLog) })
}

// lacksLogQuorum reports whether an acknowledged write may be only at silent voters, lost disks and one restored disk.
func (s *survey) lacksLogQuorum() bool {
	return slices.ContainsFunc(s.findNewest().VoterSets, func(voters []topology.NodeID) bool {
		hasSilentVoter := slices.ContainsFunc(voters, func(id topology.NodeID) bool { return !s.isAnswered[id] })
		return hasSilentVoter && s.countVoters(voters, s.hasLog) < recovery.GetLogQuorum(voters)
	})
}

func (s *survey) buildPlan(blockage recovery.Blockage) Plan {
	plan := s.chooseSource(blockage)
	if connected := s.omitCopies(func(next Copy) bool { return next.IsCutOff }); plan.Best.IsCutOff && len(connected.copies) > 0 && plan.Conflict == nil {
		if other := connected.chooseSource(blockage); other.canReplaceCopy(plan.Best) {
			plan = other
		} else {
			plan.IsPartitioned = true
		}
	}
	begun, fenced := s.getEpochs()
	plan.Fence = Fence{Range: s.rangeID, Epoch: max(begun, fenced) + 1, Voters: s.cluster.GetVoters(s.rangeID)}
	plan.Copies, plan.MissingNodes, plan.UnconfirmedNodes = s.copies, s.listMissingNodes(plan.Best), s.listUnconfirmedNodes()
	plan.UnfencedVoters = s.listUnfencedVoters(plan.Best, s.cluster.DestroyedNodeIDs)
	nonVoterSiteCount, _ := s.countNonVoterSites()
	plan.NeedsEveryVoter, plan.MayLackVoterChange = nonVoterSiteCount == 0, s.mayLackVoterChange()
	plan.NeedsStandbys = slices.ContainsFunc(s.listMissingCandidates(), func(id topology.NodeID) bool { return !slices.Contains(plan.Voters, id) })
	plan.mayLackLeasePeriod = !slices.ContainsFunc(s.copies, s.hasLog) && slices.ContainsFunc(s.cluster.Sites, func(site topology.Site) bool {
		return len(s.listSilentNodes(s.cluster.GetHolders(site.Name, s.rangeID))) > 0
	})
	// One lost request must not turn the best copy into one that is overwritten.
	if len(s.silentCopies) > 0 {
		extended := *s
		extended.copies = slices.Concat(s.copies, s.silentCopies)
		other := extended.chooseSource(blockage)
		for _, silent := range s.silentCopies {
			if !plan.canReplaceCopy(silent) && (other.Conflict != nil || !plan.canReplaceCopy(other.Best)) {
				plan.MissingNodes = append(plan.MissingNodes, silent.Node)
			}
		}
	}
	return plan
}

// canReplaceCopy reports whether the plan keeps every entry of other that may have been acknowledged.
func (p *Plan) canReplaceCopy(other Copy) bool {
	return p.Best.ContainsPosition(other.findLastEntry(other.Resumable)) || p.IsLossless && p.Best.ContainsPosition(other.findLastEntry(other.Committed))
}

// chooseSource returns the part of a plan that says which entries are kept.
func (s *survey) chooseSource(blockage recovery.Blockage) Plan {
	plan, branches := Plan{Blockage: blockage}, s.chooseBranch()
	if len(branches) == 0 {
		return plan
	}
	if len(branches) > 1 {
		plan.Conflict = branches
	}
	plan.Best = s.chooseBest(branches[0])
	plan.DroppedEntryCount = s.countDroppedEntries(plan.Best.History)
	plan.IsLossless = plan.Best.Resumable.Index != 0 && plan.DroppedEntryCount == 0 && plan.Conflict == nil && s.hasAllAcknowledgedWrites() &&
		blockage.Cause != recovery.HolderAhead && blockage.Cause != recovery.HistoryConflict
	plan.AssumesNoRestore = plan.IsLossless && s.lacksLogQuorum()
	return plan
}

// isAwaitingKeys reports whether a node has a higher log than Best, without the keys before it.
func (p *Plan) isAwaitingKeys() bool {
	return slices.ContainsFunc(p.Copies, func(next Copy) bool {
		return p.Best.Resumable.IsBefore(next.Known) && next.Resumable.IsBefore(next.Known)
	})
}

// listAcceptors returns the voters of the new epoch that have accepted the fence.
func (p *Plan) listAcceptors() (acceptors []topology.NodeID) {
	for _, next := range p.Copies {
		if next.AcceptedBallot == p.GetBallot() && slices.Contains(p.Voters, next.Node) {
			acceptors = append(acceptors, next.Node)
		}
	}
	return acceptors
}

// isPreempted reports whether, by copies, the epoch will never serve: another run has fenced it, or Best will not begin it.
func (p *Plan) isPreempted(copies []Copy) bool {
	return slices.ContainsFunc(copies, func(next Copy) bool {
		return max(next.Epoch, next.MinEpoch) > p.Epoch || next.Node == p.Best.Node && next.Epoch < p.Epoch && next.AcceptedBallot != p.GetBallot()
	})
}

func (p *Plan) buildResumption() Resumption {
	order := Resumption{Range: p.Range, Ballot: p.GetBallot(), From: p.Best.Resumable, Acceptors: p.listAcceptors()}
	for _, next := range p.Copies {
		order.MinIndex, order.Generation = max(order.MinIndex, next.Known.Index+indexMargin), max(order.Generation, next.Generation+1)
		order.MaxLeasePeriod = max(order.MaxLeasePeriod, next.MaxLeasePeriod)
	}
	if p.mayLackLeasePeriod {
		order.MaxLeasePeriod = config.MaxLeasePeriod
	}
	return order
}

// FindRangeWithoutMajority returns a range of voter in which the running voters that have answered are no majority.
func FindRangeWithoutMajority(cluster *topology.Cluster, copies map[topology.NodeID][]Copy, voter topology.NodeID) (_ topology.RangeID, isFound bool) {
	isRunning := func(next Copy) bool { return next.State == recovery.Running }
	for _, s := range (&Coordinator{Cluster: cluster}).buildSurveys(copies) {
		voterSets := s.findNewest().VoterSets
		lacksMajority := func(voters []topology.NodeID) bool { return !s.isQuorum(voters, isRunning) }
		if slices.Contains(append(slices.Concat(voterSets...), cluster.GetVoters(s.rangeID)...), voter) && (len(voterSets) == 0 || slices.ContainsFunc(voterSets, lacksMajority)) {
			return s.rangeID, true
		}
	}
	return 0, false
}
