package glob

import (
	"bytes"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestMatch(t *testing.T) {
	for _, test := range []struct {
		pattern, text string
		expected      bool
	}{
		{"*", "", true}, {"a*c", "a/b/c", true}, {"a?c", "ac", false}, {`a\*`, "a*", true}, {`a\*`, "ab", false},
		{"[c-a]", "b", true}, {"[^a-c]", "b", false}, {`[\]]`, "]", true}, {"[a", "a", true},
		{strings.Repeat("*a", 100) + "b", strings.Repeat("a", 4096), false},
	} {
		if isMatch := Match([]byte(test.pattern), []byte(test.text)); isMatch != test.expected {
			t.Errorf("pattern %q on %q gives %t", test.pattern, test.text, isMatch)
		}
	}
}

func TestRangeWithByteOver127(t *testing.T) {
	pattern := []byte("[m-\xff]")
	for text, expected := range map[string][2]bool{"a": {false, true}, "z": {true, false}, "\x80": {true, false}, "m": {true, true}, "\xff": {true, true}} {
		assert.Equal(t, expected, [2]bool{Match(pattern, []byte(text)), MatchSigned(pattern, []byte(text))}, "%q", text)
	}
}

func FuzzMatch(f *testing.F) {
	f.Add([]byte("a*b?*"), []byte("aabbc"))
	f.Fuzz(func(t *testing.T, pattern, text []byte) {
		isMatch := Match(pattern, text)
		// The two syntaxes agree on ASCII text without slashes, classes and escapes.
		if bytes.ContainsFunc(slices.Concat(pattern, text), func(r rune) bool { return r > '~' || strings.ContainsRune(`/[\`, r) }) {
			return
		}
		if expected, err := path.Match(string(pattern), string(text)); err != nil || isMatch != expected {
			t.Fatalf("pattern %q on %q gives %t; path.Match gives %t, %v", pattern, text, isMatch, expected, err)
		}
	})
}
