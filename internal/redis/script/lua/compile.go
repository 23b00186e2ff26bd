package lua

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/yuin/gopher-lua/ast"
	"github.com/yuin/gopher-lua/parse"
)

const (
	maxTokenCount  = 10_000 // Bounds the time of a compilation.
	tokenStepCount = 40
	maxSyntaxDepth = 400
	// CompileSliceSize is the number of tokens or syntax nodes after which Compile sleeps, because the kernel lets a busy
	// thread delay others for milliseconds. A source of fewer bytes is compiled without a sleep.
	CompileSliceSize = 512
	// As in Lua 5.1.
	maxLocalCount, maxUpvalueCount = 200, 60
)

// prototype is a compiled function. It is immutable.
type prototype struct {
	parameterCount int
	isVariadic     bool
	slotCount      int
	goDepth        int // The deepest nesting of its evaluators.
	captures       []capture
	body           block
}

// capture locates an upvalue in the enclosing function.
type capture struct {
	name    string
	isLocal bool
	index   int // Of a stack slot if isLocal, and otherwise of an upvalue.
}

// compiler compiles one function.
type compiler struct {
	*compilation
	parent    *compiler
	prototype *prototype
	locals    []string         // The variables in scope, by slot.
	slots     map[string][]int // The slots of each name in locals, in order.
	loopDepth int
	baseDepth int // The syntax depth of the function.
	stepCount int // The cost of the current statement, without its nested blocks.
}

type compilation struct {
	globals   *Table
	state     *State // Has the budget for lookups in globals, and for number literals.
	depth     int
	nodeCount int
}

type syntaxError struct{ error }

func newSyntaxError(line int, format string, arguments ...any) syntaxError {
	return syntaxError{errors.New(formatPosition(line) + fmt.Sprintf(format, arguments...))}
}

// Compile returns the main function of source, which any number of States can call, and the cost of compiling it.
// globals is a result of NewGlobals.
func Compile(source []byte, globals *Table) (main Value, stepCount int, err error) {
	tokenCount := countTokens(source)
	if tokenCount > maxTokenCount {
		return Nil, 0, fmt.Errorf("script exceeds the limit of %d tokens", maxTokenCount)
	}
	statements, err := parse.Parse(&slicedReader{source, 1 + len(source)/(1+tokenCount/CompileSliceSize), false}, ChunkName)
	if parseError, isParseError := errors.AsType[*parse.Error](err); isParseError {
		line, token := parseError.Pos.Line, parseError.Token
		if line == parse.EOF {
			line, token = 1+bytes.Count(source, []byte("\n")), "<eof>"
		}
		err = newSyntaxError(line, "%s near '%.80s'", parseError.Message, token)
	}
	if err != nil {
		return Nil, 0, err
	}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case syntaxError:
			err = cause
		case limitError:
			err = errors.New(string(cause))
		default:
			err = errors.New(fmt.Sprint(InternalErrorPrefix, cause))
		}
	}()
	state := &State{run: run{remainingStepCount: MaxStepCount}}
	root := &compiler{compilation: &compilation{globals: globals, state: state}, prototype: &prototype{}}
	compiled := root.compilePrototype(&ast.FunctionExpr{ParList: &ast.ParList{HasVargs: true}, Stmts: statements})
	stepCount = tokenCount*tokenStepCount + len(source)/2 + MaxStepCount - state.remainingStepCount
	return wrapFunction(&function{prototype: compiled}), stepCount, nil
}

// countTokens stops after maxTokenCount, or at an error, which the parser reports.
func countTokens(source []byte) (count int) {
	scanner, lexer := parse.NewScanner(bytes.NewReader(source), ChunkName), &parse.Lexer{}
	for ; count <= maxTokenCount; count++ {
		if token, err := scanner.Scan(lexer); err != nil || token.Type == parse.EOF {
			break
		}
		sleepAfterSlice(count + 1)
	}
	return count
}

// SleepBetweenSlices leaves the CPU to other threads during a long compilation or run.
func SleepBetweenSlices() { time.Sleep(200 * time.Microsecond) }

func sleepAfterSlice(count int) {
	if count%CompileSliceSize == 0 {
		SleepBetweenSlices()
	}
}

// slicedReader interrupts the parser, which has no hook of its own.
type slicedReader struct {
	rest      []byte
	sliceSize int
	isStarted bool
}

func (r *slicedReader) Read(buffer []byte) (int, error) {
	if len(r.rest) == 0 {
		return 0, io.EOF
	}
	if r.isStarted {
		SleepBetweenSlices()
	}
	size := copy(buffer, r.rest[:min(len(r.rest), r.sliceSize)])
	r.rest, r.isStarted = r.rest[size:], true
	return size, nil
}

func (c *compiler) compilePrototype(node *ast.FunctionExpr) *prototype {
	p := &prototype{parameterCount: len(node.ParList.Names), isVariadic: node.ParList.HasVargs}
	inner := &compiler{compilation: c.compilation, parent: c, prototype: p, baseDepth: c.depth, slots: map[string][]int{}}
	inner.declareLocals(node.Line(), node.ParList.Names...)
	p.body = inner.compileBlock(node.Stmts)
	return p
}

// enterNode counts a node of the syntax tree. leaveNode must follow.
func (c *compiler) enterNode(line int) {
	c.stepCount++
	c.nodeCount++
	sleepAfterSlice(c.nodeCount)
	if c.depth++; c.depth > maxSyntaxDepth {
		panic(newSyntaxError(line, "chunk has more than %d syntax levels", maxSyntaxDepth))
	}
	c.prototype.goDepth = max(c.prototype.goDepth, c.depth-c.baseDepth)
}

func (c *compiler) leaveNode() { c.depth-- }

// declareLocals returns the slot of the first name.
func (c *compiler) declareLocals(line int, names ...string) int {
	for index, name := range names {
		c.slots[name] = append(c.slots[name], len(c.locals)+index)
	}
	if c.locals = append(c.locals, names...); len(c.locals) > maxLocalCount {
		panic(newSyntaxError(line, "function has more than %d local variables", maxLocalCount))
	}
	c.prototype.slotCount = max(c.prototype.slotCount, len(c.locals))
	return len(c.locals) - len(names)
}

// closeScope ends the scope of the variables from firstSlot onwards.
func (c *compiler) closeScope(firstSlot int) {
	for _, name := range c.locals[firstSlot:] {
		c.slots[name] = c.slots[name][:len(c.slots[name])-1]
	}
	c.locals = c.locals[:firstSlot]
}

// The scopes of operands, as error messages name them.
const (
	scopeLocal   = "local"
	scopeUpvalue = "upvalue"
	scopeGlobal  = "global"
	scopeField   = "field"
	scopeMethod  = "method"
)

// resolveName returns the scope of a variable, and the index of its slot or upvalue.
func (c *compiler) resolveName(node *ast.IdentExpr) (scope string, index int) {
	if slots := c.slots[node.Value]; len(slots) > 0 {
		return scopeLocal, slots[len(slots)-1]
	}
	p := c.prototype
	c.state.ChargeSteps(1 + len(p.captures)/4 + len(node.Value)/BytesPerStep)
	if index = slices.IndexFunc(p.captures, func(captured capture) bool { return captured.name == node.Value }); index >= 0 {
		return scopeUpvalue, index
	}
	if c.parent == nil {
		return scopeGlobal, 0
	}
	if scope, index = c.parent.resolveName(node); scope == scopeGlobal {
		return scopeGlobal, 0
	}
	if p.captures = append(p.captures, capture{node.Value, scope == scopeLocal, index}); len(p.captures) > maxUpvalueCount {
		panic(newSyntaxError(node.Line(), "function has more than %d upvalues", maxUpvalueCount))
	}
	return scopeUpvalue, len(p.captures) - 1
}

// locateOperation describes an operation on one or two operands.
func (c *compiler) locateOperation(line int, operands ...ast.Expr) *location {
	at := &location{line: line}
	for index, node := range operands {
		switch node := node.(type) {
		case *ast.IdentExpr:
			scope, _ := c.resolveName(node)
			at.operands[index] = operand{scope, node.Value}
		case *ast.AttrGetExpr:
			at.operands[index] = operand{scopeField, "?"}
			if key, isString := node.Key.(*ast.StringExpr); isString {
				at.operands[index].name = key.Value
			}
		}
	}
	return at
}
