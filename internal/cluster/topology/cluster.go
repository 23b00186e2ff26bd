package topology

import (
	"cmp"
	"slices"
)

// MaxVoterCount is the number of voters of a range in a cluster with at least that many voter sites.
const MaxVoterCount = 5

// Site is a location whose nodes together hold a full copy of the data.
type Site struct {
	Name    string `json:"name"`
	Region  string `json:"region"`
	IsVoter bool   `json:"voter"`
	// IsStandby lets the site get the voter role of a silent site without an operator.
	IsStandby bool `json:"standby,omitempty"`
	// ReplacedSite is set while a standby is a voter. It names the site that will get the role back.
	ReplacedSite string `json:"replaces,omitempty"`
}

// Node is one server process.
type Node struct {
	ID            NodeID `json:"id"`
	Name          string `json:"name"`
	Site          string `json:"site"`
	PeerAddress   string `json:"peer_addr"`
	ClientAddress string `json:"client_addr"`
	AdminAddress  string `json:"admin_addr"`
}

// HolderInterval assigns the ranges from FirstRange up to the next interval to nodes of one site.
type HolderInterval struct {
	FirstRange RangeID  `json:"first_range"`
	Nodes      []NodeID `json:"nodes"` // The first is the primary holder.
}

// VoterInterval names the voter sites of the ranges from FirstRange up to the next interval.
type VoterInterval struct {
	FirstRange RangeID  `json:"first_range"`
	Sites      []string `json:"sites"`
}

// Cluster is the versioned membership and placement table. NewCluster and Decode build it. It is immutable,
// as is everything that its methods return, and therefore safe for concurrent use.
type Cluster struct {
	Version       uint64 `json:"version"`
	RangeCount    int    `json:"range_count"` // Of each keyspace.
	CopiesPerSite int    `json:"copies_per_site"`
	Sites         []Site `json:"sites"`
	Nodes         []Node `json:"nodes"`
	// HolderIntervals maps each site name to its intervals, in ascending order from range 0.
	HolderIntervals map[string][]HolderInterval `json:"holder_intervals"`
	// VoterIntervals is in ascending order from range 0. It is stored, not derived from Sites, so that a
	// membership change can move the minimum number of ranges.
	VoterIntervals []VoterInterval `json:"voter_intervals"`
	// Keyspaces has the regional keyspaces. The index, name and prefix of each never change.
	Keyspaces []Keyspace `json:"keyspaces,omitempty"`
	// Reservation is nil unless a keyspace is being added.
	Reservation *Reservation `json:"reservation,omitempty"`
	// MinServingRank is the lowest rank of a configuration that refuses every key of a keyspace in the global one. The voters ignore a holder with a lower one.
	MinServingRank uint64 `json:"min_serving_rank,omitempty"`
	// LastNodeID is the highest ID that any version has used. It is zero in the first version.
	LastNodeID NodeID `json:"last_node_id,omitempty"`
	// DestroyedNodeIDs has the nodes that the operator has declared never to run again. A node that was only removed may not
	// know of that. An earlier release drops this field, after which leasekv recover asks again.
	DestroyedNodeIDs []NodeID `json:"destroyed_node_ids,omitempty"`
	// FormerLayout is the layout before RemoveDestroyedNodes, so that a later run of leasekv recover still counts the sites of
	// the destroyed nodes. Any other change by an operator clears it.
	FormerLayout *SiteLayout `json:"former_layout,omitempty"`
	// Timestamp is a hybrid logical time, in Unix microseconds, of the step that made this version. See StampAfter.
	Timestamp uint64 `json:"timestamp,omitempty"`
	// OperatorRank is zero unless an automatic move made this version. It is then the rank before the first of the consecutive ones.
	OperatorRank uint64 `json:"operator_rank,omitempty"`
	// ClusterVersion is a copy of that in the cluster-wide settings. It never decreases at a node.
	ClusterVersion ClusterVersion `json:"cluster_version,omitempty"`

	whole         *Cluster // Nil except in a result of SelectKeyspace.
	digest        uint64
	sitesByName   map[string]*Site
	nodesByID     map[NodeID]*Node
	nodesByName   map[string]*Node
	nodesBySite   map[string][]NodeID
	votersByRange [][]NodeID
}

// GetNode returns the node with the given ID, or nil.
func (c *Cluster) GetNode(id NodeID) *Node { return c.nodesByID[id] }

// FindNode returns the node with the given name, or nil.
func (c *Cluster) FindNode(name string) *Node { return c.nodesByName[name] }

// FindSite returns the site with the given name, or nil.
func (c *Cluster) FindSite(name string) *Site { return c.sitesByName[name] }

// GetSiteNodes returns the nodes of a site, sorted by ID.
func (c *Cluster) GetSiteNodes(site string) []NodeID { return c.nodesBySite[site] }

// GetHolders returns the nodes that hold a range at a site, the primary first, or nil for a site that is
// unknown, outside the range's keyspace or about to be removed. It does not allocate.
func (c *Cluster) GetHolders(site string, rangeID RangeID) []NodeID {
	intervals := c.HolderIntervals[site]
	if len(intervals) == 0 || int(rangeID) >= c.RangeCount && (int(rangeID) >= c.CountAllRanges() || !c.GetKeyspace(c.GetRangeKeyspace(rangeID)).HasSite(site)) {
		return nil
	}
	index, isFirst := slices.BinarySearchFunc(intervals, c.GetGlobalRange(rangeID), func(interval HolderInterval, target RangeID) int {
		return cmp.Compare(interval.FirstRange, target)
	})
	if !isFirst {
		index--
	}
	return intervals[index].Nodes
}

// GetVoters returns the voters of a range, sorted by ID: the primary holders at its voter sites.
// It does not allocate.
func (c *Cluster) GetVoters(rangeID RangeID) []NodeID { return c.votersByRange[rangeID] }

// buildIndexes validates the exported fields, and derives the others from them.
func (c *Cluster) buildIndexes() error {
	if err := c.indexMembers(); err != nil {
		return err
	}
	if err := c.validatePlacement(); err != nil {
		return err
	}
	if err := c.validateKeyspaces(); err != nil {
		return err
	}
	c.indexVoters()
	c.digest = c.computeDigest()
	return nil
}

// indexVoters fills votersByRange from a validated placement table.
func (c *Cluster) indexVoters() {
	c.votersByRange = make([][]NodeID, c.CountAllRanges())
	var voters, previous []NodeID
	intervalIndex := 0
	for rangeIndex := range c.votersByRange {
		if next := intervalIndex + 1; next < len(c.VoterIntervals) && int(c.VoterIntervals[next].FirstRange) == rangeIndex {
			intervalIndex = next
		}
		sites := c.VoterIntervals[intervalIndex].Sites
		if keyspace := c.GetKeyspace(c.GetRangeKeyspace(RangeID(rangeIndex))); keyspace != nil {
			sites = keyspace.VoterSites
		}
		voters = voters[:0]
		for _, site := range sites {
			voters = append(voters, c.GetHolders(site, RangeID(rangeIndex))[0])
		}
		slices.Sort(voters)
		if !slices.Equal(voters, previous) {
			previous = slices.Clip(slices.Clone(voters))
		}
		c.votersByRange[rangeIndex] = previous
	}
}
