package command

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

func evaluatePipeline(t testing.TB, priority Priority, firstRecord storage.Record, lines ...string) Outcome {
	call := newTestCall("", 1, 1)
	call.IsPipeline = true
	request := parseCallLines(t, call, lines...)
	records := make([]storage.Record, len(request.GetStoredKeys()))
	records[0], request.Priority = firstRecord, priority
	return request.Evaluate(records, testTime)
}

func encodeOutcome(outcome Outcome) []byte {
	data := rangelog.EncodeCommand(rangelog.RequestID{}, rangelog.Schedule{}, outcome.Reply, outcome.Writes)
	return rangelog.AppendStamp(data, rangelog.Schedule{}, false, "app", outcome.ExpirationEffects, &outcome.History)
}

// formatHistory returns "index:key=value" for each write of an entry with index 9, with "-" for a deletion.
func formatHistory(t *testing.T, outcome Outcome) string {
	entry, err := rangelog.DecodeEntry(storage.Position{Index: 9}, encodeOutcome(outcome))
	require.NoError(t, err)
	require.Len(t, entry.Writes, len(outcome.Writes))
	require.NoError(t, entry.ExpandHistory())
	var writes []string
	for _, write := range entry.Writes {
		value := string(write.Value)
		if !write.Exists {
			value = "-"
		} else if write.Encoding == storage.PlainHash || IsOnceRecord(write.Value) {
			value = "?"
		}
		if !keyvalue.IsDeduplicationKey(write.Key) {
			writes = append(writes, fmt.Sprintf("%d:%s=%s", write.Version, write.Key, value))
		}
	}
	return strings.Join(writes, " ")
}

func TestPipelineRecordsReplacedWrites(t *testing.T) {
	for lines, expected := range map[string]string{
		"INCR a;INCR {a}b":                                                     "9:a=1 9:{a}b=1",
		"INCR a;APPEND a 0;DEL a":                                              "7:a=1 8:a=10 9:a=-",
		"INCR a;INCR {a}b;GET a;INCR {a}b":                                     "8:a=1 8:{a}b=1 9:{a}b=2",
		"SET a x;INCR a;SETNX a y;SET a x":                                     "8:a=x 9:a=x",
		"MSET a 1 a 2;MSET {a}b 1 a 3":                                         "8:a=2 9:a=3 9:{a}b=1",
		"HSET a f 1;SET a 1":                                                   "8:a=? 9:a=1",
		"ONCE {a}id 9 INCR a;ONCE {a}id 9 INCR a":                              "9:{a}id=? 9:a=1",
		"ONCE {a}id 9 INCR a;DEL {a}id":                                        "8:a=1 8:{a}id=? 9:{a}id=-",
		"INCR a;EVAL redis.call('INCR',KEYS[1])redis.call('INCR',KEYS[1]) 1 a": "8:a=1 9:a=3",
		"INCR a;EVAL redis.call('INCR',KEYS[1])error() 1 a;INCR a":             "8:a=1 9:a=2",
	} {
		require.Equal(t, expected, formatHistory(t, evaluatePipeline(t, PipelinedPriority, storage.Record{}, strings.Split(lines, ";")...)), lines)
	}
	expired := storage.Record{Exists: true, ExpiresAt: 1}
	require.Equal(t, "8:a=- 8:{a}b=1 9:{a}b=2", formatHistory(t, evaluatePipeline(t, PipelinedPriority, expired, "GET a", "INCR {a}b", "INCR {a}b")))
	require.Equal(t, "9:a=2", formatHistory(t, evaluatePipeline(t, LowPriority, storage.Record{}, "INCR a", "INCR a")))
}

func TestPipelineWithLargeHistoryChangesNothing(t *testing.T) {
	for count, record := range map[int]storage.Record{rangelog.MaxReservedCount + 2: {}, 64: {Exists: true, Value: make([]byte, MaxValueSize/2)}} {
		outcome := evaluatePipeline(t, PipelinedPriority, record, slices.Repeat([]string{"APPEND a 1"}, count)...)
		require.Contains(t, string(outcome.Reply), "exceeds the limit of")
		require.Empty(t, outcome.Writes)
		require.Zero(t, outcome.History)
	}
}

func FuzzExpandHistory(f *testing.F) {
	f.Add(encodeOutcome(evaluatePipeline(f, PipelinedPriority, storage.Record{}, "INCR a", "HSET {a}b f 1", "DEL a {a}b")), uint64(9))
	f.Fuzz(func(t *testing.T, data []byte, index uint64) {
		if entry, err := rangelog.DecodeEntry(storage.Position{Index: index}, data); err == nil && entry.ExpandHistory() == nil {
			for _, write := range entry.Writes {
				require.LessOrEqual(t, index-write.Version, uint64(rangelog.MaxReservedCount))
			}
		}
	})
}
