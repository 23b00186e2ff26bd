package lua

import (
	"slices"
	"strings"
)

func newStringLibrary() *Table {
	return NewLibrary(map[string]Builtin{
		"byte":    getByteCodes,
		"char":    joinByteCodes,
		"find":    func(s *State, a Arguments) Value { return searchString(s, a, true) },
		"format":  formatString,
		"gfind":   iterateMatches,
		"gmatch":  iterateMatches,
		"gsub":    replaceMatches,
		"len":     func(s *State, a Arguments) Value { return WrapNumber(len(a.RequireString(s, 0))) },
		"lower":   func(s *State, a Arguments) Value { return switchCase(s, a, isUpper) },
		"match":   func(s *State, a Arguments) Value { return searchString(s, a, false) },
		"rep":     repeatString,
		"reverse": reverseString,
		"sub":     getSubstring,
		"upper":   func(s *State, a Arguments) Value { return switchCase(s, a, isLower) },
	}, nil, nil)
}

// sliceString returns the bytes between two inclusive one-based positions.
func sliceString(text string, first, last int) string {
	if first, last = max(first, 1), min(last, len(text)); first > last {
		return ""
	}
	return text[first-1 : last]
}

func getSubstring(s *State, a Arguments) Value {
	text := a.RequireString(s, 0)
	a.RequireNumber(s, 1)
	return WrapString(sliceString(text, a.getStringPosition(s, 1, 1, text), a.getStringPosition(s, 2, -1, text)))
}

func getByteCodes(s *State, a Arguments) Value {
	text := a.RequireString(s, 0)
	first := a.getStringPosition(s, 1, 1, text)
	if text = sliceString(text, first, a.getStringPosition(s, 2, first, text)); len(text)+len(a) > maxResultCount {
		s.RaiseError("stack overflow (string slice too long)")
	}
	for _, code := range []byte(text) {
		s.PushResults(WrapNumber(code))
	}
	return PushedResults
}

func joinByteCodes(s *State, a Arguments) Value {
	s.ChargeSteps(stringStepCount)
	codes := make([]byte, len(a))
	for index := range a {
		code := a.requireInteger(s, index)
		s.CheckArgument(code >= 0 && code <= 255, index, "invalid value")
		codes[index] = byte(code)
	}
	return WrapBytes(codes)
}

// copyFirstArgument also pays for one loop over the copy.
func copyFirstArgument(s *State, a Arguments) []byte {
	text := a.RequireString(s, 0)
	s.ChargeScan(len(text))
	return s.AppendString(nil, text)
}

func switchCase(s *State, a Arguments, isAffected func(byte) bool) Value {
	data := copyFirstArgument(s, a)
	for index, character := range data {
		if isAffected(character) {
			data[index] ^= 'a' - 'A'
		}
	}
	return WrapBytes(data)
}

func reverseString(s *State, a Arguments) Value {
	data := copyFirstArgument(s, a)
	slices.Reverse(data)
	return WrapBytes(data)
}

func repeatString(s *State, a Arguments) Value {
	text, count := a.RequireString(s, 0), max(0, a.requireInteger(s, 1))
	s.ChargeSteps(stringStepCount + len(text)*count/BytesPerStep)
	return WrapString(strings.Repeat(text, count))
}

// findSubstring is strings.Index, whose worst case is quadratic, with a charge for each comparison.
func findSubstring(s *State, text, substring string) int {
	const chunkSize = 4096 // Bounds the work before a charge.
	for offset := 0; offset+len(substring) <= len(text); {
		s.ChargeSteps(1 + len(substring)/BytesPerStep)
		if strings.HasPrefix(text[offset:], substring) {
			return offset
		}
		skipped, _, _ := strings.Cut(text[offset+1:min(offset+chunkSize, len(text))], substring[:1])
		s.ChargeBytes(len(skipped))
		offset += 1 + len(skipped)
	}
	return -1
}

// searchString is string.find if returnsPositions, and otherwise string.match.
func searchString(s *State, a Arguments, returnsPositions bool) Value {
	text, pattern := a.RequireString(s, 0), a.RequireString(s, 1)
	offset := min(max(a.getStringPosition(s, 2, 1, text)-1, 0), len(text))
	s.ChargeScan(len(pattern))
	if returnsPositions && (a.GetValue(3).IsTrue() || !strings.ContainsAny(pattern, "^$*+?.([%-")) {
		index := findSubstring(s, text[offset:], pattern)
		if index < 0 {
			return Nil
		}
		return s.PushResults(WrapNumber(offset+index+1), WrapNumber(offset+index+len(pattern)))
	}
	m := matcher{state: s, text: text}
	m.pattern, m.isAnchored = strings.CutPrefix(pattern, "^")
	start, end := m.findMatch(offset)
	if end == noMatch {
		return Nil
	}
	if returnsPositions {
		if s.PushResults(WrapNumber(start+1), WrapNumber(end)); m.captureCount == 0 {
			return PushedResults
		}
	}
	return m.pushCaptures(start, end)
}

func iterateMatches(s *State, a Arguments) Value {
	text, pattern, offset := a.RequireString(s, 0), a.RequireString(s, 1), 0
	s.ChargeSteps(objectStepCount)
	return WrapBuiltin(func(s *State, _ Arguments) Value {
		m := matcher{state: s, text: text, pattern: pattern}
		start, end := m.findMatch(offset)
		if end == noMatch {
			return PushedResults
		}
		offset = max(end, start+1)
		return m.pushCaptures(start, end)
	})
}

func replaceMatches(s *State, a Arguments) Value {
	m := matcher{state: s, text: a.RequireString(s, 0)}
	m.pattern, m.isAnchored = strings.CutPrefix(a.RequireString(s, 1), "^")
	replacement, maxCount := a.GetValue(2), a.GetOptionalInteger(s, 3, len(m.text)+1)
	s.CheckArgument(isConcatenable(replacement) || replacement.kind == KindTable || replacement.kind == KindFunction, 2, "string/function/table expected")
	if m.isAnchored {
		maxCount = min(maxCount, 1)
	}
	var output []byte
	count, copiedSize := 0, 0
	for offset := 0; count < maxCount; count++ {
		start, end := m.findMatch(offset)
		if end == noMatch {
			break
		}
		output = m.appendReplacement(s.AppendString(output, m.text[copiedSize:start]), replacement, start, end)
		copiedSize, offset = end, max(end, start+1)
	}
	return s.PushResults(WrapBytes(s.AppendString(output, m.text[copiedSize:])), WrapNumber(count))
}

func (m *matcher) appendReplacement(output []byte, replacement Value, start, end int) []byte {
	s := m.state
	switch replacement.kind {
	case KindTable:
		replacement = s.getField(builtinLocation, replacement, m.getCapture(0, start, end))
	case KindFunction:
		base := len(s.stack)
		m.pushCaptures(start, end)
		s.callValue(builtinLocation, replacement, base)
		replacement = s.popResult(base)
	default:
		template, _ := s.ConvertToString(replacement)
		return m.expandTemplate(output, template, start, end)
	}
	if !replacement.IsTrue() {
		return s.AppendString(output, m.text[start:end])
	}
	text, isString := s.ConvertToString(replacement)
	if !isString {
		s.RaiseError("invalid replacement value (a %s)", replacement.kind)
	}
	return s.AppendString(output, text)
}

func (m *matcher) expandTemplate(output []byte, template string, start, end int) []byte {
	s := m.state
	s.ChargeScan(len(template))
	for {
		literal, rest, hasEscape := strings.Cut(template, "%")
		output = s.AppendString(output, literal)
		var expansion string
		switch {
		case !hasEscape:
			return output
		case rest == "":
			return append(output, 0) // Lua 5.1 reads the string's terminator.
		case rest[0] == '0':
			expansion = m.text[start:end]
		case isDigit(rest[0]):
			expansion, _ = s.ConvertToString(m.getCapture(int(rest[0]-'1'), start, end))
		default:
			expansion = rest[:1]
		}
		output, template = s.AppendString(output, expansion), rest[1:]
	}
}
