package proxy

import (
	"cmp"
	"log/slog"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/slotmap"
)

// node is the client port of a node.
type node struct {
	address string
	site    *site
	pool    linkPool
	checker healthChecker
	// isDown is set from a failed connection or health check until a health check succeeds.
	isDown atomic.Bool
	// lateSince is the Unix time in nanoseconds of the first late or refused read since the node's last answer, or notLate.
	lateSince atomic.Int64
}

const notLate = math.MaxInt64

func (n *node) markLate() { n.lateSince.CompareAndSwap(notLate, time.Now().UnixNano()) }

// setFailure records that the node is down for cause, or that it is up if cause is nil.
func (n *node) setFailure(cause error) {
	if wasDown := n.isDown.Swap(cause != nil); cause != nil && !wasDown {
		slog.Warn("node is unavailable", "site", n.site.name, "address", n.address, "error", cause)
	} else if cause == nil && wasDown {
		slog.Info("node is available", "site", n.site.name, "address", n.address)
	}
}

// routingTable is immutable.
type routingTable struct {
	nodes      []*node
	firstSlots []topology.Slot
	// holders has the nodes of the interval that starts at each of firstSlots.
	holders [][]*node
}

func (t *routingTable) getHolders(slot topology.Slot) []*node {
	return t.holders[max(sort.Search(len(t.firstSlots), func(index int) bool { return t.firstSlots[index] > slot })-1, 0)]
}

type site struct {
	name  string
	table atomic.Pointer[routingTable]

	mutex          sync.Mutex
	nodesByAddress map[string]*node
}

// setRoutes ignores intervals unless they give every slot a node.
func (s *site) setRoutes(intervals []slotmap.RouteInterval) {
	if len(intervals) == 0 || slices.ContainsFunc(intervals, func(interval slotmap.RouteInterval) bool { return len(interval.Addresses) == 0 }) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	table := new(routingTable)
	for _, interval := range intervals {
		var holders []*node
		for _, address := range interval.Addresses {
			holder := s.nodesByAddress[address]
			if holder == nil {
				holder = &node{address: address, site: s, pool: linkPool{dialTokens: make(chan struct{}, maxDialCount)}}
				holder.lateSince.Store(notLate)
				s.nodesByAddress[address] = holder
			}
			if holders = append(holders, holder); !slices.Contains(table.nodes, holder) {
				table.nodes = append(table.nodes, holder)
			}
		}
		table.firstSlots, table.holders = append(table.firstSlots, interval.FirstSlot), append(table.holders, holders)
	}
	s.table.Store(table)
}

// router chooses nodes. Its methods are safe for concurrent use.
type router struct {
	options       *Options
	sitesByName   map[string]*site
	localSite     *site
	fallbackSites atomic.Pointer[[]*site]
	identities    identityList
}

func newRouter(options *Options) *router {
	r := &router{options: options, sitesByName: make(map[string]*site)}
	for _, configured := range options.Cluster.Sites {
		added := &site{name: configured.Name, nodesByAddress: make(map[string]*node)}
		if added.setRoutes(slotmap.ListRoutes(options.Cluster, added.name, nil)); added.table.Load() != nil {
			r.sitesByName[added.name] = added
		}
	}
	var fallbackSites []*site
	for _, name := range options.FallbackSites {
		fallbackSites = append(fallbackSites, r.sitesByName[name])
	}
	r.localSite = r.sitesByName[options.Site]
	r.fallbackSites.Store(&fallbackSites)
	return r
}

// selectNode returns the best node for slot that is not in tried, or nil. The order is: the holders in this site, one
// other node of it, one holder of each fallback site, and last the holders in this site that are down.
func (r *router) selectNode(slot topology.Slot, tried []*node, avoidsLateNodes bool) (selected *node, isLocalHolder bool) {
	table := r.localSite.table.Load()
	holders := table.getHolders(slot)
	isUsable := func(n *node) bool { return !n.isDown.Load() && !slices.Contains(tried, n) }
	for _, holder := range holders {
		if isUsable(holder) && (selected == nil || avoidsLateNodes && holder.lateSince.Load() > selected.lateSince.Load()) {
			selected = holder
		}
	}
	if selected != nil {
		return selected, true
	}
	if !slices.ContainsFunc(tried, func(n *node) bool { return !slices.Contains(holders, n) }) {
		start := int(slot) % len(table.nodes)
		selected = cmp.Or(findNode(table.nodes[start:], isUsable), findNode(table.nodes, isUsable))
	}
	for _, fallback := range *r.fallbackSites.Load() {
		if selected == nil && !slices.ContainsFunc(tried, func(n *node) bool { return n.site == fallback }) {
			selected = findNode(fallback.table.Load().getHolders(slot), isUsable)
		}
	}
	return cmp.Or(selected, findNode(holders, func(n *node) bool { return !slices.Contains(tried, n) })), false
}

func findNode(nodes []*node, isMatch func(*node) bool) *node {
	if index := slices.IndexFunc(nodes, isMatch); index >= 0 {
		return nodes[index]
	}
	return nil
}

func (r *router) closeIdleLinks() {
	for _, s := range r.sitesByName {
		for _, n := range s.table.Load().nodes {
			n.pool.closeIdleLinks()
		}
	}
}
