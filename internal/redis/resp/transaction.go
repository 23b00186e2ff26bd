package resp

import (
	"bytes"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// argumentOverhead approximates the bytes of bookkeeping for one retained argument.
const argumentOverhead = 48

// FailedWatchDelay is the minimum time from the arrival of EXEC to its reply after a failed WATCH. It limits the rate of a
// client that repeats its transaction throughout an outage.
const FailedWatchDelay = 100 * time.Millisecond

// transaction holds the commands between MULTI and EXEC.
type transaction struct {
	commands   [][][]byte
	call       *command.Call // Nil without CLIENT CALL.
	size       TransactionSize
	memorySize int
	isAborted  bool
	// ruleViolation is repeated by EXEC, whose error is the only one that libraries show.
	ruleViolation error
}

// watchSet holds the keys watched since the last EXEC, DISCARD or UNWATCH.
type watchSet struct {
	watches []command.Watch
	// keyspace is that of the first key before its version was read. Versions of two keyspaces are not comparable.
	keyspace topology.KeyspaceID
	// renewer has the same watches with their current versions.
	renewer    *watchRenewer
	memorySize int
	// hasFailed makes EXEC report a conflict. A client that pipelines WATCH sends EXEC before it sees the error.
	hasFailed bool
}

func (c *connection) abortTransaction() {
	if c.transaction != nil {
		c.transaction.isAborted = true
	}
}

func (c *connection) clearWatches() {
	c.server.memory.addUsage(-c.watchSet.memorySize)
	c.watchSet.renewer.stopRenewals()
	c.watchSet = watchSet{}
}

func (c *connection) endTransaction() {
	if c.transaction != nil {
		c.server.memory.addUsage(-c.transaction.memorySize)
		c.transaction = nil
	}
	c.clearWatches()
}

func (c *connection) handleMulti(arguments [][]byte) error {
	if c.transaction != nil {
		c.abortTransaction()
		return ErrNestedMulti
	}
	c.transaction = new(transaction)
	return c.acknowledgeCommand(arguments)
}

func (c *connection) queueCommand(spec *command.Spec, arguments [][]byte) error {
	if isCallCommand(spec, arguments) {
		err := c.declareCall(arguments)
		c.transaction.isAborted = c.transaction.isAborted || err != nil
		return err
	}
	err := spec.CheckQueueable()
	if err == nil && !c.transaction.isAborted {
		err = c.transaction.addCommand(arguments, c.server.memory)
	}
	if err != nil {
		c.abortTransaction()
		return err
	}
	c.output = command.AppendStatus(c.output, "QUEUED")
	return nil
}

func (t *transaction) addCommand(arguments [][]byte, memory *memoryBudget) error {
	size, err := t.size.AddCommand(arguments)
	if err != nil {
		return err
	}
	memorySize := size + argumentOverhead*len(arguments)
	if err := memory.checkAdmission(memorySize, t.memorySize); err != nil {
		return err
	}
	memory.addUsage(memorySize)
	t.memorySize += memorySize
	t.commands = append(t.commands, command.CloneArguments(arguments))
	return nil
}

func (c *connection) handleExec([][]byte) error {
	if c.transaction == nil {
		return ErrExecWithoutMulti
	}
	defer c.endTransaction()
	if err := c.transaction.ruleViolation; err != nil {
		return command.Error(protocol.AbortPrefix + err.Error())
	}
	if c.transaction.isAborted {
		return ErrAbortedTransaction
	}
	if err := c.authorizeTransaction(); err != nil {
		return err
	}
	request, err := command.ParseCall(c.protocol, c.transaction.call, c.watchSet.renewer.getWatches(), c.transaction.commands)
	if err == nil {
		err = c.server.checkTransactionKeyspace(request)
	}
	switch {
	case err != nil:
		return err
	case c.watchSet.hasFailed || len(c.watchSet.watches) > 0 && c.server.locateKeyspace(c.watchSet.watches[0].Key) != c.watchSet.keyspace:
		c.prepareLongWait()
		time.Sleep(FailedWatchDelay - time.Since(c.socket.arrivals.GetArrivalTime()))
		c.output = command.AppendNullArray(c.output, c.protocol)
	case len(request.Keys) == 0:
		return c.evaluateKeylessRequest(request)
	default:
		if reply := c.evaluateLocally(request); reply != nil {
			c.output = append(c.output, reply...)
		} else if request.IsReadOnly && c.refusesWaitingReads {
			return protocol.ErrReadMustWait
		} else if err := c.checkAdmission(request); err != nil {
			return err
		} else if len(c.watchSet.watches) > 0 {
			c.submitRequests(convertRefusalToAbort, request)
		} else {
			c.submitRequests(nil, request)
		}
	}
	return nil
}

// convertRefusalToAbort keeps a client from resending a transaction whose watches have ended with the refusal.
func convertRefusalToAbort(parts [][]byte) []byte {
	if !protocol.ClassifyReply(parts[0]).IsTransient() {
		return parts[0]
	}
	return EncodeAbort(parts[0])
}

func (c *connection) handleDiscard(arguments [][]byte) error {
	if c.transaction == nil {
		return ErrDiscardWithoutMulti
	}
	c.endTransaction()
	return c.acknowledgeCommand(arguments)
}

func (c *connection) handleUnwatch(arguments [][]byte) error {
	c.clearWatches()
	return c.acknowledgeCommand(arguments)
}

// handleWatch blocks the connection until the versions are known, because a later EXEC needs them.
func (c *connection) handleWatch(arguments [][]byte) error {
	if c.transaction != nil {
		c.abortTransaction()
		return ErrWatchInsideMulti
	}
	keys := arguments[1:]
	request, err := command.Parse(c.protocol, arguments)
	if count := len(c.watchSet.watches) + len(keys); err == nil && count > command.MaxKeyCount {
		err = protocol.NewLimitError("count of watched keys", count, command.MaxKeyCount)
	}
	if err == nil {
		err = c.server.memory.checkAdmission(request.GetSize(), c.watchSet.memorySize)
	}
	if err != nil {
		c.watchSet.hasFailed = true
		return err
	}
	if len(c.watchSet.watches) == 0 {
		c.watchSet.keyspace = c.server.locateKeyspace(keys[0])
	}
	reply := c.evaluateLocally(request)
	if reply != nil {
		c.output = append(c.output, ConvertWatchReply([][]byte{reply})...)
	} else {
		pending := c.submitRequests(ConvertWatchReply, request)
		c.pipeline.waitUntil(func() bool { return pending.unfinishedCount == 0 })
		reply = pending.parts[0].reply
	}
	watches, err := command.ParseWatchReply(keys, reply)
	c.watchSet.hasFailed = c.watchSet.hasFailed || err != nil
	if c.watchSet.renewer == nil {
		c.watchSet.renewer = &watchRenewer{server: c.server}
	}
	for _, added := range watches {
		key := added.Key
		if !slices.ContainsFunc(c.watchSet.watches, func(watch command.Watch) bool { return bytes.Equal(watch.Key, key) }) {
			added.Key = bytes.Clone(key)
			c.watchSet.watches = append(c.watchSet.watches, added)
			c.watchSet.renewer.addWatch(added)
			c.watchSet.memorySize += len(key) + argumentOverhead
			c.server.memory.addUsage(len(key) + argumentOverhead)
		}
	}
	return nil
}

// ConvertWatchReply returns the client's reply to WATCH, which hides the versions. It hides a transient refusal too,
// which only makes EXEC return nil: after an error, a library would return the connection to its pool without UNWATCH,
// and the next transaction on it would fail.
func ConvertWatchReply(parts [][]byte) []byte {
	if outcome := protocol.ClassifyReply(parts[0]); outcome != protocol.Succeeded && !outcome.IsTransient() {
		return parts[0]
	}
	return []byte(command.ReplyOK)
}
