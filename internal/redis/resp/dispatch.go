package resp

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/script"
)

// maxPooledKeyCount bounds the keys of a command that is read without allocating.
const maxPooledKeyCount = 64

// readSampleInterval is the number of a connection's local reads for each that is timed. It is prime, so that the
// sample does not follow a pattern of the client's pipeline.
const readSampleInterval = 127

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
	} else if size := len(c.output) - c.replyOffset; size > outputBatchSize {
		// Only commands without effect have large immediate replies.
		if err := c.server.memory.checkMemoryLimit(size, 0); err != nil {
			c.output = append(c.output[:c.replyOffset], encodeDiscardedReply(true, err)...)
		}
	}
}

func (c *connection) replyWithError(commandName []byte, err error, isInWatchedTransaction bool) {
	reply, spec := command.AppendError(nil, err), command.FindSpec(commandName)
	if spec != nil && spec.Name == "watch" && c.transaction == nil {
		reply = ConvertWatchReply([][]byte{reply})
	} else if isInWatchedTransaction {
		reply = convertRefusalToAbort([][]byte{reply})
	}
	if c.mayResend() && protocol.ClassifyReply(reply).IsTransient() && spec != nil && (spec.FirstKey != 0 || spec.Name == "exec") {
		c.enqueueRefusal(reply, spec.Flags&command.FlagWrite != 0 || spec.Name == "exec")
	} else {
		c.output = append(c.output, reply...)
	}
}

// dispatchCommand is the one path of every command, so access control belongs here.
func (c *connection) dispatchCommand(arguments [][]byte) error {
	isCachingRequested := c.isCachingRequested
	c.isCachingRequested = false
	spec, err := command.Resolve(arguments)
	if c.needsAuthentication() {
		c.unauthenticatedCount++
		c.isClosing = c.unauthenticatedCount >= maxUnauthenticatedCount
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
		return command.Error(protocol.AbortPrefix + strings.TrimPrefix(err.Error(), "ERR "))
	case err != nil:
		c.abortTransaction()
		c.watchSet.hasFailed = c.watchSet.hasFailed || bytes.EqualFold(arguments[0], []byte("watch"))
		return err
	case c.transaction != nil && spec.Flags&command.FlagTransaction == 0 && spec.Name != "quit" && spec.Name != "reset":
		return c.queueCommand(spec, arguments)
	case isCachingRequested && spec.Name == "multi":
		defer c.abortTransaction()
		return c.handleMulti(arguments)
	case isCachingRequested:
		c.watchSet.hasFailed = c.watchSet.hasFailed || spec.Name == "watch"
		return protocol.ErrCaching
	case spec.FirstKey == 0 || spec.Flags&command.FlagTransaction != 0:
		defer c.publishIdentity()
		return handlers[spec.Name](c, arguments)
	case spec.Flags&command.FlagRead != 0 && c.readLocally(spec, compiled, arguments):
		return nil
	}
	request, err := command.Parse(c.protocol, arguments)
	if errors.Is(err, command.ErrCrossSlot) && spec.Flags&command.FlagSplit != 0 {
		return c.submitPerSlot(spec, arguments)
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

// readLocally answers a read if that needs no waiting. It does not allocate for a few keys. compiled is nil except for a script command.
func (c *connection) readLocally(spec *command.Spec, compiled *script.Script, arguments [][]byte) (isServed bool) {
	keys := spec.GetReadKeys(arguments)
	if len(keys) > command.MaxKeyCount || c.pipeline.hasUnfinishedRequest(keys) {
		return false
	}
	var startedAt time.Time
	if c.server.options.RecordLocalRead != nil && (c.pipeline.localReadCount.Load()+uint64(c.id))%readSampleInterval == 0 {
		startedAt = time.Now()
	}
	records := slices.Grow(c.records[:0], len(keys))[:len(keys)]
	c.values = c.values[:0]
	var now clock.Interval
	// Each run of keys in one slot is read atomically, and so is a command on one slot.
	for start, slot := 0, c.prefetcher.getSlot(0, keys[0]); start < len(keys); {
		end, nextSlot := start+1, slot
		for ; end < len(keys); end++ {
			if nextSlot = c.prefetcher.getSlot(end, keys[end]); nextSlot != slot {
				break
			}
		}
		if compiled != nil && end < len(keys) {
			return false
		}
		if now, isServed = c.pipeline.readLocal(slot, keys[start:end], records[start:end], &c.values); !isServed {
			return false
		}
		start, slot = end, nextSlot
	}
	if spec.MayRepeatLargeValue(arguments, records) {
		return false
	}
	if compiled == nil {
		c.output = spec.AppendReadReply(c.output, c.protocol, arguments, records, now)
	} else if c.output, isServed = spec.AppendShortScriptReply(c.output, c.protocol, compiled, arguments, records, now); !isServed {
		return false
	}
	c.pipeline.localReadCount.Add(1)
	if !startedAt.IsZero() {
		c.recordLocalRead(spec, keys, time.Since(startedAt))
	}
	return true
}

func (c *connection) recordLocalRead(spec *command.Spec, keys [][]byte, duration time.Duration) {
	if c.server.options.RecordLocalRead(duration, readSampleInterval); duration >= c.server.options.SlowReadThreshold {
		c.pipeline.recordSlowCommand(duration, func() (string, string, [][]byte) { return spec.Name, "the disk or the CPU", keys })
	}
}

// evaluateLocally returns the reply to request if that is a read which needs no waiting, and otherwise nil.
func (c *connection) evaluateLocally(request *command.Request) []byte {
	if !request.IsReadOnly || c.pipeline.hasUnfinishedRequest(request.Keys) {
		return nil
	}
	records := slices.Grow(c.records[:0], len(request.Keys))[:len(request.Keys)]
	c.values = c.values[:0]
	now, isServed := c.pipeline.readLocal(request.Slot, request.Keys, records, &c.values)
	if !isServed || request.WatchesExpiredKey(records) || request.MayRepeatLargeValue(records) {
		return nil
	}
	request.Scripts = &c.server.scripts.Cache
	reply := request.EvaluateShortRead(records, now)
	if reply != nil {
		c.pipeline.localReadCount.Add(1)
	}
	return reply
}

// getReceiveTime reads the clock once per input, and never for input that consists of local reads.
func (c *connection) getReceiveTime() time.Time {
	if c.receivedAt.IsZero() {
		c.receivedAt = time.Now()
	}
	return c.receivedAt
}

func (c *connection) submitRequests(merge func([][]byte) []byte, requests ...*command.Request) *pendingReply {
	c.sendOutput()
	for _, request := range requests {
		request.User, request.IsUrgent = c.getUserName(), c.priority == HighClientPriority
		request.Scripts = &c.server.scripts.Cache
		request.RestrictScriptWrites(c.isKeyWritable)
	}
	c.isLastCommandWrite = c.mayResend() && !requests[0].IsReadOnly
	c.updateBulkMode()
	pending := &pendingReply{merge: merge, receivedAt: c.getReceiveTime(), deadline: c.computeDeadline(!requests[0].IsReadOnly)}
	c.pipeline.enqueueRequests(pending, requests, c.mayResend())
	return pending
}
