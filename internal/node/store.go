package node

import (
	"runtime/debug"

	"leasekv/internal/storage/pebblestore"
)

// garbagePercent lets the heap grow well beyond its live size while the memory limit allows, since most of it is
// short-lived log entries.
const garbagePercent = 400

// limitMemory leaves a quarter of the limit to the store, which may allocate outside the Go heap.
func limitMemory(memoryLimit int64) {
	debug.SetGCPercent(garbagePercent)
	debug.SetMemoryLimit(memoryLimit * 3 / 4)
}

func (s *server) openStore() (func() error, error) {
	store, err := pebblestore.Open(s.directory.GetPath("store"), pebblestore.Options{MemoryBytes: s.options.Config.MemoryLimit / 4})
	if err != nil {
		return nil, err
	}
	s.store = store
	return store.Close, nil
}
