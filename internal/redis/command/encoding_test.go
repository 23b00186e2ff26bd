package command

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/storage"
)

func TestUnsupportedEncodingFailsCommand(t *testing.T) {
	const expected = "-WRONGTYPE the value has the unsupported encoding 145\r\n"
	for _, line := range []string{
		"GET key", "MGET {key}other key", "STRLEN key", "TYPE key", "INCR key", "EXPIRE key 10", "SET key 2 IFEQ 1", "SET key 2 GET",
		"ONCE key 60 INCR {key}other", "ONCE {key}id 60 INCR key",
	} {
		request, err := Parse(2, bytes.Fields([]byte(line)))
		require.NoError(t, err, line)
		records := make([]storage.Record, len(request.Keys))
		for index, key := range request.Keys {
			if string(key) == "key" {
				records[index] = storage.Record{Value: []byte("1"), Exists: true, Encoding: 0x91}
			}
		}
		outcome := request.Evaluate(records, clock.Interval{Earliest: 1, Latest: 1})
		require.Contains(t, string(outcome.Reply), expected, line)
		require.Empty(t, outcome.Writes, line)
		if request.IsReadOnly {
			require.Equal(t, expected, string(request.operations[0].spec.AppendReadReply(nil, 2, request.operations[0].arguments, records, clock.Interval{})), line)
		}
	}
}

func TestWatchComparesEncoding(t *testing.T) {
	stored := storage.Record{Value: []byte("1"), Version: 3, Exists: true, Encoding: 0x91}
	watch, err := Parse(2, bytes.Fields([]byte("WATCH key")))
	require.NoError(t, err)
	watches, err := ParseWatchReply(watch.Keys, watch.Evaluate([]storage.Record{stored}, clock.Interval{}).Reply)
	require.NoError(t, err)
	transaction, err := ParseTransaction(2, watches, nil)
	require.NoError(t, err)
	for encoding, expected := range map[storage.Encoding]string{0x91: "*0\r\n", 0x90: "*-1\r\n", storage.PlainString: "*-1\r\n"} {
		stored.Encoding = encoding
		require.Equal(t, expected, string(transaction.Evaluate([]storage.Record{stored}, clock.Interval{}).Reply))
	}
}
