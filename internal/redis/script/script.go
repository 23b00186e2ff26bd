// Package script compiles, caches and runs the Lua scripts of EVAL, with Valkey's libraries and reply conversions.
// A run is deterministic apart from math.random, is bounded by a count of steps, and reaches nothing but its Call.
package script

import (
	"bytes"
	"crypto/sha1"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/script/lua"
)

const (
	// MaxSourceSize is in bytes.
	MaxSourceSize = 64 << 10
	// MaxQuickSourceSize bounds the sources that Compile finishes without a sleep, in under a millisecond.
	MaxQuickSourceSize = lua.CompileSliceSize - 1
	// MaxStepCount is the budget of a run, for instructions, memory, patterns, commands and the reply together.
	MaxStepCount = lua.MaxStepCount
	// BytesPerStep is the amount of memory that a step allocates or copies.
	BytesPerStep = lua.BytesPerStep
)

// SHA identifies a script by the SHA-1 of its source.
type SHA [sha1.Size]byte

// ComputeSHA hashes source.
func ComputeSHA(source []byte) SHA { return sha1.Sum(source) }

// ParseSHA accepts 40 hexadecimal digits in either case.
func ParseSHA(text []byte) (sha SHA, isValid bool) {
	if len(text) != hex.EncodedLen(len(sha)) {
		return sha, false
	}
	_, err := hex.Decode(sha[:], text)
	return sha, err == nil
}

func (sha SHA) String() string { return hex.EncodeToString(sha[:]) }

// Script is immutable, and safe for concurrent use.
type Script struct {
	SHA    SHA
	Source []byte
	// CompileStepCount is the cost of Compile, in the unit of MaxStepCount.
	CompileStepCount int
	// IsReadOnly reports the flag no-writes in the first line. The Host must then refuse writes.
	IsReadOnly bool

	main lua.Value
}

// Compile copies source. Its error is a protocol.Error.
func Compile(source []byte) (*Script, error) {
	if len(source) > MaxSourceSize {
		return nil, protocol.Error(protocol.NewLimitError("script size", len(source), MaxSourceSize).Error())
	}
	script := &Script{SHA: ComputeSHA(source), Source: bytes.Clone(source)}
	body, err := script.parseShebang()
	if err != nil {
		return nil, err
	}
	if script.main, script.CompileStepCount, err = lua.Compile(body, getGlobals()); err != nil {
		return nil, newCompileError("Error compiling script (new function): %v", err)
	}
	return script, nil
}

func newCompileError(format string, arguments ...any) error {
	return protocol.Error(lineSanitizer.Replace("ERR " + fmt.Sprintf(format, arguments...)))
}

// parseShebang applies a first line such as "#!lua flags=no-writes", and returns the source with that line empty.
func (s *Script) parseShebang() (body []byte, err error) {
	if !bytes.HasPrefix(s.Source, []byte("#!")) {
		return s.Source, nil
	}
	line, _, hasBody := bytes.Cut(s.Source, []byte("\n"))
	if !hasBody {
		return nil, newCompileError("Invalid script shebang")
	}
	words := strings.Fields(string(line))
	if engine := words[0][len("#!"):]; !strings.EqualFold(engine, "lua") {
		return nil, newCompileError("Could not find scripting engine '%.80s'", engine)
	}
	for _, option := range words[1:] {
		flags, isKnown := strings.CutPrefix(option, "flags=")
		if !isKnown {
			return nil, newCompileError("Unknown lua shebang option: %.80s", option)
		}
		for flag := range strings.SplitSeq(flags, ",") {
			switch flag {
			case "no-writes":
				s.IsReadOnly = true
			case "", "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys":
			default:
				return nil, newCompileError("Unexpected flag in script shebang: %.80s", flag)
			}
		}
	}
	return s.Source[len(line):], nil
}
