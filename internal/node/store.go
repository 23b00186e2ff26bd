package node

import (
	"context"
	"errors"
	"runtime/debug"

	"github.com/leasekv/leasekv/internal/base/heapfault"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/capacity"
	"github.com/leasekv/leasekv/internal/storage/datadir"
	"github.com/leasekv/leasekv/internal/storage/logstore"
)

// garbagePercent lets the heap grow well beyond its live size while the memory limit allows, since most of it is
// short-lived log entries.
const garbagePercent = 400

func limitMemory(memoryLimit int64) {
	debug.SetGCPercent(garbagePercent)
	debug.SetMemoryLimit(capacity.Limits{MemoryBytes: memoryLimit}.GetHeapBytes())
}

// openStore starts with an empty store if the existing one is corrupt and other voters have its data.
// Only then does it activate the Raft log, so a refused start changes no file.
func (s *server) openStore(ctx context.Context) (func() error, error) {
	path, options := s.directory.GetPath(datadir.StoreName), logstore.NewOptions(s.options.Config.MemoryLimit)
	options.FileSystem, options.Ownership = s.capacity.wrapFileSystem(s.getFileSystem()), s.directory.GetOwnership()
	options.FetchRecords, options.Stopping = func(id logstore.RecordID) [][]byte { return s.fetchRecords(ctx, id) }, ctx.Done()
	limits := s.capacity.limits
	options.IndexBytes, options.DiskReserveBytes, options.MaxFileCount = limits.GetIndexBytes(), limits.GetDiskReserveBytes(), limits.GetInternalFileCount()
	options.ValidateState = func(state storage.RangeState) error {
		_, err := replica.DecodeState(state)
		return err
	}
	s.capacity.initialLogBases = s.log.GetBases()
	store, err := logstore.Open(path, options)
	if errors.Is(err, storage.ErrCorrupt) {
		store, err = s.openCorruptStore(path, options, err)
	}
	if err != nil {
		return nil, err
	}
	if err = s.activateLog(); err == nil {
		err = s.directory.FinishMigration()
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	heapfault.PopulateAfterEachCollection() // Before Open, it would double the page faults of loading the index.
	s.adminRoutes = append(s.adminRoutes, newRecordsRoute(store, path), s.newRangeSizesRoute())
	s.store, s.capacity.getStoreUsage, s.capacity.stopped = store, store.GetUsage, make(chan struct{})
	s.capacity.getRangeSizes, s.capacity.interruptions = store.GetRangeSizes, make(chan struct{}, 1)
	s.repairer, s.capacity.reserveCommitSpace = store, store.ReserveCommitSpace
	closed := make(chan struct{})
	go func() {
		select {
		case err := <-store.GetFailures():
			s.Fail(err)
		case <-closed:
		}
	}()
	return func() error { close(closed); return store.Close() }, nil
}

func findSoleVoterRange(cluster *topology.Cluster, id topology.NodeID) (_ topology.RangeID, isFound bool) {
	for rangeID := range topology.RangeID(cluster.CountAllRanges()) {
		if voters := cluster.GetVoters(rangeID); len(voters) == 1 && voters[0] == id {
			return rangeID, true
		}
	}
	return 0, false
}
