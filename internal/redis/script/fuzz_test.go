package script

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/script/lua"
)

func FuzzScript(f *testing.F) {
	for _, recording := range readRecordings(f) {
		for _, source := range listRecordedScripts(recording) {
			f.Add(source)
		}
	}
	f.Add("return math.random()")
	shebang := regexp.MustCompile(`^(#!.*\n)?`)
	f.Fuzz(func(t *testing.T, source string) {
		reply, _ := evaluateSource(source, newTestCall())
		require.NotContains(t, reply, lua.InternalErrorPrefix)
		// Without a seed, math.random differs in each run.
		seededSource := shebang.ReplaceAllString(source, "${0}math.randomseed(0);")
		reply, result := evaluateSource(seededSource, newTestCall())
		repeatedReply, repeatedResult := evaluateSource(seededSource, newTestCall())
		require.Equal(t, reply, repeatedReply)
		require.Equal(t, result, repeatedResult)
	})
}

func FuzzLibraryParsers(f *testing.F) {
	script, err := Compile([]byte(`
		local format, data = ARGV[1], ARGV[2]
		for _, parse in ipairs{cjson.decode, cmsgpack.unpack, tonumber} do pcall(parse, data) end
		for _, parse in ipairs{string.format, struct.pack, struct.unpack, struct.size} do pcall(parse, format, data, 1, -0.5) end
		pcall(string.find, data, format)
		pcall(string.gsub, data, format, data)
		return cjson.decode(cjson.encode(data)) == data and cmsgpack.unpack(cmsgpack.pack(data)) == data`))
	require.NoError(f, err)
	f.Add([]byte(`(%b{})%f[^a-z%d]().-%1$`), []byte(`{"a":[1e3,null,"\ud83d\ude00"]}`))
	f.Add([]byte(">!4Bc0i3sd"), []byte("\x92\x81\xa1a\xcd\x01\x02\xc0"))
	f.Add([]byte("%q%#05x%-8.3g"), []byte("0x1p4"))
	f.Fuzz(func(t *testing.T, format, data []byte) {
		reply, _ := script.Run(nil, Call{Arguments: [][]byte{format, data}})
		require.Regexp(t, "^(:1|-ERR script exceeded the limit)", string(reply))
	})
}
