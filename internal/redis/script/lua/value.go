// Package lua evaluates Lua 5.1 within a budget of steps. It parses with gopher-lua, and compiles
// the syntax tree to Go closures; journal/lua-interpreter.md explains why it does not use that library's virtual machine.
//
// Every operation whose time or allocation depends on its operands must call a Charge method in proportion, before
// it allocates.
package lua

import (
	"math"
	"unsafe"
)

// Kind is the type of a Value.
type Kind uint8

// The kinds of values. The only userdata is Null.
const (
	KindNil Kind = iota
	KindBoolean
	KindNumber
	KindString
	KindTable
	KindFunction
	KindUserdata
	kindCell   // In the stack slot of a variable that a closure has captured. It points to the Value.
	kindPushed // PushedResults.
)

func (k Kind) String() string {
	return [...]string{"nil", "boolean", "number", "string", "table", "function", "userdata"}[k]
}

// Value is a Lua value. Unlike an interface, it holds a number or a string without an allocation.
type Value struct {
	kind    Kind
	bits    uint64 // A boolean, a number, or the length of a string.
	pointer unsafe.Pointer
}

var (
	// Nil is the zero Value.
	Nil Value
	// Null is cjson.null.
	Null = Value{kind: KindUserdata}
	// PushedResults, as the result of a Builtin, stands for the values that it has pushed.
	PushedResults = Value{kind: kindPushed}
)

// WrapBoolean converts a Go value.
func WrapBoolean(isTrue bool) Value {
	if isTrue {
		return Value{kind: KindBoolean, bits: 1}
	}
	return Value{kind: KindBoolean}
}

// WrapNumber converts a Go value.
func WrapNumber[T float64 | int | int32 | int64 | uint64 | byte](number T) Value {
	return Value{kind: KindNumber, bits: math.Float64bits(float64(number))}
}

// WrapString converts a Go value.
func WrapString(text string) Value {
	return Value{kind: KindString, bits: uint64(len(text)), pointer: unsafe.Pointer(unsafe.StringData(text))}
}

// WrapBytes returns a string that aliases data, which must not change until the run ends.
func WrapBytes(data []byte) Value {
	return WrapString(unsafe.String(unsafe.SliceData(data), len(data)))
}

// WrapTable converts a Go value. A nil table gives Nil.
func WrapTable(table *Table) Value {
	if table == nil {
		return Nil
	}
	return Value{kind: KindTable, pointer: unsafe.Pointer(table)}
}

// WrapBuiltin returns a new function.
func WrapBuiltin(builtin Builtin) Value { return wrapFunction(&function{builtin: builtin}) }

func wrapFunction(f *function) Value { return Value{kind: KindFunction, pointer: unsafe.Pointer(f)} }

// GetKind returns the type of v.
func (v Value) GetKind() Kind { return v.kind }

// IsNil reports whether v is nil.
func (v Value) IsNil() bool { return v.kind == KindNil }

// IsTrue reports whether v is neither nil nor false.
func (v Value) IsTrue() bool { return v.kind > KindBoolean || v.bits != 0 }

// GetNumber returns the value of a number.
func (v Value) GetNumber() float64 { return math.Float64frombits(v.bits) }

// GetString returns the value of a string, or "" for another kind.
func (v Value) GetString() string {
	if v.kind != KindString {
		return ""
	}
	return unsafe.String((*byte)(v.pointer), int(v.bits))
}

// GetTable returns nil unless v is a table.
func (v Value) GetTable() *Table {
	if v.kind != KindTable {
		return nil
	}
	return (*Table)(v.pointer)
}

func (v Value) getFunction() *function {
	if v.kind != KindFunction {
		return nil
	}
	return (*function)(v.pointer)
}

// locateVariable returns the location of the variable whose stack slot is v.
func (v *Value) locateVariable() *Value {
	if v.kind == kindCell {
		return (*Value)(v.pointer)
	}
	return v
}

// captureVariable moves the variable whose stack slot is v to the heap. A declaration overwrites the slot, and so
// creates a new variable.
func (v *Value) captureVariable() *Value {
	if v.kind != kindCell {
		*v = Value{kind: kindCell, pointer: unsafe.Pointer(new(*v))}
	}
	return (*Value)(v.pointer)
}

func isRawEqual(left, right Value) bool {
	switch {
	case left.kind != right.kind:
		return false
	case left.kind == KindNumber:
		return left.GetNumber() == right.GetNumber()
	case left.kind == KindString:
		return left.GetString() == right.GetString()
	}
	return left == right
}
