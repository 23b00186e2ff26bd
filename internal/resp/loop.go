package resp

import (
	"errors"
	"log/slog"
	"sync"
	"time"

	"leasekv/internal/command"
)

const (
	// loadWindow is the interval over which the read rate is measured, and at which a loop checks for its end.
	loadWindow = 50 * time.Millisecond
	// loadReportInterval is the number of a connection's local reads between its attempts to join a loop.
	loadReportInterval = 32
	// loopRetryInterval is that number after a loop has returned it, which bounds the cost of the transfers.
	loopRetryInterval = 256
	// maxLoopReceiveCount bounds the receive calls in one turn of a connection in a loop.
	maxLoopReceiveCount = 4
)

// errMayBlock ends a connection's turn in a loop. The command has had no effect, and its goroutine executes it.
var errMayBlock = errors.New("the command may block")

// loopGroup serves connections from one event loop per processor while the rate of local reads is high. A loop
// saves a goroutine switch per request and overlaps the cache misses of several connections. At a low rate it would
// only add system calls, so none runs. See journal/read-path.md.
type loopGroup struct {
	options *Options

	mutex sync.Mutex
	// loops has a nil element for each loop that is not running.
	loops       []*eventLoop
	nextIndex   int
	windowStart time.Time
	readCount   uint64
	isLoadHigh  bool
}

// eventLoop owns its connections: their goroutines wait in serveInLoop. It never blocks on behalf of one.
type eventLoop struct {
	group  *loopGroup
	poller *poller
	index  int

	// mutex is taken after that of the group.
	mutex       sync.Mutex
	connections map[int]*connection

	prefetcher prefetcher
	readCount  uint64
	// inputs lets a batch use one workspace after the other, which then stays in the processor's cache.
	inputs [MaxPrefetchCount][inputBufferSize / 4]byte
}

// recordReads updates isLoadHigh. The caller holds the mutex.
func (g *loopGroup) recordReads(readCount uint64) {
	g.readCount += readCount
	if elapsed := time.Since(g.windowStart); elapsed >= loadWindow {
		g.isLoadHigh = float64(g.readCount) >= elapsed.Seconds()*float64(g.options.MinLoopReadRate*len(g.loops))
		g.windowStart, g.readCount = g.windowStart.Add(elapsed), 0
	}
}

// serveInLoop passes an idle connection to a loop if the load is high, and reports that when the loop has returned it.
func (c *connection) serveInLoop() (hasServed bool) {
	readCount := c.pipeline.localReadCount.Load() - c.reportedReadCount
	if readCount < loadReportInterval || c.server.options.IsInMemory == nil || c.needsAuthentication() || c.pipeline.isBusy.Load() {
		return false
	}
	c.reportedReadCount += readCount
	if !c.server.loops.addConnection(c, readCount) {
		return false
	}
	<-c.loopExit
	c.socket.isInLoop, c.reportedReadCount = false, c.pipeline.localReadCount.Load()
	c.nextLoopReadCount = c.reportedReadCount + loopRetryInterval
	return true
}

func (g *loopGroup) addConnection(c *connection, readCount uint64) (isAdded bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.recordReads(readCount); !g.isLoadHigh || !hasPoller || c.reportedReadCount < c.nextLoopReadCount {
		return false
	}
	g.nextIndex = (g.nextIndex + 1) % len(g.loops)
	loop, err := g.getLoop(g.nextIndex)
	if err == nil {
		loop.mutex.Lock()
		defer loop.mutex.Unlock()
		err = loop.poller.addSocket(c.socket.descriptor)
	}
	if err != nil {
		slog.Warn("cannot add a client connection to an event loop", "error", err)
		g.isLoadHigh = false
		return false
	}
	c.socket.isInLoop, c.loopExit, loop.connections[c.socket.descriptor] = true, make(chan struct{}), c
	return true
}

// getLoop starts the loop if it is not running. The caller holds the mutex.
func (g *loopGroup) getLoop(index int) (*eventLoop, error) {
	if g.loops[index] == nil {
		poller, err := newPoller()
		if err != nil {
			return nil, err
		}
		g.loops[index] = &eventLoop{group: g, poller: poller, index: index, connections: make(map[int]*connection)}
		go g.loops[index].serveConnections()
	}
	return g.loops[index], nil
}

func (l *eventLoop) serveConnections() {
	defer l.poller.close()
	for isRunning := true; isRunning; isRunning = l.checkLoad() {
		l.poller.pollUntil(time.Now().Add(loadWindow), l.serveBatch)
	}
}

// checkLoad returns the connections whose input was stopped, or all if the load is low, which ends the loop.
func (l *eventLoop) checkLoad() (isRunning bool) {
	l.group.mutex.Lock()
	l.group.recordReads(l.readCount)
	if l.readCount, isRunning = 0, l.group.isLoadHigh; !isRunning {
		l.group.loops[l.index] = nil
	}
	l.group.mutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, c := range l.connections {
		if !isRunning || c.shouldStop() {
			l.removeConnection(c)
		}
	}
	return isRunning
}

// removeConnection returns c to its goroutine. The caller holds the mutex.
func (l *eventLoop) removeConnection(c *connection) {
	l.poller.removeSocket(c.socket.descriptor)
	delete(l.connections, c.socket.descriptor)
	close(c.loopExit)
}

// serveBatch receives from at most MaxPrefetchCount sockets, prefetches their first keys together, and answers them.
func (l *eventLoop) serveBatch(descriptors []int) {
	batch, keys := make([]*connection, 0, MaxPrefetchCount), l.prefetcher.keys[:0]
	l.mutex.Lock()
	for _, descriptor := range descriptors {
		batch = append(batch, l.connections[descriptor])
	}
	l.mutex.Unlock()
	for index, c := range batch {
		if c.socket.isDrained = false; c.workspace != nil {
			continue // handleInput receives the rest of its partial command.
		}
		c.receiveInput(l.inputs[index][:])
		if arguments, _ := l.prefetcher.peekCommand(l.inputs[index][:c.receivedSize]); isKeyRead(arguments) {
			keys = append(keys, arguments[1:min(len(arguments), 1+cap(keys)-len(keys))]...)
		}
	}
	if prefetch := l.group.options.PrefetchKeys; prefetch != nil && len(keys) > 1 {
		prefetch(keys)
	}
	for index, c := range batch {
		c.acquireWorkspace()
		c.input = append(c.input, l.inputs[index][:c.receivedSize]...)
		previousCount := c.pipeline.localReadCount.Load()
		isComplete := c.handleInput()
		l.readCount += c.pipeline.localReadCount.Load() - previousCount
		if !isComplete || c.shouldStop() || c.pipeline.isBusy.Load() {
			l.mutex.Lock()
			l.removeConnection(c)
			l.mutex.Unlock()
		}
	}
}

// canExecuteInLoop reports whether the command is a read that needs no disk and has few keys.
func (c *connection) canExecuteInLoop(arguments [][]byte) bool {
	return isKeyRead(arguments) && len(arguments) <= maxPooledKeyCount+1 && c.server.options.IsInMemory(arguments[1:])
}

func isKeyRead(arguments [][]byte) bool {
	if len(arguments) < 2 {
		return false
	}
	spec := command.FindSpec(arguments[0])
	return spec != nil && spec.Flags&(command.FlagRead|command.FlagTransaction) == command.FlagRead && spec.FirstKey != 0
}
