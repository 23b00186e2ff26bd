package resp

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/slotmap"
)

// SlotMap is a node's view of its site. It is immutable.
type SlotMap struct {
	slotmap.Assignment
	// CanServe is clear while the node is stopping or excluded, or lacks most of its leases.
	CanServe bool
	// RegionalCanServe is CanServe, which concerns the global keyspace, for each element of Cluster.Keyspaces.
	RegionalCanServe []bool
	// UnconfirmedKeyspaces has those whose voters have not confirmed the node's configuration since its start.
	UnconfirmedKeyspaces []topology.KeyspaceID
}

// CanServeKeyspace is false for a keyspace that is newer than the map.
func (m *SlotMap) CanServeKeyspace(id topology.KeyspaceID) bool {
	if id == topology.GlobalKeyspace {
		return m.CanServe
	}
	return int(id) <= len(m.RegionalCanServe) && m.RegionalCanServe[id-1]
}

func (m *SlotMap) isAnyKeyspaceConfirmed() bool {
	return len(m.UnconfirmedKeyspaces) < 1+len(m.RegionalCanServe)
}

// IsEqual reports whether both maps have the same primaries and serving nodes.
func (m *SlotMap) IsEqual(other *SlotMap) bool {
	return m == other || slices.Equal(m.Primaries, other.Primaries) && slices.Equal(m.ServingNodes, other.ServingNodes)
}

// RangeInterval is the ranges from Start up to, and not including, End.
type RangeInterval = slotmap.RangeInterval

// scope is the ranges that one SCAN iteration or DBSIZE covers. It is immutable.
type scope struct {
	// intervals is in ascending order. The ranges of an interval have one primary.
	intervals []RangeInterval
	// tag is a part of every cursor of the scope. It is zero for standalone clients; see newSiteCursorFormat.
	tag uint64
}

// buildNodeScope returns a scope for the cluster clients of a node. The tag covers owners, the nodes of all ranges,
// because during this node's iteration a range may move between two other nodes, to one that the client has scanned.
func (t *scopeTracker) buildNodeScope(m *SlotMap, owners []topology.NodeID, isSelected func(rangeIndex int) bool) scope {
	built, hasher := scope{intervals: m.SelectIntervals(isSelected)}, xxh3.New()
	for _, field := range []any{t.nodeID, owners, built.intervals} {
		_ = binary.Write(hasher, binary.LittleEndian, field) // Each field has a fixed size, and a hasher does not fail.
	}
	built.tag = t.assignTag(hasher.Sum64())
	return built
}

// assignTag derives the tag from hash, so that cursors survive a restart, unless another scope has had that tag.
func (t *scopeTracker) assignTag(hash uint64) uint64 {
	const tagCount = 1<<cursorTagBitCount - 1
	if t.hashesByTag == nil || len(t.hashesByTag) > tagCount/16 {
		t.hashesByTag = map[uint64]uint64{}
	}
	tag := 1 + hash%tagCount
	for t.hashesByTag[tag] != 0 && t.hashesByTag[tag] != hash {
		tag = 1 + tag%tagCount
	}
	t.hashesByTag[tag] = hash
	return tag
}

// scopeSet is what a node enumerates under one slot map. It is immutable.
type scopeSet struct {
	slotMap *SlotMap
	// epoch differs from that of every earlier slot map of this node, also across restarts. valkey-glide scans a node
	// again if its epoch changed during the iteration.
	epoch int64
	// site has every range, configured those of which this node is the primary, and served those that it serves.
	site, configured, served scope
	// A client shows neither the version nor the age of its slot map, so its scan covers what any map may expect of this
	// node. That is everOwned if the node knows all of those maps, and otherwise whole, which has every range.
	everOwned, whole scope
}

// scopeTracker follows the slot map. Its methods are safe for concurrent use.
type scopeTracker struct {
	nodeID     topology.NodeID
	getSlotMap func() *SlotMap

	mutex       sync.Mutex
	current     *scopeSet
	hashesByTag map[uint64]uint64
	savedTags   CursorTags // Immutable.
	// ownRanges has the ranges that any slot map has given to this node.
	ownRanges map[int]bool
}

// updateScopes returns the scopes of the current slot map.
func (t *scopeTracker) updateScopes(now time.Time) *scopeSet {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slotMap := t.getSlotMap(); t.current == nil {
		t.current = t.buildScopes(slotMap, now.UnixMilli())
	} else if !slotMap.IsEqual(t.current.slotMap) {
		t.current = t.buildScopes(slotMap, max(now.UnixMilli(), t.current.epoch+1))
	}
	return t.current
}

func (t *scopeTracker) addOwnRange(index int) {
	if t.ownRanges == nil {
		t.ownRanges = make(map[int]bool)
	}
	t.ownRanges[index] = true
}

// ListOwnRanges returns the Options.FormerRanges of the next process. It must follow the last change of the slot map.
func (s *Server) ListOwnRanges() []int {
	s.UpdateSlotMap()
	s.scopes.mutex.Lock()
	defer s.scopes.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.scopes.ownRanges))
}

func (t *scopeTracker) buildScopes(m *SlotMap, epoch int64) *scopeSet {
	for index, primary := range m.Primaries {
		if primary == t.nodeID || m.ServingNodes[index] == t.nodeID {
			t.addOwnRange(index)
		}
	}
	return &scopeSet{
		slotMap: m, epoch: epoch,
		site:       scope{intervals: m.SelectIntervals(func(int) bool { return true })},
		configured: t.buildNodeScope(m, m.Primaries, func(index int) bool { return m.Primaries[index] == t.nodeID }),
		served:     t.buildNodeScope(m, m.ServingNodes, func(index int) bool { return m.ServingNodes[index] == t.nodeID }),
		everOwned:  t.buildNodeScope(m, m.ServingNodes, func(index int) bool { return t.ownRanges[index] }),
		whole:      t.buildNodeScope(m, m.ServingNodes, func(int) bool { return true }),
	}
}

// UpdateSlotMap makes the server notice a change of Backend.GetSlotMap. The caller repeats it at short intervals.
func (s *Server) UpdateSlotMap() { s.scopes.updateScopes(s.getTime()) }
