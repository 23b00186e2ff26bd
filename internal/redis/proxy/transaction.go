package proxy

import (
	"cmp"
	"time"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/resp"
)

// transaction collects the commands from MULTI to EXEC as one request, because only their keys determine the node.
type transaction struct {
	request
	size       resp.TransactionSize
	memorySize int
	isAborted  bool
	// keyspaceError is the reply to EXEC if the commands are in several keyspaces.
	keyspaceError error
}

func (s *session) handleMulti(arguments [][]byte) error {
	if s.transaction != nil {
		return resp.ErrNestedMulti
	}
	s.transaction = &transaction{request: request{slot: noSlot, payload: appendCommand(nil, arguments), skippedCount: 1}}
	return s.acknowledgeCommand()
}

func (s *session) queueCommand(spec *command.Spec, arguments [][]byte) error {
	if err := spec.CheckQueueable(); err != nil {
		return err
	}
	t := s.transaction
	if _, err := t.size.AddCommand(arguments); err != nil {
		return err
	}
	slot, err := s.locateCommand(spec, arguments)
	if err != nil {
		return err
	}
	if t.keyspaceError = cmp.Or(t.keyspaceError, s.checkSameKeyspace(t.slot, slot)); t.slot == noSlot {
		t.slot = slot
	}
	encoded := appendCommand(nil, arguments)
	if err := s.proxy.reserveMemory(len(encoded), t.memorySize); err != nil {
		return err
	}
	t.payload, t.isWrite = append(t.payload, encoded...), t.isWrite || spec.Flags&command.FlagWrite != 0
	t.memorySize += len(encoded)
	t.skippedCount++
	s.answerLocally(command.AppendStatus(nil, "QUEUED"))
	return nil
}

func (s *session) endTransaction() {
	if s.transaction != nil {
		s.proxy.memorySize.Add(int64(-s.transaction.memorySize))
		s.transaction = nil
	}
}

func (s *session) handleExec(arguments [][]byte) error {
	t := s.transaction
	if t == nil {
		return resp.ErrExecWithoutMulti
	}
	s.adoptKeyspaces()
	s.endTransaction()
	defer s.endWatch()
	if s.watchLink != nil {
		t.keyspaceError = cmp.Or(t.keyspaceError, s.checkSameKeyspace(s.watchedSlot, t.slot))
	}
	switch {
	case t.isAborted:
		return resp.ErrAbortedTransaction
	case t.keyspaceError != nil:
		return t.keyspaceError
	case s.hasWatchFailed || s.watchLink != nil && s.watchLink.hasFailed:
		s.pauseInput(resp.FailedWatchDelay - time.Since(s.arrivals.GetArrivalTime()))
		s.answerLocally(command.AppendNullArray(nil, s.getProtocolVersion()))
	default:
		if t.slot == noSlot && s.watchLink != nil {
			t.slot = s.watchedSlot
		}
		t.isWrite = t.isWrite || s.watchLink != nil // The leader checks the watches.
		t.call, t.payload = s.addCall(1, nil), appendCommand(t.payload, arguments)
		s.submitRequest(t.request, s.watchLink)
	}
	return nil
}

func (s *session) handleDiscard(arguments [][]byte) error {
	if s.transaction == nil {
		return resp.ErrDiscardWithoutMulti
	}
	s.endTransaction()
	return s.handleUnwatch(arguments)
}

func (s *session) handleUnwatch([][]byte) error {
	s.endWatch()
	return s.acknowledgeCommand()
}

// handleWatch does not wait. If the node refuses it, the node fails the EXEC, and if the link fails, handleExec does.
func (s *session) handleWatch(arguments [][]byte) error {
	if s.transaction != nil {
		return resp.ErrWatchInsideMulti
	}
	slot, err := s.locateCommand(command.FindSpec(arguments[0]), arguments)
	if err == nil && s.watchLink != nil {
		err = s.checkSameKeyspace(s.watchedSlot, slot)
	}
	if err != nil {
		return err
	}
	if s.watchLink != nil && s.watchLink.hasFailed {
		s.watchLink, s.hasWatchFailed = nil, true
	}
	if s.watchLink == nil {
		s.watchedSlot = slot
		s.acquireWatchLink(s.selectOrderedNode(slot, nil))
	}
	s.submitRequest(request{call: s.addCall(1, resp.ConvertWatchReply), slot: slot, payload: appendCommand(nil, arguments)}, s.watchLink)
	return nil
}

// endWatch clears the watched keys at the node too, after which the link returns to the pool.
func (s *session) endWatch() {
	if l := s.watchLink; l != nil && !l.hasFailed {
		l.sendAttempt(newInternalAttempt("UNWATCH"))
	}
	s.watchLink, s.hasWatchFailed = nil, false
}
