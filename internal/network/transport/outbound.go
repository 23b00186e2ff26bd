package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/network/peersocket"
)

// maxRedialDelay bounds the backoff after refusals, and before the bootstrap. Each attempt costs both nodes a handshake.
const maxRedialDelay = time.Second

// outboundConnection is a dialled connection with its handshakes.
type outboundConnection struct {
	*stream
	request, reply handshake
	dialledAt      time.Time // When the dial succeeded.
}

// maintainConnection connects and writes until the link has neither a connection nor messages.
// It writes frames to a connection only after it has stopped writing to the previous one.
func (l *link) maintainConnection() {
	delay := peersocket.RedialInterval
	for l.continueIfQueued() {
		startedAt, clusterID := time.Now(), l.transport.options.GetClusterID()
		var err error
		if route := l.peer.route.Load(); route != nil {
			err = l.runConnections(route)
		}
		if isRefusal(err) || errors.Is(err, errNotReady) {
			delay = min(2*delay, maxRedialDelay)
		} else {
			delay = peersocket.RedialInterval
		}
		// Joining the cluster ends the backoff.
		for isWaiting := true; isWaiting; isWaiting = time.Since(startedAt) < delay && l.transport.options.GetClusterID() == clusterID {
			if retry.Sleep(l.transport.context, min(delay-time.Since(startedAt), peersocket.RedialInterval)) != nil {
				return
			}
		}
	}
}

func (l *link) continueIfQueued() bool {
	l.peer.mutex.Lock()
	defer l.peer.mutex.Unlock()
	l.dropExpiredMessages()
	if l.isRunning = l.queue.getLength() > 0; !l.isRunning {
		l.blockedDialDuration = 0
	}
	return l.isRunning
}

// runConnections uses a connection and its replacements. It returns an error if it cannot open the first.
func (l *link) runConnections(route *route) error {
	current, err := l.openConnection(route, nil)
	for current != nil {
		replacement := make(chan *outboundConnection)
		go func() { replacement <- l.replaceIfHalfOpen(route, current) }()
		l.useConnection(route, current)
		if current = <-replacement; current != nil {
			l.peer.reportReplacement(l.channel)
		}
	}
	return err
}

// openConnection fails with errStillDelivering if stalled is not nil and works.
func (l *link) openConnection(route *route, stalled *outboundConnection) (*outboundConnection, error) {
	t := l.transport
	var stalledSequence, stalledByteCount uint64
	if stalled != nil { // Before the dial, so that these bytes have had time to arrive.
		stalledSequence, stalledByteCount = stalled.request.Sequence, stalled.writtenByteCount.Load()
	}
	connection, err := l.dialStream(route, stalled != nil)
	if err != nil {
		if route.context.Err() == nil {
			t.logRateLimited(&l.peer.dialLog, "cannot connect to peer", "peer", route.name, "error", err)
		}
		return nil, err
	}
	socket, dialledAt := &stream{socket: newSocket(connection, route.counters)}, time.Now()
	defer context.AfterFunc(route.context, socket.closeConnection)()
	request, reply, err := l.exchangeHandshakes(socket, route, stalledSequence, stalledByteCount)
	if err != nil {
		socket.resetConnection()
		l.peer.recordHandshakeError(err, time.Since(dialledAt))
		return nil, err
	}
	l.peer.listener.incarnation.Store(reply.Incarnation)
	l.peer.clearProblem(status.PeerRefused)
	if l.channel == LeaseChannel && reply.rank != 0 && reply.rank < request.rank && t.options.ReportOutdatedPeer != nil {
		t.options.ReportOutdatedPeer(l.peer.id)
	}
	socket.hasWritten, socket.hasReceipt = make(chan struct{}, 1), make(chan struct{}, 1)
	return &outboundConnection{socket, request, reply, dialledAt}, nil
}

// useConnection closes connection before it returns.
func (l *link) useConnection(route *route, connection *outboundConnection) {
	t, socket := l.transport, connection.stream
	defer context.AfterFunc(route.context, socket.closeConnection)()
	err := l.attachSocket(socket, route, connection.request, connection.reply)
	if err == nil {
		t.connections.addConnections(socket.version, 1)
		err = l.writeUntilIdle(connection)
		t.connections.addConnections(socket.version, -1)
		l.detachSocket()
	}
	if err != nil {
		socket.resetConnection()
	} else {
		socket.closeConnection()
	}
}

// exchangeHandshakes succeeds once the peer has stopped reading every earlier connection of this link.
func (l *link) exchangeHandshakes(socket *stream, route *route, stalledSequence, stalledByteCount uint64) (request, reply handshake, err error) {
	t := l.transport
	request = t.newHandshake(l.peer.id, l.channel)
	request.Sequence, request.stalledSequence, request.stalledByteCount = t.connectionSequence.Add(1), stalledSequence, stalledByteCount
	if l.usesDatagrams(route) {
		request.Session = t.newSessionID(l.peer.id, l.channel)
	}
	err = socket.connection.SetDeadline(time.Now().Add(t.timeouts.handshake))
	if err == nil {
		err = socket.startTLS(t.options.TLS, route.name)
	}
	if err == nil {
		err = writeHandshake(socket, request)
	}
	if err == nil {
		reply, socket.version, err = readHandshake(socket, t.getVersions())
	}
	if err == nil {
		err = l.checkReply(request, reply, socket, route)
	}
	if err != nil {
		l.peer.reportRefusal(err)
		return request, reply, err
	}
	return request, reply, socket.connection.FinishHandshake()
}

func (l *link) checkReply(request, reply handshake, socket *stream, route *route) error {
	if reply.Sender != l.peer.id {
		return fmt.Errorf("peer address belongs to node %d, expected node %d", reply.Sender, l.peer.id)
	}
	l.transport.detectRemoval(reply, socket, route)
	if reply.IsAccepted == 0 && l.transport.options.GetClusterID() == 0 {
		reply.ClusterID = 0 // A refusal must not cause an adoption.
	}
	if err := l.transport.admitPeer(reply, socket, route); err != nil {
		return err
	}
	switch {
	case reply.IsAccepted != 0:
		return nil
	case request.ClusterID == 0 || reply.ClusterID == 0:
		return errNotReady
	case reply.refusal.code != 0:
		return fmt.Errorf("%s answers: %w", route.name, reply.refusal)
	default:
		return errors.New("peer refused the connection; its log has the reason")
	}
}

// writeUntilIdle writes whatever senders cannot write without blocking.
func (l *link) writeUntilIdle(connection *outboundConnection) error {
	socket, readResult := connection.stream, make(chan error, 1)
	recordReceipt := func() {
		socket.recordReceipt()
		l.peer.listener.recordActivity(connection.reply.Incarnation)
	}
	go func() { readResult <- errors.Join(net.ErrClosed, l.readReports(socket, recordReceipt)) }()
	idleTicker := time.NewTicker(l.transport.timeouts.idle)
	defer idleTicker.Stop()
	for {
		select {
		case err := <-readResult:
			return err
		case <-l.wakeWriter:
			if err := l.writeBacklog(socket); err != nil {
				return err
			}
		case <-idleTicker.C:
			if l.detachIfIdle() {
				return nil
			}
		}
	}
}

// readReports returns the error that ends the connection. It ignores the reports of later wire versions.
func (l *link) readReports(socket io.Reader, recordReceipt func()) error {
	report := make([]byte, 1)
	for {
		if _, err := io.ReadFull(socket, report); err != nil {
			return err
		}
		switch report[0] {
		case pingReport:
			l.recordPingReport()
		case receiptReport:
			recordReceipt()
		}
	}
}

// attachSocket publishes socket, and the datagram stream that the handshakes describe, to senders.
func (l *link) attachSocket(socket *stream, route *route, request, reply handshake) error {
	l.peer.mutex.Lock()
	defer l.peer.mutex.Unlock()
	if request.Session != 0 {
		session := &datagramSession{peer: l.peer, route: route, socket: socket}
		options, err := l.transport.registerSession(session, request, reply)
		if err != nil {
			return err
		}
		l.session, l.sender = session, l.peer.streams.OpenSender(l.transport.scheduler.GetTime(), options, l.peer.maxPacketSize, l)
		l.hasProbe, l.sender.IsUrgent = true, l.channel == LeaseChannel
	}
	l.dropExpiredMessages()
	l.socket = socket
	if l.hasProbe {
		l.peer.sendPackets(l.transport.scheduler.GetTime())
	}
	l.flushWithoutBlocking(maxInlineBytes)
	return nil
}

func (l *link) detachSocket() {
	l.peer.mutex.Lock()
	defer l.peer.mutex.Unlock()
	l.clearSocket()
}

// clearSocket requires the mutex.
func (l *link) clearSocket() {
	if l.session != nil {
		l.transport.sessions.Delete(l.session.id)
		l.peer.streams.CloseSession(l.session.id)
	}
	l.socket, l.session, l.sender, l.headOffset, l.isWriting = nil, nil, nil, 0, false
	l.streamChoice = streamChoice{}
	l.handoff.moveMessages(&l.queue, false)
}

func (l *link) detachIfIdle() bool {
	l.peer.mutex.Lock()
	defer l.peer.mutex.Unlock()
	isIdle := !l.isUsed && !l.isWriting && l.messageCount.Load() == 0 && (l.sender == nil || l.sender.IsDrained() || l.isProbing())
	l.isUsed = l.queue.getLength() > 0
	if isIdle {
		l.clearSocket()
	}
	return isIdle
}

func (l *link) writeBacklog(socket *stream) error {
	buffer := batchPool.Get().(*[batchSize]byte)
	defer batchPool.Put(buffer)
	l.peer.mutex.Lock()
	defer l.peer.mutex.Unlock()
	l.collectMessages()
	for l.isWriting = l.isWriting || l.hasSocketBytes(); l.isWriting; l.isWriting = l.hasSocketBytes() {
		batch := l.buildBatch(buffer) // Empty if only TLS records remain.
		l.peer.mutex.Unlock()
		byteCount, err := socket.Write(batch)
		l.peer.mutex.Lock()
		l.consumeSocketBytes(byteCount)
		if err != nil {
			return err
		}
		l.collectMessages()
	}
	if l.sender != nil {
		l.sendBacklog()
	}
	return nil
}
