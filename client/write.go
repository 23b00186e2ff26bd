package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

const (
	// defaultWriteTimeout allows for an attempt at a silent node, and for a failover.
	defaultWriteTimeout = 10 * time.Second
	// maxWriteTimeout bounds the life of ID keys.
	maxWriteTimeout = time.Minute
	// onceArgumentCount arguments precede a command under ONCE.
	onceArgumentCount = 3
	// A node closes a connection, with the writes of other callers, after a command beyond the protocol's limits. These
	// leave space for ONCE.
	maxRequestSize   = protocol.MaxRequestSize - 2*protocol.MaxKeySize
	maxArgumentCount = protocol.MaxArgumentCount - onceArgumentCount
)

// writeCall is the routing.Operation of one command or transaction.
type writeCall struct {
	routing.Write
	client        *Client
	commands      []Command
	isTransaction bool
	// idKeys has the ID key that the client has chosen for each command, or "". It changes only while no attempt may have run.
	idKeys    []string
	retention time.Duration // Of idKeys.
	// hasChangedIDKeys limits a call to one change.
	hasChangedIDKeys bool
	reply            []byte
	done             chan error
}

// runWrite sends resolved commands. Unless isTransaction is set, there is only one.
func (c *Client) runWrite(ctx context.Context, commands []Command, isTransaction bool, reservation *routing.Reservation) (Result, error) {
	if err := ctx.Err(); err != nil {
		return Result{}, newRefusal(err)
	}
	now, timeout := time.Now(), defaultWriteTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(deadline.Sub(now), maxWriteTimeout)
	} else if c.identity.IsLowPriority {
		timeout = maxWriteTimeout
	}
	call := &writeCall{
		client: c, commands: commands, isTransaction: isTransaction, idKeys: make([]string, len(commands)),
		retention: timeout + idKeyMargin, done: make(chan error, 1),
	}
	call.Write = routing.Write{Identity: c.identity, Slot: getSharedSlot(commands), Deadline: now.Add(timeout), Operation: call, Reservation: reservation}
	if wrapsAll := c.wrapsAllWrites.Load(); wrapsAll || call.gainsFromIDKeys() {
		call.createIDKeys()
	}
	c.writer.StartWrite(&call.Write)
	var err error
	select {
	case err = <-call.done:
	case <-ctx.Done():
		c.writer.StopWrite(&call.Write, ctx.Err())
		err = <-call.done
	}
	if err != nil {
		return Result{}, err
	}
	var reply protocol.Reply
	if err := reply.Decode(call.reply); err != nil {
		return Result{}, fmt.Errorf("%w: %w", ErrUncertain, err)
	}
	result := convertReply(&reply)
	return result, result.Err
}

// gainsFromIDKeys is false for plain writes, which the caller can repeat at no risk, and for a call that is never resent.
func (w *writeCall) gainsFromIDKeys() (isGain bool) {
	for _, command := range w.commands {
		if !command.isWrite() {
			return false
		}
		isGain = isGain || command.kind != kindPlainWrite || command.idKey != ""
	}
	return isGain && w.Reservation == nil
}

func (w *writeCall) createIDKeys() {
	for index, command := range w.commands {
		if command.isWrite() && command.idKey == "" && isOneSlot(command.keys) {
			w.idKeys[index] = createIDKey(command.keys[0])
		}
	}
}

// AppendAttempt allows a resend only if each command has an ID key that outlasts every attempt. A read has none, and in a
// resent transaction it would see the transaction's own later writes.
func (w *writeCall) AppendAttempt(buffer []byte, _ bool) ([]byte, routing.Encoding) {
	encoding := routing.Encoding{CommandCount: len(w.commands), ResendRule: routing.ResendOnce}
	if w.isTransaction {
		buffer, encoding.CommandCount = protocol.AppendCommand(buffer, "MULTI"), len(w.commands)+2
	}
	for index, command := range w.commands {
		if w.idKeys[index] != "" {
			command = command.WithID(w.idKeys[index], w.retention)
		}
		if command.retention < w.retention {
			encoding.ResendRule = routing.ResendNever
		}
		arguments := command.includeScriptSource().arguments
		if command.idKey != "" {
			arguments = append([]string{"ONCE", command.idKey, formatDuration(command.retention, time.Second)}, arguments...)
		}
		buffer = protocol.AppendCommand(buffer, arguments...)
	}
	if w.isTransaction {
		buffer = protocol.AppendCommand(buffer, "EXEC")
	}
	return buffer, encoding
}

// HandleReply asks for another attempt if the node has refused this one only for having, or for lacking, ID keys.
func (w *writeCall) HandleReply(reply []byte, mayHaveRun bool) (isAccepted bool) {
	isRefusal := protocol.IsErrorReply(reply) && !mayHaveRun
	needsIDKeys := isRefusal && bytes.HasPrefix(reply, []byte("-NOPERM ")) && bytes.Contains(reply, []byte("require_once"))
	if w.hasChangedIDKeys && needsIDKeys { // The earlier reply says why the ID keys were refused.
		return true
	}
	w.reply = reply
	switch hasIDKeys := slices.ContainsFunc(w.idKeys, func(idKey string) bool { return idKey != "" }); {
	case w.hasChangedIDKeys || !isRefusal:
		return true
	case needsIDKeys && !hasIDKeys:
		w.client.wrapsAllWrites.Store(true)
		w.createIDKeys()
	case hasIDKeys && mayConcernIDKey(reply):
		clear(w.idKeys)
	default:
		return true
	}
	w.hasChangedIDKeys = true
	return w.Reservation != nil // The refusal has ended its watches.
}

func (w *writeCall) Finish(err error) { w.done <- err }
