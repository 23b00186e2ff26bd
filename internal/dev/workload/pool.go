package workload

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const (
	maxPipelineDepth = 4096
	spareCount       = 2 // Idle connections opened ahead of demand, so that requests rarely wait for a dial.
	// minDialInterval limits the rate at which a pool grows. A TLS handshake costs as much as dozens of checks at both ends,
	// so a dial for each overdue request would prolong the stall that caused it.
	minDialInterval = 25 * time.Millisecond
)

// errNotSent completes a request of which no byte reached a socket.
var errNotSent = errors.New("request was not sent")

// pool holds the connections to one node for one class of requests. A request gets an idle connection to itself.
// If there is none, and maxConnectionCount or minDialInterval forbids another, the request is pipelined.
type pool struct {
	node       *nodeClient
	isBulkMode bool

	mutex              sync.Mutex // Also guards most fields of the connections.
	maxConnectionCount int
	connections        []*connection
	idle               []*connection
	nextIndex          int
	nextDialTime       time.Time
}

type connection struct {
	close     context.CancelCauseFunc
	session   *session  // Nil until the dial ends.
	pending   []request // Awaiting replies, oldest first, from pending[head].
	head      int
	isWriting bool
	// outbound collects requests during the dial, and while another goroutine writes spare.
	outbound, spare []byte

	readMutex sync.Mutex // Guards the fields below, instead of the pool's mutex.
	reader    protocol.Reader
	response  protocol.Reply
	isClosed  bool
}

// sendRequest never blocks, and does not retain payload. The request is completed exactly once.
func (p *pool) sendRequest(r request, payload []byte) {
	p.mutex.Lock()
	c := p.selectConnection()
	if len(c.pending)-c.head >= maxPipelineDepth {
		p.mutex.Unlock()
		p.node.client.complete(r, nil, errNotSent)
		return
	}
	c.pending, c.outbound = append(c.pending, r), append(c.outbound, payload...)
	p.flushOutbound(c)
	p.mutex.Unlock()
}

func (p *pool) selectConnection() *connection {
	needsConnection := len(p.idle) == 0 || len(p.idle) <= spareCount && !p.node.isDown.Load()
	if len(p.connections) == 0 || needsConnection && len(p.connections) < p.maxConnectionCount && time.Now().After(p.nextDialTime) {
		p.addConnection()
	}
	if last := len(p.idle) - 1; last >= 0 {
		c := p.idle[last]
		p.idle = p.idle[:last]
		return c
	}
	p.nextIndex = (p.nextIndex + 1) % len(p.connections)
	return p.connections[p.nextIndex]
}

// addConnection is called with the mutex held. The channel is closed when the dial ends.
func (p *pool) addConnection() <-chan struct{} {
	p.nextDialTime = time.Now().Add(minDialInterval)
	ctx, cancel := context.WithCancelCause(p.node.client.ctx)
	c, dialed := &connection{close: cancel}, make(chan struct{})
	p.connections, p.idle = append(p.connections, c), slices.Insert(p.idle, 0, c)
	p.node.client.goroutines.Go(func() { p.runConnection(ctx, c, dialed) })
	return dialed
}

// openConnections bounds the pool at maxCount, and dials openShare of that ahead of the load, so that handshakes do
// not compete with measured requests.
func (p *pool) openConnections(maxCount int, openShare float64) {
	p.mutex.Lock()
	p.maxConnectionCount = maxCount
	p.mutex.Unlock()
	for range int(float64(maxCount) * openShare) {
		p.mutex.Lock()
		dialed := p.addConnection()
		p.mutex.Unlock()
		<-dialed
		if p.node.isDown.Load() {
			return
		}
	}
}

// flushOutbound is called with the mutex held, and releases the mutex during the system call.
func (p *pool) flushOutbound(c *connection) {
	for c.session != nil && !c.isWriting && len(c.outbound) > 0 {
		c.isWriting, c.spare, c.outbound = true, c.outbound, c.spare[:0]
		p.mutex.Unlock()
		if _, err := c.session.Write(c.spare); err != nil {
			c.close(err)
		}
		p.mutex.Lock()
		c.isWriting = false
	}
}

// runConnection dials, waits until the connection fails, and then completes what is still pending.
func (p *pool) runConnection(ctx context.Context, c *connection, dialed chan<- struct{}) {
	client, cause := p.node.client, errNotSent
	s, err := client.dial(ctx, p.node.address, p.isBulkMode)
	if err == nil {
		c.reader.Source = s
		if err := client.selectPoller().add(s.socket.descriptor, func(isHangUp bool) { p.handleEvent(c, s, isHangUp) }); err != nil {
			c.close(err)
		}
	} else {
		p.node.markDown()
	}
	p.mutex.Lock()
	c.session = s
	p.flushOutbound(c)
	p.mutex.Unlock()
	close(dialed)
	if err == nil {
		<-ctx.Done()
		cause = context.Cause(ctx)
		c.readMutex.Lock()
		c.isClosed = true
		c.readMutex.Unlock()
		_ = s.socket.Close()
		p.node.markDown()
	}
	c.close(cause)
	isThis := func(other *connection) bool { return other == c }
	p.mutex.Lock()
	p.connections, p.idle = slices.DeleteFunc(p.connections, isThis), slices.DeleteFunc(p.idle, isThis)
	pending := c.pending[c.head:]
	p.mutex.Unlock()
	for _, r := range pending {
		client.complete(r, nil, cause)
	}
}

// handleEvent sends what the kernel had refused, and reads every reply that has arrived.
func (p *pool) handleEvent(c *connection, s *session, isHangUp bool) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if c.isClosed {
		return
	}
	s.socket.isDrained, s.socket.isHangUp = false, isHangUp
	_, err := s.socket.Write(nil)
	for err == nil {
		err = p.readReply(c)
	}
	if !errors.Is(err, errWouldBlock) {
		c.isClosed = true
		c.close(err)
	}
}

func (p *pool) readReply(c *connection) error {
	if err := c.reader.ReadReply(&c.response); err != nil {
		return err
	}
	p.mutex.Lock()
	if len(c.pending) == 0 {
		p.mutex.Unlock()
		return protocol.ErrMalformedReply
	}
	r := c.pending[c.head]
	c.head++
	if c.head*2 >= len(c.pending) {
		c.pending, c.head = c.pending[:copy(c.pending, c.pending[c.head:])], 0
	}
	if len(c.pending) == 0 {
		p.idle = append(p.idle, c)
	}
	p.mutex.Unlock()
	client := p.node.client
	p.node.lastReplyTime.Store(int64(client.getTime()))
	if c.response.HasErrorCode("LOADING") {
		p.node.markDown()
	}
	client.complete(r, &c.response, nil)
	return nil
}

// expireRequests closes the connections whose oldest request is older than timeout. It returns the age of the
// oldest request.
func (p *pool) expireRequests(now, timeout time.Duration) (maxAge time.Duration) {
	if p.isBulkMode {
		timeout *= protocol.BulkTimeoutFactor
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, c := range p.connections {
		if len(c.pending) > 0 {
			age := now - c.pending[c.head].sentTime
			maxAge = max(maxAge, age)
			if age > timeout {
				c.close(context.DeadlineExceeded)
			}
		}
	}
	return maxAge
}
