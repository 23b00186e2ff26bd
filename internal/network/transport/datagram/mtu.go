package datagram

import (
	"math/bits"
	"slices"
	"time"
)

const (
	// sizeProbeInterval separates the rounds of probes with which a busy stream tries to regain its full packet size.
	sizeProbeInterval = 30 * time.Second
	// blackHoleRoundCount is the number of consecutive rounds whose largest probes must be lost to exclude random loss.
	blackHoleRoundCount = 3
)

// tunnelPacketSizes fit MTUs of 1,500 and 1,400 bytes with IPv6.
var tunnelPacketSizes = [...]int{1452, 1352}

var probePadding [MaxPacketSize]byte

// sizeProbe describes the largest probe that has arrived of the latest round. Rounds count from 1.
type sizeProbe struct {
	round uint32
	size  int
}

func (p sizeProbe) isNewerThan(other sizeProbe) bool {
	return p.round > other.round || p.round == other.round && p.size > other.size
}

// mtuDiscovery is the state with which a Sender finds its packet size without ICMP, as in RFC 8899. A round has probes
// of all candidate sizes, so it takes one round trip.
type mtuDiscovery struct {
	maxPacketSize            int
	round                    uint32
	roundSentAt, nextRoundAt time.Duration
	result                   sizeProbe
	reducedRoundCount        int           // The consecutive results below maxPacketSize.
	fullSegmentSentAt        time.Duration // Of the latest full segment that was acknowledged without a retransmission.
}

// GetBlackHole returns the size of the packets that the path drops silently, if it does.
func (s *Sender) GetBlackHole(now time.Duration) (droppedSize int, isDetected bool) {
	isCurrent := now-s.mtu.roundSentAt < 2*sizeProbeInterval
	return s.mtu.maxPacketSize, isCurrent && s.mtu.reducedRoundCount >= blackHoleRoundCount && s.packetSize < s.mtu.maxPacketSize
}

// suspectBlackHole schedules a round, unless the path has carried a full segment since it lost the one in slot.
func (s *Sender) suspectBlackHole(slot *sentSlot) {
	if len(slot.segment.data) > baseSegmentSize && slot.sentAt > s.mtu.fullSegmentSentAt {
		s.mtu.nextRoundAt = min(s.mtu.nextRoundAt, s.mtu.roundSentAt+s.congestion.getAcknowledgementTimeout())
	}
}

// sendSizeProbesIfDue is called before each segment, so an idle stream sends no probes.
func (s *Sender) sendSizeProbesIfDue(now time.Duration) {
	m := &s.mtu
	if now < m.nextRoundAt || m.maxPacketSize == MinPacketSize {
		return
	}
	m.round, m.roundSentAt, m.nextRoundAt = m.round+1, now, now+s.congestion.getAcknowledgementTimeout()
	sendProbe := func(size int) {
		s.peer.sendPacket(now, &s.session, body{},
			body{kind: sizeProbeBody, sequence: m.round, length: uint16(size), data: probePadding[:size-MinPacketSize+fragmentSize]})
	}
	sendProbe(m.maxPacketSize)
	sendProbe(m.maxPacketSize)
	for _, size := range tunnelPacketSizes {
		if size < m.maxPacketSize {
			sendProbe(size)
		}
	}
	sendProbe(MinPacketSize)
}

func (s *Sender) receiveProbeResult(now time.Duration, result sizeProbe) {
	m := &s.mtu
	if !result.isNewerThan(m.result) {
		return
	}
	size := min(max(result.size, MinPacketSize), m.maxPacketSize)
	if result.round > m.result.round {
		m.reducedRoundCount++
	}
	m.result = result
	if size < s.packetSize {
		if result.round < m.round && m.reducedRoundCount < blackHoleRoundCount {
			return // The almost full socket of a paused receiver also accepts only the small probes.
		}
		for _, sender := range s.peer.senders {
			sender.limitPacketSize(now, size)
		}
	}
	s.packetSize = size
	switch {
	case size == m.maxPacketSize:
		m.reducedRoundCount, m.nextRoundAt = 0, Never
	case m.reducedRoundCount < blackHoleRoundCount:
		m.nextRoundAt = now
	default:
		m.nextRoundAt = now + sizeProbeInterval
	}
}

// limitPacketSize applies the result of any stream's probes. The loss of the larger segments is not congestion.
func (s *Sender) limitPacketSize(now time.Duration, size int) {
	if size >= s.packetSize {
		return
	}
	s.packetSize, s.mtu.nextRoundAt = size, now
	s.congestion.recordInterruption(now)
	for sequence := s.slots.start; sequence < s.slots.end; sequence++ {
		if slot := s.slots.getValue(sequence); slot.segment != nil && len(slot.segment.data) > s.getSegmentSize() {
			s.markLost(sequence)
		}
	}
}

// sendFragments sends a segment that was cut for larger packets than the path now carries.
func (s *Sender) sendFragments(now time.Duration, sequence uint64, data []byte) {
	fragment := body{kind: fragmentBody, sequence: uint32(sequence), mask: 1, length: uint16(len(data))}
	for fragment.data = range slices.Chunk(data, fragmentSize) {
		s.peer.sendPacket(now, &s.session, body{}, fragment)
		fragment.mask <<= 1
	}
}

// partialSegment collects fragments. Bit i of mask is set once fragment i has arrived.
type partialSegment struct {
	data []byte
	mask uint64
}

// addFragment reports whether the segment is complete.
func (p *partialSegment) addFragment(b body) (isComplete bool, err error) {
	length, offset := int(b.length), bits.TrailingZeros64(b.mask)*fragmentSize
	if bits.OnesCount64(b.mask) != 1 || length > maxSegmentSize || len(b.data) != min(length-offset, fragmentSize) ||
		p.data != nil && len(p.data) != length {
		return false, errMalformedPacket
	}
	if p.data == nil {
		p.data = make([]byte, length)
	}
	copy(p.data[offset:], b.data)
	p.mask |= b.mask
	return bits.OnesCount64(p.mask)*fragmentSize >= length, nil
}
