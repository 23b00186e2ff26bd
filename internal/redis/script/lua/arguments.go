package lua

// Arguments are those of a Builtin. Indexes start at zero. The Require methods convert an argument as Lua does, or
// raise an error.
type Arguments []Value

// GetValue returns nil for a missing argument.
func (a Arguments) GetValue(index int) Value {
	if index >= len(a) {
		return Nil
	}
	return a[index]
}

func (a Arguments) raiseKindError(s *State, index int, expected Kind) {
	actual := "no value"
	if index < len(a) {
		actual = a[index].kind.String()
	}
	s.raiseArgumentError(index, expected.String()+" expected, got "+actual)
}

func (a Arguments) requireValue(s *State, index int) Value {
	s.CheckArgument(index < len(a), index, "value expected")
	return a[index]
}

func (a Arguments) requireKind(s *State, index int, expected Kind) Value {
	if a.GetValue(index).kind != expected {
		a.raiseKindError(s, index, expected)
	}
	return a[index]
}

func (a Arguments) requireTable(s *State, index int) *Table {
	return a.requireKind(s, index, KindTable).GetTable()
}

// RequireNumber accepts a number or a numeric string.
func (a Arguments) RequireNumber(s *State, index int) float64 {
	number, isNumber := s.ConvertToNumber(a.GetValue(index))
	if !isNumber {
		a.raiseKindError(s, index, KindNumber)
	}
	return number
}

// RequireString accepts a string or a number.
func (a Arguments) RequireString(s *State, index int) string {
	text, isString := s.ConvertToString(a.GetValue(index))
	if !isString {
		a.raiseKindError(s, index, KindString)
	}
	return text
}

// requireInteger truncates a number to C's int.
func (a Arguments) requireInteger(s *State, index int) int {
	return int(int32(TruncateNumber(a.RequireNumber(s, index))))
}

// GetOptionalInteger truncates a number to C's int. It returns defaultValue for nil or a missing argument.
func (a Arguments) GetOptionalInteger(s *State, index, defaultValue int) int {
	if a.GetValue(index).IsNil() {
		return defaultValue
	}
	return a.requireInteger(s, index)
}

// getStringPosition returns a one-based position in text, at least 0. A negative argument counts from the end.
func (a Arguments) getStringPosition(s *State, index, defaultValue int, text string) int {
	position := defaultValue
	if !a.GetValue(index).IsNil() {
		position = int(TruncateNumber(a.RequireNumber(s, index)))
	}
	if position < 0 {
		position += len(text) + 1
	}
	return max(position, 0)
}
