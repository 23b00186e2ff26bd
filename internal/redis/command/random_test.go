package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/hashvalue"
	"github.com/leasekv/leasekv/internal/storage"
)

// Leaders share a grid of times, and a node without a clock bound has one time, so neither the time nor the index is a seed.
func TestRandomRepliesDifferAtEqualTimesAndIndexes(t *testing.T) {
	fields := parseScriptCommand(t, "HSET h a 1 b 1 c 1 d 1", "").Evaluate(make([]storage.Record, 1), testTime).Writes[0].Record
	require.Equal(t, 4, hashvalue.Hash(fields.Value).CountFields())
	for _, request := range []*Request{
		parseScriptCommand(t, "EVAL SOURCE 1 h", "return {math.random(2^30), math.random(2^30), math.random(2^30)}"),
		parseScriptCommand(t, "HRANDFIELD h -64", ""),
		parseScriptCommand(t, "EVAL SOURCE 1 h", "local text = '' for _ = 1, 64 do text = text .. redis.call('HRANDFIELD', KEYS[1]) end return text"),
	} {
		replies := map[string]bool{}
		for range 100 {
			replies[string(request.EvaluateEntry([]storage.Record{fields}, testTime, 7).Reply)] = true
		}
		require.Len(t, replies, 100)
	}
}
