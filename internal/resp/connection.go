package resp

import (
	"bytes"
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"syscall"
	"time"

	"leasekv/internal/command"
	"leasekv/internal/storage"
)

const (
	inputBufferSize   = 16 << 10
	initialOutputSize = 4 << 10
	// outputBatchSize is the size at which replies are sent even though more commands are buffered.
	outputBatchSize = 64 << 10
	// maxPooledSize is the largest capacity that a pooled output or value buffer keeps.
	maxPooledSize = 256 << 10
	// lingerTimeout bounds the wait for a client to close its side after the last reply.
	lingerTimeout = 100 * time.Millisecond
	noDescriptor  = -1
)

// workspace is the memory that a connection needs while it has input. An idle connection holds none.
type workspace struct {
	parser
	// input holds unparsed bytes. It is backed by inputArray unless a command is larger than that.
	input []byte
	// output holds replies that follow every reply in the pipeline.
	output []byte
	// replyOffset is where the reply of the current command starts in output.
	replyOffset int
	values      []byte
	records     [maxLocalKeyCount]storage.Record
	// argumentArray backs parser.arguments for all but long commands.
	argumentArray [maxLocalKeyCount + 1][]byte
	inputArray    [inputBufferSize]byte
	outputArray   [initialOutputSize]byte
}

var workspacePool = sync.Pool{New: func() any {
	w := new(workspace)
	w.input, w.output, w.arguments = w.inputArray[:0], w.outputArray[:0], w.argumentArray[:0]
	return w
}}

// connection is one client. Except for pipeline, its fields belong to the goroutine that runs serve.
type connection struct {
	*workspace
	server *Server
	socket net.Conn
	// descriptor is the socket's file descriptor, or noDescriptor if the socket has to be used through net.Conn.
	descriptor int
	// hasSent is set when a direct write succeeds.
	hasSent   bool
	isClosing bool
	id        int64
	session
	pipeline pipeline
}

func newConnection(server *Server, socket net.Conn, id int64) *connection {
	c := &connection{server: server, socket: socket, descriptor: noDescriptor, id: id, session: session{protocol: 2}}
	c.pipeline.server, c.pipeline.socket = server, socket
	c.pipeline.progress.L = &c.pipeline.mutex
	return c
}

// serve executes commands until the input ends, and closes the connection after the last reply.
func (c *connection) serve() {
	c.readCommands()
	c.resetSession()
	if c.workspace != nil {
		c.server.memory.addUsage(-c.getInputCharge())
		c.workspace = nil
	}
	c.pipeline.waitUntilIdle()
	// Closing a socket that has unread input resets the connection, which can discard the last replies.
	if socket, canHalfClose := c.socket.(interface{ CloseWrite() error }); canHalfClose && socket.CloseWrite() == nil {
		_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout))
		_, _ = io.Copy(io.Discard, c.socket)
	}
	_ = c.socket.Close()
	c.server.removeConnection(c)
}

// readCommands returns when the client disconnects, or the server stops reading. Neither is an error to report.
func (c *connection) readCommands() {
	socket, isPlain := c.socket.(*net.TCPConn)
	if !isPlain {
		for c.acquireWorkspace(); !c.shouldStop(); {
			size, err := c.socket.Read(c.input[len(c.input):cap(c.input)])
			c.consumeInput(size)
			c.isClosing = c.isClosing || err != nil
		}
		return
	}
	if rawSocket, err := socket.SyscallConn(); err == nil {
		// One Read spans the life of the connection, because each call discards pending readiness.
		_ = rawSocket.Read(c.handleReadable)
	}
}

func (c *connection) shouldStop() bool { return c.isClosing || c.pipeline.isInputStopped.Load() }

// handleReadable executes all available input. It returns false to wait for more.
func (c *connection) handleReadable(descriptor uintptr) (isFinished bool) {
	if c.descriptor == noDescriptor {
		c.descriptor = int(descriptor)
		enableDrainReports(c.descriptor)
	}
	c.acquireWorkspace()
	for !c.shouldStop() {
		size, isDrained, err := receiveBytes(c.descriptor, c.input[len(c.input):cap(c.input)])
		if err != nil || size == 0 {
			if errors.Is(err, syscall.EAGAIN) {
				break
			}
			return true
		}
		c.hasSent = false
		c.consumeInput(size)
		// A drained socket needs no read that fails with EAGAIN: any later event signals readiness again.
		// isDrained misses an earlier reset, which the successful write rules out.
		if isDrained && c.hasSent {
			break
		}
		if size > inputBufferSize/2 {
			runtime.Gosched() // A bulk client must not hold the processor for a whole time slice.
		}
	}
	c.releaseWorkspace()
	return c.shouldStop()
}

func (c *connection) acquireWorkspace() {
	if c.workspace == nil {
		c.workspace = workspacePool.Get().(*workspace)
	}
}

func (c *connection) releaseWorkspace() {
	if cap(c.values) > maxPooledSize || cap(c.output) > maxPooledSize {
		c.values, c.output = nil, c.outputArray[:0]
		clear(c.records[:])
	}
	if len(c.input) == 0 {
		c.arguments = c.argumentArray[:0]
		workspacePool.Put(c.workspace)
		c.workspace = nil
	}
}

// consumeInput executes the commands that size more bytes of input complete, and sends their replies.
func (c *connection) consumeInput(size int) {
	c.input = c.input[:len(c.input)+size]
	unparsed := c.input
	var err error
	for len(unparsed) > 0 && !c.isClosing {
		if size, err = c.parseCommand(unparsed); size == 0 {
			break
		}
		unparsed = unparsed[size:]
		if len(c.arguments) > 0 {
			c.pipeline.waitForCapacity()
			c.executeCommand(c.arguments)
		}
		if len(c.output) >= outputBatchSize {
			c.sendOutput()
		}
	}
	if err == nil {
		err = c.retainInput(unparsed)
	}
	if err != nil {
		c.output, c.isClosing = command.AppendError(c.output, err), true
	}
	c.sendOutput()
}

func (c *connection) getInputCharge() int { return cap(c.input) - inputBufferSize }

// retainInput moves unparsed to the start of a buffer with free space. The buffer grows with the bytes
// received, never with a length that the client announced.
func (c *connection) retainInput(unparsed []byte) error {
	switch charge := c.getInputCharge(); {
	case len(unparsed) == cap(c.input):
		if err := c.server.memory.checkRoom(len(unparsed)); err != nil {
			return err
		}
		c.server.memory.addUsage(len(unparsed))
		c.input = append(make([]byte, 0, 2*len(unparsed)), unparsed...)
	case charge > 0 && len(unparsed) < inputBufferSize:
		c.server.memory.addUsage(-charge)
		c.input = append(c.inputArray[:0], unparsed...)
		clear(c.argumentArray[:])
		c.arguments = c.argumentArray[:0]
	case len(unparsed) < len(c.input):
		c.input = append(c.input[:0], unparsed...)
	}
	return nil
}

// sendOutput writes the buffered replies, or queues them if earlier ones are unsent or the socket is full.
// It never blocks, because many clients send a whole pipeline before they read.
func (c *connection) sendOutput() {
	unsent := c.output
	if len(unsent) > 0 && c.descriptor != noDescriptor && !c.pipeline.isBusy.Load() && !c.pipeline.hasWriteFailed {
		// After an error the pipeline repeats the write, and handles the failure.
		if size, err := sendBytes(c.descriptor, unsent); err == nil {
			unsent, c.hasSent = unsent[size:], true
		}
	}
	if len(unsent) > 0 {
		c.pipeline.enqueueReply(bytes.Clone(unsent))
	}
	c.output, c.replyOffset = c.output[:0], 0
}
