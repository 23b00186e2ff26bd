package command

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/hashvalue"
	"github.com/leasekv/leasekv/internal/redis/script"
	"github.com/leasekv/leasekv/internal/storage"
)

// buildHashRecords returns one hash whose field names are namePrefix and 8 digits.
func buildHashRecords(fieldCount int, namePrefix string, valueSize int) []storage.Record {
	fields := make([]hashvalue.Field, fieldCount)
	for index := range fields {
		fields[index] = hashvalue.Field{Name: fmt.Appendf(nil, "%s%08d", namePrefix, index), Value: make([]byte, valueSize)}
	}
	return []storage.Record{{Exists: true, Encoding: storage.PlainHash, Value: hashvalue.Build(fields)}}
}

func TestTransactionCompilesInvalidScriptOnce(t *testing.T) {
	countAllocations := func(callCount int) float64 {
		arguments := buildScriptCommand("EVAL_RO SOURCE 1 a", "local rates = {"+strings.Repeat("1,", 200)+"} return 1 +")
		request, err := ParseTransaction(2, nil, slices.Repeat([][][]byte{arguments}, callCount))
		require.NoError(t, err)
		return testing.AllocsPerRun(1, func() {
			require.Equal(t, callCount, strings.Count(string(request.EvaluateLongRead(make([]storage.Record, 1), testTime)), "Error compiling"))
		})
	}
	require.Less(t, countAllocations(10), 2*countAllocations(1))
}

func TestScriptWithSmallReadOfLargeValueIsShort(t *testing.T) {
	hash, text := buildHashRecords(600, "f", 1000), []storage.Record{{Exists: true, Value: make([]byte, MaxValueSize)}}
	for _, c := range []struct {
		call    string
		records []storage.Record
		isShort bool
	}{
		{"'HMGET', 'a', 'f00000001', 'f00000002', 'absent'", hash, true},
		{"'HMGET', 'a'" + strings.Repeat(", 'f00000001'", 10), buildHashRecords(600, "f", 25), true},
		{"'HGET', 'a', 'f00000001'", hash, true},
		{"'HEXISTS', 'a', 'f00000001'", hash, true},
		{"'HSTRLEN', 'a', 'f00000001'", hash, true},
		{"'HLEN', 'a'", hash, true},
		{"'STRLEN', 'a'", text, true},
		{"'TYPE', 'a'", text, true},
		{"'PTTL', 'a'", text, true},
		{"'EXISTS', 'a'", text, true},
		{"'GETRANGE', 'a', 5, 9", text, true},
		{"'GETRANGE', 'a', 5, -1", text, false},
		{"'HMGET', 'a'" + strings.Repeat(", 'f00000001'", 10), buildHashRecords(2, "f", 30_000), false},
		{"'HGET', 'a', 'f00000001'", buildHashRecords(2, "f", 300_000), false},
		{"'HGETALL', 'a'", hash, false},
		{"'GET', 'a'", text, false},
	} {
		request := parseScriptCommand(t, "EVAL_RO SOURCE 1 a", "redis.call("+c.call+") return 1")
		request.Scripts = new(script.Cache)
		require.Equal(t, ":1\r\n", string(request.Evaluate(c.records, testTime).Reply), c.call)
		assert.Equal(t, c.isShort, request.EvaluateShortRead(c.records, testTime) != nil, c.call)
	}
}

func TestFieldScanHasOneReplyOnEveryPath(t *testing.T) {
	ledger := buildHashRecords(3000, "2027-01-10:purchase:", 100)
	for pattern, records := range map[string][]storage.Record{
		"2027-01-10:purchase:0000001*": ledger,
		"*" + strings.Repeat("b", 500): buildHashRecords(32, strings.Repeat("a", 990), 1), // Its work exceeds maxWork.
	} {
		read := parseLine(t, "HSCAN a 0 MATCH "+pattern)
		logged, err := NewLoggedRead(read)
		require.NoError(t, err)
		assert.Equal(t, string(read.Evaluate(records, testTime).Reply), string(logged.ConvertReply(logged.Evaluate(records, testTime).Reply)))
		assert.False(t, CanCombineReads([]*Request{read, read}), "the matches would share maxWork")
	}
	request := parseScriptCommand(t, "EVAL_RO SOURCE 1 a", "return #redis.call('HSCAN', 'a', 0, 'MATCH', '2027-01-10:purchase:0000001*')[2]")
	assert.Equal(t, ":20\r\n", string(request.Evaluate(ledger, testTime).Reply))
}

func TestWorkLimitBoundsPatternMatchesOfTransaction(t *testing.T) {
	request, err := ParseTransaction(2, nil, slices.Repeat([][][]byte{splitArguments("HSCAN a 0 MATCH *" + strings.Repeat("b", 500))}, 2))
	require.NoError(t, err)
	require.Equal(t, AppendError(nil, errTooMuchWork), request.Evaluate(buildHashRecords(32, strings.Repeat("a", 990), 1), testTime).Reply)
}
