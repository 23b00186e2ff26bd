package lua

import (
	"errors"
	"maps"
	"strconv"
	"strings"
)

// NewGlobals returns a read-only table with the standard libraries and extensions, whose tables must be read-only.
// getMissing is its __index metamethod.
func NewGlobals(extensions map[string]Value, getMissing Builtin) *Table {
	next, nextElement := WrapBuiltin(runNext), WrapBuiltin(getNextElement)
	constants := map[string]Value{
		"_VERSION": WrapString("Lua 5.1"),
		"math":     WrapTable(newMathLibrary()),
		"next":     next,
		"string":   WrapTable(stringLibrary),
		"table":    WrapTable(newTableLibrary()),
	}
	maps.Copy(constants, extensions)
	globals := NewLibrary(map[string]Builtin{
		"assert":       runAssert,
		"error":        runError,
		"getmetatable": runGetMetatable,
		"ipairs": func(s *State, a Arguments) Value {
			return s.PushResults(nextElement, a.requireKind(s, 0, KindTable), WrapNumber(0))
		},
		"pairs": func(s *State, a Arguments) Value { return s.PushResults(next, a.requireKind(s, 0, KindTable), Nil) },
		"pcall": runPcall,
		"rawequal": func(s *State, a Arguments) Value {
			return WrapBoolean(s.isIdentical(a.requireValue(s, 0), a.requireValue(s, 1)))
		},
		"rawget": func(s *State, a Arguments) Value { return a.requireTable(s, 0).GetValue(s, a.requireValue(s, 1)) },
		"rawset": func(s *State, a Arguments) Value {
			a.requireTable(s, 0).SetValue(s, a.requireValue(s, 1), a.requireValue(s, 2))
			return a[0]
		},
		"select":       runSelect,
		"setmetatable": runSetMetatable,
		"tonumber":     runToNumber,
		"tostring":     runToString,
		"type":         func(s *State, a Arguments) Value { return WrapString(a.requireValue(s, 0).kind.String()) },
		"unpack":       runUnpack,
		"xpcall":       runXpcall,
	}, constants, NewLibrary(map[string]Builtin{"__index": getMissing}, nil, nil))
	globals.addEntry(WrapString("_G"), WrapTable(globals))
	return globals
}

func runAssert(s *State, a Arguments) Value {
	if !a.requireValue(s, 0).IsTrue() {
		if a.GetValue(1).IsNil() {
			s.RaiseError("assertion failed!")
		}
		s.RaiseError("%s", a.RequireString(s, 1))
	}
	return s.PushResults(a...)
}

func runError(s *State, a Arguments) Value {
	value, level := a.GetValue(0), a.GetOptionalInteger(s, 1, 1)
	if text, isString := s.ConvertToString(value); isString && level > 0 {
		s.ChargeBytes(len(text))
		value = WrapString(formatPosition(s.getCallLocation(level).line) + text)
	}
	s.RaiseValue(value)
	return Nil
}

// runPcall replaces an error table with its field err, as Valkey does.
func runPcall(s *State, a Arguments) Value {
	callee := a.requireValue(s, 0)
	failure := s.callProtected(callee, a[1:])
	if failure == nil {
		return PushedResults
	}
	if message := s.getErrorField(failure.value); !message.IsNil() {
		failure.value = message
	}
	return s.PushResults(WrapBoolean(false), failure.value)
}

func runXpcall(s *State, a Arguments) Value {
	handler, top := a.requireValue(s, 1), len(s.stack)
	failure := s.callProtected(a[0], nil)
	if failure == nil {
		return PushedResults
	}
	if handler.kind != KindFunction || s.callProtected(handler, []Value{failure.value}) != nil {
		return s.PushResults(WrapBoolean(false), WrapString("error in error handling"))
	}
	s.resizeStack(top + 2)
	s.stack[top] = WrapBoolean(false)
	return PushedResults
}

func runGetMetatable(s *State, a Arguments) Value {
	if substitute := s.getMetamethod(a.requireValue(s, 0), "__metatable"); !substitute.IsNil() {
		return substitute
	}
	return WrapTable(getMetatable(a[0]))
}

func runSetMetatable(s *State, a Arguments) Value {
	table := a.requireTable(s, 0)
	s.CheckArgument(len(a) > 1 && (a[1].IsNil() || a[1].kind == KindTable), 1, "nil or table expected")
	if !s.getMetamethod(a[0], "__metatable").IsNil() {
		s.RaiseError("cannot change a protected metatable")
	}
	table.checkWritable(s, builtinLocation)
	table.metatable = a[1].GetTable()
	return a[0]
}

func runNext(s *State, a Arguments) Value {
	pair := a.requireTable(s, 0).getNextPair(s, a.GetValue(1))
	if pair.key.IsNil() {
		return Nil
	}
	return s.PushResults(pair.key, pair.value)
}

// getNextElement is the iterator of ipairs.
func getNextElement(s *State, a Arguments) Value {
	key := WrapNumber(a.requireInteger(s, 1) + 1)
	if value := a.requireTable(s, 0).GetValue(s, key); !value.IsNil() {
		s.PushResults(key, value)
	}
	return PushedResults
}

func runSelect(s *State, a Arguments) Value {
	if strings.HasPrefix(a.GetValue(0).GetString(), "#") {
		return WrapNumber(len(a) - 1)
	}
	index := a.requireInteger(s, 0)
	if index < 0 {
		index += len(a)
	}
	s.CheckArgument(index >= 1, 0, "index out of range")
	return s.PushResults(a[min(index, len(a)):]...)
}

func runToNumber(s *State, a Arguments) Value {
	base := a.GetOptionalInteger(s, 1, 10)
	if base == 10 {
		if number, isNumber := s.ConvertToNumber(a.requireValue(s, 0)); isNumber {
			return WrapNumber(number)
		}
		return Nil
	}
	// This is C's strtoul.
	text := a.RequireString(s, 0)
	s.CheckArgument(base >= 2 && base <= 36, 1, "base out of range")
	s.ChargeSteps(objectStepCount + len(text))
	digits, isNegative := strings.CutPrefix(strings.Trim(text, whitespace), "-")
	if !isNegative {
		digits = strings.TrimPrefix(digits, "+")
	}
	if base == 16 {
		digits = strings.TrimPrefix(strings.ToLower(digits), "0x")
	}
	integer, err := strconv.ParseUint(digits, base, 64)
	if errors.Is(err, strconv.ErrSyntax) {
		return Nil
	}
	if isNegative && err == nil {
		integer = -integer
	}
	return WrapNumber(integer)
}

func runToString(s *State, a Arguments) Value {
	value := a.requireValue(s, 0)
	if text, isString := s.ConvertToString(value); isString {
		return WrapString(text)
	}
	if handler := s.getMetamethod(value, "__tostring"); !handler.IsNil() {
		return s.CallFunction(handler, value)
	}
	s.ChargeSteps(formatStepCount + entryStepCount)
	return WrapString(s.formatRawValue(value))
}

func runUnpack(s *State, a Arguments) Value {
	table := a.requireTable(s, 0)
	first, last := a.GetOptionalInteger(s, 1, 1), a.GetOptionalInteger(s, 2, table.GetLength(s))
	if last-first+1+len(a) > maxResultCount {
		s.RaiseError("too many results to unpack")
	}
	for key := first; key <= last; key++ {
		s.PushResults(table.GetElement(s, key))
	}
	return PushedResults
}
