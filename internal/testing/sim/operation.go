package sim

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/testing/model"
)

// Each slot has two registers and a counter. All values are integers.
const (
	counterKey = 2
	keyCount   = model.KeyCount
)

// Scripts use these names of package model throughout.
const (
	nullReply = model.NullReply
	never     = model.Never
)

var formatInteger = model.FormatInteger

// step is one command of an operation.
type step struct {
	kind stepKind
	key  int
}

// boundCommand is a step with the values of its placeholders.
type boundCommand struct {
	model.Command
	arguments [][]byte
	// A command with a deadline has one of these.
	timeToLive, absoluteDeadline time.Duration
}

type outcome uint8

const (
	pending outcome = iota
	succeeded
	refused // It must never take effect.
	uncertain
)

// operation is a client command or transaction, and its result. Only the last command of a transaction writes.
type operation struct {
	id       int64
	process  *process
	slot     *slot
	commands []boundCommand
	watch    *command.Watch
	// isRepeated marks the result of mergeAttempts for several attempts, which has no position in a process's pipeline.
	isRepeated bool
	// clockBound is that of CLIENT CLOCK, or zero.
	clockBound clock.Instant
	// previousWrite and nextWrite are set for a logged read.
	previousWrite, nextWrite *operation

	calledAt, returnedAt time.Duration
	outcome              outcome
	reply                string
}

// amountPerID makes the amount that an operation adds differ from that of INCR and DECR.
const amountPerID = 2

// bindStep replaces the placeholders of a step. A write stores the ID of op, or adds a multiple of it.
func (s *simulation) bindStep(op *operation, next step) boundCommand {
	bound := boundCommand{Command: model.Command{Form: next.kind.getForm(), Value: op.id, Increment: 1}}
	for word := range strings.FieldsSeq(bound.Template) {
		keyIndex, number := -1, op.id
		switch word {
		case "key":
			keyIndex = next.key
		case "other":
			keyIndex = (next.key + 1) % counterKey
		case "counter":
			keyIndex = counterKey
		case "id-key":
			bound.arguments = append(bound.arguments, fmt.Appendf(nil, "%s:request:%d", op.slot.keys[0].name, op.id))
			continue
		case "id":
		case "amount":
			number = amountPerID * op.id
			bound.Increment = number
		case "-amount":
			number = -amountPerID * op.id
			bound.Increment = number
		case "comparand":
			number = op.slot.keys[next.key].latestValue
			bound.Comparand = number
		case "bound": // The latest sum that any node has shown is just inside or outside.
			number = op.slot.keys[counterKey].latestValue + bound.Increment + s.random.Int64N(3) - 1
			bound.Comparand = number
		case "seconds":
			number, bound.timeToLive = 1, time.Second
		case "milliseconds":
			number = 1 + s.random.Int64N(500)
			bound.timeToLive = time.Duration(number) * time.Millisecond
		case "long-milliseconds": // Long enough for a seal.
			bound.timeToLive = (rangelog.SealLimit + s.drawDuration(1600*time.Millisecond, 2*time.Second)).Truncate(time.Millisecond)
			number = bound.timeToLive.Milliseconds()
		case "unix-seconds":
			bound.absoluteDeadline = (s.now + time.Second).Truncate(time.Second)
			number = (wallEpoch + int64(bound.absoluteDeadline)) / int64(time.Second)
		case "last-index": // It follows every entry. For a regional key, it must name the keyspace.
			index := []byte("1000000000000")
			if strings.HasPrefix(string(op.slot.keys[next.key].name), keyspacePrefix) {
				index = append(index, "@"+keyspaceName...)
			}
			bound.arguments = append(bound.arguments, index)
			continue
		case "unix-milliseconds":
			bound.absoluteDeadline = (s.now + s.drawDuration(time.Millisecond, time.Second)).Truncate(time.Millisecond)
			number = (wallEpoch + int64(bound.absoluteDeadline)) / int64(time.Millisecond)
		default:
			bound.arguments = append(bound.arguments, []byte(word))
			continue
		}
		if keyIndex < 0 {
			bound.arguments = append(bound.arguments, strconv.AppendInt(nil, number, 10))
		} else {
			bound.Keys, bound.arguments = append(bound.Keys, keyIndex), append(bound.arguments, op.slot.keys[keyIndex].name)
		}
	}
	if strings.HasPrefix(bound.Template, "DECR") {
		bound.Increment = -bound.Increment
	}
	return bound
}

func (o *operation) String() string {
	return fmt.Sprintf("command %d at node %d %s [%v, %v] -> %q", o.id, o.process.node.id, o.listArguments(), o.calledAt, o.returnedAt, o.reply)
}

func (o *operation) getLastCommand() *boundCommand { return &o.commands[len(o.commands)-1] }

func (o *operation) hasKind(kind stepKind) bool {
	return o.getLastCommand().Form == kind.getForm()
}

// isAnonymousWrite reports whether the operation can change a key without leaving its ID in a store. An absolute
// deadline may have passed when the command is evaluated, which deletes the key.
func (o *operation) isAnonymousWrite() bool {
	last := o.getLastCommand()
	return last.Effect == model.DeleteEffect || last.Effect == model.ExpirationEffect || last.absoluteDeadline != 0 ||
		last.Effect == model.AddEffect && last.Increment%amountPerID != 0
}

// isReportedAsStored reports whether the reply implies that the stores have the operation's ID.
func (o *operation) isReportedAsStored() bool {
	last := o.getLastCommand()
	isRejected := last.Condition != model.Always && (o.reply == nullReply || strings.HasSuffix(o.reply, formatInteger(0)))
	return o.outcome == succeeded && last.Effect != model.NoEffect && !o.isAnonymousWrite() && !isRejected
}

// parseWatch returns the result of a successful WATCH.
func (o *operation) parseWatch() (*command.Watch, error) {
	watches, err := command.ParseWatchReply(o.getLastCommand().arguments[1:], []byte(o.reply))
	if err != nil {
		return nil, err
	}
	return &watches[0], nil
}

func (o *operation) listArguments() (arguments [][][]byte) {
	for _, next := range o.commands {
		arguments = append(arguments, next.arguments)
	}
	return arguments
}

func (o *operation) buildRequest() (*command.Request, error) {
	commands := o.listArguments()
	switch {
	case o.watch != nil:
		return command.ParseTransaction(2, []command.Watch{*o.watch}, commands)
	case o.previousWrite != nil:
		read, err := command.Parse(2, commands[0])
		if err != nil {
			return nil, err
		}
		return command.NewLoggedRead(read)
	case len(commands) > 1:
		return command.ParseTransaction(2, nil, commands)
	default:
		return command.Parse(2, commands[0])
	}
}

// classifyReply leaves the check of any other reply to the model.
func classifyReply(reply string) outcome {
	switch class := protocol.ClassifyReply([]byte(reply)); {
	case class.IsTransient(), class == protocol.OutOfMemory, strings.HasPrefix(reply, "*-1"), strings.HasPrefix(reply, "-ERR the command needs "),
		strings.HasPrefix(reply, "-WRONGSITE "):
		return refused
	case class == protocol.Uncertain:
		return uncertain
	default:
		return succeeded
	}
}
