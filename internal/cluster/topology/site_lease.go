package topology

import "slices"

// SiteLayout is the part of a configuration on which the site lease depends (rule R12).
type SiteLayout struct {
	// VoterCount is the number of voters of a range.
	VoterCount int `json:"voter_count"`
	// Sites has the nodes of each site.
	Sites [][]NodeID `json:"sites"`
	// CandidateSites has the elements of Sites to which a voter role can move automatically.
	CandidateSites [][]NodeID `json:"candidate_sites,omitempty"`
}

// BuildSiteLayout returns the sites in the order of c.Sites.
func (c *Cluster) BuildSiteLayout() *SiteLayout {
	layout := &SiteLayout{VoterCount: len(c.VoterIntervals[0].Sites)}
	for _, site := range c.Sites {
		layout.Sites = append(layout.Sites, c.GetSiteNodes(site.Name))
	}
	for _, site := range c.ListCandidateSites() {
		layout.CandidateSites = append(layout.CandidateSites, c.GetSiteNodes(site.Name))
	}
	return layout
}

// GetLayoutWithDestroyedNodes returns the layout that a voter has if it was declared destroyed and still runs.
func (c *Cluster) GetLayoutWithDestroyedNodes() *SiteLayout {
	if c.FormerLayout != nil {
		return c.FormerLayout
	}
	return c.BuildSiteLayout()
}

// GetSiteQuorum returns the number of non-voter sites that a voter needs while another voter is silent. It is zero unless
// those sites outnumber the voter sites, and a majority of the voters can lack one.
func (l *SiteLayout) GetSiteQuorum() int {
	nonVoterCount := len(l.Sites) - l.VoterCount
	if l.VoterCount < 3 || nonVoterCount <= l.VoterCount {
		return 0
	}
	return nonVoterCount/2 + 1
}

// ListUnfencedConfirmers returns the nodes that could give a site lease to the unfenced ones of voters: all of voters, or
// the unfenced nodes of a quorum of the other sites. It returns nil if there are too few.
func (l *SiteLayout) ListUnfencedConfirmers(voters []NodeID, isFenced func(NodeID) bool) (confirmers []NodeID) {
	siteCount := 0
	for _, nodes := range l.Sites {
		hasVoter := slices.ContainsFunc(nodes, func(id NodeID) bool { return slices.Contains(voters, id) })
		if unfenced := slices.DeleteFunc(slices.Clone(nodes), isFenced); !hasVoter && len(unfenced) > 0 {
			confirmers, siteCount = append(confirmers, unfenced...), siteCount+1
		}
	}
	if siteCount < l.GetSiteQuorum() {
		confirmers = nil
	}
	if !slices.ContainsFunc(voters, isFenced) {
		confirmers = append(confirmers, voters...)
	}
	return confirmers
}

// ListUnfencedVoterSets returns one voter set that automatic moves can have produced for each number of unfenced voters.
func (l *SiteLayout) ListUnfencedVoterSets(isFenced func(NodeID) bool) (voterSets [][]NodeID) {
	var fenced, unfenced []NodeID
	for _, nodes := range l.CandidateSites {
		if remaining := slices.DeleteFunc(slices.Clone(nodes), isFenced); len(remaining) > 0 {
			unfenced = append(unfenced, remaining[0])
		} else {
			fenced = append(fenced, nodes[:min(len(nodes), 1)]...)
		}
	}
	for candidates := slices.Concat(unfenced, fenced); len(candidates) >= max(l.VoterCount, 1); candidates = candidates[1:] {
		voterSets = append(voterSets, candidates[:l.VoterCount])
	}
	return voterSets
}

// SupportsSiteLeaseCause reports whether every node can decode the blockage of a voter without a site lease.
func (c *Cluster) SupportsSiteLeaseCause() bool { return c.HasClusterVersion(ClusterVersion9) }
