package routing

import (
	"fmt"
	"log/slog"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/slotmap"
)

// Node is the client port of a node.
type Node struct {
	address string
	site    *site
	clock   NodeClock
	probe   nodeProbe
	latency latencyEstimate
	dials   dialBudget
	// downMask is a keyspaceMask. It is allKeyspaces from a failed connection or probe until a probe succeeds.
	downMask atomic.Uint64
	// lastReplyAt is the instant of the last reply to a read or a probe. lateSince is that of the first read that has been
	// late since then, or zero.
	lastReplyAt, lateSince atomic.Int64
	// Slow reads are never diverted, so they may join another queue than the fast ones.
	fastReads, slowReads readAdmission
	// usualReadRate is the recent maximum of the reads that the node has answered in a second without a queue.
	usualReadRate atomic.Int64
}

func (n *Node) recordReply(now instant) {
	n.lastReplyAt.Store(int64(now))
	n.lateSince.Store(0)
}

// SetFailure records that the node is down for cause, or that it is up if cause is nil.
func (n *Node) SetFailure(cause error) {
	if cause == nil {
		n.setDownMask(0, nil)
	} else if !n.isDisproved(cause) {
		n.setDownMask(allKeyspaces, cause)
	}
}

func (n *Node) isDownFor(slot Slot) bool { return n.downMask.Load()>>slot.GetKeyspace()&1 != 0 }

func (n *Node) setDownMask(mask keyspaceMask, cause error) {
	if wasDown := n.downMask.Swap(mask) != 0; mask != 0 && !wasDown {
		n.site.logger.Warn("node is unavailable", "site", n.site.name, "address", n.address, "error", cause)
	} else if mask == 0 && wasDown {
		n.site.logger.Info("node is available", "site", n.site.name, "address", n.address)
	}
}

func (n *Node) describeFailure(cause error) error { return fmt.Errorf("node %s: %w", n.address, cause) }

// routeTable is the slot map of a site. It is immutable.
type routeTable struct {
	nodes      []*Node
	firstSlots []topology.Slot
	// holders has the nodes of the interval that starts at each of firstSlots, starting with the one that serves it.
	holders [][]*Node
}

func (t *routeTable) findInterval(slot Slot) int {
	return max(sort.Search(len(t.firstSlots), func(index int) bool { return t.firstSlots[index] > slot.GetHashSlot() })-1, 0)
}

type site struct {
	name   string
	logger *slog.Logger
	table  atomic.Pointer[routeTable]
	// roundTrip is the shortest of any probe, or zero.
	roundTrip atomic.Int64
	// confirmedUntil is the instant until which the last answer of a node shows the keyspaces that the site serves.
	confirmedUntil atomic.Int64

	mutex sync.Mutex
	// nodesByAddress outlives a node's removal from the table, so that the bound of its clock is never forgotten.
	nodesByAddress map[string]*Node
}

func (s *site) getRoundTrip() time.Duration { return time.Duration(s.roundTrip.Load()) }

func (s *site) getHolders(slot Slot) []*Node {
	table := s.table.Load()
	return table.holders[table.findInterval(slot)]
}

// setRoutes ignores intervals unless they give every slot a node.
func (s *site) setRoutes(intervals []slotmap.RouteInterval) {
	if len(intervals) == 0 || slices.ContainsFunc(intervals, func(interval slotmap.RouteInterval) bool { return len(interval.Addresses) == 0 }) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	table := new(routeTable)
	for _, interval := range intervals {
		var holders []*Node
		for _, address := range interval.Addresses {
			holder := s.nodesByAddress[address]
			if holder == nil {
				holder = &Node{address: address, site: s}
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
