package resp

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"leasekv/internal/topology"
)

// staleMapPeriod is how long a cluster client may scan with a replaced slot map. go-redis reloads its map every 60 s.
const staleMapPeriod = 2 * time.Minute

// SlotMap assigns the ranges to the nodes of one site. Both slices are indexed by range. It is immutable.
type SlotMap struct {
	// Primaries has the configured primary holders, or zeros if the site holds no data.
	Primaries []topology.NodeID
	// ServingNodes is Primaries with a substitute for each node that has failed.
	ServingNodes []topology.NodeID
}

// IsEqual reports whether both maps have the same assignments.
func (m *SlotMap) IsEqual(other *SlotMap) bool {
	return m == other || slices.Equal(m.Primaries, other.Primaries) && slices.Equal(m.ServingNodes, other.ServingNodes)
}

// RangeInterval is the ranges from Start up to, and not including, End.
type RangeInterval struct{ Start, End topology.RangeID }

// scope is the ranges that one SCAN iteration or DBSIZE covers. It is immutable.
type scope struct {
	// intervals is in ascending order. The ranges of an interval have one primary.
	intervals []RangeInterval
	// tag is a part of every cursor of the scope. It is zero only for the scope of standalone clients.
	tag uint64
}

func (m *SlotMap) selectIntervals(isSelected func(rangeIndex int) bool) (intervals []RangeInterval) {
	for index, primary := range m.Primaries {
		rangeID, last := topology.RangeID(index), len(intervals)-1
		switch {
		case !isSelected(index):
		case last >= 0 && intervals[last].End == rangeID && m.Primaries[index-1] == primary:
			intervals[last].End++
		default:
			intervals = append(intervals, RangeInterval{rangeID, rangeID + 1})
		}
	}
	return intervals
}

// buildNodeScope returns a scope for the cluster clients of a node. The tag covers owners, the nodes of all ranges,
// because during this node's iteration a range may move between two other nodes, to one that the client has scanned.
func (m *SlotMap) buildNodeScope(id topology.NodeID, owners []topology.NodeID, isSelected func(rangeIndex int) bool) scope {
	built, hasher := scope{intervals: m.selectIntervals(isSelected)}, xxh3.New()
	for _, field := range []any{id, owners, built.intervals} {
		_ = binary.Write(hasher, binary.LittleEndian, field) // Each field has a fixed size, and a hasher does not fail.
	}
	built.tag = 1 + hasher.Sum64()%(1<<cursorTagBitCount-1)
	return built
}

// scopeSet is what a node enumerates under one slot map. It is immutable.
type scopeSet struct {
	slotMap *SlotMap
	// site has every range, configured those of which this node is the primary, and served those that it serves.
	site, configured, served scope
	// extended adds to served the ranges that a client with a stale slot map would get from no other node.
	extended scope
	// expired is what extended was before staleMapPeriod ended, for the iterations that began then.
	expired scope
}

// scopeTracker follows the slot map. Its methods are safe for concurrent use.
type scopeTracker struct {
	nodeID     topology.NodeID
	getSlotMap func() *SlotMap

	mutex   sync.Mutex
	current *scopeSet
	// isAdvertised is set once a client has received current.slotMap.
	isAdvertised bool
	// retainedRanges has the ranges of earlier slot maps that belong to the extended scope until retainedUntil.
	retainedRanges map[int]bool
	retainedUntil  time.Time
}

// updateScopes returns the scopes of the current slot map. isAdvertised says that the caller sends that map to a client.
func (t *scopeTracker) updateScopes(now time.Time, isAdvertised bool) *scopeSet {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch slotMap := t.getSlotMap(); {
	case t.current == nil:
		t.buildScopes(slotMap)
	case !slotMap.IsEqual(t.current.slotMap):
		t.retainRanges(now)
		t.buildScopes(slotMap)
		t.isAdvertised = false
	case t.retainedRanges != nil && now.After(t.retainedUntil):
		reduced := *t.current
		reduced.extended = reduced.served
		t.current, t.retainedRanges = &reduced, nil
	}
	t.isAdvertised = t.isAdvertised || isAdvertised
	return t.current
}

// retainRanges keeps the ranges of which this node was the primary, and those whose primary it has hidden from a
// client. The substitute of that primary may never have seen the failure.
func (t *scopeTracker) retainRanges(now time.Time) {
	if t.retainedRanges == nil {
		t.retainedRanges = make(map[int]bool)
	}
	t.retainedUntil = now.Add(staleMapPeriod)
	previous := t.current.slotMap
	for index, primary := range previous.Primaries {
		if primary == t.nodeID || t.isAdvertised && previous.ServingNodes[index] != primary {
			t.retainedRanges[index] = true
		}
	}
}

func (t *scopeTracker) buildScopes(m *SlotMap) {
	isServed := func(index int) bool { return m.ServingNodes[index] == t.nodeID }
	t.current = &scopeSet{
		slotMap:    m,
		site:       scope{intervals: m.selectIntervals(func(int) bool { return true })},
		configured: m.buildNodeScope(t.nodeID, m.Primaries, func(index int) bool { return m.Primaries[index] == t.nodeID }),
		served:     m.buildNodeScope(t.nodeID, m.ServingNodes, isServed),
		extended:   m.buildNodeScope(t.nodeID, m.ServingNodes, func(index int) bool { return isServed(index) || t.retainedRanges[index] }),
	}
	t.current.expired = t.current.extended
}

// UpdateSlotMap makes the server notice a change of Backend.GetSlotMap. The caller repeats it at short intervals.
func (s *Server) UpdateSlotMap() { s.scopes.updateScopes(time.Now(), false) }
