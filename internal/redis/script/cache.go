package script

import (
	"cmp"
	"sync"
	"sync/atomic"
)

// These bound the sum of estimateMemory over a Cache, whatever its MemoryBytes.
const minCacheSize, maxCacheSize = 1 << 20, 32 << 20

// estimateMemory is in bytes. Like the cost of Compile, the memory grows with tokens and source bytes.
func (s *Script) estimateMemory() int { return 1024 + 4*s.CompileStepCount + len(s.Source) }

// Cache holds compiled scripts, and evicts by the second-chance algorithm. The zero Cache is empty. Its methods are
// safe for concurrent use.
type Cache struct {
	// MemoryBytes, unless zero, is the cache's share of the memory limit. It is set before the first use.
	MemoryBytes int
	entries     sync.Map // From SHA to *cacheEntry.

	mutex sync.Mutex    // Guards changes of entries, and the following fields.
	queue []*cacheEntry // The candidates for eviction, in order.
	size  int
}

type cacheEntry struct {
	script *Script
	isUsed atomic.Bool // Since it joined the end of the queue.
}

// GetScript returns nil for an unknown script. It neither blocks nor allocates.
func (c *Cache) GetScript(sha SHA) *Script {
	value, isFound := c.entries.Load(sha)
	if !isFound {
		return nil
	}
	entry := value.(*cacheEntry)
	if !entry.isUsed.Load() {
		entry.isUsed.Store(true)
	}
	return entry.script
}

// LoadScript returns the cached script, or compiles and adds it.
func (c *Cache) LoadScript(source []byte) (*Script, error) {
	if len(source) <= MaxSourceSize {
		if script := c.GetScript(ComputeSHA(source)); script != nil {
			return script, nil
		}
	}
	script, err := Compile(source)
	if err == nil {
		c.addScript(script)
	}
	return script, err
}

func (c *Cache) addScript(script *Script) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	added := &cacheEntry{script: script}
	if _, isPresent := c.entries.LoadOrStore(script.SHA, added); isPresent {
		return
	}
	sizeLimit := min(max(cmp.Or(c.MemoryBytes, maxCacheSize), minCacheSize), maxCacheSize)
	for c.size += script.estimateMemory(); c.size > sizeLimit && len(c.queue) > 0; {
		oldest := c.queue[0]
		c.queue[0], c.queue = nil, c.queue[1:]
		if oldest.isUsed.Swap(false) {
			c.queue = append(c.queue, oldest)
		} else {
			c.entries.Delete(oldest.script.SHA)
			c.size -= oldest.script.estimateMemory()
		}
	}
	c.queue = append(c.queue, added)
}

// FlushScripts empties the cache.
func (c *Cache) FlushScripts() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Clear()
	c.queue, c.size = nil, 0
}
