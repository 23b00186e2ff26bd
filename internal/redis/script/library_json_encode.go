package script

import (
	"fmt"
	"math"

	"github.com/leasekv/leasekv/internal/redis/script/lua"
)

// The defaults of lua-cjson. Package encoding/json cannot replace it: that rejects or alters strings that are not
// UTF-8, and has other escapes and error texts.
const (
	maxJSONDepth = 1000
	// An array is too sparse if its length exceeds both maxSparseLength, and maxSparseRatio times its element count.
	maxSparseLength, maxSparseRatio = 10, 2

	// The characters that have a short escape, and the letters of those escapes.
	escapedCharacters, escapeLetters = "\"\\/\b\f\n\r\t", `"\/bfnrt`
)

func newJSONLibrary() *lua.Table {
	return lua.NewLibrary(map[string]lua.Builtin{
		"decode": decodeJSON,
		"encode": func(s *lua.State, a lua.Arguments) lua.Value {
			s.CheckArgument(len(a) == 1, 0, "expected 1 argument")
			return lua.WrapBytes(appendJSON(s, nil, a[0], 0))
		},
	}, map[string]lua.Value{"null": lua.Null}, nil)
}

// jsonEscapes is empty for a byte that stands for itself.
var jsonEscapes = func() (escapes [256]string) {
	for character := range ' ' {
		escapes[character] = fmt.Sprintf(`\u%04x`, character)
	}
	escapes[0x7f] = `\u007f`
	for index, character := range escapedCharacters {
		escapes[character] = `\` + escapeLetters[index:index+1]
	}
	return escapes
}()

func appendJSON(s *lua.State, buffer []byte, value lua.Value, depth int) []byte {
	s.ChargeSteps(2)
	text := "null"
	switch value.GetKind() {
	case lua.KindString:
		return appendJSONString(s, buffer, value.GetString())
	case lua.KindTable:
		return appendJSONTable(s, buffer, value.GetTable(), depth+1)
	case lua.KindNumber:
		text = formatJSONNumber(s, value)
	case lua.KindBoolean:
		if text = "false"; value.IsTrue() {
			text = "true"
		}
	case lua.KindFunction:
		raiseEncodingError(s, value.GetKind(), "type not supported")
	}
	return s.AppendString(buffer, text)
}

func raiseEncodingError(s *lua.State, kind lua.Kind, reason string) {
	s.RaiseError("Cannot serialise %s: %s", kind, reason)
}

func formatJSONNumber(s *lua.State, number lua.Value) string {
	if !lua.IsFinite(number.GetNumber()) {
		raiseEncodingError(s, lua.KindNumber, "must not be NaN or Inf")
	}
	text, _ := s.ConvertToString(number)
	return text
}

func appendJSONString(s *lua.State, buffer []byte, text string) []byte {
	s.ChargeScan(len(text))
	buffer = append(buffer, '"')
	copiedSize := 0
	for index, character := range []byte(text) {
		if escape := jsonEscapes[character]; escape != "" {
			buffer, copiedSize = s.AppendString(s.AppendString(buffer, text[copiedSize:index]), escape), index+1
		}
	}
	return append(s.AppendString(buffer, text[copiedSize:]), '"')
}

// inspectKeys returns the number of keys. If all are positive integers, it also returns the largest.
func inspectKeys(s *lua.State, table *lua.Table) (count int, largest float64, isArray bool) {
	isArray = true
	table.VisitPairs(s, func(key, _ lua.Value) {
		number := key.GetNumber()
		isArray = isArray && key.GetKind() == lua.KindNumber && number >= 1 && number == math.Floor(number)
		count, largest = count+1, max(largest, number)
	})
	return count, largest, isArray
}

func appendJSONTable(s *lua.State, buffer []byte, table *lua.Table, depth int) []byte {
	s.ChargeNesting(depth)
	if depth > maxJSONDepth {
		s.RaiseError("Cannot serialise, excessive nesting (%d)", depth)
	}
	count, length, isArray := inspectKeys(s, table)
	if count == 0 {
		return append(buffer, "{}"...)
	}
	if isArray {
		if length > float64(max(maxSparseLength, maxSparseRatio*count)) {
			raiseEncodingError(s, lua.KindTable, "excessively sparse array")
		}
		separator := byte('[')
		for index := range int(length) {
			buffer, separator = appendJSON(s, append(buffer, separator), table.GetElement(s, index+1), depth), ','
		}
		return append(buffer, ']')
	}
	separator := byte('{')
	table.VisitPairs(s, func(key, value lua.Value) {
		name := key.GetString()
		if key.GetKind() == lua.KindNumber {
			name = formatJSONNumber(s, key)
		} else if key.GetKind() != lua.KindString {
			raiseEncodingError(s, key.GetKind(), "table key must be a number or string")
		}
		buffer, separator = appendJSONString(s, append(buffer, separator), name), ','
		buffer = appendJSON(s, append(buffer, ':'), value, depth)
	})
	return append(buffer, '}')
}
