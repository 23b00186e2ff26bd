package resp

import (
	"slices"
	"strconv"
	"strings"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/glob"
)

var commandSubcommands = subcommands{
	"COUNT":   {2, (*connection).handleCommandCount},
	"LIST":    {2, (*connection).handleCommandList},
	"INFO":    {-2, (*connection).handleCommandInfo},
	"GETKEYS": {-3, (*connection).handleCommandGetKeys},
}

var configSubcommands = subcommands{"GET": {-3, (*connection).handleConfigGet}}

// handleCommand has no DOCS subcommand: on that error, redis-cli uses its built-in help.
func (c *connection) handleCommand(arguments [][]byte) error {
	if len(arguments) == 1 {
		return c.handleCommandInfo(arguments)
	}
	return commandSubcommands.dispatch(c, arguments)
}

func (c *connection) handleCommandCount([][]byte) error {
	c.appendInteger(len(command.GetSpecs()))
	return nil
}

func (c *connection) handleCommandList([][]byte) error {
	c.appendArrayHeader(len(command.GetSpecs()))
	for _, spec := range command.GetSpecs() {
		c.appendBulks(spec.Name)
	}
	return nil
}

func (c *connection) handleCommandInfo(arguments [][]byte) error {
	specs := command.GetSpecs()
	if len(arguments) > 2 {
		specs = nil
		for _, name := range arguments[2:] {
			specs = append(specs, command.FindSpec(name))
		}
	}
	c.appendArrayHeader(len(specs))
	for _, spec := range specs {
		if spec == nil {
			c.output = command.AppendNull(c.output, c.protocol)
		} else {
			c.appendSpec(spec)
		}
	}
	return nil
}

func (c *connection) handleCommandGetKeys(arguments [][]byte) (err error) {
	c.output, err = AppendCommandKeys(c.output, arguments[2:])
	return err
}

// AppendCommandKeys appends the reply to COMMAND GETKEYS with arguments, or nothing with an error.
func AppendCommandKeys(reply []byte, arguments [][]byte) ([]byte, error) {
	var keys [][]byte
	for len(arguments) > 0 {
		spec, err := command.Resolve(arguments)
		if err != nil {
			return reply, err
		}
		for index, end := spec.GetKeyBounds(arguments); index < end; index += spec.KeyStep {
			keys = append(keys, arguments[index])
		}
		arguments = spec.GetNestedCommand(arguments)
	}
	if len(keys) == 0 {
		return reply, command.Error("ERR The command has no key arguments")
	}
	reply = command.AppendArrayHeader(reply, len(keys))
	for _, key := range keys {
		reply = command.AppendBulk(reply, key)
	}
	return reply, nil
}

func (c *connection) appendSpec(spec *command.Spec) {
	flag, category := "fast", "@connection"
	switch {
	case spec.Flags&command.FlagTransaction != 0:
		category = "@transaction"
	case spec.Flags&command.FlagWrite != 0:
		flag, category = "write", "@write"
	case spec.Flags&command.FlagRead != 0:
		flag, category = "readonly", "@read"
	}
	c.appendArrayHeader(10)
	c.appendBulks(spec.Name)
	c.appendInteger(spec.Arity)
	if spec.Flags&command.FlagScript == 0 {
		c.appendStatusSet(flag)
	} else { // Its keys have no fixed indexes.
		c.appendStatusSet(flag, "movablekeys")
		spec = new(command.Spec)
	}
	c.appendInteger(spec.FirstKey)
	c.appendInteger(spec.LastKey)
	c.appendInteger(spec.KeyStep)
	c.appendStatusSet(category)
	for range 3 { // Tips, key specifications and subcommands.
		c.appendStatusSet()
	}
}

func (c *connection) appendStatusSet(statuses ...string) {
	c.output = command.AppendSetHeader(c.output, c.protocol, len(statuses))
	for _, status := range statuses {
		c.output = command.AppendStatus(c.output, status)
	}
}

func (c *connection) handleConfigGet(arguments [][]byte) error {
	parameters := [][2]string{
		{"appendonly", "yes"},
		{"cluster-enabled", "yes"},
		{"databases", "1"},
		{"maxclients", strconv.Itoa(c.server.options.MaxConnections)},
		{"maxmemory-policy", "noeviction"},
		{"proto-max-bulk-len", strconv.Itoa(command.MaxValueSize)},
		{"save", ""},
	}
	parameters = slices.DeleteFunc(parameters, func(parameter [2]string) bool {
		return !slices.ContainsFunc(arguments[2:], func(pattern []byte) bool {
			return glob.Match([]byte(command.NormalizeOption(pattern)), []byte(strings.ToUpper(parameter[0])))
		})
	})
	c.appendMapHeader(len(parameters))
	for _, parameter := range parameters {
		c.appendBulks(parameter[:]...)
	}
	return nil
}
