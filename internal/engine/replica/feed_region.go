package replica

import (
	"slices"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
)

// A voter site's region is the non-voter sites to which it is the nearest. With Options.UsesRegionalRelays, each of them
// tells that site's voters so. A voter answers with the members that relay, and each range uses one of those. A wrong or
// outdated answer costs only a refusal of the relay.

// regionState is the node-level state of both roles.
type regionState struct {
	// voterSite is that of this node's region, or empty.
	voterSite string
	// relaySites are those of this voter's region, and relayNodes has a node of each.
	relaySites   []string
	relayNodes   message.RegionRelays
	nextUpdateAt clock.Instant
}

func (e *Engine) updateRegionIfDue() {
	if !e.options.UsesRegionalRelays || e.clock.now < e.region.nextUpdateAt {
		return
	}
	e.region.nextUpdateAt = e.clock.now.Add(e.timing.Period / 2)
	var voters, members []policy.SiteDistance
	for _, p := range e.peerList {
		node := e.cluster.GetNode(p.id)
		if node == nil {
			continue
		}
		if p.subscribedRangeCount > 0 && p.isResponsive() && p.roundTrip.IsStable() {
			voters = append(voters, policy.SiteDistance{Site: node.Site, RoundTrip: p.roundTrip.GetEstimate()})
		}
		if s := p.voterStream; s != nil && s.isRegionMember && s.isGranted && !s.exclusion.IsExcluded() {
			members = append(members, policy.SiteDistance{Site: node.Site, RoundTrip: s.roundTrip})
		}
	}
	voterSite := ""
	if nearest := policy.SelectNearestSites(voters, []string{e.region.voterSite}, 1); len(nearest) > 0 && nearest[0] != e.site {
		voterSite = nearest[0]
	}
	if voterSite != e.region.voterSite {
		e.region.voterSite, e.unsweptCount = voterSite, len(e.replicaList)
	}
	e.region.relaySites, e.region.relayNodes = policy.SelectRelaySites(members, e.region.relaySites), nil
	for _, site := range e.region.relaySites {
		e.region.relayNodes = append(e.region.relayNodes, e.cluster.GetSiteNodes(site)[0])
	}
}

func (e *Engine) isRegionVoter(p *peer) bool {
	if e.region.voterSite == "" {
		return false
	}
	node := e.cluster.GetNode(p.id)
	return node != nil && node.Site == e.region.voterSite
}

func (e *Engine) receiveRegionRelays(voter *peer, nodes message.RegionRelays) {
	var sites []string
	for _, id := range nodes {
		if node := e.cluster.GetNode(id); node != nil {
			sites = append(sites, node.Site)
		}
	}
	if !slices.Equal(sites, voter.regionRelaySites) {
		voter.regionRelaySites, e.unsweptCount = sites, len(e.replicaList)
	}
}

// findRegionalRelayID returns the node that relays the range to this node's region, or zero.
func (r *replica) findRegionalRelayID() topology.NodeID {
	e := r.engine
	for index := range r.voterSubscriptions {
		if p := r.voterSubscriptions[index].peer; e.isRegionVoter(p) {
			if holders := e.cluster.GetHolders(policy.ChooseRelaySite(p.regionRelaySites, uint64(r.id)), r.id); len(holders) > 0 {
				return holders[0]
			}
		}
	}
	return 0
}
