package command

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/storage"
)

// testTime is 1,000,000 ms after the epoch, with an uncertainty of 2 ms.
var testTime = clock.Interval{Earliest: 999_998e6, Latest: 1_000_000e6}

func splitArguments(line string) [][]byte { return bytes.Fields([]byte(line)) }

func parseLine(t testing.TB, line string) *Request {
	t.Helper()
	request, err := Parse(2, splitArguments(line))
	if err != nil {
		t.Fatalf("%.100s: %v", line, err)
	}
	return request
}

type testStore map[string]storage.Record

// execute evaluates request as the leader does after it was forwarded, and returns the reply on one line.
func (s testStore) execute(t *testing.T, request *Request, now clock.Interval) string {
	t.Helper()
	decoded, err := Decode(request.Append(nil))
	require.NoError(t, err)
	records := make([]storage.Record, len(decoded.GetStoredKeys()))
	if !decoded.IsBlind {
		for index, key := range decoded.GetStoredKeys() {
			records[index] = s[string(key)]
		}
	}
	outcome := decoded.Evaluate(records, now)
	for _, write := range outcome.Writes {
		write.Version = s[string(write.Key)].Version + 1
		s[string(write.Key)] = write.Record
	}
	return strings.Join(strings.Fields(string(request.ConvertReply(outcome.Reply))), " ")
}

// runScript executes lines of the form "command => reply".
func (s testStore) runScript(t *testing.T, now clock.Interval, script string) {
	t.Helper()
	for line := range strings.Lines(strings.TrimSpace(script)) {
		text, expected, _ := strings.Cut(strings.TrimSpace(line), " => ")
		var reply string
		if request, err := Parse(2, splitArguments(text)); err != nil {
			reply = "-" + err.Error()
		} else {
			reply = s.execute(t, request, now)
		}
		if reply != expected {
			t.Fatalf("%.100s: reply is %.100q, expected %q", text, reply, expected)
		}
	}
}

func TestStrings(t *testing.T) {
	testStore{}.runScript(t, testTime, `
		SET a 1 XX => $-1
		SET a 1 IFEQ 1 => $-1
		SET a 1 IFNE 1 => +OK
		SET a 2 NX GET => $1 1
		SET a 2 ifeq 0 => $-1
		SET a 22 IFEQ 1 => +OK
		SET a 3 IFEQ 22 NX => -ERR syntax error
		SET a 3 IFEQ 22 IFEQ 22 => -ERR syntax error
		SET a 3 IFEQ => -ERR syntax error
		SETNX a 4 => :0
		STRLEN a => :2
		TYPE a => +string
		DELIFEQ a 1 => :0
		DELEX a IFNE 22 => :0
		DELEX a IFNE 1 => :1
		DELEX a IFNE 1 => :0
		TYPE a => +none
		MSET a 1 {a}b 2 a 3 => +OK
		MSET a 1 {a}b => -ERR wrong number of arguments for 'mset' command
		MSET a 1 b 2 => -CROSSSLOT Keys in request don't hash to the same slot
		MGET a {a}c {a}b => *3 $1 3 $-1 $1 2
		EXISTS a a {a}c => :2
		GETDEL {a}b => $1 2
		DEL a a {a}b => :1
		PING => -ERR 'ping' is not a data command`)
}

func TestCounters(t *testing.T) {
	testStore{}.runScript(t, testTime, `
		INCREX a BYINT 11 UBOUND 10 => *2 :0 :0
		EXISTS a => :0
		INCREX a BYINT 7 UBOUND 10 EX 5 ENX => *2 :7 :7
		INCREX a BYINT 7 UBOUND 10 EX 9 ENX SATURATE => *2 :10 :3
		INCREX a BYINT -11 LBOUND 0 => *2 :10 :0
		INCREX a BYINT 9223372036854775807 => *2 :10 :0
		INCREX a LBOUND 2 UBOUND 1 => -ERR LBOUND can't be greater than UBOUND
		INCREX a ENX => -ERR ENX flag requires an expiration
		DECRBY a 12 => :-2
		TTL a => :5
		INCREX a PERSIST => *2 :-1 :1
		TTL a => :-1
		INCRBY a -9223372036854775808 => -ERR increment or decrement would overflow
		DECRBY a -9223372036854775808 => -ERR decrement would overflow
		INCRBY a +1 => -ERR value is not an integer or out of range
		SET a 007 => +OK
		INCR a => -ERR value is not an integer or out of range`)
}

func TestExpiryOptions(t *testing.T) {
	testStore{}.runScript(t, testTime, `
		TTL a => :-2
		SET a 1 EX 0 => -ERR invalid expire time in 'set' command
		SET a 1 PX 9223372036854775807 => -ERR invalid expire time in 'set' command
		SET a 1 EX 1 KEEPTTL => -ERR syntax error
		SETEX a 10 1 => +OK
		SET a 2 KEEPTTL => +OK
		PEXPIRETIME a => :1010000
		EXPIRE a 5 GT => :0
		EXPIRE a 5 NX => :0
		PEXPIRE a 1500 LT => :1
		TTL a => :2
		PERSIST a => :1
		PERSIST a => :0
		EXPIRE a 5 GT => :0
		EXPIREAT a 2000 LT => :1
		SET a 3 => +OK
		PTTL a => :-1
		EXPIRE a -1 => :1
		SET a 1 PXAT 5 => +OK
		EXISTS a => :0`)
}

func TestKeyExpiresOnlyWhenExpirationIsCertain(t *testing.T) {
	store := testStore{}
	store.runScript(t, clock.Interval{Earliest: 998e6, Latest: 999e6 + 1}, "PSETEX a 10 1 => +OK")
	before, after := clock.Interval{Earliest: 1010e6 - 1, Latest: 1020e6}, clock.Interval{Earliest: 1010e6, Latest: 1020e6}
	store.execute(t, NewExpiryRequest([]byte("a")), before)
	store.runScript(t, before, "GET a => $1 1\nPTTL a => :0")
	record := store["a"]
	for _, request := range []*Request{NewExpiryRequest([]byte("a")), parseLine(t, "GET a"), parseLine(t, "DEL a")} {
		store["a"] = record
		if store.execute(t, request, after); store["a"].Exists {
			t.Errorf("request %q kept an expired key", request.encoded)
		}
	}
}

func TestUnboundedClock(t *testing.T) {
	testStore{}.runScript(t, clock.Unbounded, strings.ReplaceAll(`
		SET a 1 EX 1 => -REFUSAL
		TTL a => :-2
		SET a 1 PXAT 5 => +OK
		INCREX a EX 1 => -REFUSAL
		TTL a => -REFUSAL
		INCR a => :2
		EXPIRE a 0 => :1
		GET a => $-1`, "REFUSAL", string(errClockUnbounded)))
}

func TestOversizedOutcomeChangesNothing(t *testing.T) {
	for format, expected := range map[string]string{"GETDEL {a}%d": "-ERR reply size", "EXPIRE {a}%d 5": "-ERR size of written records"} {
		store, value := testStore{}, make([]byte, MaxValueSize)
		var commands [][][]byte
		for index := range MaxReplySize / MaxValueSize {
			store[fmt.Sprint("{a}", index)] = storage.Record{Value: value, Exists: true}
			commands = append(commands, splitArguments(fmt.Sprintf(format, index)))
		}
		request, err := ParseTransaction(2, nil, commands)
		require.NoError(t, err)
		if reply := store.execute(t, request, testTime); !strings.HasPrefix(reply, expected) || store["{a}0"].Version != 0 {
			t.Errorf("%s: reply is %.80q, version is %d", format, reply, store["{a}0"].Version)
		}
	}
}

func TestKeyCountLimit(t *testing.T) {
	line := []byte("DEL")
	for index := range MaxKeyCount + 1 {
		line = fmt.Appendf(line, " {a}%d", index)
	}
	testStore{}.runScript(t, testTime, string(line)+" => -ERR count of keys in one slot 1025 exceeds the limit of 1024")
}

// checkEvaluation verifies the contract of Evaluate for any valid request.
func checkEvaluation(t *testing.T, request *Request) {
	record := storage.Record{Value: []byte("5"), Version: 1, ExpiresAt: 2_000_000, Exists: true}
	records, encoded := slices.Repeat([]storage.Record{record}, len(request.Keys)), request.Append(nil)
	outcome := request.Evaluate(records, testTime)
	if !bytes.HasSuffix(outcome.Reply, []byte("\r\n")) || len(outcome.Writes) > len(records) || request.IsReadOnly && len(outcome.Writes) > 0 {
		t.Fatalf("outcome is %+v", outcome)
	}
	if string(record.Value) != "5" || !bytes.Equal(encoded, request.Append(nil)) || request.GetSize() != len(encoded) {
		t.Fatal("Evaluate modified its input")
	}
	if request.IsBlind {
		records = nil
	}
	if repeated := request.Evaluate(records, testTime); !reflect.DeepEqual(repeated, outcome) {
		t.Fatalf("outcomes differ: %+v and %+v", outcome, repeated)
	}
}

var fuzzSeeds = []string{
	"SET a 1 IFEQ 5 GET PX 9", "MSET a 1 {a}b 2", "INCREX a BYINT 2 UBOUND 6 SATURATE EX 1 ENX", "EXPIRE a 1 LT", "MGET a a",
	"DELEX a IFNE 1", "SETEX a 1 1", "ONCE {a}1 9 INCR a", "INCRBYFLOAT a 1.5e3", "SETRANGE a 2 x", "GETRANGE a 0 -1", "HSET a f 1", "HSCAN a 0 MATCH f*",
}

func FuzzParse(f *testing.F) {
	for _, seed := range fuzzSeeds {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, line string) {
		if request, err := Parse(3, splitArguments(line)); err == nil {
			checkEvaluation(t, request)
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(NewExpiryRequest([]byte("a")).Append(nil))
	for _, seed := range fuzzSeeds {
		f.Add(parseLine(f, seed).Append(nil))
		f.Add(encodeRequest(3, kindTransaction, nil, []Watch{{Key: []byte("a"), Version: 1, Digest: 1}}, [][][]byte{splitArguments(seed), splitArguments("PING")}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if request, err := Decode(data); err == nil {
			checkEvaluation(t, request)
		}
	})
}

func TestUnloadedRecordFailsTheRequest(t *testing.T) {
	request, err := Parse(2, [][]byte{[]byte("DEL"), []byte("a"), []byte("{a}2")})
	require.NoError(t, err)
	outcome := request.Evaluate([]storage.Record{{Exists: true}, UnloadedRecord}, clock.Unbounded)
	if len(outcome.Writes) > 0 || string(outcome.Reply) != string(AppendError(nil, errValuesTooLarge)) {
		t.Errorf("the reply is %q, with %d writes", outcome.Reply, len(outcome.Writes))
	}
}
