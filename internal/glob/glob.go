// Package glob matches keys against the patterns of Redis.
package glob

import "slices"

// Match implements Redis patterns, which match bytes and, unlike path.Match, give '/' no meaning.
// It backtracks only to the last '*'.
func Match(pattern, text []byte) bool {
	var retryPattern, retryText []byte
	hasStar := false
	for len(text) > 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			retryPattern, retryText, hasStar = pattern, text, true
		} else if rest, isMatch := matchElement(pattern, text[0]); isMatch {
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
func matchElement(pattern []byte, character byte) (rest []byte, isMatch bool) {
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
		low, high, size := class[0], class[0], 1
		if class[0] == '\\' && len(class) > 1 {
			low, high, size = class[1], class[1], 2
		} else if len(class) > 2 && class[1] == '-' {
			low, high, size = min(class[0], class[2]), max(class[0], class[2]), 3
		}
		isMatch = isMatch || low <= character && character <= high
		class = class[size:]
	}
	return class[min(len(class), 1):], isMatch != isNegated
}
