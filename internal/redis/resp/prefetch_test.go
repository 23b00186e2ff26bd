package resp

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

func TestPrefetchCoversConsecutiveReads(t *testing.T) {
	input := protocol.EncodePipeline("GETRANGE a 0 1", "MGET b c", "TTL d", "MEMORY USAGE m", "MEMORY USAGE", "SET e 1", "GET f", "MGET"+strings.Repeat(" g", MaxPrefetchCount),
		"MGET"+strings.Repeat(" h", MaxPrefetchCount+1), "GET i")
	var batches []string
	options := Options{PrefetchKeys: func(_ []topology.Slot, keys, _ [][]byte) { batches = append(batches, string(bytes.Join(keys, nil))) }}
	var commands protocol.Parser
	var lookahead prefetcher
	for len(input) > 0 {
		size, err := commands.ParseCommand(input)
		require.NoError(t, err)
		input = input[size:]
		lookahead.prepareCommand(commands.Arguments, input, &options)
		for index, key := range commands.Arguments[1:] {
			require.Equal(t, topology.HashSlot(key), lookahead.getSlot(index, key))
		}
	}
	require.Equal(t, []string{"abcdm", "f", strings.Repeat("g", MaxPrefetchCount), "i"}, batches)
}
