package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// EngineSet has the engines of one node, in the order of Cluster.ListShards. They share the clock, the store and the log, and no protocol
// state but pauseCheckResult: each exchanges messages only with the same shard of other nodes. The methods are safe for concurrent use.
type EngineSet []*Engine

// storedRanges is the content of the disk at the start.
type storedRanges struct {
	states map[topology.RangeID]storage.RangeState
	logs   map[topology.RangeID]*storage.RangeLog
}

// NewEngineSet loads the stored ranges and joins the protocol. It divides the node's options among shardCount engines
// and those of the regional keyspaces, and calls connectShard to set the Network and the Host of each.
func NewEngineSet(options Options, shardCount int, connectShard func(*Options)) (_ EngineSet, err error) {
	var stored storedRanges
	if stored.states, err = options.Store.LoadRanges(); err != nil {
		return nil, fmt.Errorf("load range states: %w", err)
	}
	if stored.logs, err = options.Log.LoadRanges(); err != nil {
		return nil, fmt.Errorf("load Raft logs: %w", err)
	}
	engines, err := EngineSet{}.appendEngines(options, shardCount, stored, connectShard)
	if err == nil {
		engines[0].template = newEngineTemplate(options, shardCount, stored)
	}
	return engines, err
}

// appendEngines does not modify s.
func (s EngineSet) appendEngines(options Options, shardCount int, stored storedRanges, connectShard func(*Options)) (EngineSet, error) {
	nodeBytes, nodeUsedBytes := options.MemoryBytes, new(atomic.Int64)
	if options.MemoryBytes /= int64(shardCount + options.countServedKeyspaces()); len(s) > 0 {
		nodeUsedBytes = s[0].memory.nodeUsedBytes
	}
	for _, shard := range options.Cluster.ListShards(shardCount)[len(s):] {
		divided := options.selectShard(shard)
		connectShard(&divided)
		e, err := newEngine(divided, stored)
		if err != nil {
			return nil, err
		}
		if shard.Keyspace != topology.GlobalKeyspace {
			e.clock.pause.globalCheck = &s[0].clock.pause.publishedCheck
		}
		e.memory = memoryShare{lendableBytes: (nodeBytes - options.MemoryBytes) / 2, nodeUsedBytes: nodeUsedBytes}
		e.confirmation.tracker.MarkPending()
		s = append(slices.Clip(s), e)
	}
	return s, nil
}

// countServedKeyspaces returns the number of regional keyspaces whose engines use memory at this node.
func (o Options) countServedKeyspaces() (count int) {
	for _, keyspace := range o.Cluster.Keyspaces {
		if node := o.Cluster.GetNode(o.NodeID); node != nil && keyspace.IsServedAt(node.Site) {
			count++
		}
	}
	return count
}

func (o Options) selectShard(shard topology.Shard) Options {
	o.Shard = shard
	o.DigestInterval *= time.Duration(shard.Count)
	switch {
	case shard.Keyspace != topology.GlobalKeyspace:
		o.Logger = o.Logger.With("keyspace", o.Cluster.GetKeyspace(shard.Keyspace).Name)
		o.ReportSettingsVerified = nil // The keyspace's voters may have missed a change.
	case shard.Count > 1:
		o.Logger = o.Logger.With("shard", shard.Index)
	default:
		return o
	}
	o.Random = rand.New(rand.NewPCG(o.Random.Uint64(), o.Random.Uint64()))
	return o
}

// LocateEngine returns the index of the engine that has the range.
func (s EngineSet) LocateEngine(rangeID topology.RangeID) int {
	if len(s) == 1 {
		return 0
	}
	global := &s[0].options.Shard
	if rangeID < global.EndRange {
		return rangeID.GetShardIndex(global.Count)
	}
	return global.Count - 1 + int(rangeID/global.EndRange)
}

// SelectKeyspace returns the engines of one keyspace. The methods that take a range need the whole set.
func (s EngineSet) SelectKeyspace(id topology.KeyspaceID) EngineSet {
	shardCount := max(s[0].options.Shard.Count, 1)
	if id == topology.GlobalKeyspace {
		return s[:shardCount]
	}
	return s[shardCount-1+int(id):][:1]
}

// GetEngine returns the engine that has the range.
func (s EngineSet) GetEngine(rangeID topology.RangeID) *Engine { return s[s.LocateEngine(rangeID)] }

// locateRequest returns the engine's range with the request's slot, whatever the keyspace of its keys. It is safe for concurrent use.
func (e *Engine) locateRequest(request *command.Request) topology.RangeID {
	return e.options.Shard.StartRange + request.Slot.GetRange(e.options.Cluster.RangeCount)
}

// ReadLocal is Engine.ReadLocal for any range.
func (s EngineSet) ReadLocal(rangeID topology.RangeID, keys [][]byte, records []storage.Record, buffer *[]byte) (clock.Interval, bool) {
	return s.GetEngine(rangeID).ReadLocal(rangeID, keys, records, buffer)
}

// CreateStoreBarrier is Engine.CreateStoreBarrier for any range.
func (s EngineSet) CreateStoreBarrier(rangeID topology.RangeID) StoreBarrier {
	return s.GetEngine(rangeID).CreateStoreBarrier(rangeID)
}

// ReadWallTime returns the time of the voters of the range's keyspace: the first bounded result of Engine.ReadWallTime
// in its engines. An engine without ranges has no quorum estimate.
func (s EngineSet) ReadWallTime(rangeID topology.RangeID) (now clock.Interval) {
	for _, e := range s.SelectKeyspace(s.GetEngine(rangeID).GetKeyspace()) {
		if now = e.ReadWallTime(); now.IsBounded() {
			break
		}
	}
	return now
}
