package routing

import (
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/residency"
	"github.com/leasekv/leasekv/internal/redis/slotmap"
)

// Slot is a hash slot of one keyspace. A converted topology.Slot is of the global keyspace.
type Slot uint32

const (
	keyspaceShift = 16
	// scannedKeyspaces stands for all keyspaces that the home site serves. Only a site that serves the same ones can replace it.
	scannedKeyspaces topology.KeyspaceID = topology.MaxKeyspaceCount + 1
)

// NewSlot returns slot in keyspace.
func NewSlot(keyspace topology.KeyspaceID, slot topology.Slot) Slot {
	return Slot(keyspace)<<keyspaceShift | Slot(slot)
}

// GetKeyspace returns the first argument of NewSlot.
func (s Slot) GetKeyspace() topology.KeyspaceID { return topology.KeyspaceID(s >> keyspaceShift) }

// GetHashSlot returns the second argument of NewSlot.
func (s Slot) GetHashSlot() topology.Slot { return topology.Slot(s) }

// keyspaceTable is immutable.
type keyspaceTable struct {
	// cluster has only Keyspaces, as of the configuration with rank. Later ones keep each ID and prefix.
	cluster topology.Cluster
	rank    uint64
	// addedAt has the time at which the Router has learned of each keyspace.
	addedAt []KeyspaceVersion
	// sites has the sites in use, in their order, for each keyspace ID. scanSites has those for scannedKeyspaces.
	sites     [][]*site
	scanSites []*site
}

// adoptKeyspaces requires the mutex. rankSites must follow.
func (r *Router) adoptKeyspaces(keyspaces []topology.Keyspace, rank uint64) {
	if known := len(r.nextKeyspaces.cluster.Keyspaces); len(keyspaces) > known || len(keyspaces) == known && rank >= r.nextKeyspaces.rank {
		addedAt := slices.Concat(r.nextKeyspaces.addedAt, slices.Repeat([]KeyspaceVersion{KeyspaceVersion(readClock())}, len(keyspaces)-known))
		r.nextKeyspaces = keyspaceTable{cluster: topology.Cluster{Keyspaces: keyspaces}, rank: rank, addedAt: addedAt}
	}
}

func listKeyspaces(routes slotmap.Routes) (keyspaces []topology.Keyspace) {
	for _, route := range routes.Keyspaces[:min(len(routes.Keyspaces), topology.MaxKeyspaceCount)] {
		keyspaces = append(keyspaces, route.Keyspace)
	}
	return keyspaces
}

// rankKeyspaceSites publishes nextKeyspaces. candidates are the sites that may replace home, in their order. It requires the mutex.
func (r *Router) rankKeyspaceSites(home *site, candidates []*site) {
	if len(r.nextKeyspaces.cluster.Keyspaces) == 0 {
		return
	}
	table := r.nextKeyspaces
	selectSites := func(usesHome bool, isSelected func(*site) bool) []*site {
		selected := slices.DeleteFunc(slices.Clone(candidates), func(s *site) bool { return s == home || !isSelected(s) })
		if usesHome || len(selected) == 0 {
			selected = slices.Insert(selected, 0, home)
		}
		return selected[:min(len(selected), r.options.SiteCount)]
	}
	for id := range table.cluster.CountKeyspaces() {
		keyspace := table.cluster.GetKeyspace(id)
		isHomeServing := keyspace.IsServedAt(home.name)
		isReachable := isHomeServing || r.options.ReachesAllKeyspaces
		table.sites = append(table.sites, selectSites(isHomeServing, func(s *site) bool { return isReachable && keyspace.HasSite(s.name) }))
	}
	scanned := residency.ListScannedKeyspaces(&table.cluster, home.name, nil)
	table.scanSites = selectSites(true, func(s *site) bool {
		return slices.Equal(scanned, residency.ListScannedKeyspaces(&table.cluster, s.name, nil))
	})
	r.keyspaces.Store(&table)
}

// getSlotSites returns the sites that may get the commands of slot, in their order. There is at least one.
func (r *Router) getSlotSites(slot Slot) []*site {
	switch id, table := slot.GetKeyspace(), r.keyspaces.Load(); {
	case id == topology.GlobalKeyspace || table == nil:
		return r.getSites()
	case id == scannedKeyspaces:
		return table.scanSites
	default:
		return table.sites[id]
	}
}

// listSitesInUse may repeat a site.
func (r *Router) listSitesInUse() []*site {
	if table := r.keyspaces.Load(); table != nil {
		return slices.Concat(r.getSites(), table.scanSites, slices.Concat(table.sites[1:]...))
	}
	return r.getSites()
}

// NewLocator returns a Locator for CheckKeyspace. Its Cluster is nil without regional keyspaces, and it then needs no keys.
func (r *Router) NewLocator() residency.Locator {
	if table := r.keyspaces.Load(); table != nil {
		return residency.Locator{Cluster: &table.cluster}
	}
	return residency.Locator{}
}

// CheckKeyspace returns the error reply of the home site to a command on the keys of locator, without sending them there.
func (r *Router) CheckKeyspace(locator *residency.Locator) error {
	if locator.Cluster == nil {
		return nil
	}
	return locator.CheckSite(r.getSlotSites(NewSlot(locator.Keyspace, 0))[0].name)
}

// LocateKey returns the slot of key, and the error of CheckKeyspace.
func (r *Router) LocateKey(key []byte) (Slot, error) {
	locator := r.NewLocator()
	if locator.Cluster != nil {
		locator.AddKey(key)
	}
	return NewSlot(locator.Keyspace, topology.HashSlot(key)), r.CheckKeyspace(&locator)
}

// LocateScan returns the first argument of NewSlot for a command that lists or counts keys, and the error of CheckKeyspace.
func (r *Router) LocateScan(arguments [][]byte) (topology.KeyspaceID, error) {
	locator := r.NewLocator()
	if locator.Cluster == nil {
		return scannedKeyspaces, nil
	}
	if locator.AddKey(residency.FindScanPrefix(arguments)); locator.Keyspace == topology.GlobalKeyspace {
		return scannedKeyspaces, nil
	}
	return locator.Keyspace, r.CheckKeyspace(&locator)
}

// keyspaceMask has the bit 1<<id for each keyspace in a set.
type keyspaceMask = uint64

const allKeyspaces = ^keyspaceMask(0)

// computeDownMask returns the keyspaces for which the node that has sent routes is down. A region that is cut off from
// the global voters still serves its own keyspace.
func computeDownMask(routes slotmap.Routes) (mask keyspaceMask) {
	if !routes.CanServe {
		mask = allKeyspaces
	}
	for index, route := range routes.Keyspaces {
		if bit := keyspaceMask(2) << index; route.CanServe {
			mask &^= bit
		} else if route.IsServedAt(routes.Site) {
			mask |= bit
		}
	}
	return mask
}
