package lua

import "fmt"

// ChunkName is the script's name in error messages.
const ChunkName = "user_script"

// raisedError is the argument of a panic that pcall can catch.
type raisedError struct {
	value Value
	line  int
}

// getErrorField returns the field err of an error table, or nil.
func (s *State) getErrorField(value Value) Value {
	if table := value.GetTable(); table != nil {
		if message := table.GetValue(s, WrapString("err")); isConcatenable(message) {
			return message
		}
	}
	return Nil
}

// describeError follows the end of a run, whose budget no longer applies.
func (s *State) describeError(raised *raisedError) *Failure {
	s.remainingStepCount = MaxStepCount
	failure := &Failure{Message: "unknown error", Line: raised.line}
	if message := s.getErrorField(raised.value); !message.IsNil() {
		failure.Message, failure.HasErrorCode = s.formatRawValue(message), true
	} else if raised.value.kind != KindTable {
		failure.Message = s.formatRawValue(raised.value)
	}
	return failure
}

func formatPosition(line int) string {
	if line == 0 {
		return ""
	}
	return fmt.Sprintf("%s:%d: ", ChunkName, line)
}

// getCallLocation returns the location of an active call. Level 1 is the innermost.
func (s *State) getCallLocation(level int) *location {
	if level < 1 || level > len(s.callLocations) {
		return builtinLocation
	}
	return s.callLocations[len(s.callLocations)-level]
}

func (s *State) raiseAtLine(line int, value Value) {
	s.ChargeSteps(errorStepCount + len(value.GetString())/scannedBytesPerStep)
	for level := 1; line == 0 && level <= len(s.callLocations); level++ {
		line = s.getCallLocation(level).line
	}
	if line == 0 {
		line = s.line
	}
	s.raised = &raisedError{value, line}
	panic(s.raised)
}

// RaiseValue raises an error that pcall can catch.
func (s *State) RaiseValue(value Value) { s.raiseAtLine(0, value) }

// RaiseError raises a message, after the position at which the current Builtin was called.
func (s *State) RaiseError(format string, arguments ...any) {
	s.raiseAtLocation(s.getCallLocation(1), format, arguments...)
}

func (s *State) raiseAtLocation(at *location, format string, arguments ...any) {
	s.raiseAtLine(at.line, WrapString(formatPosition(at.line)+fmt.Sprintf(format, arguments...)))
}

func (s *State) raiseOperandError(at *location, operandIndex int, operation string, value Value) {
	if source := at.operands[operandIndex]; source.scope != "" {
		s.raiseAtLocation(at, "attempt to %s %s '%s' (a %s value)", operation, source.scope, source.name, value.kind)
	}
	s.raiseAtLocation(at, "attempt to %s a %s value", operation, value.kind)
}

// CheckArgument raises an error about the current Builtin's argument with the zero-based index, unless isValid.
func (s *State) CheckArgument(isValid bool, index int, problem string) {
	if !isValid {
		s.raiseArgumentError(index, problem)
	}
}

func (s *State) raiseArgumentError(index int, problem string) {
	callee := s.getCallLocation(1).operands[0]
	switch {
	case callee.scope == "":
		callee.name = "?"
	case callee.scope == scopeMethod && index == 0:
		s.RaiseError("calling '%s' on bad self (%s)", callee.name, problem)
	case callee.scope == scopeMethod:
		index--
	}
	s.RaiseError("bad argument #%d to '%s' (%s)", index+1, callee.name, problem)
}
