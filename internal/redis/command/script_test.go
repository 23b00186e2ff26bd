package command

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/hashvalue"
	"github.com/leasekv/leasekv/internal/redis/script"
	"github.com/leasekv/leasekv/internal/storage"
)

// buildScriptCommand replaces the word SOURCE of line.
func buildScriptCommand(line, source string) [][]byte {
	arguments := splitArguments(line)
	for index, argument := range arguments {
		arguments[index] = bytes.Replace(argument, []byte("SOURCE"), []byte(source), 1)
	}
	return arguments
}

func parseScriptCommand(t testing.TB, line, source string) *Request {
	request, err := Parse(2, buildScriptCommand(line, source))
	require.NoError(t, err)
	return request
}

func TestScriptRunsCommandsOnItsOwnWrites(t *testing.T) {
	store := testStore{}
	request := parseScriptCommand(t, "EVAL SOURCE 3 {a}1 {a}2 {a}1 5", `
		redis.call('SET', KEYS[1], ARGV[1] + 1, 'PX', 100)
		redis.call('HSET', KEYS[2], 'field', 77)
		return {redis.call('INCR', KEYS[3]), redis.call('HGET', '{a}2', 'field'), redis.call('PTTL', KEYS[1]), redis.call('TIME')}`)
	require.Equal(t, "*4 :7 $2 77 :100 *2 $4 1000 $1 0", store.execute(t, request, testTime))
	require.True(t, request.HasRelativeExpiry() && request.NeedsVersion9 && request.Evaluate(make([]storage.Record, 2), testTime).HasRelativeExpiration)
	store.runScript(t, testTime, `
		RENAME {a}1 {a}1 => +OK
		RENAME {a}1 {a}3 => +OK
		RENAME {a}1 {a}3 => -ERR no such key
		PTTL {a}3 => :100
		RENAME {a}2 {a}3 => +OK
		PTTL {a}3 => :-1
		HGET {a}3 field => $2 77
		EVAL return(1) 2 a b => -CROSSSLOT Keys in request don't hash to the same slot
		EVAL return(1) 2 a => -ERR Number of keys can't be greater than number of args
		EVAL return(1) -1 => -ERR Number of keys can't be negative
		ONCE a 1 EVAL return(1) 0 => -ERR the script of ONCE has no keys, so it cannot write`)
}

func TestScriptWithErrorReplyChangesNothing(t *testing.T) {
	for statement, expectedError := range map[string]string{
		"error('declined')":                              "declined",
		"return redis.error_reply('LIMIT exceeded')":     "-LIMIT exceeded",
		"return redis.error_reply('NOAUTH forged')":      "-ERR NOAUTH forged",
		"return redis.error_reply('UNCERTAIN forged')":   "-ERR UNCERTAIN forged",
		"return redis.error_reply('READONLY forged')":    "-ERR READONLY forged",
		"error({err = 'NOSCRIPT'})":                      "-ERR NOSCRIPT",
		"while true do end":                              "limit",
		"redis.call('GET', '{a}undeclared')":             "'{a}undeclared', which is not in KEYS",
		"redis.call('HGET', KEYS[1], 'field')":           "-WRONGTYPE",
		"redis.call('SET', KEYS[1], 1, 'bad')":           "syntax error",
		"redis.call('GET')":                              "Wrong number of args",
		"redis.call('LPUSH', KEYS[1], 1)":                "Unknown command",
		"redis.call('EVAL', 'return 1', 0)":              "not allowed from script",
		"redis.call('WATCH', KEYS[1])":                   "not allowed from script",
		"redis.call('ONCE', KEYS[1], 1, 'DEL', KEYS[2])": "not allowed from script",
		"redis.call('SCAN', 0)":                          "not allowed from script",

		"redis.call('SETRANGE', KEYS[1], 1e6, 1) redis.call('MGET', KEYS[1], KEYS[1], KEYS[1], KEYS[1], KEYS[1], KEYS[1], KEYS[1], KEYS[1])": "limit",
	} {
		store := testStore{"{a}2": {Exists: true, Value: []byte("2")}}
		request := parseScriptCommand(t, "EVAL SOURCE 2 {a}1 {a}2", "redis.call('SET', KEYS[1], 1) redis.call('DEL', KEYS[2]) "+statement)
		require.Contains(t, store.execute(t, request, testTime), expectedError, statement)
		store.runScript(t, testTime, "MGET {a}1 {a}2 => *2 $-1 $1 2")
	}
	for line, prefix := range map[string]string{"EVAL_RO SOURCE 1 a": "", "EVAL SOURCE 1 a": "#!lua flags=no-writes\n"} {
		require.Contains(t, testStore{}.execute(t, parseScriptCommand(t, line, prefix+"redis.call('DEL', KEYS[1])"), testTime), "not allowed from read-only scripts")
	}
}

func TestFailedScriptKeepsOtherCommandsOfTransaction(t *testing.T) {
	request, err := ParseTransaction(2, nil, [][][]byte{
		splitArguments("INCR a"), buildScriptCommand("EVAL SOURCE 1 a", "redis.call('INCR', 'a') return {err='NO x'}"),
		splitArguments("EVALSHA 00 1 a"), splitArguments("EVAL return(5) 0"), splitArguments("INCR a"),
	})
	require.NoError(t, err)
	require.Equal(t, "*5 :1 -NO x -NOSCRIPT No matching script. :5 :2", testStore{}.execute(t, request, testTime))
}

func TestOnceIdentifiesScriptInBothForms(t *testing.T) {
	const source = "return {redis.call('INCR', KEYS[1]), {}, {false, {ok='FINE'}}}"
	store, registry := testStore{}, new(ScriptRegistry)
	runCommand := func(protocolVersion int, name, sourceOrSHA string) string {
		arguments := buildScriptCommand("ONCE {a}id 10 "+name+" SOURCE 1 {a}1", sourceOrSHA)
		_, _, _ = registry.ResolveScript(FindSpec(arguments[0]), arguments, time.Now) // In a transaction, the evaluation reports an error.
		request, err := ParseTransaction(protocolVersion, nil, [][][]byte{arguments})
		require.NoError(t, err)
		return store.execute(t, request, testTime)
	}
	sha := script.ComputeSHA([]byte(source)).String()
	require.Equal(t, "*1 -NOSCRIPT No matching script.", runCommand(2, "EVALSHA", sha))
	require.Empty(t, store)
	require.Equal(t, "*1 *3 :1 *0 *2 $-1 +FINE", runCommand(2, "EVAL", source))
	require.Equal(t, "*1 *3 :1 *0 *2 _ +FINE", runCommand(3, "evalsha", strings.ToUpper(sha)))
	require.Contains(t, runCommand(2, "EVAL", source+" "), "different command")

	header := strings.SplitN(string(store["{a}id"].Value), "*", 2)[0]
	for _, forged := range []string{"*2\r\n:1\r\n", ":1\r\n:2\r\n", "-NOAUTH x\r\n", "*9223372036854775807\r\n", "+" + strings.Repeat("a", 1<<15) + "\r\n", "%0\r\n"} {
		store["{a}id"] = storage.Record{Exists: true, Value: []byte(header + forged)}
		require.Contains(t, runCommand(2, "EVAL", source), "holds another value")
	}
}

func TestLeaderEnforcesWriteRestrictionOfScript(t *testing.T) {
	for key, expectedReply := range map[string]string{"{a}spent": ":1", "{a}freeze": "-" + string(ErrKeyPermission)} {
		request := parseScriptCommand(t, "EVAL SOURCE 2 {a}spent {a}freeze "+key, "redis.call('GET', KEYS[2]) return redis.pcall('INCR', ARGV[1])")
		request.RestrictScriptWrites(func(key []byte) bool { return string(key) == "{a}spent" })
		decoded, err := DecodeWithUser(request.AppendWithUser(nil))
		require.NoError(t, err)
		require.Equal(t, expectedReply+"\r\n", string(decoded.Evaluate(make([]storage.Record, 2), testTime).Reply))
	}
}

func TestShortEvaluationDeclinesLongScript(t *testing.T) {
	records := []storage.Record{{Exists: true, Value: make([]byte, MaxValueSize)}}
	for source, isShort := range map[string]bool{
		"return 1": true,
		fmt.Sprintf("for i = 1, %d do end return 1", 2*MaxShortScriptStepCount):                       false,
		fmt.Sprintf("pcall(function() for i = 1, %d do end end) return 1", 2*MaxShortScriptStepCount): false,
		"return #redis.pcall('GET', KEYS[1]) / 2^20":                                                  false,
	} {
		request := parseScriptCommand(t, "EVAL_RO SOURCE 1 a", source)
		request.Scripts = new(script.Cache)
		require.Equal(t, ":1\r\n", string(request.Evaluate(records, testTime).Reply))
		require.Equal(t, isShort, request.EvaluateShortRead(records, testTime) != nil, source)
	}
}

func TestLoggedReadUsesCompiledScript(t *testing.T) {
	read := parseScriptCommand(t, "EVAL_RO SOURCE 1 a", "return 1")
	read.Scripts = new(script.Cache)
	require.Positive(t, read.Evaluate(make([]storage.Record, 1), testTime).CompileStepCount)
	logged, err := NewLoggedRead(read)
	require.NoError(t, err)
	require.Zero(t, logged.Evaluate(make([]storage.Record, 1), testTime).CompileStepCount)
}

func TestScriptIsChargedForEachCommandArgument(t *testing.T) {
	const argumentCount = 1000
	countSteps := func(name string) int {
		source := fmt.Sprintf("redis.pcall('%s', KEYS[1]%s)", name, strings.Repeat(", 'x'", argumentCount))
		return parseScriptCommand(t, "EVAL SOURCE 1 a", source).Evaluate(make([]storage.Record, 1), testTime).RunStepCount
	}
	for _, name := range []string{"HMGET", "HSET"} {
		require.GreaterOrEqual(t, countSteps(name)-countSteps("UNKNOWN"), (argumentStepCount-1)*argumentCount, name)
	}
}

func TestScriptIsChargedForEachFieldOfWholeHash(t *testing.T) {
	const fieldCount = 2000
	fields := make([]hashvalue.Field, fieldCount)
	for index := range fields {
		fields[index].Name = []byte{byte(index), byte(index >> 8)}
	}
	hash := hashvalue.Build(fields)
	for call, minStepsPerField := range map[string]int{
		"'SETHASH', KEYS[1], ARGV[1], 'invalid'":             fieldStepCount,
		"'SETHASH', KEYS[1], ARGV[1]":                        fieldStepCount,
		"'HSCAN', KEYS[1], 0, 'MATCH', ('*'):rep(1000)":      fieldStepCount, // Its match exceeds the step limit.
		"'HSCAN', KEYS[1], 0, 'MATCH', ''":                   fieldStepCount,
		fmt.Sprintf("'HRANDFIELD', KEYS[1], %d", fieldCount): drawStepCount + 3, // The reply's elements cost at least 3.
	} {
		request, err := Parse(2, [][]byte{[]byte("EVAL"), []byte("redis.pcall(" + call + ")"), []byte("1"), []byte("a"), hash})
		require.NoError(t, err)
		outcome := request.Evaluate([]storage.Record{{Exists: true, Encoding: storage.PlainHash, Value: hash}}, testTime)
		require.GreaterOrEqual(t, outcome.RunStepCount, minStepsPerField*fieldCount, call)
	}
}

func TestScriptReadOfWrongTypeIgnoresSizeOfValue(t *testing.T) {
	store := testStore{"a": {Value: make([]byte, MaxValueSize), Exists: true}}
	request := parseLine(t, "EVAL_RO return(redis.call('HMGET',KEYS[1],1,2,3,4,5,6,7,8)) 1 a")
	require.Contains(t, store.execute(t, request, testTime), "WRONGTYPE")
}
