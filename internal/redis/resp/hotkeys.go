package resp

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
)

const (
	// keySampleInterval is the mean number of key accesses for each that is sampled.
	keySampleInterval = 64
	keySampleCount    = 2048
	maxKeySampleAge   = time.Minute
	// maxSampledKeySize bounds the memory of the samples.
	maxSampledKeySize = 512
)

type keySample struct {
	key       []byte
	isWrite   bool
	sampledAt time.Time
}

// keySampler is a ring of the latest samples of a server's key accesses.
type keySampler struct {
	mutex     sync.Mutex
	samples   [keySampleCount]keySample
	nextIndex int
}

type hotKey struct {
	key                   string
	readCount, writeCount int
}

// drawSkipCount has a geometric distribution, so every access has the same chance, on a connection of any length.
func drawSkipCount() int { return int(rand.ExpFloat64() * (keySampleInterval - 0.5)) }

// sampleKeys touches no shared memory unless it takes a sample.
func (c *connection) sampleKeys(spec *command.Spec, arguments [][]byte) {
	for index, end := spec.GetKeyBounds(arguments); index < end; index += spec.KeyStep {
		if c.skippedKeyCount--; c.skippedKeyCount < 0 {
			if c.skippedKeyCount = drawSkipCount(); !c.server.isForeignKey(arguments[index]) {
				c.server.keySampler.addSample(arguments[index], spec.Flags&command.FlagWrite != 0, time.Now())
			}
		}
	}
}

// addSample drops the sample rather than make a command wait.
func (s *keySampler) addSample(key []byte, isWrite bool, now time.Time) {
	if len(key) > maxSampledKeySize || !s.mutex.TryLock() {
		return
	}
	defer s.mutex.Unlock()
	sample := &s.samples[s.nextIndex]
	*sample, s.nextIndex = keySample{append(sample.key[:0], key...), isWrite, now}, (s.nextIndex+1)%keySampleCount
}

// listHotKeys returns the estimated access counts, the highest first, and the time that they cover.
func (s *keySampler) listHotKeys(now time.Time) (_ []hotKey, window time.Duration) {
	byKey := map[string]hotKey{}
	s.mutex.Lock()
	window = min(now.Sub(s.samples[s.nextIndex].sampledAt), maxKeySampleAge)
	for _, sample := range &s.samples {
		if now.Sub(sample.sampledAt) > maxKeySampleAge {
			continue
		}
		counted := byKey[string(sample.key)]
		if counted.key = string(sample.key); sample.isWrite {
			counted.writeCount += keySampleInterval
		} else {
			counted.readCount += keySampleInterval
		}
		byKey[counted.key] = counted
	}
	s.mutex.Unlock()
	return slices.SortedFunc(maps.Values(byKey), func(left, right hotKey) int {
		return cmp.Or(right.readCount+right.writeCount-left.readCount-left.writeCount, cmp.Compare(left.getSlot(), right.getSlot()))
	}), window
}

func (k hotKey) getSlot() topology.Slot { return topology.HashSlot([]byte(k.key)) }

var hotKeysSubcommands = subcommands{"GET": {-2, (*connection).handleHotKeysGet}}

// handleHotKeysGet lists the keys that the user may read. An operator gets every entry, with the slot but not the key.
func (c *connection) handleHotKeysGet(arguments [][]byte) error {
	keys, window := c.server.keySampler.listHotKeys(time.Now())
	keys, err := limitEntries("hotkeys|get", arguments, slices.DeleteFunc(keys, func(counted hotKey) bool {
		return !c.hasRole(security.RoleAdmin, security.RoleMonitor) && c.isKeyHidden([]byte(counted.key))
	}))
	if err != nil {
		return err
	}
	c.appendArrayHeader(len(keys))
	for _, counted := range keys {
		c.appendArrayHeader(5)
		c.appendKeyOrRedaction([]byte(counted.key))
		for _, value := range []int{int(counted.getSlot()), counted.readCount, counted.writeCount, int(window.Milliseconds())} {
			c.appendInteger(value)
		}
	}
	return nil
}
