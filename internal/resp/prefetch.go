package resp

const (
	// MaxPrefetchCount is the largest number of keys in one call of Options.PrefetchKeys.
	MaxPrefetchCount = 16
	// maxLookaheadSize bounds the input that is parsed twice.
	maxLookaheadSize = 2 << 10
)

// prefetcher looks ahead in a pipeline, so that the cache misses of consecutive reads overlap.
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
	for followingCount = -1; len(keys)+len(arguments)-1 <= len(p.keys) && isKeyRead(arguments); followingCount++ {
		keys = append(keys, arguments[1:]...)
		arguments, following = p.peekCommand(following)
	}
	if len(keys) > 1 {
		prefetch(keys)
	}
	return max(followingCount, 0)
}

// peekCommand returns the first command of input and what follows it, or nil if it is incomplete, long or inline.
// Parsing an inline command would change the input.
func (p *prefetcher) peekCommand(input []byte) (arguments [][]byte, following []byte) {
	if len(input) == 0 || input[0] != '*' {
		return nil, nil
	}
	p.lookahead = parser{arguments: p.argumentArray[:0]}
	size, _ := p.lookahead.parseCommand(input[:min(len(input), maxLookaheadSize)])
	if size == 0 {
		return nil, nil
	}
	return p.lookahead.arguments, input[size:]
}
