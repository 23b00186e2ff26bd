package node

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"

	"leasekv/internal/config"
	"leasekv/internal/storage"
	"leasekv/internal/storage/logstore"
	"leasekv/internal/storage/pebblestore"
	"leasekv/internal/topology"
)

// garbagePercent lets the heap grow well beyond its live size while the memory limit allows, since most of it is
// short-lived log entries.
const garbagePercent = 400

// limitMemory leaves a quarter of the limit to the store's cache, which is outside the Go heap, and to the program.
func limitMemory(memoryLimit int64) {
	debug.SetGCPercent(garbagePercent)
	debug.SetMemoryLimit(memoryLimit * 3 / 4)
}

// openStore starts with an empty store if the existing one is corrupt and other voters have its data.
func (s *server) openStore() (_ func() error, err error) {
	path := s.directory.GetPath("store")
	if s.store, err = openStorageEngine(path, s.options.Config); errors.Is(err, storage.ErrCorrupt) {
		if rangeID, isSoleVoter := findSoleVoterRange(s.GetCluster(), s.self.ID); isSoleVoter {
			return nil, fmt.Errorf("%w; it is left as it is, because this node is the only voter of range %d", err, rangeID)
		}
		retainedPath := path + ".corrupt"
		s.logger.Error("the store is corrupt: starting with an empty one and fetching the data again; delete retained_path to free its space",
			"retained_path", retainedPath, "error", err)
		if err := errors.Join(os.RemoveAll(retainedPath), os.Rename(path, retainedPath)); err != nil {
			return nil, fmt.Errorf("rename the corrupt store: %w", err)
		}
		s.store, err = openStorageEngine(path, s.options.Config)
	}
	if err != nil {
		return nil, err
	}
	return s.store.Close, nil
}

func openStorageEngine(path string, settings *config.Config) (storage.Store, error) {
	if settings.StorageEngine == config.StorageEnginePebble {
		return pebblestore.Open(path, pebblestore.Options{MemoryBytes: settings.MemoryLimit / 4})
	}
	// The index shares the Go heap with the engine's queues, which take up to a third of the limit.
	return logstore.Open(path, logstore.Options{CacheBytes: settings.MemoryLimit * 3 / 16, IndexBytes: settings.MemoryLimit / 3})
}

func findSoleVoterRange(cluster *topology.Cluster, id topology.NodeID) (_ topology.RangeID, isFound bool) {
	for rangeID := range topology.RangeID(cluster.RangeCount) {
		if voters := cluster.GetVoters(rangeID); len(voters) == 1 && voters[0] == id {
			return rangeID, true
		}
	}
	return 0, false
}
