package transport

import (
	"cmp"
	"crypto/sha256"
	"net"
	"net/netip"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/peersocket"
	"github.com/leasekv/leasekv/internal/network/transport/datagram"
)

const (
	exporterLabel = "EXPORTER-leasekv-datagram"
	// maxTakenBytes is the step in which the receive window follows the Handler.
	maxTakenBytes = 1 << 20
	// maxReceiveQueueBytes stops a sender that continues beyond its receive window.
	maxReceiveQueueBytes = receiveQueueLimit + MaxMessageSize
	// minDistantRoundTrip is the round trip from which a poll adds no more delay to a message than the engine's flush interval does.
	minDistantRoundTrip = 20 * peersocket.PollInterval
)

// datagramSession is one end of a datagram stream. It lives exactly as long as the TCP connection whose handshake
// created it, and carries that connection's frames between switchMarkers. Its secret is new in every handshake, so the order of
// connections (see inboundSlot) is the order of sessions too, across restarts of either node.
type datagramSession struct {
	id     datagram.SessionID
	peer   *peer
	route  *route
	socket *stream
	reader *inboundReader // Nil at the dialler.

	// The peer's mutex guards the rest.
	receiver *datagram.Receiver
	frames   frameAssembler
	// takenBytes is the size of the messages that have left frames, and that the Handler may not have received.
	takenBytes int
	address    netip.AddrPort
}

// newSessionID never returns zero, which stands for no session in a handshake. The low bits select the session's
// socket: one is reserved for leases, and the others share the remaining streams.
func (t *Transport) newSessionID(peer topology.NodeID, channel Channel) datagram.SessionID {
	index := uint32(peersocket.PrioritySocket)
	if channel != LeaseChannel {
		index = 1 + (uint32(peer)+uint32(channel))%(peersocket.SocketCount-1)
	}
	return datagram.SessionID((t.sessionSequence.Add(2)|1)*(peersocket.SocketIndexMask+1) + index)
}

func getSocketIndex(id datagram.SessionID) peersocket.SocketIndex {
	return peersocket.SocketIndex(id & peersocket.SocketIndexMask)
}

// WriteBytes implements datagram.Sink.
func (s *datagramSession) WriteBytes(data []byte) {
	previousBytes := s.frames.queuedBytes
	if s.frames.addBytes(data); s.frames.queuedBytes != previousBytes {
		s.peer.transport.receiveMemory.usedBytes.Add(int64(s.frames.queuedBytes - previousBytes))
	}
}

// GetReceiveWindow implements datagram.Sink.
func (s *datagramSession) GetReceiveWindow() int {
	return s.peer.transport.receiveMemory.getFreeBytes(s.frames.queuedBytes+s.takenBytes, receiveQueueLimit)
}

// takePayloads returns the next complete messages, and reuses the array of the previous result, which is delivered.
func (s *datagramSession) takePayloads(delivered [][]byte) (payloads [][]byte) {
	p := s.peer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.transport.receiveMemory.usedBytes.Add(int64(-s.takenBytes))
	payloads, s.takenBytes = s.frames.removePayloads(delivered[:0], maxTakenBytes)
	if now := p.transport.scheduler.GetTime(); s.receiver.UpdateWindow(now) {
		p.sendPackets(now)
	}
	return payloads
}

// registerSession makes session reachable for packets. Without TLS, the secret is derived from public nonces: it
// then excludes the packets of other sessions, but not an eavesdropper.
func (t *Transport) registerSession(session *datagramSession, request, reply handshake) (datagram.SessionOptions, error) {
	options := datagram.SessionOptions{
		LocalID: request.Session, RemoteID: reply.Session, Secret: sha256.Sum256(append(request.Nonce[:], reply.Nonce[:]...)),
		Output: func(packet []byte) { session.peer.addPacket(session, packet) },
	}
	if session.reader != nil {
		options.LocalID, options.RemoteID = options.RemoteID, options.LocalID
	}
	if session.socket.tls != nil {
		state := session.socket.tls.ConnectionState()
		secret, err := state.ExportKeyingMaterial(exporterLabel, options.Secret[:], len(options.Secret))
		if err != nil {
			return options, err
		}
		options.Secret = [32]byte(secret)
	}
	// The acceptor replaces this address with the source of the dialler's packets before it sends any.
	session.id, session.address = options.LocalID, session.socket.connection.RemoteAddr().(*net.TCPAddr).AddrPort()
	t.sessions.Store(session.id, session)
	return options, nil
}

// openReceiver starts to queue the messages of session.
func (t *Transport) openReceiver(session *datagramSession, request, reply handshake) error {
	session.peer.mutex.Lock()
	defer session.peer.mutex.Unlock()
	options, err := t.registerSession(session, request, reply)
	if err == nil {
		session.receiver = session.peer.streams.OpenReceiver(options, session)
	}
	return err
}

func (t *Transport) closeReceiver(session *datagramSession) {
	t.sessions.Delete(session.id)
	session.peer.mutex.Lock()
	defer session.peer.mutex.Unlock()
	session.peer.streams.CloseSession(session.id)
	session.receiver = nil
	t.receiveMemory.usedBytes.Add(int64(-session.takenBytes - session.frames.queuedBytes))
}

// findSession returns the session of the first packet that has one, and the packets from that one on, or nil.
func (t *Transport) findSession(packets []byte, packetSize int) (*datagramSession, []byte) {
	for ; len(packets) > 0; packets = packets[min(packetSize, len(packets)):] {
		id, isValid := datagram.GetSessionID(packets[:min(packetSize, len(packets))])
		if value, isKnown := t.sessions.Load(id); isValid && isKnown {
			return value.(*datagramSession), packets
		}
	}
	return nil, nil
}

// readPackets passes the received packets through the network until packetSocket is closed.
func (t *Transport) readPackets() {
	receiver := t.receiveBatch // A method value allocates.
	t.packetSocket.ReadUntilClosed(peersocket.ReadOptions{Scheduler: t.scheduler, GetPollInterval: t.getPollInterval, Receive: func(batch peersocket.PacketBatch) {
		if session, packets := t.findSession(batch.Packets, batch.PacketSize); session != nil {
			batch.Packets, batch.SocketIndex = packets, getSocketIndex(session.id)
			t.network.DeliverPackets(session.route.site, batch, receiver)
		}
	}})
}

func (t *Transport) getPollInterval() time.Duration {
	if t.hasDistantPeer() {
		return max(t.network.GetHiddenDelay(), peersocket.PollInterval)
	}
	return 0
}

// hasDistantPeer reports whether a stream with a round trip of minDistantRoundTrip has recently been in use.
func (t *Transport) hasDistantPeer() bool {
	return t.scheduler.GetTime() < time.Duration(t.distantPeerUntil.Load())
}

func (t *Transport) receiveBatch(batch peersocket.PacketBatch) {
	for session, packets := t.findSession(batch.Packets, batch.PacketSize); session != nil; {
		otherPackets, hasMessages := session.receivePackets(batch.Address, packets, batch.PacketSize)
		if hasMessages {
			session.reader.deliverNewMessages()
		}
		session, packets = t.findSession(otherPackets, batch.PacketSize)
	}
}

// receivePackets processes the leading packets that belong to this session, and returns the others.
func (s *datagramSession) receivePackets(source netip.AddrPort, packets []byte, packetSize int) (_ []byte, hasMessages bool) {
	p := s.peer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.transport.scheduler.GetTime()
	for {
		packet := packets[:min(packetSize, len(packets))]
		if id, _ := datagram.GetSessionID(packet); id != s.id {
			break
		}
		packets = packets[len(packet):]
		s.route.counters.received.Add(uint64(len(packet)))
		if s.frames.queuedBytes >= maxReceiveQueueBytes {
			continue // The sender's window fills, which stops it.
		}
		isAuthentic, err := p.streams.ReceivePacket(now, packet)
		if isAuthentic && s.reader != nil {
			s.address = source
		}
		if err = cmp.Or(err, s.frames.err); err != nil {
			p.transport.logRefusal(&p.refusalLog, s.route.name, err)
			p.streams.CloseSession(s.id)
			s.socket.resetConnection()
		}
	}
	if lease := p.links[LeaseChannel].sender; lease != nil && lease.GetMinRoundTrip() >= minDistantRoundTrip {
		p.transport.distantPeerUntil.Store(int64(now + time.Second))
	}
	p.sendPackets(now)
	return packets, len(s.frames.payloads) > 0
}
