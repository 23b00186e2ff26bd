package lua

import (
	"github.com/yuin/gopher-lua/ast"
)

// evaluator returns the value of an expression. It may reallocate the stack, but restores its length.
type evaluator func(s *State) Value

// pusher pushes all values of an expression or a list.
type pusher func(s *State)

func compileConstant(value Value) evaluator { return func(*State) Value { return value } }

func (c *compiler) compileExpression(node ast.Expr) evaluator {
	c.enterNode(node.Line())
	defer c.leaveNode()
	if value := c.findLibraryValue(node); !value.IsNil() {
		return compileConstant(value)
	}
	switch node := node.(type) {
	case *ast.NilExpr:
		return compileConstant(Nil)
	case *ast.TrueExpr:
		return compileConstant(WrapBoolean(true))
	case *ast.FalseExpr:
		return compileConstant(WrapBoolean(false))
	case *ast.StringExpr:
		return compileConstant(WrapString(node.Value))
	case *ast.NumberExpr:
		number, isNumber := c.state.ConvertToNumber(WrapString(node.Value))
		if !isNumber {
			panic(newSyntaxError(node.Line(), "malformed number near '%.80s'", node.Value))
		}
		return compileConstant(WrapNumber(number))
	case *ast.Comma3Expr:
		c.checkVariadic(node)
		return func(s *State) Value { return s.getExtraArguments().GetValue(0) }
	case *ast.IdentExpr:
		return c.compileVariable(node)
	case *ast.AttrGetExpr:
		object, key, at := c.compileExpression(node.Object), c.compileExpression(node.Key), c.locateOperation(node.Key.Line(), node.Object)
		return func(s *State) Value { return s.getField(at, object(s), key(s)) }
	case *ast.FuncCallExpr:
		call := c.compileCall(node)
		return func(s *State) Value {
			base := len(s.stack)
			s.callValue(call.location, call.pushArguments(s), base)
			return s.popResult(base)
		}
	case *ast.FunctionExpr:
		return c.compileClosure(node)
	case *ast.TableExpr:
		return c.compileTable(node)
	case *ast.LogicalOpExpr:
		left, right, isOr := c.compileExpression(node.Lhs), c.compileExpression(node.Rhs), node.Operator == "or"
		return func(s *State) Value {
			if value := left(s); value.IsTrue() == isOr {
				return value
			}
			return right(s)
		}
	case *ast.RelationalOpExpr:
		return c.compileComparison(node)
	case *ast.StringConcatOpExpr:
		return c.compileConcatenation(node)
	case *ast.ArithmeticOpExpr:
		return c.compileArithmetic(node)
	case *ast.UnaryMinusOpExpr:
		evaluate, at := c.compileExpression(node.Expr), c.locateOperation(node.Line(), node.Expr)
		return func(s *State) Value {
			value := evaluate(s)
			if value.kind == KindNumber {
				return WrapNumber(-value.GetNumber())
			}
			return s.computeWithCoercion(at, negation, value, value)
		}
	case *ast.UnaryNotOpExpr:
		evaluate := c.compileExpression(node.Expr)
		return func(s *State) Value { return WrapBoolean(!evaluate(s).IsTrue()) }
	case *ast.UnaryLenOpExpr:
		return c.compileLength(node)
	}
	panic(newSyntaxError(node.Line(), "unsupported expression %T", node))
}

// findLibraryValue returns the value of a global such as tonumber, or of a field of one such as math.floor, which
// cannot change. For another expression it returns nil.
func (c *compiler) findLibraryValue(node ast.Expr) Value {
	switch node := node.(type) {
	case *ast.IdentExpr:
		if scope, _ := c.resolveName(node); scope == scopeGlobal {
			return c.globals.GetValue(c.state, WrapString(node.Value))
		}
	case *ast.AttrGetExpr:
		_, isName := node.Object.(*ast.IdentExpr)
		if key, isString := node.Key.(*ast.StringExpr); isName && isString {
			if library := c.findLibraryValue(node.Object).GetTable(); library != nil {
				return library.GetValue(c.state, WrapString(key.Value))
			}
		}
	}
	return Nil
}

func (c *compiler) checkVariadic(node *ast.Comma3Expr) {
	if !c.prototype.isVariadic {
		panic(newSyntaxError(node.Line(), "cannot use '...' outside a vararg function near '...'"))
	}
}

func (c *compiler) compileVariable(node *ast.IdentExpr) evaluator {
	switch scope, index := c.resolveName(node); scope {
	case scopeLocal:
		return func(s *State) Value { return *s.stack[s.base+index].locateVariable() }
	case scopeUpvalue:
		return func(s *State) Value { return *s.function.upvalues[index] }
	}
	globals, name, at := WrapTable(c.globals), WrapString(node.Value), c.locateOperation(node.Line())
	return func(s *State) Value { return s.getField(at, globals, name) }
}

func (c *compiler) compileLength(node *ast.UnaryLenOpExpr) evaluator {
	evaluate, at := c.compileExpression(node.Expr), c.locateOperation(node.Line(), node.Expr)
	return func(s *State) Value {
		value := evaluate(s)
		if table := value.GetTable(); table != nil {
			return WrapNumber(table.GetLength(s))
		}
		if value.kind != KindString {
			s.raiseOperandError(at, 0, "get length of", value)
		}
		return WrapNumber(len(value.GetString()))
	}
}

func (c *compiler) compileArithmetic(node *ast.ArithmeticOpExpr) evaluator {
	left, right := c.compileExpression(node.Lhs), c.compileExpression(node.Rhs)
	operator, at := arithmeticOperators[node.Operator], c.locateOperation(node.Rhs.Line(), node.Lhs, node.Rhs)
	c.stepCount += operator.extraStepCount
	return func(s *State) Value {
		x, y := left(s), right(s)
		if x.kind == KindNumber && y.kind == KindNumber {
			return WrapNumber(operator.compute(x.GetNumber(), y.GetNumber()))
		}
		return s.computeWithCoercion(at, operator, x, y)
	}
}

func (c *compiler) compileComparison(node *ast.RelationalOpExpr) evaluator {
	left, right, at := c.compileExpression(node.Lhs), c.compileExpression(node.Rhs), c.locateOperation(node.Rhs.Line())
	acceptsEqual := node.Operator == "==" || node.Operator == "<=" || node.Operator == ">="
	switch node.Operator {
	case "==", "~=":
		return func(s *State) Value { return WrapBoolean(s.isEqual(at, left(s), right(s)) == acceptsEqual) }
	case "<", "<=":
		return func(s *State) Value { return WrapBoolean(s.isLess(at, left(s), right(s), acceptsEqual)) }
	}
	return func(s *State) Value {
		x, y := left(s), right(s)
		return WrapBoolean(s.isLess(at, y, x, acceptsEqual))
	}
}

func (c *compiler) compileConcatenation(node *ast.StringConcatOpExpr) evaluator {
	nodes := []ast.Expr{node}
	for isChained := true; isChained; node, isChained = node.Rhs.(*ast.StringConcatOpExpr) {
		nodes = append(nodes[:len(nodes)-1], node.Lhs, node.Rhs)
	}
	operands, locations := c.compileExpressions(nodes), make([]*location, len(nodes)-1)
	for index := range locations {
		locations[index] = c.locateOperation(nodes[len(nodes)-1].Line(), nodes[index], nodes[index+1])
	}
	return func(s *State) Value {
		base := len(s.stack)
		for _, evaluate := range operands {
			s.Push(evaluate(s))
		}
		return s.concatenateValues(locations, base)
	}
}

func (c *compiler) compileClosure(node *ast.FunctionExpr) evaluator {
	p := c.compilePrototype(node)
	c.stepCount += objectStepCount + 2*len(p.captures)
	return func(s *State) Value {
		upvalues := make([]*Value, len(p.captures))
		for index, captured := range p.captures {
			if captured.isLocal {
				upvalues[index] = s.stack[s.base+captured.index].captureVariable()
			} else {
				upvalues[index] = s.function.upvalues[captured.index]
			}
		}
		return wrapFunction(&function{prototype: p, upvalues: upvalues})
	}
}

func (c *compiler) compileTable(node *ast.TableExpr) evaluator {
	type field struct {
		key, value evaluator // key is nil for an element of the array.
		arrayIndex int
	}
	var fields []field
	var pushLast pusher
	arraySize, at := 0, c.locateOperation(node.Line())
	for index, source := range node.Fields {
		switch {
		case source.Key != nil:
			fields = append(fields, field{key: c.compileExpression(source.Key), value: c.compileExpression(source.Value)})
		case index == len(node.Fields)-1 && hasMultipleValues(source.Value):
			pushLast = c.compileMultipleValues(source.Value)
		default:
			fields = append(fields, field{value: c.compileExpression(source.Value), arrayIndex: arraySize})
			arraySize++
		}
	}
	return func(s *State) Value {
		table := s.NewTable(arraySize)
		table.entries = make([]entry, 0, len(fields)-arraySize)
		for _, field := range fields {
			if field.key != nil {
				table.storeValue(s, at, field.key(s), field.value(s))
			} else {
				table.array[field.arrayIndex] = field.value(s)
			}
		}
		if base := len(s.stack); pushLast != nil {
			pushLast(s)
			for offset, value := range s.stack[base:] {
				if arraySize+offset == len(table.array) {
					table.extendArray(s, Nil)
				}
				table.array[arraySize+offset] = value
			}
			s.stack = s.stack[:base]
		}
		return WrapTable(table)
	}
}

type compiledCall struct {
	location       *location
	callee         evaluator // The receiver of a method.
	methodLocation *location // Nil unless it calls a method.
	arguments      expressionList
}

func (c *compiler) compileCall(node *ast.FuncCallExpr) *compiledCall {
	c.enterNode(node.Line())
	defer c.leaveNode()
	if node.Func != nil {
		return &compiledCall{location: c.locateOperation(node.Line(), node.Func), callee: c.compileExpression(node.Func), arguments: c.compileList(node.Args)}
	}
	return &compiledCall{
		location:       &location{line: node.Line(), operands: [2]operand{{scopeMethod, node.Method}}},
		callee:         c.compileExpression(node.Receiver),
		methodLocation: c.locateOperation(node.Line(), node.Receiver),
		arguments:      c.compileList(node.Args),
	}
}

// pushArguments returns the value to call.
func (call *compiledCall) pushArguments(s *State) Value {
	callee := call.callee(s)
	if call.methodLocation != nil {
		s.Push(callee)
		callee = s.getField(call.methodLocation, callee, WrapString(call.location.operands[0].name))
	}
	call.arguments.pushValues(s)
	return callee
}

func hasMultipleValues(node ast.Expr) bool {
	switch node := node.(type) {
	case *ast.FuncCallExpr:
		return !node.AdjustRet
	case *ast.Comma3Expr:
		return !node.AdjustRet
	}
	return false
}

func (c *compiler) compileMultipleValues(node ast.Expr) pusher {
	if node, isEllipsis := node.(*ast.Comma3Expr); isEllipsis {
		c.checkVariadic(node)
		return func(s *State) { s.PushResults(s.getExtraArguments()...) }
	}
	call := c.compileCall(node.(*ast.FuncCallExpr))
	return func(s *State) {
		base := len(s.stack)
		s.callValue(call.location, call.pushArguments(s), base)
	}
}

type expressionList struct {
	singleValues []evaluator
	pushLast     pusher // Nil unless the last expression has multiple values.
}

func (c *compiler) compileExpressions(nodes []ast.Expr) []evaluator {
	evaluators := make([]evaluator, len(nodes))
	for index, node := range nodes {
		evaluators[index] = c.compileExpression(node)
	}
	return evaluators
}

func (c *compiler) compileList(nodes []ast.Expr) expressionList {
	if last := len(nodes) - 1; last >= 0 && hasMultipleValues(nodes[last]) {
		return expressionList{c.compileExpressions(nodes[:last]), c.compileMultipleValues(nodes[last])}
	}
	return expressionList{singleValues: c.compileExpressions(nodes)}
}

// pushValues returns the stack index of the first value.
func (list *expressionList) pushValues(s *State) int {
	base := len(s.stack)
	for _, evaluate := range list.singleValues {
		s.Push(evaluate(s))
	}
	if list.pushLast != nil {
		list.pushLast(s)
	}
	return base
}
