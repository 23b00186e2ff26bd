package slotmap

import (
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// Routes is the JSON reply to CLUSTER ROUTES: a slot map for the proxy, which also needs the other copies.
type Routes struct {
	Site string `json:"site"`
	// CanServe is clear while the answering node is stopping or excluded, or lacks most of its leases.
	CanServe bool `json:"can_serve"`
	// Intervals is in ascending order from slot 0, or empty if the site holds no data.
	Intervals []RouteInterval `json:"intervals"`
	// Keyspaces has the regional keyspaces of the configuration with Rank. Their slots have the same Intervals.
	Keyspaces []KeyspaceRoute `json:"keyspaces,omitempty"`
	Rank      uint64          `json:"rank,omitempty"`
	// UrgentKeys has the patterns of visibility.urgent_keys.
	UrgentKeys []string `json:"urgent_keys,omitzero"`
	// IsConfirmed is false until voters have confirmed the configuration with which the node has started. Release ef148fdb omits it.
	IsConfirmed *bool `json:"confirmed,omitempty"`
}

// CanServeAnyKeyspace reports whether CanServe is set in r or in one of its Keyspaces.
func (r Routes) CanServeAnyKeyspace() bool {
	return r.CanServe || slices.ContainsFunc(r.Keyspaces, func(route KeyspaceRoute) bool { return route.CanServe })
}

// HasConfirmedConfiguration returns IsConfirmed. Without that field, only a lease shows that the voters accept the node's configuration.
func (r Routes) HasConfirmedConfiguration() bool {
	if r.IsConfirmed == nil {
		return r.CanServeAnyKeyspace()
	}
	return *r.IsConfirmed
}

// KeyspaceRoute lets a client learn a keyspace before it sends one of its keys.
type KeyspaceRoute struct {
	topology.Keyspace
	// CanServe replaces that of Routes for the keyspace's keys.
	CanServe bool `json:"can_serve"`
}

// ListKeyspaceRoutes returns Routes.Keyspaces.
func ListKeyspaceRoutes(cluster *topology.Cluster, canServe func(topology.KeyspaceID) bool) (routes []KeyspaceRoute) {
	for index, keyspace := range cluster.Keyspaces {
		routes = append(routes, KeyspaceRoute{keyspace, canServe(topology.KeyspaceID(index + 1))})
	}
	return routes
}

// RouteInterval covers the slots from FirstSlot up to the next interval.
type RouteInterval struct {
	FirstSlot topology.Slot `json:"first_slot"`
	// Addresses has the client address of each holder, starting with the one that serves the slots.
	Addresses []string `json:"addresses"`
}

// ListRoutes returns the intervals of a site. servingNodes is that of an Assignment, or nil for the configured order.
func ListRoutes(cluster *topology.Cluster, site string, servingNodes []topology.NodeID) (intervals []RouteInterval) {
	for _, holders := range cluster.HolderIntervals[site] {
		interval := RouteInterval{FirstSlot: topology.Slot(int(holders.FirstRange) * topology.SlotCount / cluster.RangeCount)}
		for _, id := range holders.Nodes {
			index := len(interval.Addresses)
			if servingNodes != nil && servingNodes[holders.FirstRange] == id {
				index = 0
			}
			interval.Addresses = slices.Insert(interval.Addresses, index, cluster.GetNode(id).ClientAddress)
		}
		intervals = append(intervals, interval)
	}
	return intervals
}
