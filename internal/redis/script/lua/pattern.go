package lua

import "strings"

const (
	maxCaptureCount = 32  // As in Lua 5.1.
	maxPatternDepth = 200 // As in Lua 5.2.

	noMatch = -1
	// Values of patternCapture.size.
	unfinishedCapture, positionCapture = -1, -2
)

type patternCapture struct{ start, size int32 }

// matcher matches a Lua pattern by backtracking, and charges for each attempt.
type matcher struct {
	state         *State
	text, pattern string
	isAnchored    bool
	captureCount  int
	captures      [maxCaptureCount]patternCapture
}

func isDigit(character byte) bool { return character >= '0' && character <= '9' }
func isLower(character byte) bool { return character >= 'a' && character <= 'z' }
func isUpper(character byte) bool { return character >= 'A' && character <= 'Z' }

// isInClass reports whether character matches "%" followed by class.
func isInClass(character, class byte) bool {
	const lowerCaseBit = 'a' - 'A'
	isLetter := isLower(character | lowerCaseBit)
	var isMember bool
	switch class | lowerCaseBit {
	case 'a':
		isMember = isLetter
	case 'c':
		isMember = character < ' ' || character == 0x7f
	case 'd':
		isMember = isDigit(character)
	case 'l':
		isMember = isLower(character)
	case 'p':
		isMember = character > ' ' && character < 0x7f && !isLetter && !isDigit(character)
	case 's':
		isMember = character == ' ' || character >= '\t' && character <= '\r'
	case 'u':
		isMember = isUpper(character)
	case 'w':
		isMember = isLetter || isDigit(character)
	case 'x':
		isMember = isDigit(character) || isLetter && character|lowerCaseBit <= 'f'
	case 'z':
		isMember = character == 0
	default:
		return character == class
	}
	return isMember == isLower(class)
}

// isInSet reports whether character matches set, which is the text between the brackets.
func isInSet(character byte, set string) bool {
	set, isComplement := strings.CutPrefix(set, "^")
	for isMember := false; set != ""; {
		switch {
		case set[0] == '%' && len(set) > 1:
			isMember, set = isInClass(character, set[1]), set[2:]
		case len(set) > 2 && set[1] == '-':
			isMember, set = set[0] <= character && character <= set[2], set[3:]
		default:
			isMember, set = character == set[0], set[1:]
		}
		if isMember {
			return !isComplement
		}
	}
	return isComplement
}

// cutItem splits pattern after its first single-character item.
func (m *matcher) cutItem(pattern string) (item, rest string) {
	size := 1
	switch pattern[0] {
	case '%':
		if size++; len(pattern) < size {
			m.state.RaiseError("malformed pattern (ends with '%%')")
		}
	case '[':
		if strings.HasPrefix(pattern, "[^") {
			size++
		}
		for first := size; size >= len(pattern) || size == first || pattern[size] != ']'; size++ {
			m.state.ChargeSteps(size % 2)
			if size >= len(pattern) {
				m.state.RaiseError("malformed pattern (missing ']')")
			}
			if pattern[size] == '%' {
				m.state.ChargeSteps(1)
				size++
			}
		}
		size++
	}
	return pattern[:size], pattern[size:]
}

func (m *matcher) matchesItem(offset int, item string) bool {
	m.state.ChargeScan(len(item))
	if offset >= len(m.text) {
		return false
	}
	switch character := m.text[offset]; item[0] {
	case '.':
		return true
	case '%':
		return isInClass(character, item[1])
	case '[':
		return isInSet(character, item[1:len(item)-1])
	default:
		return character == item[0]
	}
}

// findMatch returns the first match at or after offset. If there is none, end is noMatch.
func (m *matcher) findMatch(offset int) (start, end int) {
	for start = offset; start <= len(m.text); start++ {
		m.captureCount = 0
		if end = m.matchPattern(start, m.pattern, 0); end != noMatch || m.isAnchored {
			return start, end
		}
	}
	return 0, noMatch
}

// matchPattern returns the end of the match of pattern at offset, or noMatch.
func (m *matcher) matchPattern(offset int, pattern string, depth int) int {
	if depth++; depth > maxPatternDepth {
		m.state.RaiseError("pattern too complex: more than %d repetitions and captures", maxPatternDepth)
	}
	for offset != noMatch && pattern != "" {
		m.state.ChargeSteps(1)
		switch {
		case pattern[0] == '(':
			return m.openCapture(offset, pattern[1:], depth)
		case pattern[0] == ')':
			return m.closeCapture(offset, pattern[1:], depth)
		case pattern == "$":
			if offset < len(m.text) {
				return noMatch
			}
			return offset
		case strings.HasPrefix(pattern, "%b"):
			if len(pattern) < 4 {
				m.state.RaiseError("unbalanced pattern")
			}
			offset, pattern = m.matchBalanced(offset, pattern[2], pattern[3]), pattern[4:]
		case strings.HasPrefix(pattern, "%f"):
			offset, pattern = m.matchFrontier(offset, pattern[2:])
		case pattern[0] == '%' && len(pattern) > 1 && isDigit(pattern[1]):
			offset, pattern = m.matchBackReference(offset, int(pattern[1])-'1'), pattern[2:]
		default:
			item, rest := m.cutItem(pattern)
			if rest != "" && (rest[0] == '?' || rest[0] == '*' || rest[0] == '+' || rest[0] == '-') {
				return m.matchRepetition(offset, item, rest[0], rest[1:], depth)
			}
			if !m.matchesItem(offset, item) {
				return noMatch
			}
			offset, pattern = offset+1, rest
		}
	}
	return offset
}

func (m *matcher) matchRepetition(offset int, item string, quantifier byte, rest string, depth int) int {
	if quantifier == '-' {
		for ; ; offset++ {
			if end := m.matchPattern(offset, rest, depth); end != noMatch || !m.matchesItem(offset, item) {
				return end
			}
		}
	}
	count := 0
	for (quantifier != '?' || count == 0) && m.matchesItem(offset+count, item) {
		count++
	}
	for ; count > 0 || count == 0 && quantifier != '+'; count-- {
		if end := m.matchPattern(offset+count, rest, depth); end != noMatch {
			return end
		}
	}
	return noMatch
}

func (m *matcher) openCapture(offset int, pattern string, depth int) int {
	if m.captureCount == maxCaptureCount {
		m.state.RaiseError("too many captures")
	}
	opened := patternCapture{int32(offset), unfinishedCapture}
	pattern, isPosition := strings.CutPrefix(pattern, ")")
	if isPosition {
		opened.size = positionCapture
	}
	m.captures[m.captureCount] = opened
	m.captureCount++
	end := m.matchPattern(offset, pattern, depth)
	if end == noMatch {
		m.captureCount--
	}
	return end
}

func (m *matcher) closeCapture(offset int, pattern string, depth int) int {
	for index := m.captureCount - 1; index >= 0; index-- {
		if closed := &m.captures[index]; closed.size == unfinishedCapture {
			closed.size = int32(offset) - closed.start
			end := m.matchPattern(offset, pattern, depth)
			if end == noMatch {
				closed.size = unfinishedCapture
			}
			return end
		}
	}
	m.state.RaiseError("invalid pattern capture")
	return noMatch
}

func (m *matcher) matchBalanced(offset int, opener, closer byte) int {
	if offset >= len(m.text) || m.text[offset] != opener {
		return noMatch
	}
	for index, openCount := offset+1, 1; index < len(m.text); index++ {
		m.state.ChargeSteps(1)
		switch m.text[index] {
		case closer:
			if openCount--; openCount == 0 {
				return index + 1
			}
		case opener:
			openCount++
		}
	}
	return noMatch
}

func (m *matcher) matchFrontier(offset int, pattern string) (end int, rest string) {
	if !strings.HasPrefix(pattern, "[") {
		m.state.RaiseError("missing '[' after '%%f' in pattern")
	}
	item, rest := m.cutItem(pattern)
	var previous, next byte
	if offset > 0 {
		previous = m.text[offset-1]
	}
	if offset < len(m.text) {
		next = m.text[offset]
	}
	m.state.ChargeScan(2 * len(item))
	if set := item[1 : len(item)-1]; isInSet(previous, set) || !isInSet(next, set) {
		return noMatch, rest
	}
	return offset, rest
}

func (m *matcher) matchBackReference(offset, index int) int {
	if index < 0 || index >= m.captureCount || m.captures[index].size == unfinishedCapture {
		m.state.RaiseError("invalid capture index")
	}
	captured := m.getCapture(index, 0, 0)
	m.state.ChargeBytes(len(captured.GetString()))
	if captured.kind != KindString || !strings.HasPrefix(m.text[offset:], captured.GetString()) {
		return noMatch
	}
	return offset + len(captured.GetString())
}

// getCapture returns a capture of the match from start to end. A pattern without captures has the match as its first.
func (m *matcher) getCapture(index, start, end int) Value {
	if index >= m.captureCount {
		if index > 0 {
			m.state.RaiseError("invalid capture index")
		}
		return WrapString(m.text[start:end])
	}
	captured := m.captures[index]
	switch captured.size {
	case unfinishedCapture:
		m.state.RaiseError("unfinished capture")
	case positionCapture:
		return WrapNumber(captured.start + 1)
	}
	return WrapString(m.text[captured.start : captured.start+captured.size])
}

func (m *matcher) pushCaptures(start, end int) Value {
	for index := range max(m.captureCount, 1) {
		m.state.PushResults(m.getCapture(index, start, end))
	}
	return PushedResults
}
