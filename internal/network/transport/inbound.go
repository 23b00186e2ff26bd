package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/network/peersocket"
)

const defaultMaxPendingHandshakes = 1024

// inboundSlot serializes the connections from one peer on one channel. A connection is answered only while it
// holds readerToken, and after its predecessor was closed; the dialler sends no frame before the answer. So no
// frame of an older connection can follow a frame of a newer one.
type inboundSlot struct {
	readerToken chan struct{}

	mutex                 sync.Mutex
	socket                *stream
	incarnation, sequence uint64
}

// replaceSocket closes the previous connection. It returns false for a request that its dialler has abandoned
// for a later one, which must not be interrupted.
func (s *inboundSlot) replaceSocket(socket *stream, request handshake) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.Incarnation == s.incarnation && request.Sequence <= s.sequence {
		return false
	}
	if s.socket != nil {
		s.socket.closeConnection()
	}
	s.socket, s.incarnation, s.sequence = socket, request.Incarnation, request.Sequence
	return true
}

// checkReplacement returns errStillDelivering if the request is to replace a stalled connection that works.
func (s *inboundSlot) checkReplacement(request handshake) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.stalledSequence != 0 && request.stalledSequence == s.sequence && request.Incarnation == s.incarnation &&
		s.socket.isDelivering(request.stalledByteCount) {
		return errStillDelivering
	}
	return nil
}

func (t *Transport) acceptConnections(handler Handler) {
	pendingHandshakes := make(chan struct{}, cmp.Or(t.options.MaxPendingHandshakes, defaultMaxPendingHandshakes))
	for {
		pendingHandshakes <- struct{}{}
		finishHandshake := sync.OnceFunc(func() { <-pendingHandshakes })
		connection, err := t.listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			finishHandshake()
			t.logRateLimited(&t.listenerLog, "cannot accept peer connection", "error", err)
			time.Sleep(peersocket.RedialInterval)
			continue
		}
		// This goroutine is counted too, so the count is not zero and Close cannot have finished waiting.
		t.goroutines.Go(func() {
			defer finishHandshake()
			accepted, err := peersocket.NewStream(connection)
			if err != nil {
				return
			}
			socket := newSocket(accepted, new(byteCounters))
			defer socket.closeConnection()
			defer context.AfterFunc(t.context, socket.closeConnection)()
			t.serveConnection(&stream{socket: socket}, handler, finishHandshake)
		})
	}
}

func (t *Transport) serveConnection(socket *stream, handler Handler, finishHandshake func()) {
	request, peer, route := t.receiveRequest(socket)
	if route == nil {
		return
	}
	defer context.AfterFunc(route.context, socket.closeConnection)()
	route.counters.received.Add(socket.counters.received.Load())
	route.counters.sent.Add(socket.counters.sent.Load())
	socket.counters = route.counters

	peer.dialPacer.RecordAnswer()
	slot := &peer.inbound[request.Channel]
	if !slot.replaceSocket(socket, request) {
		return
	}
	select {
	case slot.readerToken <- struct{}{}:
		defer func() { <-slot.readerToken }()
	case <-time.After(t.timeouts.handshake):
		return
	case <-route.context.Done():
		return
	}
	reply := t.newHandshake(peer.id, request.Channel)
	reply.IsAccepted = 1
	reader := newInboundReader(socket, func(payload []byte, mayWait bool) bool {
		peer.listener.recordActivity(request.Incarnation)
		if !mayWait {
			return t.options.TryHandler != nil && t.options.TryHandler(peer.id, request.Channel, payload)
		}
		handler(peer.id, request.Channel, payload)
		return true
	})
	if request.Session != 0 {
		reply.Session = t.newSessionID(peer.id, request.Channel)
		reader.session = &datagramSession{peer: peer, route: route, socket: socket, reader: reader}
		if err := t.openReceiver(reader.session, request, reply); err != nil {
			t.logRefusal(&peer.refusalLog, route.name, err)
			return
		}
		defer t.closeReceiver(reader.session)
	}
	if writeHandshake(socket, reply) != nil || socket.connection.FinishHandshake() != nil {
		return
	}
	finishHandshake()
	if request.stalledSequence != 0 {
		peer.reportReplacement(request.Channel)
	}
	socket.receiptDelay = t.getReceiptTimeout() / 3

	t.connections.addConnections(socket.version, 1)
	defer t.connections.addConnections(socket.version, -1)
	if err, isSizeError := errors.AsType[frameSizeError](reader.deliverMessages()); isSizeError {
		t.logRefusal(&peer.refusalLog, route.name, err)
	}
}

// receiveRequest reads and checks the dialler's handshake. If that fails, it sends a refusal and returns no route.
func (t *Transport) receiveRequest(socket *stream) (handshake, *peer, *route) {
	if socket.connection.SetDeadline(time.Now().Add(t.timeouts.handshake)) != nil {
		return handshake{}, nil, nil
	}
	address := socket.connection.RemoteAddr().String()
	if err := socket.startTLS(t.options.TLS, ""); err != nil {
		t.logRefusal(&t.listenerLog, address, err)
		return handshake{}, nil, nil
	}
	request, version, err := readHandshake(socket, t.getVersions())
	socket.version = version
	if isDisconnection(err) {
		return request, nil, nil
	}
	members := t.membership.Load()
	peer, route := members.peers[request.Sender], members.getRoute(request.Sender)
	if err == nil {
		err = t.admitPeer(request, socket, route)
	}
	if err == nil {
		err = peer.inbound[request.Channel].checkReplacement(request)
	}
	if err == nil {
		err = peer.checkDuplicate(request, socket.connection.RemoteAddr())
	}
	switch {
	case err == nil:
		return request, peer, route
	case route != nil:
		peer.reportRefusal(err)
	case peer != nil:
		t.logRefusal(&peer.refusalLog, address, err)
	default:
		t.logRefusal(&t.listenerLog, address, err)
	}
	_ = writeHandshake(socket, t.newRefusal(request, err)) // The connection ends either way.
	return request, nil, nil
}
