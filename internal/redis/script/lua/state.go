package lua

import (
	"fmt"
	"slices"
)

// Builtin is a function in Go. It returns its one result, or PushedResults. It must not modify or retain arguments.
type Builtin func(s *State, arguments Arguments) Value

// function has either builtin or prototype.
type function struct {
	builtin   Builtin
	prototype *prototype
	upvalues  []*Value
}

// operand names the variable or field from which an operation took a value. It is zero for another expression.
type operand struct{ scope, name string }

// location describes an operation in the source, for error messages.
type location struct {
	line     int
	operands [2]operand
}

// builtinLocation stands for every operation that a Builtin starts.
var builtinLocation = &location{}

// State runs one program at a time. It keeps no value between runs. The zero State is ready for use.
type State struct {
	// Pause, if not nil, is called between the slices of a long run.
	Pause func()
	// Context belongs to the builtins of other packages.
	Context any

	stack         []Value     // Variables, arguments and results.
	callLocations []*location // The active calls, innermost last.
	arena         tableArena
	run
}

// run is the part of a State that each run resets.
type run struct {
	// The budget is the sum of those of the current slice and of the later ones.
	remainingStepCount, laterStepCount int
	line                               int       // Of the last statement that began.
	function                           *function // The innermost Lua function.
	base                               int       // The stack index of its first variable.
	resultBase                         int       // The stack index of the values of a return statement, or of the arguments of a tail call.
	tailCallee                         *function
	goDepth                            int // An upper bound of the nesting of evaluators.
	chargedGoDepth                     int
	raised                             *raisedError // The error that the current panic carries.
	objectIDs                          map[Value]int
	random                             randomSource
}

// Failure is the error that ended a run.
type Failure struct {
	Message      string
	HasErrorCode bool // Message is the field err of a raised table.
	Line         int
}

// InternalErrorPrefix starts the message of a Go panic, which indicates a bug.
const InternalErrorPrefix = "internal error of the interpreter: "

// retainedStackSize is the number of stack slots that a State keeps, and clears after each run.
const retainedStackSize = 48

// RunWithBudget calls body, which may use the methods of s, with stepCount steps. It returns the number used.
func (s *State) RunWithBudget(stepCount int, body func()) (usedStepCount int, failure *Failure) {
	if s.stack == nil {
		s.stack = make([]Value, 0, retainedStackSize)
	}
	retainedStack := s.stack
	s.setBudget(stepCount)
	s.line = 1
	s.random = randomSource{}
	defer func() {
		usedStepCount = max(0, stepCount-max(0, s.remainingStepCount+s.laterStepCount))
		switch cause := recover().(type) {
		case nil:
		case *raisedError:
			failure = s.describeError(cause)
		case limitError:
			failure = &Failure{Message: string(cause), Line: s.line}
		default:
			failure = &Failure{Message: fmt.Sprint(InternalErrorPrefix, cause), Line: s.line}
		}
		s.arena.freeTables()
		clear(retainedStack[:retainedStackSize])
		s.stack, s.callLocations, s.run = retainedStack, s.callLocations[:0], run{}
	}()
	body()
	return 0, nil
}

// Push adds a result of a Builtin.
func (s *State) Push(value Value) { s.stack = append(s.stack, value) }

// PushResults pushes values, and returns PushedResults.
func (s *State) PushResults(values ...Value) Value {
	s.ChargeSteps(len(values))
	if size := len(s.stack) + len(values); size > cap(s.stack) {
		s.ChargeSteps(size)
	}
	s.stack = append(s.stack, values...)
	return PushedResults
}

// resizeStack truncates the stack, or extends it with nil.
func (s *State) resizeStack(size int) {
	if size > len(s.stack) {
		s.stack = append(s.stack, make([]Value, size-len(s.stack))...)
	}
	s.stack = s.stack[:size]
}

// moveValues moves the values from the stack index source onwards down to destination.
func (s *State) moveValues(destination, source int) {
	s.ChargeSteps((len(s.stack) - source) / 2)
	s.stack = append(s.stack[:destination], s.stack[source:]...)
}

// popResult removes the results that start at base, and returns the first.
func (s *State) popResult(base int) Value {
	result := Arguments(s.stack).GetValue(base)
	s.stack = s.stack[:base]
	return result
}

// CallFunction returns the first result of callee.
func (s *State) CallFunction(callee Value, arguments ...Value) Value {
	return s.callWithArguments(builtinLocation, callee, arguments...)
}

func (s *State) callWithArguments(at *location, callee Value, arguments ...Value) Value {
	base := len(s.stack)
	s.PushResults(arguments...)
	s.callValue(at, callee, base)
	return s.popResult(base)
}

// callValue replaces the arguments, which start at the stack index base, with the results of callee.
func (s *State) callValue(at *location, callee Value, base int) {
	f := callee.getFunction()
	if f == nil {
		if f = s.getMetamethod(callee, "__call").getFunction(); f == nil {
			s.raiseOperandError(at, 0, "call", callee)
		}
		s.ChargeSteps(len(s.stack) - base)
		s.stack = slices.Insert(s.stack, base, callee)
	}
	if len(s.callLocations) >= maxCallDepth {
		panic(errCallDepth)
	}
	s.ChargeSteps(callStepCount)
	s.callLocations = append(s.callLocations, at)
	if top := len(s.stack); f.builtin == nil {
		s.callPrototype(f, base)
	} else if result := f.builtin(s, s.stack[base:top:top]); result.kind == kindPushed {
		s.moveValues(base, top)
	} else {
		s.stack = append(s.stack[:base], result)
	}
	s.callLocations = s.callLocations[:len(s.callLocations)-1]
}

// callPrototype runs a Lua function and its tail calls. The frame of a variadic function follows its extra arguments
// and their count.
func (s *State) callPrototype(f *function, base int) {
	caller, callerBase, callerGoDepth := s.function, s.base, s.goDepth
	for {
		p := f.prototype
		s.ChargeSteps(1 + p.slotCount/4)
		if s.goDepth = callerGoDepth + p.goDepth; s.goDepth > s.chargedGoDepth {
			s.ChargeSteps((s.goDepth - s.chargedGoDepth) * goFrameStepCount)
			s.chargedGoDepth = s.goDepth
		}
		s.function, s.base = f, base
		if p.isVariadic {
			s.resizeStack(max(len(s.stack), base+p.parameterCount))
			s.Push(WrapNumber(len(s.stack) - base - p.parameterCount))
			s.base = len(s.stack)
			s.PushResults(s.stack[base : base+p.parameterCount]...)
		}
		s.resizeStack(s.base + p.slotCount)
		flow := s.executeBlock(p.body)
		if flow == flowNext {
			s.resultBase = len(s.stack)
		}
		s.moveValues(base, s.resultBase)
		if flow != flowTailCall {
			break
		}
		f, s.callLocations[len(s.callLocations)-1] = s.tailCallee, builtinLocation
	}
	s.function, s.base, s.goDepth = caller, callerBase, callerGoDepth
}

func (s *State) getExtraArguments() Arguments {
	end := s.base - 1
	return s.stack[end-int(s.stack[end].GetNumber()) : end]
}

// callProtected pushes true and the results of callee, or returns its error.
func (s *State) callProtected(callee Value, arguments []Value) (failure *raisedError) {
	caller, callerBase, goDepth, top, callDepth := s.function, s.base, s.goDepth, len(s.stack), len(s.callLocations)
	defer func() {
		if s.raised == nil {
			return // Any other panic continues to RunWithBudget.
		}
		_ = recover()
		failure, s.raised = s.raised, nil
		s.remainingStepCount -= (s.goDepth - goDepth + len(s.callLocations) - callDepth) * goFrameStepCount / 2 // For unwinding.
		s.function, s.base, s.goDepth = caller, callerBase, goDepth
		s.stack, s.callLocations = s.stack[:top], s.callLocations[:callDepth]
	}()
	s.Push(WrapBoolean(true))
	s.PushResults(arguments...)
	s.callValue(builtinLocation, callee, top+1)
	return nil
}
