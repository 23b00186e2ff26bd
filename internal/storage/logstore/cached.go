package logstore

import (
	"encoding/binary"
	"runtime"

	"leasekv/internal/topology"
)

// IsInMemory reports whether Get of key would make no read call. A concurrent write or eviction can change that.
func (s *Store) IsInMemory(rangeID topology.RangeID, key []byte) bool {
	keyFingerprint := s.getFingerprint(key)
	source, holder, _ := s.findRecord(rangeID, keyFingerprint)
	if holder == nil {
		return true
	}
	defer runtime.KeepAlive(s.cache)
	_, position := s.cache.getBucket(keyFingerprint).findWord(keyFingerprint)
	item := s.cache.ring[position%uint64(len(s.cache.ring)):]
	return position != 0 && logAddress(binary.LittleEndian.Uint64(item)) == holder.getAddress(source.getOffset())
}
