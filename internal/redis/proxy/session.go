package proxy

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/base/eventloop"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/resp"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

// These limits are those of a node.
const (
	maxPipelineDepth      = resp.DefaultMaxPipelineDepth
	maxSessionMemory      = 64 << 20
	minSessionMemory      = 256 << 10
	authenticationTimeout = resp.DefaultAuthenticationTimeout
	writeTimeout          = time.Minute
	lingerTimeout         = 100 * time.Millisecond
)

// A call of handleInput leaves its event loop beyond these amounts of input, which take about 200 µs.
const (
	maxLoopInputSize     = readBufferSize / 2
	maxLoopArgumentCount = 128
)

// maxRetainedCount is the largest capacity of a list or map that an idle session keeps.
const maxRetainedCount = 32

// call is a command of the client.
type call struct {
	// replies has an element for each request. If merge is nil, the only one is the reply to the command.
	replies         [][]byte
	merge           func(replies [][]byte) []byte
	unansweredCount int
	memorySize      int
	isDelivered     bool
	sequence        uint64
}

// session is a client's connection. Every method needs mutex, except those that say that they take it.
type session struct {
	proxy  *Proxy
	socket clientSocket
	client net.Conn // socket, or TLS above it.
	id     int64
	output sender
	// These fields belong to handleInput. waitStartedAt is the end of the last input's execution.
	parser            protocol.Parser
	input             inputBuffer
	waitStartedAt     time.Time
	loopArgumentCount int

	mutex sync.Mutex
	// progress wakes the goroutine that reads commands.
	progress sync.Cond
	// calls has the commands whose replies are not in output yet, oldest first.
	calls      queue[*call]
	callCount  uint64
	memorySize atomic.Int64
	unsentSize int // Of the replies in output.
	// isClosing ends the execution of commands. isInputStopped lets those that were read finish.
	isClosing, isInputStopped bool
	clientState
	unauthenticatedCount int
	abandonmentCheckedAt time.Time
	ordering
	resends resendGuard
}

func newSession(p *Proxy, socket *eventloop.Socket, id int64) *session {
	s := &session{proxy: p, id: id, input: inputBuffer{proxy: p}}
	s.arrivals = p.inputMonitor.TrackSocket(socket)
	s.socket = clientSocket{Socket: socket, arrivals: s.arrivals}
	if s.client = &s.socket; p.options.ListenerTLSConfig != nil {
		s.client = tls.Server(s.client, p.options.ListenerTLSConfig)
	}
	s.progress.L, s.abandonment = &s.mutex, resp.AbandonmentDetector{Socket: socket, Stalls: &p.inputMonitor.Stalls}
	s.slots, s.links, s.uncertainCalls = make(map[routing.Slot]slotState), make(map[*routing.Node]*link), make(map[routing.Slot]uncertainCall)
	return s
}

// serve takes the mutex. It returns when the connection is closed, after the reply to the last command that it read.
func (s *session) serve(ctx context.Context, isAdmitted bool) {
	defer s.client.Close()
	defer s.arrivals.StopTracking()
	s.output.startSending(s.writeReplies)
	s.mutex.Lock()
	defer context.AfterFunc(ctx, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.stopInput()
	})()
	if isAdmitted {
		s.updateReadDeadline()
		s.readCommands()
	} else {
		_ = s.client.SetReadDeadline(time.Now().Add(authenticationTimeout)) // It bounds a TLS handshake.
		s.answerWithError(fmt.Errorf("ERR max number of clients reached: the limit is %d", maxSessionCount))
	}
	s.endTransaction()
	s.endWatch()
	s.waitUntil(func() bool { return len(s.calls.elements) == 0 })
	s.mutex.Unlock()
	s.output.waitUntilSent()
	// Closing a socket that has unread input resets the connection, which can discard the last replies.
	if closer, canCloseWrite := s.client.(interface{ CloseWrite() error }); canCloseWrite && closer.CloseWrite() == nil {
		_ = s.client.SetReadDeadline(time.Now().Add(lingerTimeout))
		_, _ = io.Copy(io.Discard, s.client)
	}
}

func (s *session) stopInput() {
	s.isInputStopped = true
	s.updateReadDeadline()
}

func (s *session) updateReadDeadline() {
	var deadline time.Time
	if s.isInputStopped {
		deadline = time.Now()
	} else if s.needsAuthentication() {
		deadline = time.Now().Add(authenticationTimeout)
	}
	_ = s.client.SetReadDeadline(deadline) // It fails only if the socket is closed.
}

// readCommands releases the mutex until the input ends.
func (s *session) readCommands() {
	s.mutex.Unlock()
	if encrypted, hasTLS := s.client.(*tls.Conn); !hasTLS || encrypted.Handshake() == nil {
		s.socket.isPolled = true
		s.socket.HandleInput(s.handleInput)
		s.socket.isPolled = false
	}
	s.input.replaceData(nil)
	s.mutex.Lock()
	s.isClosing = true
}

// handleInput takes the mutex. It starts on an event loop, so socket.LeaveLoop must precede anything slow.
func (s *session) handleInput(int, bool) (isFinished bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.loopArgumentCount = 0
	for inputSize := len(s.input.data); !s.isClosing && !s.isInputStopped; {
		size, err := s.readInput()
		if errors.Is(err, syscall.EAGAIN) {
			if err = nil; size == 0 {
				s.input.releaseIfEmpty()
				return false
			}
		}
		if inputSize += size; inputSize > maxLoopInputSize {
			s.socket.LeaveLoop()
		}
		s.consumeInput(size)
		s.isClosing = s.isClosing || err != nil
	}
	return true
}

// readInput releases the mutex meanwhile.
func (s *session) readInput() (size int, err error) {
	// A TLS read may write, and then waits for the sender. Only this goroutine can give an idle session output.
	if s.proxy.options.ListenerTLSConfig != nil {
		if len(s.calls.elements) == 0 && s.unsentSize == 0 {
			s.socket.isHandlerOnlyWriter = true
			defer func() { s.socket.isHandlerOnlyWriter = false }()
		} else {
			s.socket.LeaveLoop()
		}
	}
	isPipelining := len(s.calls.elements) > 1 || s.loopArgumentCount > maxLoopArgumentCount
	s.mutex.Unlock()
	defer s.mutex.Lock()
	if isPipelining && !s.socket.IsOnLoop() {
		runtime.Gosched() // Its input may never end, and would delay the other sessions.
	}
	return s.input.readFrom(s.client)
}

// consumeInput follows a read of size bytes.
func (s *session) consumeInput(size int) {
	s.abandonment.RecordRead(size, s.waitStartedAt)
	s.startInput(time.Since(s.waitStartedAt), len(s.input.data) == cap(s.input.data))
	unparsed := s.executeCommands(&s.parser, s.input.data)
	s.sendOpenBatches()
	s.mayHaveBacklog = s.mayHaveBacklog || len(unparsed) > 0
	if cap(s.parser.Arguments) > maxRetainedCount {
		s.parser.Arguments = nil
	}
	clear(s.parser.Arguments[:cap(s.parser.Arguments)]) // They would retain a former buffer.
	var err error
	if len(unparsed) >= readBufferSize && s.needsAuthentication() {
		err = protocol.NewLimitError("Protocol error: unauthenticated request size", len(unparsed)+1, readBufferSize)
	} else {
		err = s.input.retainUnparsed(unparsed)
	}
	if err != nil {
		s.answerWithError(err)
		s.isClosing = true
	}
	s.waitStartedAt = time.Now()
}

func (s *session) executeCommands(parser *protocol.Parser, input []byte) (unparsed []byte) {
	for len(input) > 0 && !s.isClosing {
		s.resends.recordInput(s.callCount)
		size, err := parser.ParseCommand(input)
		arguments := parser.Arguments
		if err != nil {
			s.answerWithError(err)
			s.isClosing = true
		}
		if size == 0 {
			break
		}
		if input = input[size:]; len(arguments) > 0 {
			if s.waitUntil(func() bool {
				return len(s.calls.elements) < maxPipelineDepth && s.getMemorySize() < s.getMemoryLimit() &&
					s.bulkWindow.HasCapacity() && s.bulkQueues.hasCapacity()
			}) {
				s.receivedAt = time.Now()
			}
			if s.loopArgumentCount += len(arguments); s.loopArgumentCount > maxLoopArgumentCount {
				s.socket.LeaveLoop()
			}
			if len(input) > 0 {
				s.resends.recordInput(math.MaxUint64) // The command may be refused at once.
			}
			if s.isBulkMode() {
				s.workKind = resp.GetWorkKind(arguments)
			}
			s.executeCommand(arguments)
		}
	}
	if len(input) == 0 {
		s.resends.followedSequence = 0
	}
	return input
}

// hasWaitedBeyondTimeout reports whether the client may have timed out since the current input was read, or was last checked.
func (s *session) hasWaitedBeyondTimeout() bool {
	return min(time.Since(s.receivedAt), time.Since(s.abandonmentCheckedAt)) > s.proxy.options.AnswerTimeout*9/8
}

// pauseInput stops reading commands for duration.
func (s *session) pauseInput(duration time.Duration) {
	s.runUnlocked(func() { time.Sleep(duration) })
}

// runUnlocked stops reading commands, and releases the mutex, until wait returns.
func (s *session) runUnlocked(wait func()) {
	s.mayHaveBacklog = true
	s.socket.LeaveLoop()
	s.sendOpenBatches()
	s.mutex.Unlock()
	defer s.mutex.Lock()
	wait()
}

// waitUntil stops reading commands until condition holds.
func (s *session) waitUntil(condition func() bool) (hasWaited bool) {
	for ; !condition(); hasWaited = true {
		if s.mayHaveBacklog = true; len(s.openBatches) > 0 {
			s.sendOpenBatches()
		} else {
			s.socket.LeaveLoop()
			s.progress.Wait()
		}
		if s.isBulkMode() && s.hasWaitedBeyondTimeout() && condition() {
			s.abandonment.CheckAfterSilence(s.pauseInput)
			s.abandonmentCheckedAt = time.Now()
		}
	}
	return hasWaited
}

// reserveMemory adds size to a buffer of ownSize bytes that backpressure cannot empty: an incomplete command or transaction.
func (p *Proxy) reserveMemory(size, ownSize int) error {
	if total := p.memorySize.Load(); total > maxTotalMemory && ownSize+size > minSessionMemory {
		return fmt.Errorf("TRYAGAIN the command was not executed (the proxy's memory %d exceeds the limit of %d)", total, maxTotalMemory)
	}
	p.memorySize.Add(int64(size))
	return nil
}

func (s *session) getMemoryLimit() int {
	if s.proxy.memorySize.Load() > maxTotalMemory {
		return minSessionMemory
	}
	return maxSessionMemory
}

func (s *session) getMemorySize() int { return int(s.memorySize.Load()) }

// addMemoryUsage needs no mutex.
func (s *session) addMemoryUsage(size int) {
	s.memorySize.Add(int64(size))
	s.proxy.memorySize.Add(int64(size))
}

func (s *session) addCall(requestCount int, merge func([][]byte) []byte) *call {
	s.callCount++
	added := &call{sequence: s.callCount, replies: make([][]byte, requestCount), merge: merge, unansweredCount: requestCount}
	s.calls.pushBack(added)
	return added
}

func (s *session) answerLocally(reply []byte) {
	s.answerRequest(request{call: s.addCall(1, nil)}, reply)
}

func (s *session) answerWithError(err error) { s.answerLocally(command.AppendError(nil, err)) }

// answerRequest also sends every reply that is now due.
func (s *session) answerRequest(r request, reply []byte) {
	if protocol.ClassifyReply(reply) == protocol.Uncertain {
		s.recordUncertainCall(r)
	}
	if r.windowTicket != 0 {
		s.bulkWindow.FinishWrite(time.Now(), r.windowTicket, s.proxy.options.AnswerTimeout)
	}
	s.bulkQueues.removeRequest(r)
	r.call.replies[r.index] = reply
	r.call.unansweredCount--
	r.call.memorySize += len(reply)
	s.addMemoryUsage(len(reply))
	for len(s.calls.elements) > 0 && s.calls.elements[0].unansweredCount == 0 {
		first := s.calls.popFront()
		if reply = first.replies[0]; first.merge != nil {
			reply = first.merge(first.replies)
		}
		reply = s.resends.guardReply(first, reply, s.libraryName != "")
		if r.payload != nil && len(s.calls.elements) == 0 { // Local replies come in bursts, which the sender combines.
			reply = s.sendDirectly(reply)
		}
		s.addMemoryUsage(len(reply) - first.memorySize)
		s.unsentSize += len(reply)
		s.output.enqueueBytes(reply)
		first.isDelivered = true
	}
	if len(s.calls.elements) == 0 {
		s.releaseIdleMemory()
	}
	s.progress.Signal()
}

// sendDirectly saves the wake-up of the sender's goroutine where it can. A write with TLS could block.
func (s *session) sendDirectly(reply []byte) (unsent []byte) {
	if s.proxy.options.ListenerTLSConfig != nil || s.unsentSize > 0 || len(reply) == 0 || len(reply) > readBufferSize {
		return reply
	}
	defer s.abandonment.RecordReply()
	return reply[s.socket.SendBytes(reply):]
}

// writeReplies takes the mutex.
func (s *session) writeReplies(data []byte) {
	_ = s.client.SetWriteDeadline(time.Now().Add(writeTimeout)) // If it fails, so does the write.
	_, err := s.client.Write(data)
	s.abandonment.RecordReply()
	if err != nil {
		_ = s.client.Close() // The stream now lacks replies, so nothing more may be sent on it.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosing = s.isClosing || err != nil
	s.addMemoryUsage(-len(data))
	if s.unsentSize -= len(data); err != nil {
		s.refuseDeferredReads()
	}
	s.resumeDeferredReads()
	s.progress.Signal()
}
