package script

import (
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

func repeatForever(setup, body string) string { return setup + " while true do " + body + " end" }

const (
	longStrings = "local a,b=('1'):rep(2e5),('1'):rep(2e5)"
	longArray   = "local t={} for i=1,5000 do t[i]=i*7919%5003 end"
)

var unboundedScripts = map[string]string{
	"while":            "while true do end",
	"repeat":           "repeat until false",
	"for":              "for i=1,1/0 do end",
	"iterator":         "for _ in type,1 do end",
	"tail_call":        "local function f() return f() end f()",
	"recursion":        "local function f() f() end f()",
	"deep_expression":  "local function f() return " + strings.Repeat("{", 390) + "f()" + strings.Repeat("}", 390) + " end f()",
	"index_recursion":  "return setmetatable({},{__index=function(t,k) return t[k] end}).x",
	"gsub_recursion":   "local function f() string.gsub('a','a',f) end f()",
	"pcall":            repeatForever("", "pcall(function() while true do end end)"),
	"pcall_once":       "pcall(string.rep,'x',2e9) return 1",
	"pcall_recursion":  "local function f() pcall(f) end f()",
	"xpcall":           "local function f() while true do end end xpcall(f,f)",
	"errors":           repeatForever("", "pcall(string.rep)"),
	"deep_errors":      repeatForever("local function f(n) if n==0 then error() end f(n-1) end", "pcall(f,900)"),
	"long_errors":      repeatForever(longStrings, "pcall(assert,false,a)"),
	"doubling":         repeatForever("local s='x'", "s=s..s"),
	"number_concat":    repeatForever("", "local s=1e300 ..0.1"),
	"array":            "local t={} for i=1,1e9 do t[i]=i end",
	"sparse":           "local t={} for i=1,1e9 do t[i*1e6]=i end",
	"tables":           repeatForever("local t", "t={t,x=t}"),
	"closures":         repeatForever("local f", "local g=f f=function() return g end"),
	"varargs":          "local function f(...) return f(1,...) end f()",
	"unpack":           repeatForever(longArray, "local u={unpack(t)}"),
	"stack":            longArray + " local function f(...) f(...) end f(unpack(t))",
	"insert":           repeatForever(longArray, "table.insert(t,1,1)"),
	"negative_insert":  "table.insert({},-2e9,1)",
	"sort":             repeatForever(longArray, "table.sort(t)"),
	"deleted_keys":     repeatForever(longArray+" for i=1,5000 do t[i]=nil end", "next(t)"),
	"join":             longStrings + longArray + " table.concat(t,a)",
	"long_keys":        repeatForever(longStrings+" local t={1,a=1,b=1,c=1,d=1,[a]=1}", "local v=t[b]"),
	"comparison":       repeatForever(longStrings, "local v=a==b,a<b"),
	"coercion":         repeatForever(longStrings, "local v=a+1"),
	"subnormal":        repeatForever("", "tonumber('4.9e-324') tonumber('1e-329')"),
	"halfway":          repeatForever("", "tonumber('9007199254740993')"),
	"power":            repeatForever("", "local v=1.0000001^1234567890123.5"),
	"fmod":             repeatForever("", "math.fmod(1e308,3e-308)"),
	"sine":             repeatForever("", "math.sin(1e308)"),
	"format":           repeatForever("", "string.format('%99.99f%.99e',1e308,1e-308)"),
	"format_integer":   repeatForever("", "string.format('%05d',1)"),
	"tostring":         repeatForever("", "tostring({})"),
	"upper":            repeatForever(longStrings, "a:upper()"),
	"backtracking":     "string.find(('a'):rep(50),('a*'):rep(50)..'b')",
	"long_set":         longStrings + " a:find('['..('x'):rep(1000)..']')",
	"balanced":         "string.find(('('):rep(1e5),'%b()')",
	"plain_find":       longStrings + " a:find(b:sub(1e5)..'2',1,true)",
	"gsub":             longStrings + " a:gsub('',b)",
	"gmatch":           longStrings + " for _ in a:gmatch('.') do end",
	"sha1":             repeatForever(longStrings, "redis.sha1hex(a)"),
	"json_encode":      "local t={} for i=1,99 do t={t,t} end cjson.encode(t)",
	"json_escapes":     repeatForever(`local s=('\1'):rep(1e4)`, "cjson.encode(s)"),
	"json_cycle":       repeatForever("local t={} t.t=t", "pcall(cjson.encode,t)"),
	"json_decode":      "cjson.decode('['..('{\"a\":[1]},'):rep(2e4)..'1]')",
	"json_nesting":     repeatForever("local s=('['):rep(999)", "pcall(cjson.decode,s)"),
	"msgpack_pack":     "local t={} for i=1,9 do t[i]=t end cmsgpack.pack(t)",
	"msgpack_unpack":   `cmsgpack.unpack(('\145\1'):rep(1e5))`,
	"struct":           longStrings + " struct.unpack(('b'):rep(2e5),a)",
	"commands":         repeatForever("", "redis.call('ping')"),
	"command_size":     repeatForever(longStrings, "redis.pcall('echo',a,a,a)"),
	"command_work":     "redis.pcall('expensive')",
	"reply_expansion":  "local t={} for i=1,20 do t={t,t} end return t",
	"reply_size":       longStrings + " local t={} for i=1,1000 do t[i]=a end return t",
	"reply_of_doubles": "local t={double=0.1} for i=1,20 do t={t,t,t} end return t",
}

func TestUnboundedScriptsExceedLimit(t *testing.T) {
	for name, source := range unboundedScripts {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		reply, result := evaluateSource(source, newTestCall())
		runtime.ReadMemStats(&after)
		assert.Regexp(t, "^-ERR (stack overflow: )?script exceeded the limit of", reply, name)
		assert.True(t, result.IsFailed, name)
		assert.LessOrEqual(t, result.StepCount, MaxStepCount, name)
		assert.Less(t, int(after.TotalAlloc-before.TotalAlloc), 2*MaxStepCount*BytesPerStep, name)
	}
}

func BenchmarkUnboundedScripts(b *testing.B) {
	for _, name := range slices.Sorted(maps.Keys(unboundedScripts)) {
		script, err := Compile([]byte(unboundedScripts[name]))
		require.NoError(b, err)
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				script.Run(nil, newTestCall())
			}
		})
	}
}

// An operation that processes a long string for a constant charge would still reach the limit, but only after seconds.
func TestStepCountGrowsWithOperandSize(t *testing.T) {
	countSteps := func(operation string, size int) int {
		call, text := newTestCall(), strings.Repeat("1", size)
		call.Arguments = [][]byte{[]byte(text + "1"), []byte(text + "2")}
		_, result := evaluateSource("local a,b=unpack(ARGV) pcall(function() return "+operation+" end)", call)
		return result.StepCount
	}
	const size = 32 << 10
	for operation := range strings.FieldsSeq(`a==b a<b a+1 a..b ({})[a] rawequal(a,b) next({},a) tonumber(a,16) error(a) assert(nil,a)
		setmetatable({},{__eq=a})==setmetatable({},{__eq=b}) a:reverse() a:find(b) a:find('2') a:match('2') a:format() ('%q'):format(a)
		('%s'):format(a) ('x'):gsub('x',a) table.concat({a}) table.sort({a,b}) redis.error_reply(a) redis.log(a,1) redis.call('get',a)
		cjson.encode(a) cjson.decode(a) cmsgpack.pack(a) struct.pack('s',a) struct.unpack('s',a)`) {
		assert.GreaterOrEqual(t, countSteps(operation, 2*size)-countSteps(operation, size), size/BytesPerStep/2, operation)
	}
}

func TestOrdinaryWorkFitsBudget(t *testing.T) {
	for _, source := range []string{
		"local sum=0 for i=1,30000 do sum=sum+i end",
		"for i=1,3000 do redis.call('get',KEYS[1]) end",
		"for i=1,1000 do tonumber('123e4567-e89b-12d3-a456-426614174000') end",
		`return cjson.encode(cjson.decode('['..('{"merchant":"grocery store","amount":1250},'):rep(1000)..'1]'))`,
		"return redis.call('echo',('x'):rep(2^20))",
	} {
		_, result := evaluateSource(source, newTestCall())
		assert.False(t, result.IsFailed, source)
	}
}

func TestScriptsOfTransactionShareBudget(t *testing.T) {
	const source = "for i=1,100 do end"
	call := newTestCall()
	_, first := evaluateSource(source, call)
	call.UsedStepCount = MaxStepCount - first.StepCount
	_, result := evaluateSource(source, call)
	assert.Equal(t, Result{StepCount: first.StepCount}, result)
	call.UsedStepCount++
	_, result = evaluateSource(source, call)
	assert.True(t, result.IsFailed)
}

func TestCompileErrorsNameCause(t *testing.T) {
	for expected, source := range map[string]string{
		"script size 65537 exceeds":     strings.Repeat(" ", MaxSourceSize+1),
		"limit of 10000 tokens":         strings.Repeat("(", MaxSourceSize),
		"more than 400 syntax levels":   "return " + strings.Repeat("not ", 5000) + "1",
		"more than 200 local variables": strings.Repeat("local a ", 201),
		":2: syntax error near '<eof>'": "\nreturn (",
		":1: syntax error near '='":     "local = 1",
		"malformed number":              "return 1e",
		"no loop to break":              "while true do local f=function() break end end",
		"outside a vararg function":     "return function() return ... end",
		"no goto":                       "goto x",
	} {
		_, err := Compile([]byte(source))
		assert.ErrorContains(t, err, expected)
		assert.ErrorAs(t, err, new(protocol.Error))
	}
}

func BenchmarkLargestCompilation(b *testing.B) {
	for name, source := range map[string]string{
		"statements": strings.Repeat("if redis.call('get', KEYS[1]) == ARGV[1] then return 1 end\n", 470),
		"names":      strings.Repeat("local a ", 199) + strings.Repeat("a=b+c ", 1900),
		"nesting":    "return " + strings.Repeat("(", 9990),
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, _ = Compile([]byte(source)) // A refusal must be quick too.
			}
		})
	}
}
