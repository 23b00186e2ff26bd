package sim

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"time"

	"leasekv/internal/command"
)

// Each slot has two registers and a counter. All values are positive integers, and zero stands for an absent key.
const (
	counterKey = 2
	keyCount   = 3
)

type stepKind uint8

const (
	getStep stepKind = iota
	setStep
	compareAndSetStep
	deleteStep
	incrementStep
	watchStep
	// expireStep is no command. It stands for the deletion of the value argument after its deadline.
	expireStep
)

// step is the access of a command to one key. Writes store, or add, the ID of their operation.
type step struct {
	kind     stepKind
	key      int
	argument int64 // The comparand, or the time to live in milliseconds.
}

var readAllSteps = []step{{key: 0}, {key: 1}, {key: counterKey}}

type outcome uint8

const (
	pending outcome = iota
	succeeded
	refused // It must never take effect.
	uncertain
)

// operation is a client command and its result.
type operation struct {
	id      int64
	process *process
	slot    *slot
	steps   []step
	watch   *command.Watch

	calledAt, returnedAt time.Duration
	outcome              outcome
	results              []int64 // One for each step.
	reply                string
}

func (o *operation) String() string {
	return fmt.Sprintf("command %d at node %d %s [%v, %v] -> %q", o.id, o.process.node.id, o.listCommands(), o.calledAt, o.returnedAt, o.reply)
}

// listCommands returns the arguments of one command for each step, or of a single MGET or MSET.
func (o *operation) listCommands() (commands [][][]byte) {
	id := strconv.FormatInt(o.id, 10)
	for _, next := range o.steps {
		argument := strconv.FormatInt(next.argument, 10)
		words := [...][]string{
			getStep: {"GET"}, setStep: {"SET", id}, compareAndSetStep: {"SET", id, "IFEQ", argument}, deleteStep: {"DEL"},
			incrementStep: {"INCRBY", id}, watchStep: {"WATCH"}, expireStep: {"(expiry)", argument},
		}[next.kind]
		if next.kind == setStep && next.argument != 0 {
			words = append(words, "PX", argument)
		}
		arguments := [][]byte{[]byte(words[0]), o.slot.keys[next.key].name}
		for _, word := range words[1:] {
			arguments = append(arguments, []byte(word))
		}
		if len(commands) == 1 && next.kind == o.steps[0].kind {
			commands[0] = append(commands[0], arguments[1:]...)
			commands[0][0] = append([]byte("M"), arguments[0]...)
		} else {
			commands = append(commands, arguments)
		}
	}
	return commands
}

func (o *operation) buildRequest() (*command.Request, error) {
	commands := o.listCommands()
	switch {
	case o.watch != nil:
		return command.ParseTransaction(2, []command.Watch{*o.watch}, commands)
	case len(commands) > 1:
		return command.ParseTransaction(2, nil, commands)
	default:
		return command.Parse(2, commands[0])
	}
}

// parseReply sets the outcome and the results. OK counts as 1, and null as 0.
func (o *operation) parseReply(reply []byte) error {
	o.reply, o.outcome = string(reply), succeeded
	for _, prefix := range []string{"-TRYAGAIN", "-CLUSTERDOWN", "-LOADING", "*-1", "-ERR the command needs the current time"} {
		if strings.HasPrefix(o.reply, prefix) {
			o.outcome = refused
			return nil
		}
	}
	if strings.HasPrefix(o.reply, "-UNCERTAIN") {
		o.outcome = uncertain
		return nil
	}
	for line := range bytes.SplitSeq(bytes.TrimSuffix(reply, []byte("\r\n")), []byte("\r\n")) {
		switch text := string(line); {
		case text == "+OK":
			o.results = append(o.results, 1)
		case text == "$-1":
			o.results = append(o.results, 0)
		case !strings.HasPrefix(text, "*") && !strings.HasPrefix(text, "$"):
			value, err := strconv.ParseInt(strings.TrimPrefix(text, ":"), 10, 64)
			if err != nil {
				return fmt.Errorf("unexpected reply of %v: %w", o, err)
			}
			o.results = append(o.results, value)
		}
	}
	if len(o.results) == 1 && len(o.steps) == 2 && o.steps[0].kind == setStep {
		o.results = append(o.results, o.results[0]) // MSET has one reply.
	}
	if len(o.results) != len(o.steps) {
		return fmt.Errorf("%v has %d results, expected %d", o, len(o.results), len(o.steps))
	}
	return nil
}
