package resp

import (
	"bytes"

	"github.com/leasekv/leasekv/internal/base/cpucache"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const (
	// MaxPrefetchCount is the largest number of keys in one call of Options.PrefetchKeys.
	MaxPrefetchCount = 16
	// maxLookaheadSize bounds the input that is parsed twice.
	maxLookaheadSize = 2 << 10
)

// prefetcher looks ahead in a pipeline, so that the cache misses of consecutive reads overlap. A single key gains
// too, because the lines of its value are requested together.
type prefetcher struct {
	// keyCount keys are in the batch. Those from startIndex up to endIndex belong to the current command.
	keyCount, startIndex, endIndex int
	slots                          [MaxPrefetchCount]topology.Slot
	keys, values                   [MaxPrefetchCount][]byte
	lookahead                      protocol.Parser
	// endIndexes has the endIndex of each command of the batch, at its startIndex.
	endIndexes [MaxPrefetchCount]uint8
	// argumentArray backs lookahead.Arguments for all but long commands.
	argumentArray [MaxPrefetchCount + 1][]byte
}

// prepareCommand is called before each command, with the input that follows it.
func (p *prefetcher) prepareCommand(arguments [][]byte, following []byte, options *Options) {
	requestedCount := p.endIndex + 1
	if p.endIndex == p.keyCount {
		requestedCount, p.startIndex, p.endIndex = 0, 0, 0
		if p.collectKeys(arguments, following); p.keyCount == 0 {
			return
		}
		options.PrefetchKeys(p.slots[:p.keyCount], p.keys[:p.keyCount], p.values[:p.keyCount])
	}
	p.startIndex, p.endIndex = p.endIndex, int(p.endIndexes[p.endIndex])
	// One value loads while the command before it runs. Requesting all at once would only stall the processor.
	for _, value := range p.values[requestedCount:min(p.endIndex+1, p.keyCount)] {
		cpucache.PrefetchSlice(value)
	}
}

// collectKeys makes a batch of the reads that start with arguments and continue in following.
func (p *prefetcher) collectKeys(arguments [][]byte, following []byte) {
	following = following[:min(len(following), maxLookaheadSize)]
	for p.keyCount = 0; len(arguments) > 1 && p.keyCount < len(p.keys); {
		spec := command.FindSpec(arguments[0])
		if spec == nil || spec.Flags&command.FlagRead == 0 || spec.FirstKey == 0 || !command.MatchesArity(spec.Arity, len(arguments)) {
			break
		}
		keys := spec.GetReadKeys(arguments)
		if len(keys) == 0 || p.keyCount+len(keys) > len(p.keys) {
			break
		}
		p.endIndexes[p.keyCount] = uint8(p.keyCount + len(keys))
		for _, key := range keys {
			p.slots[p.keyCount], p.keys[p.keyCount], p.values[p.keyCount] = topology.HashSlot(key), key, nil
			p.keyCount++
		}
		// Parsing an inline command would change the input.
		if len(following) == 0 || following[0] != '*' {
			break
		}
		p.lookahead = protocol.Parser{Arguments: p.argumentArray[:0]}
		size, _ := p.lookahead.ParseCommand(following)
		if arguments, following = p.lookahead.Arguments, following[size:]; size == 0 {
			break
		}
	}
}

// getSlot returns the slot of key, which is the current command's key number keyIndex.
func (p *prefetcher) getSlot(keyIndex int, key []byte) topology.Slot {
	if index := p.startIndex + keyIndex; index < p.endIndex && bytes.Equal(p.keys[index], key) {
		return p.slots[index]
	}
	return topology.HashSlot(key)
}

// discardBatch is called at the end of each input, which may come before the end of the batch.
func (p *prefetcher) discardBatch() { p.keyCount, p.startIndex, p.endIndex = 0, 0, 0 }
