package node

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"

	"leasekv/internal/heapfault"
	"leasekv/internal/replica"
	"leasekv/internal/storage"
	"leasekv/internal/storage/datadir"
	"leasekv/internal/storage/logstore"
	"leasekv/internal/topology"
)

// garbagePercent lets the heap grow well beyond its live size while the memory limit allows, since most of it is
// short-lived log entries.
const garbagePercent = 400

func limitMemory(memoryLimit int64) {
	debug.SetGCPercent(garbagePercent)
	debug.SetMemoryLimit(logstore.GetHeapLimit(memoryLimit))
	heapfault.PopulateAfterEachCollection()
}

// openStore starts with an empty store if the existing one is corrupt and other voters have its data.
func (s *server) openStore() (func() error, error) {
	path, options := s.directory.GetPath(datadir.StoreName), logstore.NewOptions(s.options.Config.MemoryLimit)
	options.FileSystem, options.Ownership = s.getFileSystem(), s.directory.GetOwnership()
	limits := s.capacity.limits
	options.IndexBytes, options.DiskReserveBytes, options.MaxFileCount = limits.GetIndexBytes(), limits.GetDiskReserveBytes(), limits.GetInternalFileCount()
	options.ValidateState = func(state storage.RangeState) error {
		_, err := replica.DecodeState(state)
		return err
	}
	store, err := logstore.Open(path, options)
	if errors.Is(err, storage.ErrCorrupt) {
		if rangeID, isSoleVoter := findSoleVoterRange(s.GetCluster(), s.self.ID); isSoleVoter {
			return nil, fmt.Errorf("%w; it is left as it is, because this node is the only voter of range %d", err, rangeID)
		}
		retainedPath := path + ".corrupt"
		s.logger.Error("the store is corrupt: starting with an empty one and fetching the data again; delete retained_path to free its space",
			"retained_path", retainedPath, "error", err)
		if err := errors.Join(os.RemoveAll(retainedPath), os.Rename(path, retainedPath)); err != nil {
			return nil, fmt.Errorf("rename the corrupt store: %w", err)
		}
		store, err = logstore.Open(path, options)
	}
	if err != nil {
		return nil, err
	}
	if err := s.directory.FinishMigration(); err != nil { // The log is already open.
		return nil, errors.Join(err, store.Close())
	}
	s.store, s.capacity.getStoreUsage, s.capacity.stopped = store, store.GetUsage, make(chan struct{})
	return store.Close, nil
}

func findSoleVoterRange(cluster *topology.Cluster, id topology.NodeID) (_ topology.RangeID, isFound bool) {
	for rangeID := range topology.RangeID(cluster.RangeCount) {
		if voters := cluster.GetVoters(rangeID); len(voters) == 1 && voters[0] == id {
			return rangeID, true
		}
	}
	return 0, false
}
