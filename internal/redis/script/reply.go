package script

import (
	"bytes"
	"math"
	"strconv"
	"strings"

	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/script/lua"
)

// The kinds of RESP3 that only scripts produce.
const (
	kindBoolean   protocol.Kind = '#'
	kindDouble    protocol.Kind = ','
	kindBigNumber protocol.Kind = '('
	kindSet       protocol.Kind = '~'
)

// MaxReplyDepth bounds the nesting of tables in a script's reply.
const MaxReplyDepth = 32

// lineSanitizer keeps a script's text from ending a line of the protocol.
var lineSanitizer = strings.NewReplacer("\r", " ", "\n", " ")

// wrapInField returns a table such as {ok = value}.
func wrapInField(s *lua.State, name string, value lua.Value) lua.Value {
	table := s.NewTable(0)
	table.SetValue(s, lua.WrapString(name), value)
	return lua.WrapTable(table)
}

// decodeReply converts the first reply of encoded, which is well-formed. Strings alias encoded.
func (e *execution) decodeReply(encoded []byte) (value lua.Value, rest []byte) {
	s := &e.state
	s.ChargeSteps(2)
	lineEnd := bytes.IndexByte(encoded, '\n')
	line, rest := lua.WrapBytes(encoded[1:lineEnd-1]), encoded[lineEnd+1:]
	kind := protocol.Kind(encoded[0])
	switch kind {
	case protocol.KindStatus:
		return wrapInField(s, "ok", line), rest
	case protocol.KindError:
		return wrapInField(s, "err", line), rest
	case protocol.KindNull:
		return lua.Nil, rest
	}
	integer, _ := strconv.Atoi(line.GetString())
	switch {
	case kind == protocol.KindInteger:
		return lua.WrapNumber(integer), rest
	case integer < 0:
		return lua.WrapBoolean(false), rest
	case kind == protocol.KindBulk:
		return lua.WrapBytes(rest[:integer]), rest[integer+len("\r\n"):]
	case kind == protocol.KindArray:
		table := s.NewTable(integer)
		for index := range integer {
			value, rest = e.decodeReply(rest)
			table.SetElement(s, index+1, value)
		}
		return lua.WrapTable(table), rest
	case kind == protocol.KindMap:
		table := s.NewTable(0)
		for range integer {
			var key lua.Value
			key, rest = e.decodeReply(rest)
			value, rest = e.decodeReply(rest)
			table.SetValue(s, key, value)
		}
		return wrapInField(s, "map", lua.WrapTable(table)), rest
	}
	s.RaiseError("a script cannot receive a reply of type %q", byte(kind))
	return lua.Nil, nil
}

// appendReply encodes a script's result.
func (e *execution) appendReply(buffer []byte, value lua.Value, depth int) []byte {
	e.state.ChargeSteps(2)
	switch kind := value.GetKind(); {
	case kind == lua.KindString:
		return e.appendBulk(buffer, protocol.KindBulk, value.GetString())
	case kind == lua.KindNumber:
		return append(strconv.AppendInt(append(buffer, byte(protocol.KindInteger)), lua.TruncateNumber(value.GetNumber()), 10), "\r\n"...)
	case kind == lua.KindTable:
		return e.appendTable(buffer, value.GetTable(), depth+1)
	case kind == lua.KindBoolean && e.usesRESP3 && e.IsRESP3:
		return e.appendLine(buffer, kindBoolean, strconv.FormatBool(value.IsTrue())[:1])
	case kind == lua.KindBoolean && value.IsTrue():
		return append(buffer, ":1\r\n"...)
	case kind == lua.KindBoolean && e.usesRESP3:
		return append(buffer, ":0\r\n"...)
	case e.IsRESP3:
		return append(buffer, "_\r\n"...)
	}
	return append(buffer, "$-1\r\n"...)
}

func (e *execution) appendBulk(buffer []byte, kind protocol.Kind, text string) []byte {
	return append(e.state.AppendString(protocol.AppendHeader(buffer, kind, len(text)), text), "\r\n"...)
}

func (e *execution) appendLine(buffer []byte, kind protocol.Kind, text string) []byte {
	text = text[:min(len(text), maxLineSize)]
	e.state.ChargeScan(len(text))
	if text = lineSanitizer.Replace(text); !e.IsRESP3 && (kind == kindDouble || kind == kindBigNumber) {
		return e.appendBulk(buffer, protocol.KindBulk, text)
	}
	return append(e.state.AppendString(append(buffer, byte(kind)), text), "\r\n"...)
}

func (e *execution) appendTable(buffer []byte, table *lua.Table, depth int) []byte {
	s := &e.state
	if depth > MaxReplyDepth {
		s.RaiseError("reply exceeds the limit of %d nested tables", MaxReplyDepth)
	}
	if reply := e.appendTypedTable(buffer, table, depth); reply != nil {
		return reply
	}
	count := 0
	for !table.GetElement(s, count+1).IsNil() {
		count++
	}
	buffer = protocol.AppendHeader(buffer, protocol.KindArray, count)
	for index := range count {
		buffer = e.appendReply(buffer, table.GetElement(s, index+1), depth)
	}
	return buffer
}

// appendTypedTable encodes a table with a field that selects a reply type. For any other it returns nil.
func (e *execution) appendTypedTable(buffer []byte, table *lua.Table, depth int) []byte {
	s := &e.state
	var field lua.Value
	hasField := func(name string, kind lua.Kind) bool {
		field = table.GetValue(s, lua.WrapString(name))
		return field.GetKind() == kind
	}
	switch {
	case hasField("err", lua.KindString):
		return e.appendLine(buffer, protocol.KindError, field.GetString())
	case hasField("ok", lua.KindString):
		return e.appendLine(buffer, protocol.KindStatus, field.GetString())
	case hasField("double", lua.KindNumber):
		if math.IsNaN(field.GetNumber()) {
			return e.appendLine(buffer, kindDouble, "nan")
		}
		return e.appendLine(buffer, kindDouble, formatDouble(s, field.GetNumber()))
	case hasField("big_number", lua.KindString):
		return e.appendLine(buffer, kindBigNumber, field.GetString())
	case hasField("verbatim_string", lua.KindTable):
		format, text := field.GetTable().GetValue(s, lua.WrapString("format")), field.GetTable().GetValue(s, lua.WrapString("string"))
		if format.GetKind() != lua.KindString || text.GetKind() != lua.KindString {
			return nil
		}
		if !e.IsRESP3 {
			return e.appendReply(buffer, text, depth)
		}
		prefix := []byte("   :")
		copy(prefix[:3], format.GetString())
		return e.appendBulk(buffer, protocol.KindVerbatim, string(s.AppendString(prefix, text.GetString())))
	case hasField("map", lua.KindTable):
		return e.appendPairs(buffer, protocol.KindMap, field.GetTable(), depth)
	case hasField("set", lua.KindTable):
		return e.appendPairs(buffer, kindSet, field.GetTable(), depth)
	}
	return nil
}

// appendPairs encodes a map, or the keys of table as a set.
func (e *execution) appendPairs(buffer []byte, kind protocol.Kind, table *lua.Table, depth int) []byte {
	count, hasValues := 0, kind == protocol.KindMap
	table.VisitPairs(&e.state, func(_, _ lua.Value) { count++ })
	if !e.IsRESP3 {
		if kind = protocol.KindArray; hasValues {
			count *= 2
		}
	}
	buffer = protocol.AppendHeader(buffer, kind, count)
	table.VisitPairs(&e.state, func(key, value lua.Value) {
		if buffer = e.appendReply(buffer, key, depth); hasValues {
			buffer = e.appendReply(buffer, value, depth)
		}
	})
	return buffer
}

// formatDouble returns the shortest text that parses to number, in the notation that Valkey chooses.
func formatDouble(s *lua.State, number float64) string {
	s.ChargeSteps(3)
	if integer := lua.TruncateNumber(number); float64(integer) == number && math.Abs(number) <= 1<<62 {
		return strconv.FormatInt(integer, 10)
	}
	if !lua.IsFinite(number) {
		text, _ := s.ConvertToString(lua.WrapNumber(number))
		return text
	}
	s.ChargeSteps(24)
	mantissa, exponentText, _ := strings.Cut(strconv.FormatFloat(number, 'e', -1, 64), "e")
	exponent, _ := strconv.Atoi(exponentText)
	_, fraction, _ := strings.Cut(mantissa, ".")
	if lastDigitExponent := exponent - len(fraction); lastDigitExponent < 7 && (lastDigitExponent > -7 || max(exponent, -exponent) < 4) {
		return strconv.FormatFloat(number, 'f', -1, 64)
	}
	return mantissa + "e" + exponentText[:1] + strings.TrimLeft(exponentText[1:], "0")
}
