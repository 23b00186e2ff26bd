package command

import (
	"bytes"
	"slices"

	"github.com/leasekv/leasekv/internal/redis/script"
)

// compilation is the result of script.Compile for source.
type compilation struct {
	source []byte
	script *script.Script
	err    error
}

func (r *Request) getScriptCache() *script.Cache {
	if r.Scripts == nil {
		return new(script.Cache)
	}
	return r.Scripts
}

func findCompilation(compilations []compilation, source []byte) *compilation {
	if index := slices.IndexFunc(compilations, func(c compilation) bool { return bytes.Equal(c.source, source) }); index >= 0 {
		return &compilations[index]
	}
	return nil
}

// PinScripts returns an equal request whose evaluation compiles at most script.MaxQuickSourceSize bytes, whatever the
// cache evicts. If that needs a compilation, it blocks if mayCompile is set, and otherwise returns nil.
func (r *Request) PinScripts(mayCompile bool) *Request {
	pinned, cache, unpinnedSize := r, r.getScriptCache(), 0
	for index := range r.operations {
		o := &r.operations[index]
		if o.spec.Flags&FlagScript == 0 || findCompilation(pinned.compilations, o.arguments[scriptSourceIndex]) != nil {
			continue
		}
		next := compilation{source: o.arguments[scriptSourceIndex]}
		if unpinnedSize+len(next.source) <= script.MaxQuickSourceSize {
			unpinnedSize += len(next.source)
			continue
		}
		if mayCompile {
			next.script, next.err = cache.LoadScript(next.source)
		} else if next.script = cache.GetScript(script.ComputeSHA(next.source)); next.script == nil {
			return nil
		}
		if pinned == r {
			pinned = new(*r)
		}
		pinned.compilations = append(slices.Clip(pinned.compilations), next)
	}
	return pinned
}
