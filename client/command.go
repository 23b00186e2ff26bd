package client

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

// commandKind says how a command is sent.
type commandKind uint8

const (
	kindUnresolved commandKind = iota // The client asks a node.
	kindRead
	kindSlowRead
	// kindPlainWrite is a write whose effect and reply do not depend on the state of its keys.
	kindPlainWrite
	kindWrite
)

// Command is a command for [Client.RunCommand], a pipeline or a transaction. It is immutable, and can run many times.
type Command struct {
	arguments []string
	keys      []string
	kind      commandKind
	keyspace  topology.KeyspaceID // Set by resolveCommand.
	// idKey is empty without WithID.
	idKey     string
	retention time.Duration
	// scriptSource is set if arguments name a read-only script by its SHA.
	scriptSource string
	err          error // Of an invalid parameter.
}

// NewCommand returns any data command, with the arguments that it has in Redis. PING, ECHO and INFO work too.
func NewCommand(name string, arguments ...string) Command {
	return Command{arguments: append([]string{name}, arguments...)}
}

// newKeyCommand takes the arguments of a command whose only key follows its name.
func newKeyCommand(kind commandKind, arguments ...string) Command {
	return Command{arguments: arguments, keys: arguments[1:2], kind: kind}
}

// newKeysCommand returns a command whose arguments are all keys.
func newKeysCommand(kind commandKind, name string, keys []string) Command {
	command := NewCommand(name, keys...)
	if command.keys, command.kind = command.arguments[1:], kind; len(keys) == 0 {
		command.err = fmt.Errorf("%s has no key, expected at least one", name)
	}
	return command
}

// NewGet returns the command of [Client.Get]. Its result has Value.
func NewGet(key string) Command { return newKeyCommand(kindRead, "GET", key) }

// NewSet returns the command of [Client.Set].
func NewSet(key string, value []byte, timeToLive time.Duration) Command {
	return newKeyCommand(kindPlainWrite, "SET", key, string(value)).addExpiry(timeToLive)
}

// NewSetIfAbsent returns the command of [Client.SetIfAbsent]. Its result has IsNull if the key exists.
func NewSetIfAbsent(key string, value []byte, timeToLive time.Duration) Command {
	return newKeyCommand(kindWrite, "SET", key, string(value), "NX").addExpiry(timeToLive)
}

// NewCompareAndSet returns the command of [Client.CompareAndSet]. Its result has IsNull if the key lacks the expected value.
func NewCompareAndSet(key string, expected, value []byte, timeToLive time.Duration) Command {
	return newKeyCommand(kindWrite, "SET", key, string(value), "IFEQ", string(expected)).addExpiry(timeToLive)
}

// NewDelete returns the command of [Client.Delete]. Its result has Integer.
func NewDelete(keys ...string) Command { return newKeysCommand(kindWrite, "DEL", keys) }

// NewIncrement returns the command of [Client.Increment]. Its result has Integer.
func NewIncrement(key string, amount int64) Command {
	return newKeyCommand(kindWrite, "INCRBY", key, strconv.FormatInt(amount, 10))
}

// NewIncrementUpTo returns the command of [Client.IncrementUpTo]. The two Elements of its result have the total, and the
// amount that was added.
func NewIncrementUpTo(key string, amount, limit int64, timeToLive time.Duration) Command {
	command := newKeyCommand(kindWrite, "INCREX", key, "BYINT", strconv.FormatInt(amount, 10), "UBOUND", strconv.FormatInt(limit, 10))
	return command.addExpiry(timeToLive, "ENX")
}

func (c Command) addExpiry(timeToLive time.Duration, options ...string) Command {
	if timeToLive < 0 {
		c.err = fmt.Errorf("timeToLive is %v, expected a positive duration, or 0 for no expiry", timeToLive)
	} else if timeToLive > 0 {
		c.arguments = slices.Concat(c.arguments, []string{"PX", formatDuration(timeToLive, time.Millisecond)}, options)
	}
	return c
}

// formatDuration rounds a positive duration up to a number of units.
func formatDuration(duration, unit time.Duration) string {
	return strconv.FormatInt(int64((duration-1)/unit+1), 10)
}

// WithID returns a write that takes effect at most once within retention, however often any client runs it. Each repeat
// gets the first result. idKey stores that result, and must have the hash tag of the command's keys.
func (c Command) WithID(idKey string, retention time.Duration) Command {
	if c.idKey, c.retention = idKey, retention; idKey == "" || retention <= 0 {
		c.err = fmt.Errorf("idKey is %q and retention is %v, expected a key and a positive duration", idKey, retention)
	}
	return c
}

func (c Command) isWrite() bool { return c.kind >= kindPlainWrite || c.idKey != "" }

// getSlot returns the slot of the first key. A command without keys uses its last argument as one.
func (c Command) getSlot() routing.Slot {
	if len(c.keys) == 0 {
		return routing.NewSlot(c.keyspace, hashSlot(c.arguments[len(c.arguments)-1]))
	}
	return routing.NewSlot(c.keyspace, hashSlot(c.keys[0]))
}

func (c Command) getSize() (size int) {
	const headerSize = 16
	for _, argument := range c.arguments {
		size += headerSize + len(argument)
	}
	return size + len(c.scriptSource)
}

func hashSlot(key string) topology.Slot { return topology.HashSlot([]byte(key)) }

func isOneSlot(keys []string) bool {
	if len(keys) < 2 {
		return len(keys) == 1
	}
	slot := hashSlot(keys[0])
	return !slices.ContainsFunc(keys[1:], func(key string) bool { return hashSlot(key) != slot })
}
