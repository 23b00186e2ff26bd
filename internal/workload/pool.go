package workload

import (
	"bufio"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	maxPipelineDepth = 4096
	spareCount       = 2 // Idle connections opened ahead of demand, so that requests rarely wait for a dial.
	// maxDialCount limits the dials in progress. Otherwise a pause of this process would open a connection for each
	// overdue request, and that work would prolong the pause.
	maxDialCount = 8
	// maxDirectWriteSize fits the empty send buffer of a socket, so that such a write never blocks.
	maxDirectWriteSize = 8 << 10
)

// errNotSent completes a request of which no byte reached a socket.
var errNotSent = errors.New("request was not sent")

// pool holds the connections to one node for one class of requests. A request gets a connection to itself until
// maxConnectionCount or maxDialCount is reached, and is pipelined after that.
type pool struct {
	node               *nodeClient
	maxConnectionCount int
	readBufferSize     int

	mutex       sync.Mutex // Also guards the fields of the connections.
	connections []*connection
	idle        []*connection
	nextIndex   int
	dialCount   int
}

type connection struct {
	socket    net.Conn // Nil until the dial ends.
	close     context.CancelFunc
	pending   []request // Awaiting replies, oldest first, from pending[head].
	head      int
	outbound  []byte // Bytes for the writer goroutine.
	isWriting bool
	wake      chan struct{}
}

// send never blocks, and does not retain payload. The request is completed exactly once.
func (p *pool) send(r request, payload []byte) {
	p.mutex.Lock()
	c := p.selectConnection()
	if len(c.pending)-c.head >= maxPipelineDepth {
		p.mutex.Unlock()
		p.node.client.complete(r, nil, errNotSent)
		return
	}
	isDirect := c.socket != nil && len(c.pending) == 0 && !c.isWriting && len(payload) <= maxDirectWriteSize
	c.pending = append(c.pending, r)
	if isDirect {
		p.write(c, payload)
	} else {
		c.outbound = append(c.outbound, payload...)
	}
	if len(c.outbound) > 0 {
		select {
		case c.wake <- struct{}{}:
		default:
		}
	}
	p.mutex.Unlock()
}

func (p *pool) selectConnection() *connection {
	for len(p.connections) < p.maxConnectionCount && p.dialCount < maxDialCount &&
		(len(p.idle) == 0 || len(p.idle) <= spareCount && !p.node.isDown.Load()) {
		p.dialCount++
		ctx, cancel := context.WithCancel(p.node.client.ctx)
		c := &connection{close: cancel, wake: make(chan struct{}, 1)}
		p.connections, p.idle = append(p.connections, c), slices.Insert(p.idle, 0, c)
		p.node.client.goroutines.Go(func() { p.runConnection(ctx, c) })
	}
	if last := len(p.idle) - 1; last >= 0 {
		c := p.idle[last]
		p.idle = p.idle[:last]
		return c
	}
	candidates := p.connections
	if len(candidates) < p.maxConnectionCount {
		candidates = candidates[len(candidates)-p.dialCount:] // The newest are the least likely to have a waiting request.
	}
	p.nextIndex = (p.nextIndex + 1) % len(candidates)
	return candidates[p.nextIndex]
}

// write is called with the mutex held, and releases it during the system call.
func (p *pool) write(c *connection, payload []byte) {
	c.isWriting = true
	p.mutex.Unlock()
	if _, err := c.socket.Write(payload); err != nil {
		c.close()
	}
	p.mutex.Lock()
	c.isWriting = false
}

func (p *pool) runWriter(ctx context.Context, c *connection) {
	var spare []byte
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.wake:
		}
		p.mutex.Lock()
		for len(c.outbound) > 0 && !c.isWriting {
			spare, c.outbound = c.outbound, spare[:0]
			p.write(c, spare)
		}
		p.mutex.Unlock()
	}
}

// runConnection dials, reads replies until the connection fails, and then completes what is still pending.
func (p *pool) runConnection(ctx context.Context, c *connection) {
	client, cause := p.node.client, errNotSent
	socket, err := client.dial(ctx, p.node.address)
	p.mutex.Lock()
	if p.dialCount--; err == nil {
		c.socket = socket
	}
	p.mutex.Unlock()
	if err == nil {
		context.AfterFunc(ctx, func() { _ = socket.Close() })
		client.goroutines.Go(func() { p.runWriter(ctx, c) })
		cause = p.readReplies(c)
	}
	c.close()
	p.node.markDown()
	isThis := func(other *connection) bool { return other == c }
	p.mutex.Lock()
	p.connections, p.idle = slices.DeleteFunc(p.connections, isThis), slices.DeleteFunc(p.idle, isThis)
	pending := c.pending[c.head:]
	p.mutex.Unlock()
	for _, r := range pending {
		client.complete(r, nil, cause)
	}
}

func (p *pool) readReplies(c *connection) error {
	client := p.node.client
	reader := bufio.NewReaderSize(c.socket, p.readBufferSize)
	var response reply
	for {
		if err := response.read(reader, 0); err != nil {
			return err
		}
		p.mutex.Lock()
		if len(c.pending) == 0 {
			p.mutex.Unlock()
			return errMalformedReply
		}
		r := c.pending[c.head]
		if c.head++; c.head*2 >= len(c.pending) {
			c.pending, c.head = c.pending[:copy(c.pending, c.pending[c.head:])], 0
		}
		if len(c.pending) == 0 {
			p.idle = append(p.idle, c)
		}
		p.mutex.Unlock()
		p.node.lastReplyTime.Store(int64(client.getTime()))
		if response.hasErrorCode("LOADING") {
			p.node.markDown()
		}
		client.complete(r, &response, nil)
	}
}

// expireRequests closes the connections whose oldest request is older than timeout. It returns the age of the
// oldest request.
func (p *pool) expireRequests(now, timeout time.Duration) (maxAge time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, c := range p.connections {
		if len(c.pending) > 0 {
			age := now - c.pending[c.head].sentTime
			if maxAge = max(maxAge, age); age > timeout {
				c.close()
			}
		}
	}
	return maxAge
}
