package command

import (
	"bytes"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/hashvalue"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/storage"
)

const wrongTypeReply = "-" + string(errWrongType)

func TestHashCommands(t *testing.T) {
	testStore{}.runScript(t, testTime, `
		HGETALL h => *0
		HSET h b 1 a 2 b 3 => :2
		PEXPIREAT h 2000000 => :1
		HSETNX h a 9 => :0
		HMSET h c x => +OK
		HSET h a 1 b => -ERR wrong number of arguments for 'hset' command
		HINCRBY h a 5 => :7
		HINCRBY h c 1 => -ERR hash value is not an integer
		HINCRBYFLOAT h b 0.5 => $3 3.5
		HGETALL h => *6 $1 a $1 7 $1 b $3 3.5 $1 c $1 x
		HMGET h c z a => *3 $1 x $-1 $1 7
		HKEYS h => *3 $1 a $1 b $1 c
		HVALS h => *3 $1 7 $3 3.5 $1 x
		HSCAN h 0 MATCH [ab] NOVALUES => *2 $1 0 *2 $1 a $1 b
		HSTRLEN h b => :3
		HEXISTS h z => :0
		HGETDEL h FIELDS 3 c c z => *3 $1 x $-1 $-1
		HLEN h => :2
		PEXPIRETIME h => :2000000
		PERSIST h => :1
		HDEL h a a z => :1
		HRANDFIELD h -2 WITHVALUES => *4 $1 b $3 3.5 $1 b $3 3.5
		HDEL h b => :1
		TYPE h => +none`)
}

func TestCommandsCheckTheType(t *testing.T) {
	store := testStore{}
	store.runScript(t, testTime, "HSET {a}h f 1 => :1\nSET {a}s 1 => +OK")
	for _, line := range []string{
		"GET {a}h", "STRLEN {a}h", "GETRANGE {a}h 0 1", "INCR {a}h", "INCREX {a}h", "APPEND {a}h 1", "GETSET {a}h 1", "GETEX {a}h", "GETDEL {a}h",
		"SET {a}h 1 IFNE 2", "DELEX {a}h IFNE 2", "HGET {a}s f", "HLEN {a}s", "HSET {a}s f 1", "HDEL {a}s f", "HINCRBYFLOAT {a}s f 1",
	} {
		store.runScript(t, testTime, line+" => "+wrongTypeReply)
		if request := parseLine(t, line); request.IsReadOnly {
			reply := request.operations[0].spec.AppendReadReply(nil, 2, splitArguments(line), []storage.Record{store[string(request.Keys[0])]}, testTime)
			require.Equal(t, wrongTypeReply+"\r\n", string(reply))
		}
	}
	store.runScript(t, testTime, `
		MGET {a}h {a}s => *2 $-1 $1 1
		EXISTS {a}h {a}s => :2
		SETNX {a}h 1 => :0
		TYPE {a}h => +hash
		SET {a}h 2 XX => +OK
		GET {a}h => $1 2`)
}

func TestEncodedHashIsValidatedAndDiffersFromEqualString(t *testing.T) {
	testStore{}.runScript(t, testTime, strings.ReplaceAll(`
		SETHASH h text => -ERR the encoded hash has 4 bytes, expected 5 to 1048576
		HSETIFUNCHANGED h 9 9 0 text => -ERR the encoded hash has 4 bytes, expected 5 to 1048576
		SET h ENCODED => +OK
		SETHASH h ENCODED NX => $-1
		HSETIFUNCHANGED h 9 9 0 ENCODED => :1
		HSETIFUNCHANGED h 9 9 0 ENCODED => :2
		HGET h a => $1 1
		SETIFUNCHANGED h 9 9 0 ENCODED => :1
		TYPE h => +string
		SETHASH h ENCODED => +OK
		TYPE h => +hash`, "ENCODED", "\x04\x00\x00\x00\x01a1"))
}

func TestOnceStoresRepliesOfHashCommands(t *testing.T) {
	store := testStore{}
	store.runScript(t, testTime, "HSET {a}h f 1 => :1\nONCE {a}1 9 INCR {a}h => "+wrongTypeReply+"\nONCE {a}h 9 INCR {a}s => -"+string(errOnceMismatch))
	for protocolVersion, expected := range map[int]string{2: "*2 $-1 $1 1", 3: "*2 _ $1 1"} {
		request, err := Parse(protocolVersion, splitArguments("ONCE {a}2 9 HGETDEL {a}h FIELDS 2 z f"))
		require.NoError(t, err)
		require.Equal(t, expected, store.execute(t, request, testTime))
	}
	store.runScript(t, testTime, "EXISTS {a}h => :0\nONCE {a}1 9 INCR {a}h => "+wrongTypeReply)
}

func TestHashLimits(t *testing.T) {
	store := testStore{}
	store.runScript(t, testTime, "HSET h a "+strings.Repeat("x", hashvalue.MaxSize-6)+` => :1
		HSET h b 1 => -ERR hash size 1048583 exceeds the limit of 1048576
		HLEN h => :1`)
	for _, line := range []string{"HMGET h" + strings.Repeat(" a", 60000), "HRANDFIELD h -60000 WITHVALUES"} {
		arguments := splitArguments(line)
		reply := FindSpec(arguments[0]).AppendReadReply([]byte(ReplyOK), 2, arguments, []storage.Record{store["h"]}, testTime)
		require.Regexp(t, `^\+OK\r\n-ERR reply size \d+ exceeds`, string(reply))
		require.Regexp(t, `^-ERR reply size`, store.execute(t, parseLine(t, line), testTime))
	}
}

func TestGrowthOfHashIsItsNewFields(t *testing.T) {
	store, request := testStore{}, parseLine(t, "HSET h a 2 b 34")
	store.runScript(t, testTime, "HSET h a 1 => :1")
	records := []storage.Record{store["h"]}
	keyCount, valueBytes := request.GetGrowth(records, request.Evaluate(records, testTime))
	require.Equal(t, []int{0, 8}, []int{keyCount, valueBytes})
}

func TestDrawnIndexesAreDistinct(t *testing.T) {
	for range 100 {
		require.ElementsMatch(t, []int{0, 1, 2, 3, 4}, drawIndexes(5, 5))
	}
}

func TestCombinedReplyWithMapCanBeSplit(t *testing.T) {
	require.Equal(t, [][]byte{[]byte("%1\r\n$1\r\na\r\n$1\r\n1\r\n"), []byte("%0\r\n"), []byte(":1\r\n")},
		protocol.SplitArrayReply([]byte("*3\r\n%1\r\n$1\r\na\r\n$1\r\n1\r\n%0\r\n:1\r\n")))
}

func BenchmarkHashCommands(b *testing.B) {
	for _, fieldCount := range []int{3, 100, 30000} {
		arguments := splitArguments("HSET h")
		for index := range fieldCount {
			arguments = append(arguments, fmt.Append(nil, "field", index), []byte("0123456789abcdef"))
		}
		request, err := Parse(2, arguments)
		require.NoError(b, err)
		records := []storage.Record{request.Evaluate([]storage.Record{{}}, testTime).Writes[0].Record}
		read, write := parseLine(b, "HMGET h field0 field1 field2").operations[0], parseLine(b, "HSET h field1 1")
		b.Run(fmt.Sprint("HMGET/", fieldCount), func(b *testing.B) {
			for reply := []byte(nil); b.Loop(); {
				reply = read.spec.AppendReadReply(reply[:0], 2, read.arguments, records, testTime)
			}
		})
		b.Run(fmt.Sprint("HSET/", fieldCount), func(b *testing.B) {
			for b.Loop() {
				write.Evaluate(records, testTime)
			}
		})
	}
}

func TestReplyThatRepeatsFieldsHasBoundedMemory(t *testing.T) {
	hash := hashvalue.Build([]hashvalue.Field{{Name: []byte("f"), Value: make([]byte, 1_000_000)}})
	records := []storage.Record{{Value: hash, Exists: true, Encoding: storage.PlainHash}}
	assert.False(t, parseLine(t, "HMGET h f absent other").MayRepeatLargeValue(records))
	for _, repeatCount := range []int{15, 17} {
		for _, line := range []string{"HMGET h" + strings.Repeat(" f", repeatCount), fmt.Sprintf("HRANDFIELD h -%d WITHVALUES", repeatCount)} {
			request := parseLine(t, line)
			assert.InEpsilon(t, repeatCount*len(hash), request.GetReferencedValueSize(records), 0.001, line)
			assert.True(t, request.MayRepeatLargeValue(records), line)
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			reply := request.Evaluate(records, testTime).Reply
			runtime.ReadMemStats(&after)
			assert.Equal(t, repeatCount == 17, bytes.HasPrefix(reply, []byte("-ERR reply size")), line)
			// With the race detector, slices.Grow allocates twice.
			assert.Less(t, int(after.TotalAlloc-before.TotalAlloc), 2*len(reply)+MaxValueSize, "bytes allocated by %s", line)
		}
	}
}
