package resp

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
)

// parseStream returns the commands of data, and whether it is malformed, if it arrives segmentSize bytes at a time.
func parseStream(data []byte, segmentSize int) (commands []string, isMalformed bool) {
	var p parser
	var input []byte
	for segment := range slices.Chunk(data, segmentSize) {
		for input = append(input, segment...); len(input) > 0; {
			size, err := p.parseCommand(input)
			if err != nil {
				return commands, true
			}
			if size == 0 {
				break
			}
			commands, input = append(commands, fmt.Sprintf("%q", p.arguments)), input[size:]
		}
	}
	return commands, false
}

func TestParseCommands(t *testing.T) {
	input := "*2\r\n$3\r\nGET\r\n$0\r\n\r\n*0\r\n" + `SET  "a \x41\n\"" 'b\'\n' ""` + "\r\n*1\r\n$4\r\nPI"
	expected := []string{`["GET" ""]`, `[]`, `["SET" "a A\n\"" "b'\\n" ""]`}
	for segmentSize := range len(input) {
		if commands, isMalformed := parseStream([]byte(input), segmentSize+1); isMalformed || !slices.Equal(commands, expected) {
			t.Fatalf("segment size %d: commands are %v, isMalformed is %t", segmentSize+1, commands, isMalformed)
		}
	}
}

func FuzzParser(f *testing.F) {
	for _, seed := range []string{encodeCommand("SET", "a", "b") + "GET 'a' \"\\x41\"\r\n", "*1\r\n$-1\r\n", "*999999999999999999999\r\n"} {
		f.Add([]byte(seed), uint8(0))
	}
	f.Fuzz(func(t *testing.T, data []byte, segmentSize uint8) {
		expected, isExpectedMalformed := parseStream(data, len(data)+1)
		commands, isMalformed := parseStream(data, int(segmentSize)+1)
		if !slices.Equal(commands, expected) || isMalformed != isExpectedMalformed {
			t.Fatalf("in segments: %v, %t; at once: %v, %t", commands, isMalformed, expected, isExpectedMalformed)
		}
	})
}

func TestMatchGlob(t *testing.T) {
	for _, test := range []struct {
		pattern, text string
		expected      bool
	}{
		{"*", "", true}, {"a*c", "a/b/c", true}, {"a?c", "ac", false}, {`a\*`, "a*", true}, {`a\*`, "ab", false},
		{"[c-a]", "b", true}, {"[^a-c]", "b", false}, {`[\]]`, "]", true}, {"[a", "a", true},
		{strings.Repeat("*a", 100) + "b", strings.Repeat("a", 4096), false},
	} {
		if isMatch := matchGlob([]byte(test.pattern), []byte(test.text)); isMatch != test.expected {
			t.Errorf("pattern %q on %q gives %t", test.pattern, test.text, isMatch)
		}
	}
}

func FuzzMatchGlob(f *testing.F) {
	f.Add([]byte("a*b?*"), []byte("aabbc"))
	f.Fuzz(func(t *testing.T, pattern, text []byte) {
		isMatch := matchGlob(pattern, text)
		// The two syntaxes agree on ASCII text without slashes, classes and escapes.
		if bytes.ContainsFunc(slices.Concat(pattern, text), func(r rune) bool { return r > '~' || strings.ContainsRune(`/[\`, r) }) {
			return
		}
		if expected, err := path.Match(string(pattern), string(text)); err != nil || isMatch != expected {
			t.Fatalf("pattern %q on %q gives %t; path.Match gives %t, %v", pattern, text, isMatch, expected, err)
		}
	})
}
