package lua

import (
	"math"
	"strings"
)

// maxMetatableChainLength bounds a chain of __index or __newindex tables, as in Lua.
const maxMetatableChainLength = 100

// stringMetatable is assigned by init, because the functions of the string library refer to it.
var stringMetatable, stringLibrary *Table

func init() {
	stringLibrary = newStringLibrary()
	stringMetatable = NewLibrary(nil, map[string]Value{"__index": WrapTable(stringLibrary)}, nil)
}

func getMetatable(value Value) *Table {
	switch value.kind {
	case KindTable:
		return value.GetTable().metatable
	case KindString:
		return stringMetatable
	}
	return nil
}

func (s *State) getMetamethod(value Value, event string) Value {
	if metatable := getMetatable(value); metatable != nil {
		return metatable.GetValue(s, WrapString(event))
	}
	return Nil
}

func (s *State) getBinaryMetamethod(left, right Value, event string) Value {
	if handler := s.getMetamethod(left, event); !handler.IsNil() {
		return handler
	}
	return s.getMetamethod(right, event)
}

// getCommonMetamethod returns nil unless both values have the same handler.
func (s *State) getCommonMetamethod(left, right Value, event string) Value {
	if handler := s.getMetamethod(left, event); s.isIdentical(handler, s.getMetamethod(right, event)) {
		return handler
	}
	return Nil
}

func (s *State) getField(at *location, object, key Value) Value {
	for chainLength := range maxMetatableChainLength {
		table := object.GetTable()
		if table != nil {
			if value := table.GetValue(s, key); !value.IsNil() || table.metatable == nil {
				return value
			}
		}
		switch handler := s.getMetamethod(object, "__index"); {
		case handler.kind == KindFunction:
			return s.callWithArguments(at, handler, object, key)
		case !handler.IsNil():
			object = handler
		case table != nil:
			return Nil
		default:
			s.raiseOperandError(at, min(chainLength, 1), "index", object)
		}
	}
	s.raiseAtLocation(at, "loop in gettable")
	return Nil
}

func (s *State) setField(at *location, object, key, value Value) {
	for chainLength := range maxMetatableChainLength {
		switch table, handler := object.GetTable(), s.getMetamethod(object, "__newindex"); {
		case table != nil && (handler.IsNil() || !table.GetValue(s, key).IsNil()):
			table.storeValue(s, at, key, value)
			return
		case handler.kind == KindFunction:
			s.callWithArguments(at, handler, object, key, value)
			return
		case handler.IsNil():
			s.raiseOperandError(at, min(chainLength, 1), "index", object)
		default:
			object = handler
		}
	}
	s.raiseAtLocation(at, "loop in settable")
}

type arithmeticOperator struct {
	event          string
	extraStepCount int
	compute        func(left, right float64) float64
}

var (
	negation            = &arithmeticOperator{"__unm", 0, func(x, _ float64) float64 { return -x }}
	arithmeticOperators = map[string]*arithmeticOperator{
		"+": {"__add", 0, func(x, y float64) float64 { return x + y }},
		"-": {"__sub", 0, func(x, y float64) float64 { return x - y }},
		"*": {"__mul", 0, func(x, y float64) float64 { return x * y }},
		"/": {"__div", 0, func(x, y float64) float64 { return x / y }},
		"%": {"__mod", 0, func(x, y float64) float64 { return x - float64(math.Floor(x/y)*y) }}, // The conversion prevents a fused multiply-add.
		"^": {"__pow", mathStepCount, math.Pow},
	}
)

// computeWithCoercion applies operator to operands of which at least one is not a number.
func (s *State) computeWithCoercion(at *location, operator *arithmeticOperator, left, right Value) Value {
	x, isLeftNumber := s.ConvertToNumber(left)
	if y, isRightNumber := s.ConvertToNumber(right); isLeftNumber && isRightNumber {
		return WrapNumber(operator.compute(x, y))
	}
	handler := s.getBinaryMetamethod(left, right, operator.event)
	if handler.IsNil() {
		if isLeftNumber {
			s.raiseOperandError(at, 1, "perform arithmetic on", right)
		}
		s.raiseOperandError(at, 0, "perform arithmetic on", left)
	}
	return s.callWithArguments(at, handler, left, right)
}

func (s *State) chargeComparison(left, right Value) {
	s.ChargeBytes(min(len(left.GetString()), len(right.GetString())))
}

// isIdentical is isRawEqual with its charge.
func (s *State) isIdentical(left, right Value) bool {
	s.chargeComparison(left, right)
	return isRawEqual(left, right)
}

func (s *State) isEqual(at *location, left, right Value) bool {
	if s.isIdentical(left, right) {
		return true
	}
	if left.kind != KindTable || right.kind != KindTable {
		return false
	}
	handler := s.getCommonMetamethod(left, right, "__eq")
	return !handler.IsNil() && s.callWithArguments(at, handler, left, right).IsTrue()
}

// isLess is the operator <, or <= if acceptsEqual.
func (s *State) isLess(at *location, left, right Value, acceptsEqual bool) bool {
	switch {
	case left.kind != right.kind:
		s.raiseAtLocation(at, "attempt to compare %s with %s", left.kind, right.kind)
	case left.kind == KindNumber:
		return left.GetNumber() < right.GetNumber() || acceptsEqual && left.GetNumber() == right.GetNumber()
	case left.kind == KindString:
		s.chargeComparison(left, right)
		order := strings.Compare(left.GetString(), right.GetString())
		return order < 0 || acceptsEqual && order == 0
	case acceptsEqual:
		if handler := s.getCommonMetamethod(left, right, "__le"); !handler.IsNil() {
			return s.callWithArguments(at, handler, left, right).IsTrue()
		}
		left, right = right, left
	}
	handler := s.getCommonMetamethod(left, right, "__lt")
	if handler.IsNil() {
		s.raiseAtLocation(at, "attempt to compare two %s values", left.kind)
	}
	return s.callWithArguments(at, handler, left, right).IsTrue() != acceptsEqual
}

func isConcatenable(value Value) bool { return value.kind == KindString || value.kind == KindNumber }

// concatenateValues pops the operands from the stack index base onwards, and joins them from the right. locations[i]
// describes the operator after operand i.
func (s *State) concatenateValues(locations []*location, base int) Value {
	for len(s.stack) > base+1 {
		end := len(s.stack)
		start := end
		for start > base && isConcatenable(s.stack[start-1]) {
			start--
		}
		var result Value
		if end-start >= 2 {
			result = s.joinStrings(s.stack[start:])
		} else {
			start = end - 2
			at, left, right := locations[start-base], s.stack[start], s.stack[start+1]
			handler := s.getBinaryMetamethod(left, right, "__concat")
			if handler.IsNil() {
				if isConcatenable(left) {
					s.raiseOperandError(at, 1, "concatenate", right)
				}
				s.raiseOperandError(at, 0, "concatenate", left)
			}
			result = s.callWithArguments(at, handler, left, right)
		}
		s.stack = append(s.stack[:start], result)
	}
	return s.popResult(base)
}

// joinStrings concatenates strings and numbers. It overwrites values.
func (s *State) joinStrings(values []Value) Value {
	size := 0
	for index, value := range values {
		text, _ := s.ConvertToString(value)
		values[index] = WrapString(text)
		size += len(text)
	}
	s.ChargeSteps(stringStepCount + size/BytesPerStep)
	joined := make([]byte, 0, size)
	for _, value := range values {
		joined = append(joined, value.GetString()...)
	}
	return WrapBytes(joined)
}
