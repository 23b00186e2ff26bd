package client

import (
	"context"
	"crypto/sha1" //nolint:gosec // The protocol names a script by its SHA-1.
	"encoding/hex"
	"errors"
	"slices"
	"strconv"
	"strings"
)

// scriptKeyIndex is the index of the first key in "EVAL source key-count key ... argument ...".
const scriptKeyIndex = 3

// Script is a Lua script that runs atomically on keys with one hash tag. It needs no loading, is immutable, and works with
// any Client. docs/scripts.md describes its environment and its limits.
type Script struct {
	source string
	sha    string // Empty for a script that may write.
}

// NewScript returns a script that may write. A run takes one write latency, and changes nothing if its result is an error.
func NewScript(source string) Script { return Script{source: source} }

// NewReadOnlyScript returns a script that runs at the client's site, as other reads do.
func NewReadOnlyScript(source string) Script {
	sha := sha1.Sum([]byte(source)) //nolint:gosec // See the import.
	return Script{source: source, sha: hex.EncodeToString(sha[:])}
}

// NewCall returns the command of [Client.RunScript]. The script gets keys as KEYS, and arguments as ARGV.
func (s Script) NewCall(keys []string, arguments ...string) Command {
	// A write carries the source, because a node that lacks it could not tell the outcome of an earlier attempt.
	command := Command{arguments: slices.Concat([]string{"EVAL", s.source, strconv.Itoa(len(keys))}, keys, arguments), kind: kindWrite}
	if command.keys = command.arguments[scriptKeyIndex : scriptKeyIndex+len(keys)]; s.sha != "" {
		command.arguments[0], command.arguments[1], command.scriptSource = "EVALSHA_RO", s.sha, s.source
	}
	if s.sha != "" || len(keys) == 0 {
		command.kind = kindRead
	}
	return command
}

// RunScript runs script, which may use only keys.
func (c *Client) RunScript(ctx context.Context, script Script, keys []string, arguments ...string) (Result, error) {
	return c.RunCommand(ctx, script.NewCall(keys, arguments...))
}

// includeScriptSource returns a command that does not depend on the scripts that a node has.
func (c Command) includeScriptSource() Command {
	if c.scriptSource != "" {
		c.arguments, c.scriptSource = slices.Concat([]string{"EVAL_RO", c.scriptSource}, c.arguments[2:]), ""
	}
	return c
}

// includeMissingScripts returns the reads to send again if a node has lacked the script of one, and otherwise nil.
func includeMissingScripts(commands []Command, results []Result) (repeated []Command) {
	for index, result := range results {
		if result.Err == nil || commands[index].scriptSource == "" {
			continue
		}
		if cause, _ := errors.AsType[ServerError](result.Err); strings.HasPrefix(string(cause), "NOSCRIPT ") {
			return includeScriptSources(commands)
		}
	}
	return nil
}

func includeScriptSources(commands []Command) []Command {
	included := make([]Command, len(commands))
	for index, command := range commands {
		included[index] = command.includeScriptSource()
	}
	return included
}

// resolveScriptKeys completes a script command from NewCommand. A node refuses an invalid key count.
func (c Command) resolveScriptKeys() Command {
	if len(c.arguments) > scriptKeyIndex {
		if keyCount, err := strconv.ParseUint(c.arguments[scriptKeyIndex-1], 10, 31); err == nil {
			c.keys = c.arguments[scriptKeyIndex:min(scriptKeyIndex+int(keyCount), len(c.arguments))]
		}
	}
	if len(c.keys) == 0 || c.kind != kindWrite {
		c.kind = kindRead
	}
	return c
}

func (c Command) isScript() bool { return strings.HasPrefix(strings.ToUpper(c.arguments[0]), "EVAL") }
