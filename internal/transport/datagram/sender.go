package datagram

import (
	"math/rand/v2"
	"time"
)

const (
	// parityInterval is the longest time for which a segment on a lossy path waits for parity that covers it.
	parityInterval = 15 * time.Millisecond
	// probeInterval has no backoff, so a stream resumes as soon as a partition ends.
	probeInterval = 100 * time.Millisecond
	// maxInitialProbeInterval bounds the backoff before the first acknowledgement, which a firewall may block forever.
	maxInitialProbeInterval = 10 * time.Second
)

// Source provides the bytes of a stream.
type Source interface {
	// HasBytes reports whether ReadBytes would return at least one byte.
	HasBytes() bool
	// ReadBytes removes as many bytes as are available and fit in buffer.
	ReadBytes(buffer []byte) int
}

// Sender is the sending end of a stream.
type Sender struct {
	session
	peer   *Peer
	source Source

	slots         ring[sentSlot] // From the first unacknowledged segment.
	inFlightCount int
	lostSequences []uint64 // Segments that wait for retransmission.
	missingCount  uint64   // The highest that the receiver has reported.
	congestion    congestionControl
	// progressAt is the time of the last acknowledgement of a new segment, or the end of an idle period.
	progressAt, probedAt time.Duration

	random         *rand.PCG
	parityCredit   float64
	parityLimit    uint64 // The first segment that no parity has covered.
	tailCount      int    // The parity packets that are still to follow the last segment.
	parityAt       time.Duration
	isAcknowledged bool
}

type sentSlot struct {
	segment                 *segment // Nil once acknowledged.
	sentAt                  time.Duration
	isLost, isRetransmitted bool
}

// GetStallDuration returns the time for which segments have been in flight without an acknowledgement of any.
func (s *Sender) GetStallDuration(now time.Duration) time.Duration {
	if s.IsDrained() {
		return 0
	}
	return now - s.progressAt
}

// IsDrained reports whether every byte read from the Source is acknowledged.
func (s *Sender) IsDrained() bool { return s.inFlightCount == 0 }

// HasReachedPeer reports whether an acknowledgement has ever arrived.
func (s *Sender) HasReachedPeer() bool { return s.isAcknowledged }

// SendPackets sends whatever is due and permitted. Call it when the Source has new bytes.
func (s *Sender) SendPackets(now time.Duration) {
	for s.canSend() {
		if packetAt, _ := s.congestion.getSendTimes(); packetAt > now {
			break
		}
		if len(s.lostSequences) == 0 {
			s.sendNewSegment(now)
			continue
		}
		sequence := s.lostSequences[0]
		s.lostSequences = s.lostSequences[1:]
		if sequence >= s.slots.start && s.slots.getValue(sequence).isLost {
			s.retransmitSegment(now, sequence)
		}
	}
	if s.IsDrained() {
		s.tailCount, s.parityAt = 0, Never
	}
	if s.parityAt <= now {
		s.sendParity(now)
	}
	if s.getProbeTime() <= now {
		// The last segment makes the receiver report every gap before it.
		s.probedAt = now
		sequence := s.slots.end - 1
		for s.slots.getValue(sequence).segment == nil {
			sequence--
		}
		s.retransmitSegment(now, sequence)
		if sequence != s.slots.start {
			s.retransmitSegment(now, s.slots.start)
		}
	}
}

func (s *Sender) canSend() bool {
	return s.inFlightCount-len(s.lostSequences) < s.congestion.window &&
		(len(s.lostSequences) > 0 || s.source.HasBytes() && s.slots.end-s.slots.start < maxSegmentSpan)
}

func (s *Sender) getProbeTime() time.Duration {
	if s.IsDrained() {
		return Never
	}
	interval := probeInterval
	if !s.isAcknowledged {
		interval = min(max(interval, (s.probedAt-s.progressAt)/4), maxInitialProbeInterval)
	}
	return max(s.progressAt+s.congestion.getLossDelay()+maxAcknowledgementDelay, s.probedAt+interval)
}

func (s *Sender) getDeadline() time.Duration {
	deadline := min(s.parityAt, s.getProbeTime())
	if s.canSend() {
		_, batchAt := s.congestion.getSendTimes()
		deadline = min(deadline, batchAt)
	}
	return deadline
}

func (s *Sender) sendNewSegment(now time.Duration) {
	if s.IsDrained() {
		s.progressAt = now
	}
	next := newSegment(nil, 0)
	next.size = s.source.ReadBytes(next.bytes[:])
	next.length = uint16(next.size)
	s.slots.appendValue().segment = next
	s.inFlightCount++
	s.sendSegment(now, s.slots.end-1)

	ratio, tailCount := s.peer.loss.getRedundancy()
	if s.congestion.isCongested() {
		ratio, tailCount = 0, 0
	}
	if s.tailCount = tailCount; tailCount > 0 {
		s.parityAt = min(s.parityAt, now+parityInterval)
	}
	if s.parityCredit += ratio; s.parityCredit >= 1 {
		s.sendParity(now)
	}
}

func (s *Sender) retransmitSegment(now time.Duration, sequence uint64) {
	s.slots.getValue(sequence).isRetransmitted = true
	s.peer.statistics.RetransmittedCount++
	s.sendSegment(now, sequence)
}

func (s *Sender) sendSegment(now time.Duration, sequence uint64) {
	slot := s.slots.getValue(sequence)
	slot.sentAt, slot.isLost = now, false
	s.congestion.recordPacket(now)
	s.peer.sendPacket(now, &s.session, body{kind: segmentBody, sequence: uint32(sequence), data: slot.segment.getData()})
}

// sendParity sends the XOR of the first missing segment, of all that no parity has covered, and of a random half
// of the other recent ones. One loss is then repaired by the next parity packet, and k losses by about k+2.
func (s *Sender) sendParity(now time.Duration) {
	last, selection := s.slots.end-1, s.random.Uint64()
	parity := newSegment(nil, 0)
	defer segmentPool.Put(parity)
	var mask uint64
	for offset := range min(parityWindow, s.slots.end-s.slots.start) {
		sequence := last - offset
		covered := s.slots.getValue(sequence).segment
		if covered != nil && (sequence >= s.parityLimit || sequence == s.slots.start || selection>>offset&1 != 0) {
			mask |= 1 << offset
			parity.xorSegment(covered)
		}
	}
	s.parityLimit, s.parityCredit, s.parityAt = s.slots.end, max(s.parityCredit-1, 0), Never
	if s.tailCount--; s.tailCount > 0 {
		s.parityAt = now + parityInterval
	}
	if mask != 0 {
		s.peer.statistics.ParityCount++
		s.congestion.recordPacket(now)
		s.peer.sendPacket(now, &s.session,
			body{kind: parityBody, sequence: uint32(last), mask: mask, length: parity.length, data: parity.getData()})
	}
}

func (s *Sender) receiveAcknowledgement(now time.Duration, a *acknowledgement) error {
	limit := a.nextSequence
	if len(a.ranges) > 0 {
		limit = a.ranges[len(a.ranges)-1].end
	}
	if limit > s.slots.end || a.missingCount > s.sentCount {
		return errMalformedPacket
	}
	s.isAcknowledged = true
	// holdTime belongs to the highest known segment, which a full list of ranges may omit.
	if limit > s.slots.start && len(a.ranges) < maxRangeCount {
		if highest := s.slots.getValue(limit - 1); highest.segment != nil && !highest.isRetransmitted {
			s.congestion.addRoundTripSample(now, now-highest.sentAt-a.holdTime)
		}
	}
	previousCount := s.inFlightCount
	s.releaseSegments(segmentRange{0, a.nextSequence})
	for _, received := range a.ranges {
		s.releaseSegments(received)
	}
	for s.slots.start < s.slots.end && s.slots.getValue(s.slots.start).segment == nil {
		s.slots.removeFirst()
	}
	deliveredCount, lostCount := previousCount-s.inFlightCount, int(max(a.missingCount, s.missingCount)-s.missingCount)
	s.missingCount += uint64(lostCount)
	if deliveredCount > 0 {
		s.progressAt = now
	}
	s.congestion.recordDelivery(now, deliveredCount, lostCount)
	s.peer.loss.addSample(now, deliveredCount, lostCount)
	s.peer.statistics.LostCount += uint64(lostCount)

	latestLostTime := now - s.congestion.getLossDelay()
	for sequence := s.slots.start; sequence < limit; sequence++ {
		if slot := s.slots.getValue(sequence); slot.segment != nil && !slot.isLost && slot.sentAt <= latestLostTime {
			slot.isLost = true
			s.lostSequences = append(s.lostSequences, sequence)
		}
	}
	return nil
}

func (s *Sender) releaseSegments(received segmentRange) {
	for sequence := max(received.start, s.slots.start); sequence < received.end; sequence++ {
		if slot := s.slots.getValue(sequence); slot.segment != nil {
			segmentPool.Put(slot.segment)
			*slot = sentSlot{}
			s.inFlightCount--
		}
	}
}
