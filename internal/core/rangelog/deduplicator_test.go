package rangelog

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
)

// Copies of requests arrive in any order, at changing leaders, under a random admission policy.
func TestSequencesIncreaseAlongTheLog(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var log Log
	var lastSequence uint64
	d := NewDeduplicator(&log)
	for range 5000 {
		if random.IntN(20) == 0 {
			d = NewDeduplicator(&log)
		}
		id := RequestID{Origin: 1, Sequence: max(lastSequence+random.Uint64N(6), 3) - 2}
		if d.OrderRequest(id, id.Sequence-1, 0, func() bool { return random.IntN(4) > 0 }) == AcceptedRequest {
			require.Greater(t, id.Sequence, lastSequence)
			lastSequence, log.Decoded = id.Sequence, append(log.Decoded, &Entry{Kind: CommandEntry, Request: id})
		}
	}
	require.Greater(t, len(log.Decoded), 100)
}

func TestOrderRequest(t *testing.T) {
	d := NewDeduplicator(&Log{Base: storage.Position{Term: 1, Index: 10}})
	order := func(sequence, previous, afterIndex uint64) Verdict {
		return d.OrderRequest(RequestID{Origin: 1, Sequence: sequence}, previous, afterIndex, func() bool { return true })
	}
	require.Equal(t, ignoredRequest, order(2, 1, 10), "before its predecessor")
	require.Equal(t, RefusedRequest, order(1, 0, 9), "the compacted entry may be a copy")
	require.Equal(t, AcceptedRequest, order(2, 1, 10), "after a refused predecessor")
	require.Equal(t, ignoredRequest, order(1, 0, 10), "after its successor")
}
