package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
)

const (
	keyspaceName = "region"
	// keyspacePrefix is long enough not to occur in a message by chance.
	keyspacePrefix = "regional:"
)

// keyspaceSettings add one regional keyspace, which has the slots with even indexes.
type keyspaceSettings struct {
	// keyspaceSiteIndexes has the voter sites first. It is empty in a run without a keyspace.
	keyspaceSiteIndexes []int
	keyspaceVoterCount  int
	allowsForwarding    bool
	// createsKeyspaceLater starts the cluster without it, and leaves createKeyspace to the script.
	createsKeyspaceLater bool
}

type keyspaceState struct {
	// keyspaceTarget is set while a change of the keyspace is in progress.
	keyspaceTarget *topology.Keyspace
	// residentSites has every site that a configuration has included in the keyspace.
	residentSites map[string]bool
	// forbiddenSites must get no key of the keyspace, whatever the sender's configuration says.
	forbiddenSites []string
	// reservedCluster is the configuration before createKeyspace has added the keyspace.
	reservedCluster *topology.Cluster
}

// drawKeyspaceSettings adds a keyspace and a site outside it to drawSettings. The assumption on wrong sources is checked for one voter set only.
func drawKeyspaceSettings(seed uint64) settings {
	random, chosen := rand.New(rand.NewPCG(seed, 45)), drawSettings(seed)
	chosen.keyspaceVoterCount, chosen.allowsForwarding = drawElement(random, 1, 2, 3, 3, 3, 3), random.IntN(3) == 0
	siteCount := drawKeyspaceSiteCount(random, chosen.keyspaceVoterCount)
	for len(chosen.siteNodeCounts) <= siteCount {
		chosen.siteNodeCounts = append(chosen.siteNodeCounts, 1)
	}
	chosen.keyspaceSiteIndexes = random.Perm(len(chosen.siteNodeCounts))[:siteCount]
	chosen.startsAtVersion8, chosen.hasWrongSources, chosen.slotCount = false, false, max(chosen.slotCount, 2)
	chosen.memoryBytes *= 2 // No engine gets less than without the keyspace.
	if random.IntN(2) == 0 {
		chosen.faultNames = append(chosen.faultNames, keyspaceChangeFault.name)
	}
	chosen.createsKeyspaceLater = random.IntN(3) == 0
	return chosen
}

// drawKeyspaceSiteCount returns at least 2, because a keyspace with one site is refused.
func drawKeyspaceSiteCount(random *rand.Rand, voterCount int) int {
	return max(2, voterCount+random.IntN(2))
}

func (s *simulation) hasKeyspace() bool { return len(s.keyspaceSiteIndexes) > 0 }

// addKeyspace returns the result of topology.NewCluster with the current keyspace, or the initial one.
func (s *simulation) addKeyspace(next *topology.Cluster) *topology.Cluster {
	var keyspace topology.Keyspace
	switch {
	case !s.hasKeyspace() || s.cluster == nil && s.createsKeyspaceLater:
		return next
	case s.cluster == nil:
		keyspace = s.buildInitialKeyspace(next)
	default:
		keyspace, next.MinServingRank = s.cluster.Keyspaces[0], s.cluster.MinServingRank
		keyspace.Sites, keyspace.Founders = slices.DeleteFunc(slices.Clone(keyspace.Sites), func(name string) bool { return next.FindSite(name) == nil }), nil
	}
	next, err := next.WithKeyspaces([]topology.Keyspace{keyspace})
	s.requireNoError(err)
	return next
}

func (s *simulation) buildInitialKeyspace(cluster *topology.Cluster) topology.Keyspace {
	keyspace := topology.Keyspace{Name: keyspaceName, Prefix: keyspacePrefix, AllowsForwarding: s.allowsForwarding}
	for _, index := range s.keyspaceSiteIndexes {
		keyspace.Sites = append(keyspace.Sites, cluster.Sites[index].Name)
	}
	keyspace.VoterSites, s.residentSites = keyspace.Sites[:s.keyspaceVoterCount], map[string]bool{}
	return keyspace
}

// createKeyspace takes the steps of membership.KeyspaceCreator, without the search. The slots then move to the keyspace.
func (s *simulation) createKeyspace() {
	s.reserveKeyspace()
	s.publishKeyspace()
	s.startKeyspaceClients()
}

func (s *simulation) reserveKeyspace() {
	s.storeEverywhere(s.cluster.ReservePrefix(s.buildInitialKeyspace(s.cluster), "reservation"))
	s.storeEverywhere(s.cluster.EnforceReservation(s.cluster))
	s.reservedCluster = s.cluster
}

func (s *simulation) publishKeyspace() {
	var founders []string
	for _, p := range s.listProcesses() {
		founders = append(founders, p.getID())
	}
	next, err := s.cluster.AddKeyspace(s.buildInitialKeyspace(s.cluster), s.cluster, founders)
	s.requireNoError(err)
	s.adoptCluster(next)
	s.announceCluster()
}

func (s *simulation) startKeyspaceClients() {
	s.createSlots(1000)
	s.waitUntilServing()
	s.areClientsStopped = false
}

func (s *simulation) storeEverywhere(next *topology.Cluster, err error) {
	s.requireNoError(err)
	s.adoptCluster(next)
	s.announceCluster()
	s.waitUntil("unavailable", s.getConvergenceTimeout(), func() string {
		return chooseValue(len(s.selectNodes(func(n *node) bool { return n.disk.cluster.Version != next.Version })) == 0, "", "a node lacks the configuration")
	})
}

func (p *process) getID() string { return fmt.Sprint(p.node.id, "@", p.startedAt) }

// saveProcessID does what package node does when it stores or starts with cluster.
func (p *process) saveProcessID(cluster *topology.Cluster) {
	if cluster.Reservation != nil {
		p.node.disk.processIDs = append(slices.Clip(p.node.disk.processIDs), p.getID())
	}
}

// addKeyspaceEngines does what package node does when it adopts a configuration.
func (p *process) addKeyspaceEngines() {
	if !p.cluster.HasKeyspaceRules() || p.cluster.GetNode(p.node.id) == nil {
		return
	}
	engines, err := p.engine.AddKeyspaces(replica.KeyspaceAddition{
		Cluster: p.cluster, Settings: p.settings, ProcessID: p.getID(), Random: rand.New(rand.NewPCG(p.simulation.random.Uint64(), 0)),
	}, p.connectShard)
	p.simulation.requireNoError(err)
	p.engine.EngineSet, p.engine.routingCluster = engines, p.cluster
}

func (s *simulation) recordResidentSites() {
	for _, keyspace := range s.cluster.Keyspaces {
		for _, name := range keyspace.Sites {
			s.residentSites[name] = true
		}
	}
}

// isKeyspaceVoterSite includes a site that the change in progress makes one.
func (s *simulation) isKeyspaceVoterSite(name string) bool {
	return s.hasKeyspace() && (slices.Contains(s.cluster.Keyspaces[0].VoterSites, name) || s.keyspaceTarget.HasSite(name) && s.keyspaceTarget != nil)
}

// countMinVoters returns the size of the smallest voter set of any keyspace.
func countMinVoters(cluster *topology.Cluster) int {
	return min(len(cluster.GetVoters(0)), len(cluster.GetVoters(topology.RangeID(cluster.CountAllRanges()-1))))
}

// isServedAt reports whether the node's site takes the commands of the slot.
func (s *simulation) isServedAt(n *node, target *slot) bool {
	return s.cluster.GetKeyspace(s.cluster.GetRangeKeyspace(target.rangeID)).IsServedAt(n.site)
}

// checkMessageResidency requires that no key of the keyspace goes to a site that the sender knows to be outside it.
func (p *process) checkMessageResidency(shardIndex int, to *node, payload []byte) {
	s := p.simulation
	if slices.Contains(s.forbiddenSites, to.site) && bytes.Contains(payload, []byte(keyspacePrefix+"{")) {
		s.failf("residency", "node %d sends a key of the keyspace to node %d at %s, under configuration %d", p.node.id, to.id, to.site, p.cluster.Version)
	}
	if len(p.cluster.Keyspaces) == 0 {
		return
	}
	keyspace := &p.cluster.Keyspaces[0]
	if keyspace.AllowsForwarding || keyspace.MayHaveCopies(to.site) || p.pendingNotificationCount > 0 {
		return
	}
	if bytes.Contains(payload, []byte(keyspacePrefix+"{")) {
		s.failf("residency", "node %d sends a key of the keyspace to node %d at %s", p.node.id, to.id, to.site)
	}
	if shardIndex >= max(s.shardCount, 1) && !s.residentSites[to.site] {
		s.failf("residency", "the keyspace's engine at node %d sends to node %d, which never had a part in it", p.node.id, to.id)
	}
}

// checkDiskResidency precedes each write of a range's log or keys.
func (s *simulation) checkDiskResidency(n *node, rangeID topology.RangeID) {
	if int(rangeID) >= s.rangeCount && !s.residentSites[n.site] {
		s.failf("residency", "node %d at %s stores range %d of the keyspace", n.id, n.site, rangeID)
	}
}

// findForeignCopy returns the empty string once no node outside the keyspace has one of its keys or logs.
func (s *simulation) findForeignCopy() string {
	for _, n := range s.selectNodes(func(n *node) bool { return !s.cluster.Keyspaces[0].HasSite(n.site) }) {
		logs, err := n.disk.log.Clone().LoadRanges()
		s.requireNoError(err)
		for rangeID := topology.RangeID(s.rangeCount); int(rangeID) < s.cluster.CountAllRanges(); rangeID++ {
			if n.disk.store.CountKeys(rangeID) > 0 || logs[rangeID] != nil && len(logs[rangeID].Entries) > 0 {
				return fmt.Sprintf("node %d at %s has keys or entries of range %d", n.id, n.site, rangeID)
			}
		}
	}
	return ""
}

// keyspaceChangeFault moves the keyspace to random sites.
var keyspaceChangeFault = faultKind{"keyspace change", func(s *simulation, _ *node, _ time.Duration) {
	if s.keyspaceTarget != nil {
		return
	}
	var sites []string
	for _, index := range s.random.Perm(len(s.cluster.Sites)) {
		sites = append(sites, s.cluster.Sites[index].Name)
	}
	s.changeKeyspace(sites[:min(len(sites), drawKeyspaceSiteCount(s.random, s.keyspaceVoterCount))])
}}

// changeKeyspace takes the steps to sites, of which the first ones vote, each once every node has completed the previous one.
func (s *simulation) changeKeyspace(sites []string) {
	s.keyspaceTarget = &topology.Keyspace{Sites: sites, VoterSites: sites[:s.keyspaceVoterCount]}
	s.takeKeyspaceStep()
}

func (s *simulation) takeKeyspaceStep() {
	if s.updateLossState(); s.findMembershipProblem() == "" {
		target, err := s.cluster.ChangeKeyspace(1, s.keyspaceTarget.Sites, s.keyspaceTarget.VoterSites, s.allowsForwarding)
		s.requireNoError(err)
		next, _, err := s.cluster.GetNextStep(target)
		if s.requireNoError(err); next == nil {
			s.keyspaceTarget = nil
			s.result.Counts["completed keyspace change"]++
			return
		}
		s.tracef("the keyspace becomes %+v", next.Keyspaces[0])
		s.adoptCluster(next)
		s.announceCluster()
	}
	s.schedule(s.leasePeriod/4, s.takeKeyspaceStep)
}

func (s *simulation) waitForKeyspaceChange() {
	s.waitUntil("unavailable", 2*s.getConvergenceTimeout(), func() string {
		return chooseValue(s.keyspaceTarget == nil, "", "the change of the keyspace waits: "+s.findMembershipProblem())
	})
}
