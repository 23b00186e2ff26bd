package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// commandSpec is a node's description of a command. Asking for it lets the client run the commands of later releases.
type commandSpec struct {
	kind commandKind
	// firstKey, lastKey and keyStep give the indexes of the key arguments. A negative lastKey counts from the end.
	firstKey, lastKey, keyStep int
}

// resolveCommand returns command with its kind, keys and keyspace, or an error that wraps ErrRefused.
func (c *Client) resolveCommand(ctx context.Context, command Command) (Command, error) {
	command, err := c.resolveKeys(ctx, command)
	if err != nil {
		return command, err
	}
	return c.assignKeyspace(command)
}

func (c *Client) resolveKeys(ctx context.Context, command Command) (Command, error) {
	switch size := command.getSize(); {
	case command.err != nil:
		return command, newRefusal(command.err)
	case len(command.arguments) == 0:
		return command, newRefusal(errors.New("the Command is empty"))
	case size > maxRequestSize:
		return command, newRefusal(protocol.NewLimitError("request size", size, maxRequestSize))
	case len(command.arguments) > maxArgumentCount:
		return command, newRefusal(protocol.NewLimitError("argument count", len(command.arguments), maxArgumentCount))
	case command.kind != kindUnresolved:
		return command, nil
	}
	arguments, name := command.arguments, strings.ToUpper(command.arguments[0])
	if name == "ONCE" && len(arguments) > onceArgumentCount && command.idKey == "" {
		seconds, err := strconv.ParseInt(arguments[2], 10, 32)
		if err != nil {
			return command, newRefusal(fmt.Errorf("seconds of ONCE: %w", err))
		}
		return c.resolveKeys(ctx, Command{arguments: arguments[onceArgumentCount:]}.WithID(arguments[1], time.Duration(seconds)*time.Second))
	}
	spec, err := c.loadSpec(ctx, name)
	if err != nil {
		return command, err
	}
	if command.kind = spec.kind; name == "MSET" || name == "SET" && len(arguments) == 3 {
		command.kind = kindPlainWrite
	}
	if command.isScript() {
		return command.resolveScriptKeys(), nil
	}
	lastKey := min(spec.lastKey, len(arguments)-1)
	if lastKey < 0 {
		lastKey += len(arguments)
	}
	for index := spec.firstKey; index > 0 && index <= lastKey; index += max(spec.keyStep, 1) {
		command.keys = append(command.keys, arguments[index])
	}
	return command, nil
}

func (c *Client) loadSpec(ctx context.Context, name string) (commandSpec, error) {
	if cached, isFound := c.specsByName.Load(name); isFound {
		return cached.(commandSpec), nil
	}
	result, err := c.RunCommand(ctx, Command{arguments: []string{"COMMAND", "INFO", name}, kind: kindRead})
	if err != nil {
		return commandSpec{}, err
	}
	if len(result.Elements) != 1 || len(result.Elements[0].Elements) < 6 {
		return commandSpec{}, newRefusal(ServerError(fmt.Sprintf("ERR unknown command %.128q", name)))
	}
	fields := result.Elements[0].Elements
	spec := commandSpec{firstKey: int(fields[3].Integer), lastKey: int(fields[4].Integer), keyStep: int(fields[5].Integer)}
	hasFlag := func(flag string) bool {
		return slices.ContainsFunc(fields[2].Elements, func(element Result) bool { return string(element.Value) == flag })
	}
	switch {
	case hasFlag("write"):
		spec.kind = kindWrite
	case hasFlag("readonly") && spec.firstKey > 0, name == "PING", name == "ECHO":
		spec.kind = kindRead
	case hasFlag("readonly"), name == "INFO":
		spec.kind = kindSlowRead
	default:
		return spec, newRefusal(fmt.Errorf("%s concerns one connection or node, expected a data command", name))
	}
	c.specsByName.Store(name, spec)
	return spec, nil
}
