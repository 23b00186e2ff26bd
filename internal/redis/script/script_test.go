package script

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// emptyHost answers a few commands as a server without keys does.
type emptyHost struct{}

func (emptyHost) ExecuteCommand(buffer []byte, arguments [][]byte, isRESP3 bool) ([]byte, int) {
	null, emptyMap := "$-1", "*0"
	if isRESP3 {
		null, emptyMap = "_", "%0"
	}
	reply := "-ERR Unknown command called from script"
	switch string(arguments[0]) {
	case "echo":
		return protocol.AppendBulk(buffer, arguments[len(arguments)-1]), 0
	case "ping":
		reply = "+PONG"
	case "exists":
		reply = ":0"
	case "get":
		reply = null
	case "mget":
		reply = "*1\r\n" + null
	case "hgetall":
		reply = emptyMap
	case "expensive":
		return append(buffer, "+OK\r\n"...), MaxStepCount
	}
	return append(append(buffer, reply...), "\r\n"...), 0
}

func newTestCall() Call {
	return Call{Keys: [][]byte{[]byte("key")}, Arguments: [][]byte{[]byte("12")}, Host: emptyHost{}}
}

func evaluateSource(source string, call Call) (string, Result) {
	script, err := Compile([]byte(source))
	if err != nil {
		return fmt.Sprintf("-%v\r\n", err), Result{IsFailed: true}
	}
	reply, result := script.Run(nil, call)
	return string(reply), result
}

func evaluateWithProtocol(source string, isRESP3 bool) string {
	call := newTestCall()
	call.IsRESP3 = isRESP3
	reply, _ := evaluateSource(source, call)
	return reply
}

// readRecordings returns the content of each file in testdata. A line is a script, with ¶ for a line break. Indented
// lines after it are Valkey's reply in RESP2, and in RESP3 if that differs.
func readRecordings(t testing.TB) map[string]string {
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	recordings := map[string]string{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		recordings[path] = string(content)
	}
	return recordings
}

func listRecordedScripts(recording string) (sources []string) {
	for line := range strings.Lines(recording) {
		if line[0] != '\t' {
			sources = append(sources, strings.ReplaceAll(strings.TrimSuffix(line, "\n"), "¶", "\n"))
		}
	}
	return sources
}

func recordReplies(sources []string, evaluate func(source string, isRESP3 bool) string) string {
	var recording strings.Builder
	for _, source := range sources {
		reply := evaluate(source, false)
		fmt.Fprintf(&recording, "%s\n\t%q\n", strings.ReplaceAll(source, "\n", "¶"), reply)
		if resp3Reply := evaluate(source, true); resp3Reply != reply {
			fmt.Fprintf(&recording, "\t%q\n", resp3Reply)
		}
	}
	return recording.String()
}

func TestRepliesMatchRecordings(t *testing.T) {
	for path, recording := range readRecordings(t) {
		assert.Equal(t, recording, recordReplies(listRecordedScripts(recording), evaluateWithProtocol), path)
	}
}

func TestOnlyRaisedErrorsFail(t *testing.T) {
	for source, isFailed := range map[string]bool{
		"return redis.error_reply('x')": false, "return redis.pcall('unknown')": false, "pcall(error)": false,
		"return redis.call('unknown')": true, "error('x')": true,
	} {
		_, result := evaluateSource(source, newTestCall())
		assert.Equal(t, isFailed, result.IsFailed, source)
	}
}

func TestFailureReplacesPartialReplyWithOneLine(t *testing.T) {
	for _, source := range []string{"local t={1} t[2]=t return t", `error(('a\r\n+OK'):rep(5000))`} {
		script, err := Compile([]byte(source))
		require.NoError(t, err)
		reply, _ := script.Run([]byte("+earlier\r\n"), newTestCall())
		assert.Regexp(t, `^\+earlier\r\n-ERR [^\r\n]+\r\n$`, string(reply))
		assert.Less(t, len(reply), maxLineSize+100)
	}
}

func TestConcurrentRunsAreDeterministicAndIsolated(t *testing.T) {
	script, err := Compile([]byte(`
		local t, order = {}, ''
		for _, key in ipairs{'z', 'a', 2.5, true, t, type, 'm'} do t[key] = 1 end
		for key in pairs(t) do order = order .. tostring(key) .. ',' end
		math.randomseed(0)
		order = order .. math.random(1000) .. KEYS[1] .. #ARGV .. tostring(redis.call('get', KEYS[1]))
		KEYS[1], ARGV[2] = 'changed', 'added'
		assert(not getmetatable(KEYS) and not ARGV.field)
		setmetatable(KEYS, t) ARGV.field = 1
		math.randomseed(5) redis.setresp(3)
		return order`))
	require.NoError(t, err)
	expected, expectedResult := script.Run(nil, newTestCall())
	require.Contains(t, string(expected), "z,a,2.5,true,table: 0x00000001,function: 0x00000002,m,171key1false")
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for range 100 {
				reply, result := script.Run(nil, newTestCall())
				assert.Equal(t, expected, reply)
				assert.Equal(t, expectedResult, result)
			}
		})
	}
	group.Wait()
	const seedingSource = "local drawn = tostring(math.random()) math.randomseed(5) return drawn"
	replies := map[string]bool{}
	for range 10 {
		replies[evaluateWithProtocol(seedingSource, false)] = true
	}
	assert.Len(t, replies, 10, "a seed has outlasted its run")
}

func TestEnvironmentHasNoAccessToProcess(t *testing.T) {
	for name := range strings.FieldsSeq("os io debug package require dofile loadfile load loadstring print getfenv setfenv coroutine collectgarbage newproxy") {
		assert.Contains(t, evaluateWithProtocol("return "+name, false), "nonexistent global variable '"+name+"'")
	}
}

func TestShebangSetsReadOnly(t *testing.T) {
	for source, isReadOnly := range map[string]bool{"#!lua flags=allow-oom,no-writes\n": true, "#!lua\n": false, "": false} {
		script, err := Compile([]byte(source))
		require.NoError(t, err)
		assert.Equal(t, isReadOnly, script.IsReadOnly, source)
	}
}

func TestParseSHA(t *testing.T) {
	sha, isValid := ParseSHA([]byte("E0E1F9FABFC9D4800C877A703B823AC0578FF8DB"))
	assert.True(t, isValid)
	assert.Equal(t, ComputeSHA([]byte("return 1")), sha)
	for _, text := range []string{"", sha.String() + "00", "x" + sha.String()[1:]} {
		_, isValid = ParseSHA([]byte(text))
		assert.False(t, isValid, text)
	}
}

type constantHost string

func (h constantHost) ExecuteCommand(buffer []byte, _ [][]byte, _ bool) ([]byte, int) {
	return append(buffer, h...), 0
}

func BenchmarkPurchaseCheck(b *testing.B) {
	for _, check := range []struct{ name, source, commandReply string }{
		{"three_gets", `
			if redis.call('GET', KEYS[1]) == 'frozen' then return 'frozen' end
			if redis.call('GET', KEYS[2]) == 'revoked' then return 'revoked' end
			if tonumber(redis.call('GET', KEYS[3])) < tonumber(ARGV[1]) then return 'over limit' end
			return 'approved'`, "$5\r\n50000\r\n"},
		{"mget_2KiB", "return redis.call('MGET', KEYS[1], KEYS[2], KEYS[3])", "*3\r\n" + strings.Repeat(string(protocol.AppendBulk(nil, make([]byte, 2<<10))), 3)},
	} {
		b.Run(check.name, func(b *testing.B) {
			script, err := Compile([]byte(check.source))
			require.NoError(b, err)
			call := newTestCall()
			call.Keys, call.Host = bytes.Fields([]byte("{card:1234567}:state {card:1234567}:token {card:1234567}:limit")), constantHost(check.commandReply)
			reply, result := script.Run(nil, call)
			require.False(b, result.IsFailed, string(reply))
			b.ReportAllocs()
			for b.Loop() {
				reply, _ = script.Run(reply[:0], call)
			}
			b.ReportMetric(float64(result.StepCount), "steps/op")
		})
	}
}
