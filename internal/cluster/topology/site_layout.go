package topology

// SiteLayout has the sites of a configuration. Only the release of wire version 9 reads CandidateSites.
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

// GetSiteQuorum returns the number of non-voter sites that a voter of wire version 9 needs while another voter is silent. It is
// zero unless those sites outnumber the voter sites, and a majority of the voters can lack one.
func (l *SiteLayout) GetSiteQuorum() int {
	nonVoterCount := len(l.Sites) - l.VoterCount
	if l.VoterCount < 3 || nonVoterCount <= l.VoterCount {
		return 0
	}
	return nonVoterCount/2 + 1
}
