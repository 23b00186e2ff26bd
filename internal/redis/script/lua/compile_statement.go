package lua

import (
	"slices"

	"github.com/yuin/gopher-lua/ast"
)

// controlFlow says where execution continues after a statement.
type controlFlow uint8

const (
	flowNext controlFlow = iota
	flowBreak
	flowReturn   // State.resultBase is set.
	flowTailCall // State.resultBase and State.tailCallee are set.
)

// leaveLoop returns the flow after a loop whose body ended it with f.
func (f controlFlow) leaveLoop() controlFlow {
	if f == flowBreak {
		return flowNext
	}
	return f
}

type executor func(s *State) controlFlow

type statement struct {
	execute         executor
	line, stepCount int
}

type block []statement

func (s *State) executeBlock(statements block) controlFlow {
	for _, statement := range statements {
		s.line = statement.line
		s.ChargeSteps(statement.stepCount)
		if flow := statement.execute(s); flow != flowNext {
			return flow
		}
	}
	return flowNext
}

// initializeLocals pops the values from the stack index base onwards into count new variables.
func (s *State) initializeLocals(firstSlot, count, base int) {
	s.resizeStack(base + count)
	copy(s.stack[s.base+firstSlot:], s.stack[base:])
	s.stack = s.stack[:base]
}

func (c *compiler) compileBlock(nodes []ast.Stmt) block {
	defer c.closeScope(len(c.locals))
	return c.compileStatements(nodes)
}

// compileStatements leaves their variables in scope.
func (c *compiler) compileStatements(nodes []ast.Stmt) block {
	statements, outerStepCount := make(block, len(nodes)), c.stepCount
	for index, node := range nodes {
		c.stepCount = 0
		execute := c.compileStatement(node)
		statements[index] = statement{execute, node.Line(), c.stepCount}
	}
	c.stepCount = outerStepCount
	return statements
}

// compileLoopBody leaves its variables in scope.
func (c *compiler) compileLoopBody(nodes []ast.Stmt) block {
	c.loopDepth++
	body := c.compileStatements(nodes)
	c.loopDepth--
	return body
}

func (c *compiler) compileStatement(node ast.Stmt) executor {
	c.enterNode(node.Line())
	defer c.leaveNode()
	switch node := node.(type) {
	case *ast.LocalAssignStmt:
		return c.compileDeclaration(node)
	case *ast.AssignStmt:
		return c.compileAssignment(node.Lhs, node.Rhs)
	case *ast.FuncDefStmt:
		target := node.Name.Func
		if target == nil {
			key := &ast.StringExpr{Value: node.Name.Method}
			key.SetLine(node.Line())
			target = &ast.AttrGetExpr{Object: node.Name.Receiver, Key: key}
			node.Func.ParList.Names = slices.Insert(node.Func.ParList.Names, 0, "self")
		}
		return c.compileAssignment([]ast.Expr{target}, []ast.Expr{node.Func})
	case *ast.FuncCallStmt:
		evaluate := c.compileExpression(node.Expr)
		return func(s *State) controlFlow {
			evaluate(s)
			return flowNext
		}
	case *ast.DoBlockStmt:
		body := c.compileBlock(node.Stmts)
		return func(s *State) controlFlow { return s.executeBlock(body) }
	case *ast.IfStmt:
		condition, thenBlock, elseBlock := c.compileExpression(node.Condition), c.compileBlock(node.Then), c.compileBlock(node.Else)
		return func(s *State) controlFlow {
			if condition(s).IsTrue() {
				return s.executeBlock(thenBlock)
			}
			return s.executeBlock(elseBlock)
		}
	case *ast.WhileStmt:
		return c.compileWhile(node)
	case *ast.RepeatStmt:
		return c.compileRepeat(node)
	case *ast.NumberForStmt:
		return c.compileNumericFor(node)
	case *ast.GenericForStmt:
		return c.compileGenericFor(node)
	case *ast.ReturnStmt:
		return c.compileReturn(node)
	case *ast.BreakStmt:
		if c.loopDepth == 0 {
			panic(newSyntaxError(node.Line(), "no loop to break"))
		}
		return func(*State) controlFlow { return flowBreak }
	}
	panic(newSyntaxError(node.Line(), "Lua 5.1 has no goto or labels"))
}

func (c *compiler) compileDeclaration(node *ast.LocalAssignStmt) executor {
	// Only the last line distinguishes "local function f", in which f is in scope, from "local f = function".
	if node.LastLine() != 0 {
		slot := c.declareLocals(node.Line(), node.Names...)
		evaluate := c.compileExpression(node.Exprs[0])
		return func(s *State) controlFlow {
			s.stack[s.base+slot] = Nil
			closure := evaluate(s)
			*s.stack[s.base+slot].locateVariable() = closure
			return flowNext
		}
	}
	values, count := c.compileList(node.Exprs), len(node.Names)
	firstSlot := c.declareLocals(node.Line(), node.Names...)
	c.stepCount += count / 2
	return func(s *State) controlFlow {
		s.initializeLocals(firstSlot, count, values.pushValues(s))
		return flowNext
	}
}

// target is the left side of an assignment. For a variable, object and key are nil.
type target struct {
	object, key evaluator
	assign      func(s *State, object, key, value Value)
}

func (t *target) evaluateOperands(s *State) (object, key Value) {
	if t.object == nil {
		return Nil, Nil
	}
	return t.object(s), t.key(s)
}

func (c *compiler) compileTarget(node ast.Expr) target {
	c.stepCount++
	if node, isField := node.(*ast.AttrGetExpr); isField {
		at := c.locateOperation(node.Key.Line(), node.Object)
		return target{c.compileExpression(node.Object), c.compileExpression(node.Key), func(s *State, object, key, value Value) { s.setField(at, object, key, value) }}
	}
	variable := node.(*ast.IdentExpr)
	switch scope, index := c.resolveName(variable); scope {
	case scopeLocal:
		return target{assign: func(s *State, _, _, value Value) { *s.stack[s.base+index].locateVariable() = value }}
	case scopeUpvalue:
		return target{assign: func(s *State, _, _, value Value) { *s.function.upvalues[index] = value }}
	}
	globals, at := c.globals, c.locateOperation(node.Line())
	return target{assign: func(s *State, _, _, _ Value) { globals.checkWritable(s, at) }}
}

func (c *compiler) compileAssignment(targetNodes, valueNodes []ast.Expr) executor {
	if len(targetNodes) == 1 && len(valueNodes) == 1 {
		target, evaluate := c.compileTarget(targetNodes[0]), c.compileExpression(valueNodes[0])
		return func(s *State) controlFlow {
			object, key := target.evaluateOperands(s)
			target.assign(s, object, key, evaluate(s))
			return flowNext
		}
	}
	targets := make([]target, len(targetNodes))
	for index, node := range targetNodes {
		targets[index] = c.compileTarget(node)
	}
	values := c.compileList(valueNodes)
	return func(s *State) controlFlow {
		base := len(s.stack)
		for index := range targets {
			s.PushResults(targets[index].evaluateOperands(s))
		}
		valueBase := values.pushValues(s)
		s.resizeStack(valueBase + len(targets))
		for index, target := range slices.Backward(targets) {
			target.assign(s, s.stack[base+2*index], s.stack[base+2*index+1], s.stack[valueBase+index])
		}
		s.stack = s.stack[:base]
		return flowNext
	}
}

func (c *compiler) compileWhile(node *ast.WhileStmt) executor {
	defer c.closeScope(len(c.locals))
	condition, body := c.compileExpression(node.Condition), c.compileLoopBody(node.Stmts)
	stepCount := c.stepCount
	return func(s *State) controlFlow {
		for condition(s).IsTrue() {
			if flow := s.executeBlock(body); flow != flowNext {
				return flow.leaveLoop()
			}
			s.ChargeSteps(stepCount)
		}
		return flowNext
	}
}

func (c *compiler) compileRepeat(node *ast.RepeatStmt) executor {
	defer c.closeScope(len(c.locals))
	body, condition := c.compileLoopBody(node.Stmts), c.compileExpression(node.Condition)
	stepCount := c.stepCount
	return func(s *State) controlFlow {
		for {
			if flow := s.executeBlock(body); flow != flowNext || condition(s).IsTrue() {
				return flow.leaveLoop()
			}
			s.ChargeSteps(stepCount)
		}
	}
}

func (c *compiler) compileNumericFor(node *ast.NumberForStmt) executor {
	defer c.closeScope(len(c.locals))
	if node.Step == nil {
		node.Step = &ast.NumberExpr{Value: "1"}
	}
	operands, at := c.compileExpressions([]ast.Expr{node.Init, node.Limit, node.Step}), c.locateOperation(node.Line())
	slot, body := c.declareLocals(node.Line(), node.Name), c.compileLoopBody(node.Stmts)
	requireNumber := func(s *State, value Value, role string) float64 {
		number, isNumber := s.ConvertToNumber(value)
		if !isNumber {
			s.raiseAtLocation(at, "'for' %s must be a number", role)
		}
		return number
	}
	return func(s *State) controlFlow {
		startValue, limitValue, incrementValue := operands[0](s), operands[1](s), operands[2](s)
		start, limit, increment := requireNumber(s, startValue, "initial value"), requireNumber(s, limitValue, "limit"), requireNumber(s, incrementValue, "step")
		// Lua subtracts the increment first, which can round.
		for counter := start - increment + increment; increment > 0 && counter <= limit || increment <= 0 && counter >= limit; counter += increment {
			s.ChargeSteps(1)
			s.stack[s.base+slot] = WrapNumber(counter)
			if flow := s.executeBlock(body); flow != flowNext {
				return flow.leaveLoop()
			}
		}
		return flowNext
	}
}

func (c *compiler) compileGenericFor(node *ast.GenericForStmt) executor {
	defer c.closeScope(len(c.locals))
	values, count, at := c.compileList(node.Exprs), len(node.Names), c.locateOperation(node.Line())
	firstSlot, body := c.declareLocals(node.Line(), node.Names...), c.compileLoopBody(node.Stmts)
	return func(s *State) controlFlow {
		base := values.pushValues(s)
		s.resizeStack(base + 3)
		iterator, invariant, control := s.stack[base], s.stack[base+1], s.stack[base+2]
		for {
			s.ChargeSteps(count)
			s.stack = append(s.stack[:base], invariant, control)
			s.callValue(at, iterator, base)
			s.initializeLocals(firstSlot, count, base)
			if control = s.stack[s.base+firstSlot]; control.IsNil() {
				return flowNext
			}
			if flow := s.executeBlock(body); flow != flowNext {
				return flow.leaveLoop()
			}
		}
	}
}

func (c *compiler) compileReturn(node *ast.ReturnStmt) executor {
	if len(node.Exprs) == 1 {
		if call, isCall := node.Exprs[0].(*ast.FuncCallExpr); isCall && !call.AdjustRet {
			return c.compileTailCall(call)
		}
	}
	values := c.compileList(node.Exprs)
	return func(s *State) controlFlow {
		s.resultBase = values.pushValues(s)
		return flowReturn
	}
}

func (c *compiler) compileTailCall(node *ast.FuncCallExpr) executor {
	call := c.compileCall(node)
	return func(s *State) controlFlow {
		base := len(s.stack)
		callee := call.pushArguments(s)
		if f := callee.getFunction(); f != nil && f.builtin == nil {
			s.resultBase, s.tailCallee = base, f
			return flowTailCall
		}
		s.callValue(call.location, callee, base)
		s.resultBase = base
		return flowReturn
	}
}
