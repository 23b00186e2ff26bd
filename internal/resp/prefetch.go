package resp

import "leasekv/internal/command"

const (
	// MaxPrefetchCount is the largest number of keys in one call of Options.PrefetchKeys.
	MaxPrefetchCount = 16
	// maxLookaheadSize bounds the input that is parsed twice.
	maxLookaheadSize = 2 << 10
)

// prefetcher looks ahead in a pipeline, so that the cache misses of consecutive reads overlap. A single key gains
// too, because the lines of its value are requested together.
type prefetcher struct {
	lookahead parser
	keys      [MaxPrefetchCount][]byte
	// argumentArray backs lookahead.arguments for all but long commands.
	argumentArray [MaxPrefetchCount + 1][]byte
}

// prefetchReads passes the keys of the reads that start with arguments and continue in following to prefetch. It
// returns how many of the following commands it has covered.
func (p *prefetcher) prefetchReads(arguments [][]byte, following []byte, prefetch func(keys [][]byte)) (followingCount int) {
	keys, following := p.keys[:0], following[:min(len(following), maxLookaheadSize)]
	for followingCount = -1; len(arguments) > 1 && len(keys)+len(arguments)-1 <= len(p.keys); {
		if spec := command.FindSpec(arguments[0]); spec == nil || spec.Flags&command.FlagRead == 0 || spec.FirstKey == 0 {
			break
		}
		keys = append(keys, arguments[1:]...)
		followingCount++
		// Parsing an inline command would change the input.
		if len(following) == 0 || following[0] != '*' {
			break
		}
		p.lookahead = parser{arguments: p.argumentArray[:0]}
		size, _ := p.lookahead.parseCommand(following)
		if arguments, following = p.lookahead.arguments, following[size:]; size == 0 {
			break
		}
	}
	if len(keys) > 0 {
		prefetch(keys)
	}
	return max(followingCount, 0)
}
