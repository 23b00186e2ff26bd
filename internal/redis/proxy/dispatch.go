package proxy

import (
	"bytes"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/resp"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

// handlers has the commands that are not simply forwarded. A handler adds one call, or returns an error reply.
var handlers = map[string]func(s *session, arguments [][]byte) error{
	"watch":   (*session).handleWatch,
	"unwatch": (*session).handleUnwatch,
	"multi":   (*session).handleMulti,
	"exec":    (*session).handleExec,
	"discard": (*session).handleDiscard,
	"auth":    (*session).handleAuth,
	"hello":   (*session).handleHello,
	"quit":    (*session).handleQuit,
	"reset":   (*session).handleReset,
	"client":  (*session).handleClient,
	"script":  (*session).handleScript,
	"scan":    (*session).queryKeyspace,
	"dbsize":  (*session).queryKeyspace,
	"hotkeys": (*session).queryDiagnostics,
	"slowlog": (*session).queryDiagnostics,
	"command": (*session).handleCommand,
	"info":    (*session).describeServer,
	"config":  (*session).describeServer,
	"cluster": func(*session, [][]byte) error { return command.Error("ERR This instance has cluster support disabled") },
}

// executeCommand adds exactly one reply. arguments is valid only during the call.
func (s *session) executeCommand(arguments [][]byte) {
	if err := s.dispatchCommand(arguments); err != nil {
		if s.transaction != nil {
			s.transaction.isAborted = true
		}
		s.hasWatchFailed = s.hasWatchFailed || bytes.EqualFold(arguments[0], []byte("watch"))
		s.answerWithError(err)
	}
	if s.needsAuthentication() {
		s.unauthenticatedCount++
		s.isClosing = s.isClosing || s.unauthenticatedCount >= resp.MaxUnauthenticatedCount
	} else {
		s.unauthenticatedCount = 0
	}
}

func (s *session) dispatchCommand(arguments [][]byte) error {
	isCachingRequested := s.isCachingRequested
	s.isCachingRequested = false
	spec, err := command.Resolve(arguments)
	if err == nil && !s.needsAuthentication() {
		spec, err = s.resolveScript(spec, arguments)
	}
	switch {
	case err != nil && bytes.EqualFold(arguments[0], []byte("exec")):
		s.endTransaction()
		s.endWatch()
		return resp.NewInvalidExecError(err)
	case err != nil:
		return err
	case s.needsAuthentication() && spec.Flags&command.FlagNoAuth == 0:
		return protocol.ErrNoAuth
	case s.transaction != nil && resp.IsQueuedAfterMulti(spec):
		return s.queueCommand(spec, arguments)
	case isCachingRequested && spec.Name == "multi":
		err = s.handleMulti(arguments)
		s.transaction.isAborted = true
		return err
	case isCachingRequested:
		return protocol.ErrCaching
	case handlers[spec.Name] != nil:
		return handlers[spec.Name](s, arguments)
	}
	slot, err := s.locateCommand(spec, arguments)
	if err != nil {
		return err
	}
	isWrite := spec.Flags&command.FlagWrite != 0
	if spec.Flags&command.FlagSplit == 0 || !slices.ContainsFunc(arguments[2:], func(key []byte) bool { return topology.HashSlot(key) != slot.GetHashSlot() }) {
		s.submitRequest(request{call: s.addCall(1, nil), slot: slot, payload: appendCommand(nil, arguments), isWrite: isWrite}, nil)
		return nil
	}
	if isWrite && s.identity.UserName != "" && !s.checkPermissions(slot.GetKeyspace(), arguments) {
		return nil
	}
	parts, merge := resp.SplitBySlot(spec, arguments)
	added := s.addCall(len(parts), merge)
	for index, part := range parts {
		s.submitRequest(request{call: added, index: index, slot: getSlot(slot.GetKeyspace(), spec, part), payload: appendCommand(nil, part), isWrite: isWrite}, nil)
	}
	return nil
}

// checkPermissions lets a node check all keys of a write that is about to be split, by queueing and discarding it.
// If the node refuses it, that is the command's reply.
func (s *session) checkPermissions(keyspace topology.KeyspaceID, arguments [][]byte) (isAllowed bool) {
	check := s.addCall(1, func(replies [][]byte) []byte { return bytes.TrimPrefix(replies[0], []byte(command.ReplyOK)) })
	payload := protocol.AppendCommand(nil, s.getOrigin().BuildCommand()...)
	payload = protocol.AppendCommand(payload, "CLIENT", "DEADLINE", "1") // For require_deadline. It does not affect reads.
	payload = protocol.AppendCommand(appendCommand(protocol.AppendCommand(payload, "MULTI"), arguments), "DISCARD")
	s.submitRequest(request{call: check, slot: getKeylessSlot(keyspace), payload: payload, skippedCount: 4, isDryRun: true}, nil)
	return s.waitForSuccess(check)
}

// getSlot returns the slot of the first key. If other keys of an atomic command have other slots, the node refuses it.
func getSlot(keyspace topology.KeyspaceID, spec *command.Spec, arguments [][]byte) routing.Slot {
	if spec.FirstKey == 0 {
		return noSlot
	}
	return routing.NewSlot(keyspace, topology.HashSlot(arguments[spec.FirstKey]))
}

// forwardCommand sends a command that has no keys and no effect. convert, if not nil, changes a reply that is no error.
func (s *session) forwardCommand(arguments [][]byte, convert func(reply []byte) []byte) *call {
	added := s.addCall(1, func(replies [][]byte) []byte {
		if convert == nil || protocol.IsErrorReply(replies[0]) {
			return replies[0]
		}
		return convert(replies[0])
	})
	s.submitRequest(request{call: added, slot: noSlot, payload: appendCommand(nil, arguments)}, nil)
	return added
}

// queryKeyspace runs a command on all slots after the connection's earlier commands, and before its later ones, as a node does.
func (s *session) queryKeyspace(arguments [][]byte) error {
	s.adoptKeyspaces()
	keyspace, err := s.proxy.router.LocateScan(arguments)
	if err != nil {
		return err
	}
	if s.waitUntil(func() bool { return len(s.calls.elements) == 0 }) && s.isBulkMode() {
		s.receivedAt = time.Now()
	}
	query := s.addCall(1, nil)
	s.submitRequest(request{call: query, slot: getKeylessSlot(keyspace), payload: appendCommand(nil, arguments)}, nil)
	s.waitForSuccess(query)
	s.receivedAt = time.Now()
	return nil
}

// waitForSuccess waits for the reply to a call with one request, and reports whether it is no error.
func (s *session) waitForSuccess(c *call) bool {
	s.waitUntil(func() bool { return c.unansweredCount == 0 })
	return !protocol.IsErrorReply(c.replies[0])
}

func (s *session) acknowledgeCommand() error {
	s.answerLocally([]byte(command.ReplyOK))
	return nil
}
