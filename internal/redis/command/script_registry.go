package command

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/redis/script"
)

const (
	// ErrCompilationTimeout refuses a command whose script has not had its turn to be compiled by the command's deadline.
	ErrCompilationTimeout Error = "TRYAGAIN timeout while the script was waiting for its compilation"
	// errLoadTimeout is that of SCRIPT LOAD. After TRYAGAIN, a library could resend a pipeline whose writes have been applied.
	errLoadTimeout Error = "ERR timeout while the script was waiting for its compilation; load it again"
)

// ScriptRegistry has the scripts that the clients of one server have sent. It is safe for concurrent use.
type ScriptRegistry struct {
	Cache script.Cache
	// Small scripts have their own queue, so that they do not wait for the sleeps of a large one.
	quickCompilations, slowCompilations compilationQueue
}

var evalName, readOnlyEvalName = []byte("eval"), []byte("eval_ro")

// FindScriptCommand returns the script command that a resolved command is or nests, or nil.
func (s *Spec) FindScriptCommand(arguments [][]byte) (*Spec, [][]byte) {
	if nested := s.GetNestedCommand(arguments); nested != nil {
		s, arguments = FindSpec(nested[0]), nested
	}
	if s.Flags&FlagScript == 0 {
		return nil, nil
	}
	return s, arguments
}

// ResolveScript changes the script command in the resolved arguments to one with the source, and returns their new Spec.
// It returns spec and a nil script for any other command, and with an error. Before it compiles it calls prepareToBlock,
// which returns the deadline of the wait for other compilations.
func (r *ScriptRegistry) ResolveScript(spec *Spec, arguments [][]byte, prepareToBlock func() time.Time) (_ *Spec, compiled *script.Script, err error) {
	scriptSpec, scriptArguments := spec.FindScriptCommand(arguments)
	switch {
	case scriptSpec == nil:
		return spec, nil, nil
	case scriptSpec.Flags&flagScriptSHA == 0:
		compiled, err = r.loadScript(scriptArguments[scriptSourceIndex], prepareToBlock)
	default:
		compiled, err = r.findScript(scriptArguments[scriptSourceIndex])
	}
	if err != nil {
		return spec, nil, err
	}
	if scriptArguments[0], scriptArguments[scriptSourceIndex] = evalName, compiled.Source; spec.Flags&FlagNested != 0 {
		return spec, compiled, nil
	}
	if spec.Flags&flagReadOnlyScript != 0 || compiled.IsReadOnly {
		arguments[0] = readOnlyEvalName
	}
	spec, err = resolveScriptSpec(FindSpec(arguments[0]), arguments)
	return spec, compiled, err
}

func (r *ScriptRegistry) findScript(shaText []byte) (*script.Script, error) {
	if sha, isValid := script.ParseSHA(shaText); isValid {
		if compiled := r.Cache.GetScript(sha); compiled != nil {
			return compiled, nil
		}
	}
	return nil, errNoScript
}

func (r *ScriptRegistry) loadScript(source []byte, prepareToBlock func() time.Time) (*script.Script, error) {
	if len(source) <= script.MaxSourceSize {
		if compiled := r.Cache.GetScript(script.ComputeSHA(source)); compiled != nil {
			return compiled, nil
		}
	}
	queue := &r.quickCompilations
	if len(source) > script.MaxQuickSourceSize {
		queue = &r.slowCompilations
	}
	if !queue.acquireTurn(len(source), prepareToBlock()) {
		return nil, ErrCompilationTimeout
	}
	defer queue.releaseTurn()
	return r.Cache.LoadScript(source)
}

// ExecuteSubcommand appends the reply of SCRIPT. It may wait for other compilations until deadline.
func (r *ScriptRegistry) ExecuteSubcommand(reply []byte, arguments [][]byte, deadline time.Time) ([]byte, error) {
	switch name, operands := NormalizeOption(arguments[1]), arguments[2:]; {
	case name == "LOAD" && len(operands) == 1:
		compiled, err := r.loadScript(operands[0], func() time.Time { return deadline })
		if errors.Is(err, ErrCompilationTimeout) {
			return reply, errLoadTimeout
		} else if err != nil {
			return reply, err
		}
		return AppendBulk(reply, compiled.SHA.String()), nil
	case name == "EXISTS" && len(operands) > 0:
		reply = AppendArrayHeader(reply, len(operands))
		for _, shaText := range operands {
			_, err := r.findScript(shaText)
			reply = appendBoolean(reply, err == nil)
		}
		return reply, nil
	case name == "LOAD" || name == "EXISTS":
		return reply, NewArityError("script|" + strings.ToLower(name))
	case name != "FLUSH":
		return reply, fmt.Errorf("ERR unknown subcommand '%.128s' of SCRIPT", arguments[1])
	case len(operands) > 1 || len(operands) == 1 && NormalizeOption(operands[0]) != "SYNC" && NormalizeOption(operands[0]) != "ASYNC":
		return reply, Error("ERR SCRIPT FLUSH only support SYNC|ASYNC option")
	default:
		r.Cache.FlushScripts()
		return append(reply, ReplyOK...), nil
	}
}

// IsScriptFlush reports whether the resolved command is SCRIPT FLUSH, which affects other clients.
func (s *Spec) IsScriptFlush(arguments [][]byte) bool {
	return s.Name == "script" && NormalizeOption(arguments[1]) == "FLUSH"
}
