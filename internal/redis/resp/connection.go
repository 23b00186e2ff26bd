package resp

import (
	"bytes"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/base/eventloop"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/storage"
)

const (
	inputBufferSize   = 16 << 10
	initialOutputSize = 4 << 10
	// outputBatchSize is the size at which replies are sent even though more commands are buffered.
	outputBatchSize = 64 << 10
	// maxPooledSize is the largest capacity that a pooled output or value buffer keeps.
	maxPooledSize = 2 << 20
	// maxRetainedSize is the same for a connection that waits, of which there may be many.
	maxRetainedSize = 2 * outputBatchSize
	// maxLoopTime is the time after which a connection with further input leaves the event loop.
	maxLoopTime = 200 * time.Microsecond
)

// workspace is the memory that a connection needs while it has input. An idle connection holds none.
type workspace struct {
	parser      protocol.Parser
	prefetcher  prefetcher
	delayedRead delayedRead
	// input holds unparsed bytes. It is backed by inputArray unless a command is larger than that.
	input []byte
	// output holds replies that follow every reply in the pipeline.
	output []byte
	// replyOffset is where the reply of the current command starts in output.
	replyOffset int
	values      []byte
	permitSize  int64 // Of values, in Server.largeReadPermits.
	tlsRecords  []byte
	records     [maxPooledKeyCount]storage.Record
	// argumentArray backs parser.Arguments for all but long commands.
	argumentArray [maxPooledKeyCount + 1][]byte
	inputArray    [inputBufferSize]byte
	outputArray   [initialOutputSize]byte
}

var workspacePool = sync.Pool{New: func() any {
	w := new(workspace)
	w.input, w.output, w.parser.Arguments = w.inputArray[:0], w.outputArray[:0], w.argumentArray[:0]
	return w
}}

// connection is one client. Except for pipeline, its fields belong to the connection's goroutine: the one that runs
// handleInput, or else serve. handleInput starts on an event loop, so socket.LeaveLoop must precede anything slow.
type connection struct {
	*workspace
	server *Server
	socket socket
	// clientKind is that of the listener, so RESET keeps it.
	clientKind ClientKind
	isClosing  bool
	id         int64
	openedAt   time.Time
	// isLastCommandWrite is set only if mayResend holds.
	isLastCommandWrite bool
	// hasFurtherInput is set if bytes follow the current command in input.
	hasFurtherInput bool
	wasInputFull    bool // After the last read.
	abandonment     AbandonmentDetector
	// waitStartedAt is when the connection finished executing its last input.
	waitStartedAt time.Time
	// skippedKeyCount is the number of key accesses until the next sample.
	skippedKeyCount int
	// commandCount is updated once for each input, and may be read by any goroutine.
	commandCount atomic.Uint64
	// receivedAt is when the commands being executed were read, or the backpressure before them ended. It is zero until
	// one of them has to wait.
	receivedAt time.Time
	session
	access
	routing  routingState
	pipeline pipeline
}

func newConnection(server *Server, transport *eventloop.Socket, id int64) *connection {
	c := &connection{skippedKeyCount: drawSkipCount(), server: server, id: id, session: session{protocol: 2}}
	c.socket.setTransport(transport, server)
	c.pipeline.server, c.pipeline.socket, c.pipeline.abandonment = server, &c.socket, &c.abandonment
	c.abandonment = AbandonmentDetector{Socket: transport, Stalls: &server.inputMonitor.Stalls}
	c.pipeline.queuedWrites.userCount, c.pipeline.waitingReads.userCount = &server.writerCount, &server.readerCount
	c.pipeline.progress.L = &c.pipeline.mutex
	c.openedAt = time.Now()
	c.publishIdentity()
	return c
}

// serve executes commands until the input ends, and closes the connection after the last reply.
func (c *connection) serve() {
	if c.server.completeHandshake(&c.socket, c.server.options.AuthenticationTimeout) == nil {
		if c.resetAccess(); !c.shouldStop() {
			c.socket.poll(c.handleInput)
		}
	}
	c.submitDelayedRead()
	c.resetSession()
	if c.workspace != nil {
		if len(c.output) > 0 {
			c.pipeline.enqueueReply(c.output, len(c.output))
		}
		c.server.memory.addUsage(-c.getInputCharge())
		c.workspace = nil
	}
	c.pipeline.waitUntilIdle()
	c.socket.closeGracefully()
	c.server.removeConnection(c)
}

func (c *connection) shouldStop() bool { return c.isClosing || c.pipeline.isInputStopped.Load() }

// handleInput executes all available input. It returns false to wait for more.
func (c *connection) handleInput() (isFinished bool) {
	c.acquireWorkspace()
	c.sendOutput()
	c.resumeDelayedRead()
	var firstInputEndedAt time.Time
	for !c.shouldStop() && !c.hasDelayedRead() {
		size, err := c.socket.receive(c.input[len(c.input):cap(c.input)], &c.tlsRecords, c.pipeline.isBusy.Load())
		if size > 0 {
			if size > inputBufferSize/2 || c.getInputCharge() > 0 || !firstInputEndedAt.IsZero() && c.waitStartedAt.Sub(firstInputEndedAt) > maxLoopTime {
				c.socket.LeaveLoop()
			}
			c.abandonment.RecordRead(size, c.waitStartedAt)
			c.consumeInput(size)
			if c.waitStartedAt = time.Now(); firstInputEndedAt.IsZero() {
				firstInputEndedAt = c.waitStartedAt
			}
		}
		if len(c.output) > 0 {
			c.pipeline.submitBatch()
			return false // It has yielded the loop. The next receive repeats any error.
		}
		if err == syscall.EAGAIN { //nolint:errorlint // It is never wrapped, and this is the hot path.
			if c.hasDelayedRead() || c.socket.startWait() {
				break
			}
			continue
		}
		c.isClosing = c.isClosing || err != nil
		if size > inputBufferSize/2 {
			c.yieldProcessor() // A bulk client must not hold the processor for a whole time slice.
		}
	}
	c.pipeline.submitBatch()
	c.reportInput(len(c.input) > 0)
	c.releaseWorkspace()
	return c.shouldStop()
}

// yieldProcessor counts large buffers meanwhile, or drops them, because every connection may be runnable at once.
func (c *connection) yieldProcessor() {
	if size := cap(c.values) + cap(c.output) + cap(c.tlsRecords); size > 2*maxRetainedSize {
		if c.server.memory.isAboveHalfLimit() {
			c.dropBuffersAbove(0)
		} else {
			c.server.memory.addUsage(size)
			defer c.server.memory.addUsage(-size)
		}
	}
	// The others wait outside the runtime's run queue. In it, each would precede the engine by a whole input.
	c.server.yieldTokens <- struct{}{}
	runtime.Gosched()
	<-c.server.yieldTokens
}

func (c *connection) acquireWorkspace() {
	if c.workspace == nil {
		c.workspace = workspacePool.Get().(*workspace)
	}
}

// dropBuffersAbove frees memory that no budget counts, after it has sent the output.
func (c *connection) dropBuffersAbove(capacity int) {
	if cap(c.values) > capacity || cap(c.output) > capacity {
		c.sendOutput()
		c.values, c.tlsRecords, c.output = nil, nil, c.outputArray[:0]
		clear(c.records[:])
	}
}

func (c *connection) releaseWorkspace() {
	if len(c.input) > 0 || c.hasDelayedRead() {
		c.dropBuffersAbove(maxRetainedSize)
		return
	}
	c.dropBuffersAbove(maxPooledSize)
	c.parser.Arguments = c.argumentArray[:0]
	workspacePool.Put(c.workspace)
	c.workspace = nil
}

// consumeInput executes the commands that size more bytes of input complete, and sends their replies unless it yields the loop.
func (c *connection) consumeInput(size int) {
	c.input = c.input[:len(c.input)+size]
	c.wasInputFull = len(c.input) == cap(c.input)
	unparsed := c.input
	c.receivedAt = time.Time{}
	var commandCount uint64
	var err error
	for len(unparsed) > 0 && !c.isClosing {
		c.reportInput(true)
		if size, err = c.parser.ParseCommand(unparsed); size == 0 {
			break
		}
		unparsed = unparsed[size:]
		c.hasFurtherInput = len(unparsed) > 0
		c.recordUnexecutedInput(true, c.hasFurtherInput)
		if c.server.options.PrefetchKeys != nil && !c.needsAuthentication() {
			c.prefetcher.prepareCommand(c.parser.Arguments, unparsed, &c.server.options)
		}
		if len(c.parser.Arguments) > 0 {
			if c.pipeline.waitForCapacity() {
				c.yieldProcessor() // All connections may have waited for the same memory.
				c.receivedAt = time.Time{}
			}
			c.executeCommand(c.parser.Arguments)
			commandCount++
		}
		// A client that does not read leaves a whole batch in the budget, so batches are small while over half of that is used.
		if len(c.output) >= outputBatchSize || len(c.output) >= initialOutputSize && c.server.memory.isAboveHalfLimit() {
			c.prepareWait()
			// Otherwise each connection with a backlog runs for a whole time slice before the engine renews a lease.
			c.yieldProcessor()
		}
		if c.pipeline.isBusy.Load() {
			c.dropBuffersAbove(maxRetainedSize) // The next command may wait for a client that does not read.
		}
	}
	c.recordUnexecutedInput(false, len(unparsed) > 0)
	c.prefetcher.discardBatch()
	c.commandCount.Add(commandCount)
	if err == nil {
		err = c.retainInput(unparsed)
	}
	if err != nil {
		c.output, c.isClosing = command.AppendError(c.output, err), true
	}
	// A batch of connections executes first and then sends, which keeps the processor's caches warm and wakes local clients less often.
	if c.isClosing || c.hasDelayedRead() || !c.socket.YieldLoop() {
		c.sendOutput()
	}
}

func (c *connection) getInputCharge() int { return cap(c.input) - inputBufferSize }

// retainInput moves unparsed to the start of a buffer with free space. The buffer grows with the bytes
// received, never with a length that the client announced.
func (c *connection) retainInput(unparsed []byte) error {
	switch charge := c.getInputCharge(); {
	case len(unparsed) >= inputBufferSize && c.needsAuthentication():
		return protocol.NewLimitError("Protocol error: unauthenticated request size", len(unparsed)+1, inputBufferSize)
	case len(unparsed) == cap(c.input):
		if err := c.server.memory.checkAdmission(len(unparsed), charge); err != nil {
			return err
		}
		c.server.memory.addUsage(len(unparsed))
		c.input = append(make([]byte, 0, 2*len(unparsed)), unparsed...)
	case charge > 0 && len(unparsed) < inputBufferSize:
		c.server.memory.addUsage(-charge)
		c.input = append(c.inputArray[:0], unparsed...)
		clear(c.argumentArray[:])
		c.prefetcher = prefetcher{}
		c.parser.Arguments = c.argumentArray[:0]
	case len(unparsed) < len(c.input):
		c.input = append(c.input[:0], unparsed...)
	}
	return nil
}

// prepareWait keeps a slow command from delaying other connections, and the earlier replies of this one.
func (c *connection) prepareWait() {
	c.socket.LeaveLoop()
	c.sendOutput()
}

// prepareLongWait is prepareWait for a wait that any number of connections may share. The current command has no reply yet.
func (c *connection) prepareLongWait() {
	c.prepareWait()
	c.dropBuffersAbove(maxRetainedSize)
}

// sendOutput writes the buffered replies, or queues them if earlier ones are unsent or the socket is full.
// It never blocks, because many clients send a whole pipeline before they read.
func (c *connection) sendOutput() {
	switch {
	case len(c.output) == 0:
	case c.pipeline.isBusy.Load() || c.pipeline.hasWriteFailed:
		c.pipeline.enqueueReply(bytes.Clone(c.output), len(c.output))
	default:
		if backlogSize, err := c.socket.sendNow(c.output, &c.tlsRecords); err != nil {
			c.isClosing = true
		} else if backlogSize > 0 {
			c.pipeline.enqueueReply([]byte{}, backlogSize)
		}
		c.abandonment.RecordReply()
	}
	c.output, c.replyOffset = c.output[:0], 0
}
