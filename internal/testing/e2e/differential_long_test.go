//go:build long

package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

// differentialValues has the choices for each placeholder of differentialTemplates.
var differentialValues = map[string][]string{
	"key":   {"{d}1", "{d}2", "{d}3"},
	"name":  {"", "a", "ab", "b", "\xff\r\n", strings.Repeat("n", 60)},
	"index": {"0", "1", "2", "7", "-1", "-3", "-100", "x"},
	"value": {
		"", "0", "1", "-7", "+3", "007", " 1", "text", "9223372036854775807", "-9223372036854775808", "0.1", "-.5", "5.", "1017.33", "3e-18", "1e30",
		"1E2", "0x1f", "0x1.8p1", "1p2", "0b1", "1_0", "1e", "inf", "-Infinity", "nan", "1e5000", "1e-5000", "-0", "\x00\xfe",
	},
	"pattern": {"*", "a*", "?", "[^a]*", ""},
	"source": { // None can fail after a write, which only leasekv would roll back.
		"return {KEYS, ARGV, #KEYS}", "return {tonumber(ARGV[2]) == nil, 1.9, true, false, 'x', nil, 2}", "return redis.status_reply('FINE')",
		"return redis.error_reply('DECLINED by the script')", "redis.setresp(3) return {redis.call('GET', KEYS[1]), true, {double = 1.5}, {map = {a = 1}}, {set = {a = 1}}}",
		"return redis.call('HINCRBY', KEYS[1], ARGV[1] or 'a', ARGV[2] or 1)", "return {redis.pcall('INCRBY', KEYS[1], 2.0), redis.pcall('HSET', KEYS[1], 'a', 0.1)}",
		"if redis.call('EXISTS', KEYS[1]) == 1 then return redis.call('HMGET', KEYS[1], 'a', 'b') end return redis.call('SET', KEYS[1], 7, 'NX')",
		"return redis.call('NOSUCH')", "return redis.pcall('GET')", "return redis.pcall('MULTI')",
	},
}

var differentialTemplates = []string{
	"HSET key name value", "HSET key name value name value name value", "HSET key name value name", "HMSET key name value name value", "HSETNX key name value",
	"HDEL key name name", "HGETDEL key FIELDS 2 name name", "HGETDEL key FIELDS index name", "HINCRBY key name value", "HINCRBYFLOAT key name value",
	"HGET key name", "HMGET key name name name", "HEXISTS key name", "HSTRLEN key name", "HLEN key", "HKEYS key", "HVALS key", "HGETALL key",
	"HRANDFIELD key 0", "HRANDFIELD key 10", "HRANDFIELD key 10 WITHVALUES", "HRANDFIELD key x", "HSCAN key 0 MATCH pattern", "HSCAN key 0 COUNT index NOVALUES",
	"SET key value", "SET key value NX", "SET key value XX KEEPTTL", "SET key value GET", "SET key value IFEQ value", "SETNX key value", "MSETNX key value",
	"GETSET key value", "APPEND key value", "SETRANGE key index value", "INCRBY key value", "INCRBYFLOAT key value", "INCRBYFLOAT key value",
	"GET key", "MGET key key", "STRLEN key", "GETRANGE key index index", "SUBSTR key index index", "GETEX key PERSIST", "GETDEL key", "DELIFEQ key value",
	"DEL key", "DEL key", "UNLINK key", "EXISTS key key", "TYPE key", "EXPIREAT key 9000000000", "EXPIRETIME key", "PERSIST key",
	"RENAME key key", "EVAL source 2 key key name value", "EVAL source 2 key key name value", "EVAL_RO source 2 key key name value", "EVALSHA value 1 key",
}

// unqueueableTemplates would abort a transaction of leasekv.
var unqueueableTemplates = []string{"EVAL source index key key", "SCRIPT LOAD source", "SCRIPT EXISTS value"}

func drawDifferentialCommand(random *rand.Rand, templates []string) (arguments []any) {
	for word := range strings.FieldsSeq(templates[random.IntN(len(templates))]) {
		if choices := differentialValues[word]; choices != nil {
			word = choices[random.IntN(len(choices))]
		}
		arguments = append(arguments, word)
	}
	if name := arguments[0].(string); random.IntN(4) == 0 && !strings.HasPrefix(name, "EVAL") && name != "SCRIPT" && !hasUnorderedReply(strings.ToLower(name)) {
		source := []string{"return redis.call(unpack(ARGV))", "return {redis.pcall(unpack(ARGV))}"}[random.IntN(2)]
		return append([]any{"EVAL", source, 3, "{d}1", "{d}2", "{d}3"}, arguments...)
	}
	return arguments
}

func hasUnorderedReply(name string) bool {
	return slices.Contains([]string{"hkeys", "hvals", "hgetall", "hrandfield", "hscan"}, name)
}

// formatComparableReply sorts the fields of a reply whose order is unspecified.
func formatComparableReply(result *redis.Cmd) string {
	name, lastArgument := result.Name(), result.Args()[len(result.Args())-1]
	elements, isArray := result.Val().([]any)
	if !isArray || !hasUnorderedReply(name) {
		return fmt.Sprintf("%#v %v", result.Val(), result.Err())
	}
	var fields []string
	if name == "hscan" {
		fields, elements = []string{fmt.Sprint("cursor ", elements[0])}, elements[1].([]any)
	}
	width := 1
	isFlat := slices.ContainsFunc(elements, func(element any) bool { _, isString := element.(string); return isString })
	if isFlat && (name == "hgetall" || lastArgument == "WITHVALUES" || name == "hscan" && lastArgument != "NOVALUES") {
		width = 2
	}
	for field := range slices.Chunk(elements, width) {
		fields = append(fields, fmt.Sprintf("%#v", field))
	}
	slices.Sort(fields)
	return fmt.Sprint(fields)
}

func TestRandomCommandsMatchValkey(t *testing.T) {
	t.Parallel()
	port, ctx := findFreePorts(t, 1), t.Context()
	startServer(t, "valkey-server", fmt.Sprint("--bind 127.0.0.1 --port ", port))
	addresses := []string{fmt.Sprint("127.0.0.1:", port), startOneSite(t, false).Nodes[0].ClientAddress}
	for _, protocolVersion := range []int{2, 3} {
		var results [2][]*redis.Cmd
		for serverIndex, address := range addresses {
			client := redis.NewClient(&redis.Options{Addr: address, Protocol: protocolVersion, MaxRetries: -1, ClientName: "no-resends", ReadTimeout: time.Minute})
			t.Cleanup(func() { require.NoError(t, client.Close()) })
			waitUntil(t, func() error { return client.Del(ctx, differentialValues["key"]...).Err() })
			random := rand.New(rand.NewPCG(1, uint64(protocolVersion)))
			for batchIndex := range 600 { // A lone read is local, and a pipelined one follows the writes before it.
				pipeline, commandCount, templates := client.TxPipeline(), 100, differentialTemplates
				if batchIndex%4 != 0 {
					pipeline, commandCount, templates = client.Pipeline(), []int{1, 1, 10}[random.IntN(3)], slices.Concat(templates, unqueueableTemplates)
				}
				for range commandCount {
					results[serverIndex] = append(results[serverIndex], pipeline.Do(ctx, drawDifferentialCommand(random, templates)...))
				}
				_, _ = pipeline.Exec(ctx) // The results have the errors.
			}
		}
		for index, expected := range results[0] {
			require.Equal(t, formatComparableReply(expected), formatComparableReply(results[1][index]), "RESP%d, command %d: %q", protocolVersion, index, expected.Args())
		}
	}
}

func TestImportOfHashesFromValkey(t *testing.T) {
	t.Parallel()
	target, port, ctx := startOneSite(t, false), findFreePorts(t, 1), t.Context()
	startServer(t, "valkey-server", fmt.Sprint("--bind 127.0.0.1 --port ", port))
	source := redis.NewClient(&redis.Options{Addr: fmt.Sprint("127.0.0.1:", port)})
	defer source.Close()
	waitUntil(t, func() error { return source.HSet(ctx, "card", "spent", "5", "limit", "100").Err() })
	require.NoError(t, errors.Join(source.Do(ctx, "PEXPIREAT", "card", 4102444800001).Err(), source.HSet(ctx, "large", "a", make([]byte, 1<<20)).Err(),
		source.Do(ctx, "HSETEX", "expiring", "EX", 9000, "FIELDS", 1, "a", "1").Err()))
	startDataCommand(t, target, "", "import", "redis://"+source.Options().Addr).requireFailure(t,
		`rejected key "large": the value has 1048582 bytes`, `rejected key "expiring": a field of the hash has its own expiry`)
	requireExport(t, target, `{"key":"card","fields":{"limit":"100","spent":"5"},"expires_at":"2100-01-01T00:00:00.001Z"}`+"\n")
}
