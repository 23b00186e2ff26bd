package replica

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// EngineSet has the engines of one node, indexed by shard. They share the clock, the store and the log, and no protocol
// state: each exchanges messages only with the same shard of other nodes. The methods are safe for concurrent use.
type EngineSet []*Engine

// storedRanges is the content of the disk at the start.
type storedRanges struct {
	states map[topology.RangeID]storage.RangeState
	logs   map[topology.RangeID]*storage.RangeLog
}

// NewEngineSet loads the stored ranges and joins the protocol. It divides the node's options among shardCount engines,
// and calls connectShard to set the Network and the Host of each.
func NewEngineSet(options Options, shardCount int, connectShard func(*Options)) (_ EngineSet, err error) {
	var stored storedRanges
	if stored.states, err = options.Store.LoadRanges(); err != nil {
		return nil, fmt.Errorf("load range states: %w", err)
	}
	if stored.logs, err = options.Log.LoadRanges(); err != nil {
		return nil, fmt.Errorf("load Raft logs: %w", err)
	}
	engines := make(EngineSet, shardCount)
	for index := range engines {
		divided := options.divideAmongShards(topology.Shard{Index: index, Count: shardCount})
		connectShard(&divided)
		if engines[index], err = newEngine(divided, stored); err != nil {
			return nil, err
		}
		engines[index].confirmation.tracker.MarkPending()
	}
	return engines, nil
}

func (o Options) divideAmongShards(shard topology.Shard) Options {
	o.Shard = shard
	o.MemoryBytes /= int64(shard.Count)
	o.DigestInterval *= time.Duration(shard.Count)
	if shard.Count > 1 {
		o.Random, o.Logger = rand.New(rand.NewPCG(o.Random.Uint64(), o.Random.Uint64())), o.Logger.With("shard", shard.Index)
	}
	return o
}

// GetEngine returns the engine that has the range.
func (s EngineSet) GetEngine(rangeID topology.RangeID) *Engine {
	return s[rangeID.GetShardIndex(len(s))]
}

// locateRequest returns the range of the request's keys, which is the same in every configuration. It is safe for concurrent use.
func (e *Engine) locateRequest(request *command.Request) topology.RangeID {
	return e.options.Cluster.LocateHashedKeys(request.Slot, request.Keys)
}

// ReadLocal is Engine.ReadLocal for any range.
func (s EngineSet) ReadLocal(rangeID topology.RangeID, keys [][]byte, records []storage.Record, buffer *[]byte) (clock.Interval, bool) {
	return s.GetEngine(rangeID).ReadLocal(rangeID, keys, records, buffer)
}

// CreateStoreBarrier is Engine.CreateStoreBarrier for any range.
func (s EngineSet) CreateStoreBarrier(rangeID topology.RangeID) StoreBarrier {
	return s.GetEngine(rangeID).CreateStoreBarrier(rangeID)
}

// ReadWallTime returns the first bounded result of Engine.ReadWallTime. An engine without ranges has no quorum estimate.
func (s EngineSet) ReadWallTime() (now clock.Interval) {
	for _, e := range s {
		if now = e.ReadWallTime(); now.IsBounded() {
			break
		}
	}
	return now
}
