package lua

import (
	"slices"
	"sort"
)

func newTableLibrary() *Table {
	return NewLibrary(map[string]Builtin{
		"concat":   joinElements,
		"foreach":  visitEachPair,
		"foreachi": visitEachElement,
		"getn":     func(s *State, a Arguments) Value { return WrapNumber(a.requireTable(s, 0).GetLength(s)) },
		"insert":   insertElement,
		"maxn":     findLargestKey,
		"remove":   removeElement,
		"sort":     sortElements,
	}, nil, nil)
}

func joinElements(s *State, a Arguments) Value {
	separator := ""
	if !a.GetValue(1).IsNil() {
		separator = a.RequireString(s, 1)
	}
	table := a.requireTable(s, 0)
	first, last := a.GetOptionalInteger(s, 2, 1), a.GetOptionalInteger(s, 3, table.GetLength(s))
	var joined []byte
	for key := first; key <= last; key++ {
		element := table.GetElement(s, key)
		text, isString := s.ConvertToString(element)
		if !isString {
			s.RaiseError("invalid value (%s) at index %d in table for 'concat'", element.kind, key)
		}
		if joined = s.AppendString(joined, text); key < last {
			joined = s.AppendString(joined, separator)
		}
	}
	return WrapBytes(joined)
}

func visitEachPair(s *State, a Arguments) Value {
	table, visitor := a.requireTable(s, 0), a.requireKind(s, 1, KindFunction)
	for pair := table.getNextPair(s, Nil); !pair.key.IsNil(); pair = table.getNextPair(s, pair.key) {
		if result := s.CallFunction(visitor, pair.key, pair.value); !result.IsNil() {
			return result
		}
	}
	return PushedResults
}

func visitEachElement(s *State, a Arguments) Value {
	table, visitor := a.requireTable(s, 0), a.requireKind(s, 1, KindFunction)
	for index := range table.GetLength(s) {
		if result := s.CallFunction(visitor, WrapNumber(index+1), table.array[index]); !result.IsNil() {
			return result
		}
	}
	return PushedResults
}

func findLargestKey(s *State, a Arguments) Value {
	largest := 0.0
	a.requireTable(s, 0).VisitPairs(s, func(key, _ Value) {
		if key.kind == KindNumber {
			largest = max(largest, key.GetNumber())
		}
	})
	return WrapNumber(largest)
}

// movedElementsPerStep is the number of elements that a step moves within an array.
const movedElementsPerStep = 8

func insertElement(s *State, a Arguments) Value {
	table := a.requireTable(s, 0)
	if len(a) != 2 && len(a) != 3 {
		s.RaiseError("wrong number of arguments to 'insert'")
	}
	length := table.GetLength(s)
	position := length + 1
	if len(a) == 3 {
		position = a.requireInteger(s, 1)
	}
	if first := max(position, 1); first <= length {
		s.ChargeSteps((length - first) / movedElementsPerStep)
		table.SetElement(s, length+1, table.array[length-1])
		copy(table.array[first:length], table.array[first-1:])
	}
	for key := 1; key > position; key-- {
		table.SetElement(s, key, table.GetElement(s, key-1))
	}
	table.SetElement(s, position, a[len(a)-1])
	return PushedResults
}

func removeElement(s *State, a Arguments) Value {
	table := a.requireTable(s, 0)
	length := table.GetLength(s)
	position := a.GetOptionalInteger(s, 1, length)
	if position < 1 || position > length {
		return PushedResults
	}
	table.checkWritable(s, builtinLocation)
	s.ChargeSteps((length - position) / movedElementsPerStep)
	removed := table.array[position-1]
	copy(table.array[position-1:], table.array[position:length])
	table.array[length-1] = Nil
	return removed
}

// sortElements sorts a copy, because the comparator may modify the table.
func sortElements(s *State, a Arguments) Value {
	table, comparator := a.requireTable(s, 0), a.GetValue(1)
	if !comparator.IsNil() {
		a.requireKind(s, 1, KindFunction)
	}
	length := table.GetLength(s)
	s.ChargeSteps(objectStepCount + 2*length)
	elements := slices.Clone(table.array[:length])
	sort.Slice(elements, func(left, right int) bool {
		s.ChargeSteps(2)
		if comparator.IsNil() {
			return s.isLess(builtinLocation, elements[left], elements[right], false)
		}
		return s.CallFunction(comparator, elements[left], elements[right]).IsTrue()
	})
	for index, element := range elements {
		table.SetElement(s, index+1, element)
	}
	return PushedResults
}
