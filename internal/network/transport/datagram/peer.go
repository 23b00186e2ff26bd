package datagram

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Never is the deadline of a Peer that has nothing to do.
const Never = time.Duration(math.MaxInt64)

// Statistics counts the packets sent to a peer.
type Statistics struct {
	// LostCount includes the packets that parity repaired.
	SentCount, LostCount, ParityCount, RetransmittedCount uint64
}

// Add adds the counts of other.
func (s *Statistics) Add(other Statistics) {
	s.SentCount += other.SentCount
	s.LostCount += other.LostCount
	s.ParityCount += other.ParityCount
	s.RetransmittedCount += other.RetransmittedCount
}

// Peer holds the streams to and from one node. They share a loss estimate and carry each other's acknowledgements.
// The zero value is ready. A Peer and its streams are not safe for concurrent use. Times are monotonic.
type Peer struct {
	// StreamRate and ParityBudget are optionally shared by all peers of a node. Set them before the first call.
	StreamRate   *StreamRate
	ParityBudget *ParityBudget

	senders    []*Sender
	receivers  []*Receiver
	loss       lossEstimate
	statistics Statistics

	acknowledgement acknowledgement // Reused for encoding and decoding.
	packet          []byte
}

// OpenSender starts a stream to the peer. packetSize is clamped to the range from MinPacketSize to MaxPacketSize.
// An extended session uses that size only while the path is known to carry it.
func (p *Peer) OpenSender(now time.Duration, options SessionOptions, packetSize int, source Source) *Sender {
	sender := &Sender{
		session: newSession(options, 0), peer: p, source: source, congestion: newCongestionControl(now, p.StreamRate),
		random: rand.NewPCG(uint64(options.LocalID), uint64(options.RemoteID)), parityAt: Never, receiveWindow: MaxWindow,
	}
	sender.mtu.maxPacketSize = min(max(packetSize, MinPacketSize), MaxPacketSize)
	p.senders = append(p.senders, sender)
	return sender
}

// OpenReceiver starts a stream from the peer.
func (p *Peer) OpenReceiver(options SessionOptions, sink Sink) *Receiver {
	receiver := &Receiver{
		session: newSession(options, 1), peer: p, sink: sink, acknowledgeAt: Never, advertisedWindow: MaxWindow,
		partialSegments: map[uint64]*partialSegment{},
	}
	p.receivers = append(p.receivers, receiver)
	return receiver
}

// CloseSession discards the end of a stream with the given LocalID. Its packets are ignored from then on.
func (p *Peer) CloseSession(id SessionID) {
	p.senders = slices.DeleteFunc(p.senders, func(s *Sender) bool { return s.LocalID == id })
	p.receivers = slices.DeleteFunc(p.receivers, func(r *Receiver) bool { return r.LocalID == id })
}

// ReducePacketSize limits the new segments of all open streams to MinPacketSize. An Output function may call it.
func (p *Peer) ReducePacketSize() {
	for _, sender := range p.senders {
		sender.packetSize, sender.mtu.maxPacketSize = MinPacketSize, MinPacketSize
	}
}

// GetStatistics returns totals for all streams, including closed ones.
func (p *Peer) GetStatistics() Statistics { return p.statistics }

// ReceivePacket decrypts packet in place and processes it, unless it is not authentic or is a replay. After an
// error, which only a defective peer causes, the packet's session is closed. It may change every deadline.
func (p *Peer) ReceivePacket(now time.Duration, packet []byte) (isAuthentic bool, err error) {
	id, isValid := GetSessionID(packet)
	if !isValid {
		return false, nil
	}
	var carrier *session
	var receiver *Receiver
	if index := slices.IndexFunc(p.receivers, func(r *Receiver) bool { return r.LocalID == id }); index >= 0 {
		receiver = p.receivers[index]
		carrier = &receiver.session
	} else if sender := p.findSender(id); sender != nil {
		carrier = &sender.session
	} else {
		return false, nil
	}
	plaintext := carrier.openPacket(packet)
	if plaintext == nil {
		return false, nil
	}
	if err = p.receivePlaintext(now, receiver, plaintext); err != nil {
		p.CloseSession(id)
	}
	return true, err
}

func (p *Peer) findSender(id SessionID) *Sender {
	for _, sender := range p.senders {
		if sender.LocalID == id {
			return sender
		}
	}
	return nil
}

// receivePlaintext takes a nil receiver for a packet that was addressed to a Sender.
func (p *Peer) receivePlaintext(now time.Duration, receiver *Receiver, plaintext []byte) (err error) {
	rest := plaintext[1:]
	for range plaintext[0] >> 2 {
		if rest, err = decodeAcknowledgement(rest, &p.acknowledgement); err != nil {
			return err
		}
		if sender := p.findSender(p.acknowledgement.session); sender != nil {
			if err := sender.receiveAcknowledgement(now, &p.acknowledgement); err != nil {
				return err
			}
		}
	}
	parity, decoded, err := decodeBodies(bodyKind(plaintext[0]&3), rest)
	switch {
	case err != nil || decoded.kind == noBody:
		return err
	case receiver == nil:
		return errMalformedPacket
	case parity.kind != noBody:
		if err := receiver.receiveBody(now, parity); err != nil {
			return err
		}
	}
	return receiver.receiveBody(now, decoded)
}

// SendAcknowledgements sends those that can wait no longer for a packet of a Sender.
func (p *Peer) SendAcknowledgements(now time.Duration) {
	for _, receiver := range p.receivers {
		if receiver.acknowledgeAt <= now {
			p.sendPacket(now, &receiver.session, body{}, body{})
		}
	}
}

// GetAcknowledgementDeadline returns the time at which SendAcknowledgements must be called next, or Never.
func (p *Peer) GetAcknowledgementDeadline() time.Duration {
	deadline := Never
	for _, receiver := range p.receivers {
		deadline = min(deadline, receiver.acknowledgeAt)
	}
	return deadline
}

// sendPacket sends b together with parity, which may be empty, and the pending acknowledgements that fit.
func (p *Peer) sendPacket(now time.Duration, carrier *session, parity, b body) {
	packet := append(append(p.packet[:0], make([]byte, headerSize)...), byte(b.kind))
	// A packet must not exceed the path MTU only because of its acknowledgements, which would start no size probe.
	sizeLimit := MinPacketSize - tagSize - b.getSize()
	if b.kind > pairBody {
		packet[headerSize] = byte(noBody)
	} else if parity.kind != noBody {
		packet[headerSize] = byte(pairBody)
		sizeLimit -= pairHeaderSize + parity.getSize()
	}
	for _, receiver := range p.receivers {
		isDue := b.kind == noBody || now-receiver.acknowledgedAt >= piggybackDelay
		// Full segments carry no acknowledgement, so that a burst has equal sizes, as segmentation offload requires.
		if receiver.acknowledgeAt == Never || !isDue || len(b.data) >= fragmentSize {
			continue
		}
		receiver.buildAcknowledgement(now, &p.acknowledgement)
		if extended := appendAcknowledgement(packet, &p.acknowledgement); len(extended) <= sizeLimit {
			packet = extended
			packet[headerSize] += 1 << 2
			receiver.recordAcknowledgement(now, &p.acknowledgement)
		}
	}
	p.statistics.SentCount++
	p.packet = carrier.sealPacket(appendBodies(packet, &parity, &b))
	carrier.Output(p.packet)
}
