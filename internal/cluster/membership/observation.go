package membership

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// streak is a condition, and the time for which every sample has shown it.
type streak struct {
	isActive bool
	duration time.Duration
}

func (s streak) addSample(isActive bool, elapsed time.Duration) streak {
	if s.isActive && isActive {
		return streak{true, s.duration + elapsed}
	}
	return streak{isActive: isActive}
}

// nodeObservation is the recent health of one node of a candidate site.
type nodeObservation struct {
	// silence is by the lease replies that the other nodes get. The admin port can answer, or be blocked, independently of those.
	silence streak
	// fitness is the ability to take over votes. It ends with the process.
	fitness   streak
	processID string
}

// observations is what a Supervisor has seen of the candidate sites. It decides when a move is due, but no safety rule depends on it.
type observations struct {
	nodes map[topology.NodeID]nodeObservation
	// movement is active while some range does not match the configuration configurationID.
	movement        streak
	configurationID topology.ConfigurationID
}

// selectGlobalKeyspace returns statuses without the state of regional keyspaces, whose voters no Supervisor moves.
func selectGlobalKeyspace(statuses Statuses) Statuses {
	selected := make(Statuses, len(statuses))
	for id, state := range statuses {
		if selected[id] = state; state != nil && state.GlobalProtocol != nil {
			global := *state
			global.Protocol = *state.GlobalProtocol
			global.IsReady = global.IsReady && !state.IsUnconfirmed
			selected[id] = &global
		}
	}
	return selected
}

// isServing reports whether the node is on the side of the voters' majority, so that its view of the other nodes counts.
func isServing(state *status.Node) bool {
	return state != nil && state.ClusterID != "" && state.CheckServing() == nil
}

// isFitToVote selects the standbys that are worth proposing. checkStep decides.
func isFitToVote(state *status.Node) bool {
	return state != nil && state.CheckReady() == nil && !state.IsPausing && state.DiskProbeMs <= status.SlowSyncMs &&
		(state.Shortage == nil || state.Shortage.Kind == status.CapacityLow)
}

func (o *observations) addSample(cluster *topology.Cluster, statuses Statuses, elapsed time.Duration) {
	// A balance is the number of nodes that miss a voter, minus the number that it answers.
	balances, isMoving := map[string]int{}, false
	for _, state := range statuses {
		if !isServing(state) {
			continue
		}
		isMoving = isMoving || state.IsReady && (state.MovingRangeCount > 0 || state.ConfigurationID.Rank < cluster.GetID().Rank)
		for _, peer := range state.Peers {
			if peer.IsVoter && peer.IsAnswering {
				balances[peer.Name]--
			} else if peer.IsVoter {
				balances[peer.Name]++
			}
		}
	}
	if o.configurationID != cluster.GetID() {
		o.configurationID, o.movement = cluster.GetID(), streak{}
	}
	o.movement = o.movement.addSample(isMoving, elapsed)
	nodes := map[topology.NodeID]nodeObservation{}
	for _, site := range cluster.ListCandidateSites() {
		for _, id := range cluster.GetSiteNodes(site.Name) {
			observed, state := o.nodes[id], statuses[id]
			if state != nil && state.ProcessID != observed.processID {
				observed.processID, observed.fitness = state.ProcessID, streak{}
			}
			observed.silence = observed.silence.addSample(site.IsVoter && balances[cluster.GetNode(id).Name] > 0, elapsed)
			observed.fitness = observed.fitness.addSample(isFitToVote(state) && !observed.silence.isActive, elapsed)
			nodes[id] = observed
		}
	}
	o.nodes = nodes
}

// hasSilentVoter reports whether a node that votes for site has been silent for duration.
func (o *observations) hasSilentVoter(cluster *topology.Cluster, site string, duration time.Duration) bool {
	return slices.ContainsFunc(cluster.HolderIntervals[site], func(interval topology.HolderInterval) bool {
		silence := o.nodes[interval.Nodes[0]].silence
		return silence.isActive && silence.duration >= duration
	})
}

// isSiteFit reports whether every node that would vote for site has been fit for duration.
func (o *observations) isSiteFit(cluster *topology.Cluster, site string, duration time.Duration) bool {
	return len(cluster.HolderIntervals[site]) > 0 && !slices.ContainsFunc(cluster.HolderIntervals[site], func(interval topology.HolderInterval) bool {
		fitness := o.nodes[interval.Nodes[0]].fitness
		return !fitness.isActive || fitness.duration < duration
	})
}

// listDueMoves returns alternatives, the best first. If there is none although a move is due, obstacle has the reason.
func (o *observations) listDueMoves(cluster *topology.Cluster, delay time.Duration) (moves []VoterMove, obstacle string) {
	// A move that a further failure has interrupted may need the next one to finish.
	if o.movement.isActive && o.movement.duration < delay {
		return nil, ""
	}
	sites := cluster.ListCandidateSites()
	hasSilentVoter, regionVoterCounts := false, map[string]int{}
	for _, site := range sites {
		if o.hasSilentVoter(cluster, site.Name, 0) {
			hasSilentVoter = true
		} else if site.IsVoter {
			regionVoterCounts[site.Region]++
		}
	}
	successors := slices.DeleteFunc(slices.Clone(sites), func(site topology.Site) bool { return site.IsVoter || !o.isSiteFit(cluster, site.Name, 0) })
	// A site that has been fit only briefly is the last resort.
	getRank := func(site topology.Site) int {
		if o.isSiteFit(cluster, site.Name, delay) {
			return regionVoterCounts[site.Region]
		}
		return regionVoterCounts[site.Region] + len(sites)
	}
	slices.SortStableFunc(successors, func(left, right topology.Site) int { return getRank(left) - getRank(right) })
	for _, site := range sites {
		if o.hasSilentVoter(cluster, site.Name, delay) {
			obstacle = cmp.Or(obstacle, fmt.Sprintf("no standby is ready to replace %s", site.Name))
			for _, successor := range successors {
				moves = append(moves, VoterMove{site.Name, successor.Name})
			}
		} else if site.ReplacedSite != "" && !hasSilentVoter && o.isSiteFit(cluster, site.ReplacedSite, delay) {
			moves = append(moves, VoterMove{site.Name, site.ReplacedSite})
		}
	}
	return moves, obstacle
}

func (o *observations) isSilent(id topology.NodeID) bool { return o.nodes[id].silence.isActive }
