package resp

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/respclient"
)

// parseStream returns the commands of data, and whether it is malformed, if it arrives segmentSize bytes at a time.
func parseStream(data []byte, segmentSize int) (commands []string, isMalformed bool) {
	var p parser
	var input []byte
	for segment := range slices.Chunk(data, segmentSize) {
		for input = append(input, segment...); len(input) > 0; {
			size, err := p.parseCommand(input)
			if err != nil {
				return commands, true
			}
			if size == 0 {
				break
			}
			commands, input = append(commands, fmt.Sprintf("%q", p.arguments)), input[size:]
		}
	}
	return commands, false
}

func TestParseCommands(t *testing.T) {
	input := "*2\r\n$3\r\nGET\r\n$0\r\n\r\n*0\r\n" + `SET  "a \x41\n\"" 'b\'\n' ""` + "\r\n*1\r\n$4\r\nPI"
	expected := []string{`["GET" ""]`, `[]`, `["SET" "a A\n\"" "b'\\n" ""]`}
	for segmentSize := range len(input) {
		if commands, isMalformed := parseStream([]byte(input), segmentSize+1); isMalformed || !slices.Equal(commands, expected) {
			t.Fatalf("segment size %d: commands are %v, isMalformed is %t", segmentSize+1, commands, isMalformed)
		}
	}
}

func FuzzParser(f *testing.F) {
	for _, seed := range []string{encodeCommand("SET", "a", "b") + "GET 'a' \"\\x41\"\r\n", "*1\r\n$-1\r\n", "*999999999999999999999\r\n"} {
		f.Add([]byte(seed), uint8(0))
	}
	f.Fuzz(func(t *testing.T, data []byte, segmentSize uint8) {
		expected, isExpectedMalformed := parseStream(data, len(data)+1)
		commands, isMalformed := parseStream(data, int(segmentSize)+1)
		if !slices.Equal(commands, expected) || isMalformed != isExpectedMalformed {
			t.Fatalf("in segments: %v, %t; at once: %v, %t", commands, isMalformed, expected, isExpectedMalformed)
		}
	})
}

func TestPrefetchCoversConsecutiveReads(t *testing.T) {
	input := respclient.EncodePipeline("GET a", "MGET b c", "TTL d", "SET e 1", "GET f", "MGET"+strings.Repeat(" g", MaxPrefetchCount),
		"MGET"+strings.Repeat(" h", MaxPrefetchCount+1), "GET i")
	var batches []string
	options := Options{PrefetchKeys: func(_ []topology.Slot, keys, _ [][]byte) { batches = append(batches, string(bytes.Join(keys, nil))) }}
	var commands parser
	var lookahead prefetcher
	for len(input) > 0 {
		size, err := commands.parseCommand(input)
		require.NoError(t, err)
		input = input[size:]
		lookahead.prepareCommand(commands.arguments, input, &options)
		for index, key := range commands.arguments[1:] {
			require.Equal(t, topology.HashSlot(key), lookahead.getSlot(index, key))
		}
	}
	require.Equal(t, []string{"abcd", "f", strings.Repeat("g", MaxPrefetchCount), "i"}, batches)
}
