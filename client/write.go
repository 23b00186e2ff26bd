package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

const (
	// defaultWriteTimeout allows for an attempt at a silent node, and for a failover.
	defaultWriteTimeout = 10 * time.Second
	maxWriteTimeout     = protocol.MaxCallDuration
	// maxChangeCount bounds the attempts that follow a refusal of a call's record or ID keys.
	maxChangeCount = 4
	// onceArgumentCount arguments precede a command under ONCE.
	onceArgumentCount = 3
	// A node closes a connection, with the writes of other callers, after a command beyond the protocol's limits. These
	// leave space for ONCE or CLIENT CALL.
	maxRequestSize   = protocol.MaxRequestSize - 2*protocol.MaxKeySize
	maxArgumentCount = protocol.MaxArgumentCount - onceArgumentCount
)

// writeForm says how the commands of a call belong together.
type writeForm uint8

const (
	singleCommand writeForm = iota
	atomicCommands
	// pipelinedCommands are sent as a transaction only to share one outcome.
	pipelinedCommands
	// repeatingCommands are pipelinedCommands that write a key several times. The change stream has each write only under a record.
	repeatingCommands
)

// errRecordUnavailable is the result of repeatingCommands that had no effect, because they cannot have a record.
var errRecordUnavailable = errors.New("the call cannot have a deduplication record")

// writeCall is the routing.Operation of one command or transaction.
type writeCall struct {
	routing.Write
	client   *Client
	commands []Command
	form     writeForm
	// These fields change only while no attempt may have run. A call has a record, ID keys, or neither.
	usesRecord bool
	// session is nil until an attempt is sent, so the calls that wait in this client add no records.
	session  *session
	keyspace topology.KeyspaceID // That of the session's record.
	// idKeys is nil, or has the ID key that the client has chosen for each command, or "".
	idKeys                            []string
	retention                         time.Duration // Of idKeys.
	isRecordRefused, areIDKeysRefused bool
	changeCount                       int
	reply                             []byte
	done                              chan error
}

// runWrite sends resolved commands. With singleCommand, there is only one. Their age counts from startedAt, unless that is zero.
func (c *Client) runWrite(ctx context.Context, commands []Command, form writeForm, reservation *routing.Reservation, startedAt time.Time) (Result, error) {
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
		client: c, commands: commands, form: form, retention: timeout + idKeyMargin, done: make(chan error, 1),
	}
	call.Write = routing.Write{Identity: c.identity, Slot: getSharedSlot(commands), Deadline: now.Add(timeout), Operation: call, Reservation: reservation}
	if !c.identity.IsLowPriority && slices.ContainsFunc(commands, Command.mayRenewKey) {
		call.RenewalStart = cmp.Or(startedAt, now)
	}
	if c.refreshRecordSupport(ctx, call.Slot); ctx.Err() != nil {
		return Result{}, newRefusal(ctx.Err())
	}
	call.HasNoEffect = form == singleCommand && reservation != nil // It is WATCH.
	call.keyspace, call.IsUrgent = call.Slot.GetKeyspace(), c.isUrgentWrite(commands)
	if call.chooseDeduplication(); call.lacksRequiredRecord() {
		return Result{}, errRecordUnavailable
	}
	defer call.dropRecord()
	c.writer.StartWrite(&call.Write)
	var err error
	select {
	case err = <-call.done:
		c.refusalDelay.delayIfExcess(ctx, err)
	case <-ctx.Done():
		c.writer.StopWrite(&call.Write, ctx.Err())
		err = <-call.done
	}
	if err != nil {
		return Result{}, err
	}
	if call.lacksRequiredRecord() {
		return Result{}, errRecordUnavailable
	}
	var reply protocol.Reply
	if err := reply.Decode(call.reply); err != nil {
		return Result{}, fmt.Errorf("%w: %w", ErrUncertain, err)
	}
	if call.usesRecord && form == singleCommand && len(reply.Elements) == 1 {
		reply = reply.Elements[0]
	}
	result := convertReply(&reply)
	return result, result.Err
}

// isUrgentWrite is false with a script, as at the nodes: it may only read the urgent key, as a purchase reads the freeze flag.
func (c *Client) isUrgentWrite(commands []Command) bool {
	return slices.ContainsFunc(commands, func(command Command) bool { return command.isWrite() && c.router.HasUrgentKey(command.keys) }) &&
		!slices.ContainsFunc(commands, func(command Command) bool { return strings.HasPrefix(strings.ToUpper(command.arguments[0]), "EVAL") })
}

// chooseDeduplication selects a record or ID keys. A plain write needs neither, because the caller can repeat it at no risk,
// and neither does a call that is never resent.
func (w *writeCall) chooseDeduplication() {
	c := w.client
	isRequired := c.resendsAllWrites && w.Reservation == nil || c.requiresOnce.Load() || w.form == repeatingCommands
	isUseful := w.Reservation == nil && slices.ContainsFunc(w.commands, func(command Command) bool { return command.kind == kindWrite || command.idKey != "" })
	switch w.dropRecord(); {
	case !isRequired && !isUseful || !slices.ContainsFunc(w.commands, Command.isWrite):
	case w.isRecordRefused || !c.recordSupport.canUseRecords():
		if !w.areIDKeysRefused && (c.requiresOnce.Load() || canResendWithIDKeys(w.commands)) {
			w.idKeys = createIDKeys(w.commands)
		}
	case w.form != singleCommand || isOneSlot(w.commands[0].keys):
		w.usesRecord, w.idKeys = true, nil
	}
}

func (w *writeCall) lacksRequiredRecord() bool { return w.form == repeatingCommands && !w.usesRecord }

func (w *writeCall) dropRecord() {
	if w.session != nil {
		w.client.sessions.releaseSession(w.Slot, w.session)
	}
	w.usesRecord, w.session = false, nil
}

// AppendAttempt allows a resend only under a record, or if each command has an ID key that outlasts every attempt.
func (w *writeCall) AppendAttempt(buffer []byte, _ bool) ([]byte, routing.Encoding) {
	encoding := routing.Encoding{CommandCount: len(w.commands)}
	if w.usesRecord && w.session == nil {
		w.session = w.client.sessions.acquireSession(w.Slot, w.RenewalStart).startCall()
	}
	hasMulti := w.form != singleCommand || w.session != nil
	if hasMulti {
		buffer, encoding.CommandCount = protocol.AppendCommand(buffer, "MULTI"), encoding.CommandCount+2
	}
	if w.session != nil {
		buffer, encoding.CommandCount, encoding.ResendRule = w.session.appendCallCommand(buffer, w.keyspace, w.form), encoding.CommandCount+1, routing.ResendRecorded
	} else if canResendWithIDKeys(w.commands) {
		encoding.ResendRule = routing.ResendOnce
	}
	for index, command := range w.commands {
		if w.idKeys != nil && w.idKeys[index] != "" {
			command = command.WithID(w.idKeys[index], w.retention)
		}
		if w.session == nil && command.retention < w.retention {
			encoding.ResendRule = routing.ResendNever
		}
		arguments := command.includeScriptSource().arguments
		if command.idKey != "" {
			arguments = append([]string{"ONCE", command.idKey, formatDuration(command.retention, time.Second)}, arguments...)
		}
		buffer = protocol.AppendCommand(buffer, arguments...)
	}
	if hasMulti {
		buffer = protocol.AppendCommand(buffer, "EXEC")
	}
	return buffer, encoding
}

// HandleReply asks for another attempt if the node has refused this one only for the way in which it is deduplicated.
func (w *writeCall) HandleReply(reply []byte, mayHaveRun bool) (isAccepted bool) {
	isRefusal := protocol.IsErrorReply(reply) && !mayHaveRun
	if isRefusal && w.areIDKeysRefused && isOnceRequired(reply) { // The earlier reply says why the ID keys were refused.
		return true
	}
	if w.reply = reply; !isRefusal || w.changeCount == maxChangeCount || !w.changeDeduplication(reply) {
		return true
	}
	w.changeCount++
	return w.Reservation != nil || w.lacksRequiredRecord() // The refusal has ended a reservation's watches.
}

// changeDeduplication reports whether it has removed the cause of refusal.
func (w *writeCall) changeDeduplication(refusal []byte) (isChanged bool) {
	switch c := w.client; {
	case w.session == nil && w.idKeys == nil && isOnceRequired(refusal):
		c.requiresOnce.Store(true)
		w.chooseDeduplication()
		return w.usesRecord || w.idKeys != nil
	case w.idKeys != nil && mayConcernIDKey(refusal):
		w.idKeys, w.areIDKeysRefused = nil, true
	case w.session == nil:
		return false
	case isRecordUnsupported(refusal):
		c.recordSupport.isAbsent.Store(true)
		w.isRecordRefused = true
		w.chooseDeduplication()
	case string(refusal) == protocol.ReplyNoSpaceForRecord && !c.requiresOnce.Load():
		w.dropRecord()
	case string(refusal) == protocol.ReplySessionReused:
		w.session = newSession().startCall()
	default:
		_, err := fmt.Sscanf(string(refusal), protocol.OtherKeyspaceFormat, &w.keyspace)
		return err == nil
	}
	return true
}

func isOnceRequired(refusal []byte) bool {
	return bytes.HasPrefix(refusal, []byte("-NOPERM ")) && bytes.Contains(refusal, []byte("require_once"))
}

func (w *writeCall) Finish(err error) { w.done <- err }
