package topology

import (
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"
)

// KeyspaceID identifies a keyspace. Keyspace k is Cluster.Keyspaces[k-1], and has the Cluster.RangeCount ranges from k * RangeCount.
type KeyspaceID uint8

const (
	// GlobalKeyspace has the keys without the prefix of a regional keyspace. Every site holds it.
	GlobalKeyspace KeyspaceID = 0
	// GlobalKeyspaceName is the name of GlobalKeyspace.
	GlobalKeyspaceName = "global"
	// MaxKeyspaceCount bounds the regional keyspaces.
	MaxKeyspaceCount = 31
)

// A prefix is printable ASCII without spaces and the special characters of glob patterns, so it is its own pattern.
var prefixPattern = regexp.MustCompile(`^[!-)+->@-Z^-~]{1,64}$`)

// Keyspace is a regional keyspace: the keys with a prefix, which only some sites store. At each of those, a slot has the
// same holders as in GlobalKeyspace, so one slot map serves all keyspaces.
type Keyspace struct {
	Name   string `json:"name"`
	Prefix string `json:"prefix"`
	// Sites store the keys.
	Sites []string `json:"sites"`
	// VoterSites are the elements of Sites that vote on every range of the keyspace.
	VoterSites []string `json:"voter_sites"`
	// LeavingSites are former elements of Sites. They get entries until the change ends, because one tells them to discard their copies.
	LeavingSites []string `json:"leaving_sites,omitempty"`
	// AllowsForwarding lets other sites pass commands to the voters, instead of refusing them. They still store nothing.
	AllowsForwarding bool `json:"forwarding,omitempty"`
	// IsAdded is set if the cluster was created without the keyspace.
	IsAdded bool `json:"added,omitempty"`
	// Founders has the processes that create the initial logs, if they are voters. Only the version that adds the keyspace has any.
	Founders []string `json:"founders,omitempty"`
	// FormerLayout is as in Cluster.
	FormerLayout *SiteLayout `json:"former_layout,omitempty"`
}

// HasSite reports whether site stores the keys. A nil Keyspace is the global one.
func (k *Keyspace) HasSite(site string) bool { return k == nil || slices.Contains(k.Sites, site) }

// MayHaveCopies reports whether entries and snapshots may reach site.
func (k *Keyspace) MayHaveCopies(site string) bool {
	return k.HasSite(site) || slices.Contains(k.LeavingSites, site)
}

// IsServedAt reports whether keys and values may reach site. A nil Keyspace is the global one.
func (k *Keyspace) IsServedAt(site string) bool { return k.HasSite(site) || k.AllowsForwarding }

// GetName returns GlobalKeyspaceName for nil.
func (k *Keyspace) GetName() string {
	if k == nil {
		return GlobalKeyspaceName
	}
	return k.Name
}

// SupportsKeyspaces reports whether every node keeps Cluster.Keyspaces. Release b1d367f drops them.
func (v ClusterVersion) SupportsKeyspaces() bool { return v >= ClusterVersion9 }

// CountKeyspaces includes GlobalKeyspace, so it is the bound of the IDs.
func (c *Cluster) CountKeyspaces() KeyspaceID { return KeyspaceID(1 + len(c.Keyspaces)) }

// CountAllRanges returns the number of ranges of all keyspaces, which is the bound of the range IDs.
func (c *Cluster) CountAllRanges() int { return c.RangeCount * int(c.CountKeyspaces()) }

// GetKeyspace returns nil for GlobalKeyspace.
func (c *Cluster) GetKeyspace(id KeyspaceID) *Keyspace {
	if id == GlobalKeyspace {
		return nil
	}
	return &c.Keyspaces[id-1]
}

// FindKeyspace also accepts GlobalKeyspaceName. Its error lists the names.
func (c *Cluster) FindKeyspace(name string) (KeyspaceID, error) {
	var names []string
	for id := range c.CountKeyspaces() {
		if names = append(names, c.GetKeyspace(id).GetName()); names[id] == name {
			return id, nil
		}
	}
	return 0, fmt.Errorf("keyspace %.80q is not in the cluster, expected one of %s", name, strings.Join(names, ", "))
}

// LocateKeyspace returns the keyspace of key. It does not allocate.
func (c *Cluster) LocateKeyspace(key []byte) KeyspaceID {
	for index := range c.Keyspaces {
		if hasPrefix(key, c.Keyspaces[index].Prefix) {
			return KeyspaceID(index + 1)
		}
	}
	return GlobalKeyspace
}

func hasPrefix(key []byte, prefix string) bool {
	return len(key) >= len(prefix) && string(key[:len(prefix)]) == prefix
}

// GetRangeKeyspace returns the keyspace that has the range.
func (c *Cluster) GetRangeKeyspace(rangeID RangeID) KeyspaceID {
	return KeyspaceID(int(rangeID) / c.RangeCount)
}

// GetKeyspaceRanges returns the interval of a keyspace's ranges, which excludes end.
func (c *Cluster) GetKeyspaceRanges(id KeyspaceID) (first, end RangeID) {
	first = RangeID(int(id) * c.RangeCount)
	return first, first + RangeID(c.RangeCount)
}

// ListKeyspaceIDs returns GlobalKeyspace and every regional keyspace.
func (c *Cluster) ListKeyspaceIDs() (ids []KeyspaceID) {
	for id := range c.CountKeyspaces() {
		ids = append(ids, id)
	}
	return ids
}

// IterateRanges yields the ranges of the keyspaces.
func (c *Cluster) IterateRanges(ids ...KeyspaceID) iter.Seq[RangeID] {
	return func(yield func(RangeID) bool) {
		for _, id := range ids {
			for rangeID, end := c.GetKeyspaceRanges(id); rangeID < end; rangeID++ {
				if !yield(rangeID) {
					return
				}
			}
		}
	}
}

// DescribeRange returns "range N", with the name of a regional keyspace.
func (c *Cluster) DescribeRange(rangeID RangeID) string {
	if keyspace := c.GetKeyspace(c.GetRangeKeyspace(rangeID)); keyspace != nil {
		return fmt.Sprintf("range %d of keyspace %s", rangeID, keyspace.Name)
	}
	return fmt.Sprintf("range %d", rangeID)
}

// GetGlobalRange returns the range of GlobalKeyspace that has the same slots as rangeID.
func (c *Cluster) GetGlobalRange(rangeID RangeID) RangeID { return rangeID & RangeID(c.RangeCount-1) }

// SelectKeyspace returns the view of c in which Sites, Nodes, FindSite and the layouts have only the members of a keyspace,
// with their roles in it. IDs, names, ranges and the encoding stay those of c. A view is no base for a change.
func (c *Cluster) SelectKeyspace(id KeyspaceID) *Cluster {
	if c.whole != nil {
		c = c.whole.RaiseClusterVersion(c.ClusterVersion)
	}
	keyspace := c.GetKeyspace(id)
	if keyspace == nil {
		return c
	}
	view := *c
	view.whole, view.FormerLayout, view.Sites = c, keyspace.FormerLayout, make([]Site, 0, len(keyspace.Sites))
	view.VoterIntervals, view.sitesByName = []VoterInterval{{Sites: keyspace.VoterSites}}, make(map[string]*Site, len(keyspace.Sites))
	for _, site := range c.Sites {
		if keyspace.HasSite(site.Name) {
			view.Sites = append(view.Sites, Site{Name: site.Name, Region: site.Region, IsVoter: slices.Contains(keyspace.VoterSites, site.Name)})
			view.sitesByName[site.Name] = &view.Sites[len(view.Sites)-1]
		}
	}
	view.Nodes = slices.DeleteFunc(slices.Clone(c.Nodes), func(node Node) bool { return !keyspace.HasSite(node.Site) })
	return &view
}

// WithKeyspaces returns the result of NewCluster with regional keyspaces. One without VoterSites gets those of SelectKeyspaceVoters.
func (c *Cluster) WithKeyspaces(keyspaces []Keyspace) (*Cluster, error) {
	next := *c
	next.Keyspaces = slices.Clone(keyspaces)
	for index := range next.Keyspaces {
		if keyspace := &next.Keyspaces[index]; len(keyspace.VoterSites) == 0 {
			keyspace.VoterSites = SelectKeyspaceVoters(keyspace.Sites)
		}
	}
	return &next, next.buildIndexes()
}

// SelectKeyspaceVoters returns the first sites, in the largest odd number up to MaxVoterCount. Of two sites both vote, so
// that each write is durable at both.
func SelectKeyspaceVoters(sites []string) []string {
	count := min(len(sites), MaxVoterCount)
	if count == 4 {
		count = minVoterSiteCount
	}
	return slices.Clone(sites[:count])
}

func (c *Cluster) validateKeyspaces() error {
	if limit := min(MaxKeyspaceCount, SlotCount/c.RangeCount-1); len(c.Keyspaces) > limit {
		return fmt.Errorf("the cluster has %d keyspaces, expected at most %d with range_count %d", len(c.Keyspaces), limit, c.RangeCount)
	}
	for index := range c.Keyspaces {
		keyspace := &c.Keyspaces[index]
		if err := ValidateName("keyspace", keyspace.Name); err != nil {
			return err
		}
		if err := c.validateKeyspace(keyspace, c.Keyspaces[:index]); err != nil {
			return fmt.Errorf("keyspace %q: %w", keyspace.Name, err)
		}
	}
	return nil
}

func (c *Cluster) validateKeyspace(keyspace *Keyspace, earlier []Keyspace) error {
	if keyspace.Name == GlobalKeyspaceName || slices.ContainsFunc(earlier, func(other Keyspace) bool { return other.Name == keyspace.Name }) {
		return fmt.Errorf("the name is used twice; %q stands for the keys without a prefix", GlobalKeyspaceName)
	}
	if !prefixPattern.MatchString(keyspace.Prefix) {
		return fmt.Errorf(`prefix is %.80q, expected 1 to 64 printable ASCII characters without spaces and any of *?[]\`, keyspace.Prefix)
	}
	for _, other := range earlier {
		if strings.HasPrefix(other.Prefix, keyspace.Prefix) || strings.HasPrefix(keyspace.Prefix, other.Prefix) {
			return fmt.Errorf("prefix %q overlaps prefix %q of keyspace %q", keyspace.Prefix, other.Prefix, other.Name)
		}
	}
	for index, name := range keyspace.Sites {
		if err := c.checkSite(name); err != nil {
			return err
		}
		if slices.Contains(keyspace.Sites[:index], name) {
			return fmt.Errorf("site %q is listed twice", name)
		}
	}
	if count := len(keyspace.VoterSites); count == 0 || count > MaxVoterCount {
		return fmt.Errorf("it has %d voter sites, expected 1 to %d", count, MaxVoterCount)
	}
	for index, name := range keyspace.VoterSites {
		if !keyspace.HasSite(name) || len(c.HolderIntervals[name]) == 0 || slices.Contains(keyspace.VoterSites[:index], name) {
			return fmt.Errorf("its voter sites are %q, expected distinct ones of its sites %q", keyspace.VoterSites, keyspace.Sites)
		}
	}
	return nil
}
