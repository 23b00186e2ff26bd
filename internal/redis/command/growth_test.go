package command

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/storage"
)

func TestGetGrowth(t *testing.T) {
	for text, expected := range map[string][2]int{
		"SET {a}old 123": {0, 1}, "SET {a}new 1": {1, 1}, "SET {a}new 1 XX": {0, 0}, "DEL {a}new {a}old": {-1, -2}, "MSET {a}old 1 {a}new 1": {1, 0},
		"ONCE {a}id 60 INCR {a}old": {0, 1}, "ONCE {a}id 60 INCR {a}new": {1, 1},
	} {
		request, err := Parse(2, bytes.Fields([]byte(text)))
		require.NoError(t, err)
		records := make([]storage.Record, len(request.Keys))
		for index, key := range request.Keys {
			if string(key) == "{a}old" {
				records[index] = storage.Record{Value: []byte("99"), Exists: true}
			}
		}
		keyCount, valueBytes := request.GetGrowth(records, request.Evaluate(records, clock.Interval{Earliest: 1e18, Latest: 1e18}))
		require.Equal(t, expected, [2]int{keyCount, valueBytes}, text)
	}
}
