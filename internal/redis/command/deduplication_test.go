package command

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/storage"
)

func newTestCall(userName string, sequence, nonce uint64) *Call {
	return &Call{RecordKey: keyvalue.NewDeduplicationKey(userName, []byte("session")), Sequence: sequence, Nonce: nonce}
}

func parseCallLines(t testing.TB, call *Call, lines ...string) *Request {
	var commands [][][]byte
	for _, line := range lines {
		commands = append(commands, splitArguments(line))
	}
	request, err := ParseCall(2, call, nil, commands)
	require.NoError(t, err)
	return request
}

func TestCallTakesEffectOnceWithoutClock(t *testing.T) {
	store, reused := testStore{}, strings.TrimSpace(protocol.ReplySessionReused)
	for _, attempt := range []struct {
		call     *Call
		expected string
	}{
		{newTestCall("app", 1, 7), "*1 :1"}, {newTestCall("app", 1, 7), "*1 :1"}, {newTestCall("app", 1, 8), reused},
		{newTestCall("other", 1, 7), "*1 :2"}, {newTestCall("app", 300, 7), "*1 :3"}, {newTestCall("app", 1, 7), reused},
	} {
		require.Equal(t, attempt.expected, store.execute(t, parseCallLines(t, attempt.call, "INCR a"), clock.Unbounded))
	}
	require.Len(t, store, 3, "the key, and one record for each session")
}

func TestRecordCoversFailedCommandsAndIDKeys(t *testing.T) {
	store := testStore{}
	request := parseCallLines(t, newTestCall("", 1, 1), "EVALSHA "+strings.Repeat("0", 40)+" 1 a", "GET a", "ONCE {a}id 10 INCR a")
	first := store.execute(t, request, testTime)
	require.Equal(t, "*3 -"+string(errNoScript)+" $-1 :1", first)
	store.runScript(t, testTime, "DEL a {a}id => :2")
	require.Equal(t, first, store.execute(t, request, testTime))
	require.False(t, store["a"].Exists)
}

func TestRecordOfLargeReplyStopsResend(t *testing.T) {
	store := testStore{"a": {Value: make([]byte, MaxValueSize), Exists: true}}
	request := parseCallLines(t, newTestCall("", 1, 1), "GETDEL a", "SET a new")
	require.Greater(t, len(store.execute(t, request, testTime)), MaxValueSize)
	require.Equal(t, strings.TrimSpace(protocol.ReplyNotRetained), store.execute(t, request, testTime))
	require.Equal(t, "new", string(store["a"].Value))
}

func TestResendNeverRunsBesideValuesThatExceedTheLimit(t *testing.T) {
	request := parseCallLines(t, newTestCall("", 1, 1), "INCR a")
	first := request.Evaluate(make([]storage.Record, 2), testTime)
	counter, record := first.Writes[0].Record, first.Writes[1].Record
	require.Equal(t, Outcome{Reply: AppendError(nil, errValuesTooLarge)}, request.Evaluate([]storage.Record{counter, UnloadedRecord}, testTime))
	require.Equal(t, Outcome{Reply: first.Reply}, request.Evaluate([]storage.Record{UnloadedRecord, record}, testTime))
}

func TestWatchedReadStoresNoRecord(t *testing.T) {
	request, err := ParseCall(2, newTestCall("", 1, 1), []Watch{{Key: []byte("a")}}, [][][]byte{splitArguments("GET a")})
	require.NoError(t, err)
	store := testStore{}
	require.Equal(t, "*1 $-1", store.execute(t, request, testTime))
	require.Empty(t, store)
}

func TestRecordIsNeitherKeyNorGrowth(t *testing.T) {
	call := newTestCall("", 1, 1)
	request := parseCallLines(t, call, "DEL a")
	records := []storage.Record{{Exists: true, ExpiresAt: 1}, {}}
	outcome := request.Evaluate(records, testTime)
	require.Len(t, outcome.Writes, 2)
	require.Equal(t, []int64{1, 0}, outcome.PassedExpirations)
	keyCount, _ := (&Request{Keys: request.Keys}).GetGrowth(records, outcome)
	require.Equal(t, -1, keyCount)
	require.True(t, request.IsDeletion() && request.CanRenewKey() && IsReservedKey(call.RecordKey))
	require.Nil(t, request.CheckCallKeyspace(0))
	require.Equal(t, fmt.Sprintf(protocol.OtherKeyspaceFormat, 2), string(request.CheckCallKeyspace(2)))
	require.Len(t, parseCallLines(t, call, "GET a").GetStoredKeys(), 1)
	_, err := Resolve([][]byte{[]byte("GET"), call.RecordKey})
	require.ErrorContains(t, err, "reserved")
}

// parseOnceScripts returns a transaction whose scripts each take over half of the step limit.
func parseOnceScripts(t *testing.T, idKeys ...string) *Request {
	var commands [][][]byte
	for _, idKey := range idKeys {
		source := "for i = 1, 120000 do end return redis.call('INCR', KEYS[1])"
		commands = append(commands, append(splitArguments("ONCE "+idKey+" 10 EVAL"), []byte(source), []byte("1"), []byte("a")))
	}
	request, err := ParseTransaction(2, nil, commands)
	require.NoError(t, err)
	return request
}

func TestOnceStoresNoErrorOfSharedStepLimit(t *testing.T) {
	store := testStore{}
	require.Contains(t, store.execute(t, parseOnceScripts(t, "{a}1", "{a}2"), testTime), "*2 :1 -ERR script exceeded the limit")
	require.Equal(t, "*1 :2", store.execute(t, parseOnceScripts(t, "{a}2"), testTime))
}

func TestAutomaticIDKeyStoresEveryFailure(t *testing.T) {
	getIDKey := func(index int) string { return fmt.Sprintf("{a}%s%024d", protocol.AutomaticIDKeyMarker, index) }
	parseFailingFirst := func(line string) *Request {
		return parseTransactionLines(t, 2, nil, "ONCE "+getIDKey(1)+" 10 "+line, "ONCE "+getIDKey(2)+" 10 SET a new")
	}
	for name, request := range map[string]*Request{
		"large reply":    parseFailingFirst("GETDEL a"),
		"unknown script": parseFailingFirst("EVALSHA " + strings.Repeat("0", 40) + " 1 a"),
		"step limit":     parseOnceScripts(t, getIDKey(1), getIDKey(2)),
	} {
		store := testStore{"a": {Value: make([]byte, MaxValueSize), Exists: true}}
		first := store.execute(t, request, testTime)
		require.True(t, store[getIDKey(1)].Exists && store[getIDKey(2)].Exists, name)
		require.Equal(t, first, store.execute(t, request, testTime), name)
	}
}

func FuzzCall(f *testing.F) {
	f.Add(parseCallLines(f, newTestCall("", 1, 1), "INCR a").Append(nil), []byte{1, 1, 2})
	f.Fuzz(func(_ *testing.T, encoded, value []byte) {
		if request, err := Decode(encoded); err == nil && request.call != nil {
			records := make([]storage.Record, len(request.Keys), len(request.Keys)+1)
			request.Evaluate(append(records, storage.Record{Value: value, Exists: true, Encoding: keyvalue.DeduplicationRecord}), testTime)
		}
	})
}
