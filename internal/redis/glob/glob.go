// Package glob matches keys against the patterns of Redis.
package glob

import "slices"

// Match implements Redis patterns, which match bytes and, unlike path.Match, give '/' no meaning.
// A range compares unsigned bytes.
func Match(pattern, text []byte) bool { return matchPattern[uint8](pattern, text) }

// MatchSigned is Match with ranges that compare signed bytes, as the commands of Valkey do on x86-64. Stored patterns,
// such as those of users, need Match in order to keep their meaning.
func MatchSigned(pattern, text []byte) bool { return matchPattern[int8](pattern, text) }

// matchPattern backtracks only to the last '*'.
func matchPattern[Byte int8 | uint8](pattern, text []byte) bool {
	var retryPattern, retryText []byte
	hasStar := false
	for len(text) > 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			retryPattern, retryText, hasStar = pattern, text, true
		} else if rest, isMatch := matchElement[Byte](pattern, text[0]); isMatch {
			pattern, text = rest, text[1:]
		} else if hasStar {
			retryText = retryText[1:]
			pattern, text = retryPattern, retryText
		} else {
			return false
		}
	}
	return !slices.ContainsFunc(pattern, func(character byte) bool { return character != '*' })
}

// matchElement matches the first element of pattern, which is not '*', against character.
func matchElement[Byte int8 | uint8](pattern []byte, character byte) (rest []byte, isMatch bool) {
	switch {
	case len(pattern) == 0:
		return nil, false
	case pattern[0] == '\\' && len(pattern) > 1:
		return pattern[2:], pattern[1] == character
	case pattern[0] != '[':
		return pattern[1:], pattern[0] == '?' || pattern[0] == character
	}
	class := pattern[1:]
	isNegated := len(class) > 0 && class[0] == '^'
	if isNegated {
		class = class[1:]
	}
	for len(class) > 0 && class[0] != ']' {
		low, high, size := Byte(class[0]), Byte(class[0]), 1
		if class[0] == '\\' && len(class) > 1 {
			low, high, size = Byte(class[1]), Byte(class[1]), 2
		} else if len(class) > 2 && class[1] == '-' {
			low, high, size = min(low, Byte(class[2])), max(high, Byte(class[2])), 3
		}
		isMatch = isMatch || low <= Byte(character) && Byte(character) <= high
		class = class[size:]
	}
	return class[min(len(class), 1):], isMatch != isNegated
}
