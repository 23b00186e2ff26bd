package resp

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/script"
)

// handler executes a command that is not a request. It appends to the output, or returns an error reply.
type handler func(c *connection, arguments [][]byte) error

var handlers = map[string]handler{
	"watch":     (*connection).handleWatch,
	"unwatch":   (*connection).handleUnwatch,
	"multi":     (*connection).handleMulti,
	"exec":      (*connection).handleExec,
	"discard":   (*connection).handleDiscard,
	"ping":      (*connection).handlePing,
	"echo":      (*connection).handleEcho,
	"time":      (*connection).handleTime,
	"script":    (*connection).handleScript,
	"eval":      (*connection).handleKeylessScript,
	"eval_ro":   (*connection).handleKeylessScript,
	"scan":      (*connection).handleScan,
	"dbsize":    (*connection).handleDatabaseSize,
	"auth":      (*connection).handleAuth,
	"hello":     (*connection).handleHello,
	"select":    (*connection).handleSelect,
	"quit":      (*connection).handleQuit,
	"reset":     (*connection).handleReset,
	"info":      (*connection).handleInfo,
	"command":   (*connection).handleCommand,
	"client":    clientSubcommands.dispatch,
	"config":    configSubcommands.dispatch,
	"cluster":   clusterSubcommands.dispatch,
	"slowlog":   slowLogSubcommands.dispatch,
	"hotkeys":   hotKeysSubcommands.dispatch,
	"readonly":  (*connection).acknowledgeCommand,
	"readwrite": (*connection).acknowledgeCommand,
}

// executeCommand produces exactly one reply. arguments is valid only during the call.
func (c *connection) executeCommand(arguments [][]byte) {
	c.replyOffset = len(c.output)
	isWatched := c.transaction != nil && (len(c.watchSet.watches) > 0 || c.watchSet.hasFailed)
	if err := c.dispatchCommand(arguments); err != nil {
		c.replyWithError(arguments[0], err, isWatched)
	}
	c.finishCommand(arguments[0])
}

func (c *connection) replyWithError(commandName []byte, err error, isInWatchedTransaction bool) {
	reply, spec := command.AppendError(nil, err), command.FindSpec(commandName)
	if spec != nil && spec.Name == "watch" && c.transaction == nil {
		reply = ConvertWatchReply([][]byte{reply})
	} else if isInWatchedTransaction {
		reply = convertRefusalToAbort([][]byte{reply})
	}
	c.output = append(c.output, reply...)
}

// dispatchCommand is the one path of every command, so access control belongs here.
func (c *connection) dispatchCommand(arguments [][]byte) error {
	isCachingRequested := c.isCachingRequested
	c.isCachingRequested = false
	spec, err := command.Resolve(arguments)
	if c.pipeline.batch != nil && (spec == nil || spec.Flags&command.FlagWrite == 0) {
		c.pipeline.submitBatch()
	}
	if c.needsAuthentication() {
		c.unauthenticatedCount++
		c.isClosing = c.unauthenticatedCount >= MaxUnauthenticatedCount
	}
	var compiled *script.Script
	if err == nil {
		spec, compiled, err = c.authorizeAndResolveScript(spec, arguments)
	}
	if err == nil {
		arguments = dropRepeatedOption(spec, arguments)
		c.sampleKeys(spec, arguments)
		var isReplyQueued bool
		if isReplyQueued, err = c.redirectCommand(spec, arguments); isReplyQueued {
			return nil
		}
	}
	switch {
	case spec == nil && bytes.EqualFold(arguments[0], []byte("exec")):
		c.endTransaction()
		return NewInvalidExecError(err)
	case err != nil:
		c.abortTransaction()
		c.watchSet.hasFailed = c.watchSet.hasFailed || bytes.EqualFold(arguments[0], []byte("watch"))
		return err
	case c.transaction != nil && IsQueuedAfterMulti(spec):
		return c.queueCommand(spec, arguments)
	case isCachingRequested && spec.Name == "multi":
		defer c.abortTransaction()
		return c.handleMulti(arguments)
	case isCachingRequested:
		c.watchSet.hasFailed = c.watchSet.hasFailed || spec.Name == "watch"
		return protocol.ErrCaching
	case spec.FirstKey == 0 || spec.Flags&command.FlagTransaction != 0:
		if !isNonBlocking(spec, arguments) {
			c.socket.LeaveLoop()
			c.dropBuffersAbove(maxRetainedSize) // The handler may wait.
		}
		defer c.publishIdentity()
		return handlers[spec.Name](c, arguments)
	case spec.Flags&command.FlagRead != 0 && c.readLocally(spec, compiled, arguments):
		return nil
	case spec.Flags&command.FlagRead != 0 && c.refusesWaitingReads:
		return protocol.ErrReadMustWait
	}
	return c.submitCommand(spec, arguments)
}

// isNonBlocking reports whether a handler may start on the event loop. Those are frequent, and leave it before they wait.
func isNonBlocking(spec *command.Spec, arguments [][]byte) bool {
	switch spec.Name {
	case "ping", "echo", "multi", "exec":
		return true
	case "client":
		return bytes.EqualFold(arguments[1], []byte("clock")) || bytes.EqualFold(arguments[1], []byte("deadline")) || bytes.EqualFold(arguments[1], []byte("start"))
	default:
		return false
	}
}

func (c *connection) submitCommand(spec *command.Spec, arguments [][]byte) error {
	c.finishRead()
	request, err := command.Parse(c.protocol, arguments)
	if errors.Is(err, command.ErrCrossSlot) && spec.Flags&command.FlagSplit != 0 {
		return c.submitPerSlot(spec, arguments)
	}
	if err == nil {
		err = c.checkAdmission(request)
	}
	if err == nil {
		c.submitRequests(nil, request)
	}
	return err
}

// dropRepeatedOption keeps the last repeat of the option of GETEX, as Redis does. Earlier leaders reject a repeat.
func dropRepeatedOption(spec *command.Spec, arguments [][]byte) [][]byte {
	if spec.Name != "getex" || len(arguments) < 4 {
		return arguments
	}
	options, width := arguments[2:], 2
	if command.NormalizeOption(options[0]) == "PERSIST" {
		width = 1
	}
	for len(options) > width && bytes.EqualFold(options[0], options[width]) {
		options = options[width:]
	}
	return slices.Concat(arguments[:2], options)
}

// getReceiveTime reads the clock once per input, and never for input that consists of local reads.
func (c *connection) getReceiveTime() time.Time {
	if c.receivedAt.IsZero() {
		c.receivedAt = time.Now()
	}
	return c.receivedAt
}

func (c *connection) submitRequests(merge func([][]byte) []byte, requests ...*command.Request) *pendingReply {
	c.prepareWait() // Backend.Submit may run the engine.
	for _, request := range requests {
		request.User, request.IsUrgent = c.getUserName(), c.priority == HighClientPriority
		request.Scripts, request.Keyspace = &c.server.scripts.Cache, c.server.locateKeyspace(request.Keys[0])
		request.RestrictScriptWrites(c.isKeyWritable)
	}
	c.isLastCommandWrite = c.mayResend() && !requests[0].IsReadOnly
	c.updateBulkMode()
	pending := &pendingReply{merge: merge, receivedAt: c.getReceiveTime(), deadline: c.computeDeadline(!requests[0].IsReadOnly)}
	c.pipeline.enqueueRequests(pending, requests, c.parser.Arguments, c.mayResend())
	return pending
}
