//go:build long

package script

import (
	"bufio"
	"flag"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

var updatesRecordings = flag.Bool("update", false, "rewrite testdata with the replies of valkey-server")

// startValkey returns a function that evaluates a script with the keys and arguments of newTestCall.
func startValkey(t *testing.T) func(source string, isRESP3 bool) string {
	server := exec.CommandContext(t.Context(), "valkey-server", "--port", "0", "--unixsocket", "socket", "--save", "")
	server.Dir, server.Env = t.TempDir(), append(os.Environ(), "LC_ALL=C")
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The context kills it.
	var connection net.Conn
	require.Eventually(t, func() bool {
		connection, _ = net.Dial("unix", filepath.Join(server.Dir, "socket"))
		return connection != nil
	}, time.Minute, 10*time.Millisecond)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	reader := bufio.NewReader(connection)
	execute := func(arguments ...string) (reply string) {
		const delimiter = "$12\r\nend of reply\r\n"
		_, err := connection.Write(protocol.AppendCommand(protocol.AppendCommand(nil, arguments...), "ECHO", "end of reply"))
		require.NoError(t, err)
		for !strings.HasSuffix(reply, delimiter) {
			line, err := reader.ReadString('\n')
			require.NoError(t, err, arguments)
			reply += line
		}
		return strings.TrimSuffix(reply, delimiter)
	}
	return func(source string, isRESP3 bool) string {
		if isRESP3 {
			execute("HELLO", "3")
			defer execute("HELLO", "2")
		}
		return execute("EVAL", source, "1", "key", "12")
	}
}

func TestRecordingsMatchValkey(t *testing.T) {
	t.Parallel()
	evaluate := startValkey(t)
	for path, recording := range readRecordings(t) {
		if expected := recordReplies(listRecordedScripts(recording), evaluate); *updatesRecordings {
			require.NoError(t, os.WriteFile(path, []byte(expected), 0o644))
		} else {
			assert.Equal(t, expected, recording, path)
		}
	}
}

// scriptGrammar maps each symbol to alternatives, of which the first leads to no recursion. It avoids what Lua leaves
// undefined: the order of keys, the length of an array with holes, and addresses.
var scriptGrammar = map[string]string{
	"program": "local a,b,c,t=@number,@number,@number,{1,2,3} local function f(x,...) return select('#',...),x,... end " +
		"local g=f @statement @statement @statement return show(a,b,c,t[1],t[2],t.x,g(1))",
	"statement": "@variable=@expression;|@variable,@variable=@expression,@expression;|local @variable=@expression;|a,t[1],t.x=f(@expression,@expression);|" +
		"if @condition then @statement else @statement end|if @condition then @statement elseif @condition then @statement end\n|" +
		"for i=1,3 do @statement @variable=i if @condition then break end @statement end|for _,@variable in ipairs{4,5} do @statement end|" +
		"do local n=0 repeat local m=n n=n+1 @statement until m>0 end|do local n=0 while n<2 do n=n+1 @statement end end|" +
		"g=function(...) @statement return @expression,... end|@variable=#show(pcall(function() @statement return @expression end));|@statement\n@statement",
	"variable": "a|b|c",
	"expression": "@variable|@variable|@number|t[1]|#t|(@expression+@expression)|@expression - @expression|@expression*@expression|@expression/7|@expression%5|" +
		"(- @expression)|(@condition and @expression or @expression)|#(@expression ..'x'.. @expression)|f(@expression,@expression)|" +
		"({f(@expression)})[2]|math.floor(@expression)|(t.x or '3')|(@condition and @value or 1)",
	"condition": "a<b|@expression<=@expression|@expression>@expression|@expression==@expression|@variable~=@value|not (@condition)|(@condition or @condition)",

	// Precedence, metamethods and the order of evaluation.
	"operators": "local log,m={},{} local function v(x) log[#log+1]=type(x) return x,9 end " +
		"for e in ('add sub mul div mod pow unm concat eq lt @event index newindex call'):gmatch('%a+') do " +
		"m['__'..e]=function(x,y) log[#log+1]=e..type(x)..type(y) return #log%3>0 and #log,8 end end " +
		"local o,p=setmetatable({},m),setmetatable({},m) local r={pcall(function(...) v(o)[v(1)],v(p).x=@operation return @operation end,1,nil,3)} " +
		"return show(log,r[1] and type(r[2])~='table' and r[2],r[3],r[4])",
	"event":     "le|x",
	"operation": "@operand|@operand|@operation @operator @operation|@operation @operator @operation|(@operation)|- @operation|not @operation|#@operand",
	"operand":   "v(2)|v(o)|v(p)|v('1')|v(o).x|v(o)(v(1))|...|select('#',...)|v(nil)|v(4)",
	"operator":  "+|-|*|/|%|^|..|==|~=|<|<=|>|>=|and|or",

	// Keys that move between a table's array and its other entries, and closures over loop variables.
	"table": "local t,f,sum={@elements},{},0 @update @update @update @update " +
		"for k,v in pairs(t) do sum=sum+(tonumber(k) or 77)*v+1000 assert(t[k]==v) end " +
		"for i=1,#f do sum=sum*3%9973+f[i]()+f[1]() end return show(sum,unpack(t,0,12))",
	"elements": "|1,2,3|1,nil,3|[2]=5,[3]=6,x=1|[5]=1,unpack{1,2,3,4}|[2]=9,unpack{1,2,3}",
	"update": "t[@key]=@index;|t[@key]=nil;|t[@key],t[@key]=t[@key],t[@key];|for i=@index,12,3 do t[i]=i end|for i=9,@index,-1 do t[i]=1 t['k'..i]=i end|" +
		"for k,v in pairs(t) do t[k]=v%2==0 and v+1 or nil end|for i,v in ipairs(t) do f[#f+1]=function() v=v+i return v end end|" +
		"for i=1,3 do local x=t[i] or 0 f[#f+1]=function() x=x+1 return x end if i==@index then break end x=x*2 end|@update @update",
	"key": "@index|@index|4|6|0.5|'x'|'1'|true",

	"call": "return show(@function)",
	"function": "string.find(@text,'@pattern',@index)|string.find(@text,@text,@index,true)|string.match(@text,'@pattern')|string.gsub(@text,'@pattern',@replacement)|" +
		"string.gsub(@text,'@pattern',@replacement,@index)|(function() local r={} for a,b in string.gmatch(@text,'@pattern') do r[#r+1]={a,b} end return r end)()|" +
		"string.sub(@text,@index,@index)|string.byte(@text,@index,@index)|string.rep(@text,@index)|string.@stringFunction(@value)|" +
		"string.format('%@flags@width@verb',@number)|string.format('%@width@textVerb',@text)|tonumber('@numeral')|tonumber('@numeral',@base)|" +
		"select(@index,1,2,3)|unpack({1,2,3},@index,@index)|table.concat({1,'b',2.5},@text,@index,@index)|" +
		"(function(t) table.insert(t,@index,9) return unpack(t,-3,8) end){1,2,3}|(function(t) return table.remove(t,@index),unpack(t,0,4) end){1,2,3}|" +
		"(function(t) table.sort(t) return t end){@number,@number,@number,@number}|math.@mathFunction(@value,@number)|bit.@bitFunction(@number,@number)|" +
		"cjson.encode(@value)|cjson.decode([=[@json]=])|cmsgpack.pack(@value,@value)|cmsgpack.unpack(cmsgpack.pack(@value):sub(1,@index))|" +
		"struct.pack('@field@field@field',@number,@number,@number)|struct.unpack('@field@field@field','\\2bc\\0\\200fghijklmnopqrstuv')|" +
		"redis.call('echo',@number*@number/7)|redis.call('echo',@value)|redis.error_reply(@text)",
	"value":          "@number|@number|@text|true|false|nil|{}|{@number,@text,{@value}}|{k=@value}",
	"number":         "1|2|3|-1|7|10|255|-129|65536|0.5|-2.75|0.1|1e-7|123456.789|4294967297|1e15|-1e18|1e100",
	"index":          "1|2|3|0|-1|-2|5|-3",
	"text":           `''|'a'|'abc'|'aab ab'|'Key:12, b=3.5'|'(a(b))c]'|'12'|' a\n"\\/'|'\200%-^'`,
	"pattern":        "@item|@item@pattern|@item@quantifier@pattern|@item@quantifier|(@pattern)|(@pattern)@pattern|^@pattern|@pattern$",
	"item":           "a|b|.|.|%a|%d|%s|%W|%p|%u|%x|%c|%L|[a-c]|[^%d ]|[]a]|[a-]|[%]-]|()|%1|%b()|%f[%w]|%.|[|%|)|(",
	"quantifier":     "*|+|-|?",
	"replacement":    "'x'|'%0%%'|'<%1>'|'%2'|'%x'|5|{a=1,b=false,c={}}|string.len|function(a,b) return b end",
	"flags":          "||-|+| |#|0|+0|#0",
	"width":          "||8|.3|12.5|.0|3.20",
	"verb":           "d|i|u|o|x|X|e|E|f|g|G",
	"textVerb":       "s|q",
	"numeral":        "1|0|9|@numeral@numeral|@numeral@numeral@numeral|.|e|-|+|0x|f| ",
	"base":           "2|8|10|16|36|37",
	"stringFunction": "len|lower|upper|reverse|char",
	"mathFunction":   "abs|ceil|floor|max|min|fmod|modf|frexp|deg|rad",
	"bitFunction":    "band|bor|bxor|bnot|lshift|rshift|arshift|rol|ror|bswap|tobit|tohex",
	"json":           `1|-2.5e3|true|null|"a\n\u00e9"|[@json]|[@json, @json]|{"k":@json}|{"k":@json,"k":@json}|[]|{}|@json ,|[@json |{@json }|"\x"|"\u12"|x|-`,
	"field":          "b|B|h|H|i|I|l|L|i3|I2|f|d|x|s|c2|c0|>|<|!|!2|z",
}

// showFunction converts values to text, because a reply would truncate numbers and end at nil.
const showFunction = "local function show(...) local r={} for i=1,select('#',...) do local v=select(i,...) " +
	"if type(v)=='table' then r[i]={} for k,e in pairs(v) do table.insert(r[i],show(k,e)) end else r[i]=type(v)..tostring(v) end end return r end\n"

var symbolPattern = regexp.MustCompile(`@[a-zA-Z]+`)

func expandSymbol(random *rand.Rand, symbol string, depth int) string {
	alternatives := strings.Split(scriptGrammar[symbol], "|")
	if depth > 5 && strings.Contains(scriptGrammar[symbol], "@") {
		alternatives = alternatives[:1]
	}
	return symbolPattern.ReplaceAllStringFunc(alternatives[random.IntN(len(alternatives))], func(reference string) string {
		return expandSymbol(random, reference[1:], depth+1)
	})
}

func TestRandomScriptsMatchValkey(t *testing.T) {
	t.Parallel()
	evaluate := startValkey(t)
	for symbol, count := range map[string]int{"program": 4000, "operators": 3000, "table": 3000, "call": 30_000} {
		random, mismatchCount := rand.New(rand.NewPCG(1, 2)), 0
		for ; count > 0 && mismatchCount < 20; count-- {
			source := expandSymbol(random, symbol, 0)
			if expected, actual := evaluate(showFunction+source, false), evaluateWithProtocol(showFunction+source, false); expected != actual {
				t.Errorf("%s\nexpected %q\nactual   %q", source, expected, actual)
				mismatchCount++
			}
		}
	}
}
