package rangelog

import "github.com/leasekv/leasekv/internal/base/cpucache"

// MaxPrefetchedEntryCount keeps the prefetch for one range within the first-level cache.
const MaxPrefetchedEntryCount = 32

// PrefetchEntries loads the first size bytes of the decoded entries after index and up to lastIndex into the processor's cache.
// Each entry is an allocation of its own, so a loop over them would otherwise wait for one miss after the other.
func (l *Log) PrefetchEntries(index, lastIndex uint64, size uintptr) {
	packedIndex := l.getLastPackedIndex()
	if lastIndex = min(lastIndex, l.GetLastIndex(), index+MaxPrefetchedEntryCount); index >= packedIndex && lastIndex > index+1 {
		for _, next := range l.Decoded[index-packedIndex : lastIndex-packedIndex] {
			cpucache.PrefetchPrefix(next, size)
		}
	}
}
