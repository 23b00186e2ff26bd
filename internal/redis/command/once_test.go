package command

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/storage"
)

func parseTransactionLines(t *testing.T, protocol int, watches []Watch, lines ...string) *Request {
	t.Helper()
	var commands [][][]byte
	for _, line := range lines {
		commands = append(commands, splitArguments(line))
	}
	request, err := ParseTransaction(protocol, watches, commands)
	require.NoError(t, err)
	return request
}

func TestOnceRepeatsTheFirstReply(t *testing.T) {
	store := testStore{}
	store.runScript(t, testTime, `
		ONCE {a}1 10 INCREX a BYINT 70 UBOUND 100 => *2 :70 :70
		once {a}1 99 increx a BYINT 70 UBOUND 100 => *2 :70 :70
		TTL {a}1 => :10
		ONCE {a}1 10 INCREX a BYINT 7 UBOUND 100 => -`+string(errOnceMismatch)+`
		ONCE {a}2 10 INCREX a BYINT 50 UBOUND 100 => *2 :70 :0
		ONCE {a}3 10 GETDEL a => $2 70
		ONCE {a}3 10 GETDEL a => $2 70
		ONCE {a}2 10 INCREX a BYINT 50 UBOUND 100 => *2 :70 :0
		ONCE {a}4 10 MSET a text {a}b 1 => +OK
		ONCE {a}5 10 INCR a => -`+string(ErrNotInteger)+`
		ONCE {a}b 10 DEL a => -`+string(errOnceMismatch)+`
		DEL a => :1
		ONCE {a}5 10 INCR a => -`+string(ErrNotInteger)+`
		ONCE {a}6 10 INCR a => :1`)
	store.runScript(t, clock.Unbounded, `
		ONCE {a}6 10 INCR a => :1
		ONCE {a}7 10 INCR a => -`+string(errClockUnbounded))
	store.runScript(t, clock.Interval{Earliest: 1_009_999e6, Latest: 1_010_001e6}, `ONCE {a}6 10 INCR a => :1`)
	store.runScript(t, clock.Interval{Earliest: 1_010_000e6, Latest: 1_010_002e6}, `ONCE {a}6 10 INCR a => :2`)
}

func TestOnceRejectsInvalidArguments(t *testing.T) {
	store := testStore{}
	store.runScript(t, testTime, `
		ONCE {a}1 10 => -ERR wrong number of arguments for 'once' command
		ONCE {a}1 10 INCR => -ERR wrong number of arguments for 'incr' command
		ONCE {a}1 0 INCR a => -ERR invalid expire time in 'once' command
		ONCE {a}1 1.5 INCR a => -`+string(ErrNotInteger)+`
		ONCE b 10 INCR a => -`+string(ErrCrossSlot)+`
		ONCE a 10 INCR a => -`+string(errOnceKeyReuse)+`
		ONCE {a}1 10 SET a 1 NX XX => -ERR syntax error
		ONCE {a}1 10 GET a => -ERR the command of ONCE is 'get', expected a write command other than ONCE
		ONCE {a}1 10 ONCE {a}2 10 INCR a => -ERR the command of ONCE is 'once', expected a write command other than ONCE`)
	require.Empty(t, store)
	_, err := Resolve(splitArguments("ONCE {" + MembershipKey + "}1 10 DEL " + MembershipKey))
	require.ErrorContains(t, err, "reserved")
}

func TestOnceWithOversizedReplyChangesNothing(t *testing.T) {
	store := testStore{"a": {Exists: true, Value: make([]byte, MaxValueSize)}}
	require.Contains(t, store.execute(t, parseLine(t, "ONCE {a}1 10 GETDEL a"), testTime), "-ERR size of the reply record of ONCE")
	store.runScript(t, testTime, "EXISTS a => :1\nEXISTS {a}1 => :0")
}

func TestOnceInTransactionAndOtherProtocol(t *testing.T) {
	store := testStore{}
	store.runScript(t, testTime, "ONCE {a}1 10 SET a 1 XX => $-1")
	request := parseTransactionLines(t, 3, nil, "INCR a", "ONCE {a}1 10 SET a 1 XX", "ONCE {a}2 10 INCR a", "ONCE {a}2 10 INCR a")
	require.Equal(t, "*4 :1 _ :2 :2", store.execute(t, request, testTime))
	require.Equal(t, "*4 :3 _ :2 :2", store.execute(t, request, testTime))
	require.Equal(t, "*-1", store.execute(t, parseTransactionLines(t, 2, []Watch{{Key: []byte("a")}}, "ONCE {a}3 10 INCR a"), testTime))
}

// Every release must compute the same value, because a repeat may reach a leader of another release.
func TestOnceRecordEncoding(t *testing.T) {
	store := testStore{}
	store.runScript(t, testTime, "ONCE {a}1 10 INCRBY a 5 => :5")
	require.Equal(t, "once1:6c379928460db869b2e3375ef746e5c2::5\r\n", string(store["{a}1"].Value))
}

func FuzzStoredOnceReply(f *testing.F) {
	for _, seed := range []string{"", ":1\r\n", ":1\r\n:2\r\n", "$2\r\na\r\n", "$1\r\na\r\n+OK\r\n", "*2\r\n:1\r\n", "-MOVED 1 a:1\r\n", "$-1\r\n:1\r\n"} {
		f.Add([]byte(seed))
	}
	request := parseLine(f, "ONCE {a}1 10 INCR a")
	f.Fuzz(func(t *testing.T, stored []byte) {
		record := storage.Record{Exists: true, Value: append(bytes.Clone(request.operations[0].once.recordHeader), stored...)}
		encoded := request.ConvertReply(request.Evaluate([]storage.Record{record, {}}, testTime).Reply)
		reader := protocol.Reader{Source: bytes.NewReader(append(encoded, "+END\r\n"...))}
		var reply protocol.Reply
		require.NoError(t, reader.ReadReply(&reply))
		require.True(t, reply.Kind != protocol.KindError || strings.HasPrefix(string(reply.Data), "ERR "))
		require.NoError(t, reader.ReadReply(&reply))
		require.Equal(t, "END", string(reply.Data))
	})
}

func TestLoggedReadHasTheReplyOfTheRead(t *testing.T) {
	reads := []*Request{parseLine(t, "GET a"), parseLine(t, "EXISTS a"), parseLine(t, "MGET a a"), parseTransactionLines(t, 3, nil, "TTL a", "STRLEN a")}
	for _, read := range reads {
		logged, err := NewLoggedRead(read)
		require.NoError(t, err)
		forwarded, err := Decode(logged.Append(nil))
		require.NoError(t, err)
		require.False(t, forwarded.IsReadOnly)
		for _, records := range [][]storage.Record{{{}}, {{Exists: true, Value: []byte("1")}}, {{Exists: true, ExpiresAt: 2_000_000}}} {
			outcome := forwarded.Evaluate(records, testTime)
			require.Empty(t, outcome.Writes)
			require.Equal(t, string(read.Evaluate(records, testTime).Reply), string(logged.ConvertReply(outcome.Reply)))
		}
		require.Equal(t, EncodeTryAgain("timeout"), logged.ConvertReply(EncodeUncertain("timeout")))
	}
}
