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
	// maxCallCost bounds the work of one SendPackets, for which the other streams of the Peer wait.
	maxCallCost = 112 << 10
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
	// IsUrgent gives a stream of few bytes the most parity while any stream to the peer loses many packets.
	IsUrgent bool
	peer     *Peer
	source   Source

	slots           ring[sentSlot] // From the first unacknowledged segment.
	inFlightCount   int
	inFlightCost    int           // Without the segments that wait for retransmission.
	lostSequences   []uint64      // Segments that wait for retransmission.
	deliveredSentAt time.Duration // The latest transmission of an acknowledged segment. No later one counts as lost.
	missingCount    uint64        // The highest that the receiver has reported.
	mtu             mtuDiscovery
	congestion      congestionControl
	// progressAt is the time of the last acknowledgement of a new segment, or the end of an idle period.
	progressAt, probedAt time.Duration
	// An acknowledgement after overdueAt ends an interruption: an outage of the path, or a pause of either node.
	overdueAt, acknowledgedAt time.Duration
	receiveWindow             int

	random         *rand.PCG
	parityCredit   int    // In bytes.
	parityLimit    uint64 // The first segment that no parity has covered.
	uncoveredSize  int    // Of the largest segment from parityLimit on.
	tailCount      int    // The parity packets that are still to follow the last segment.
	parityAt       time.Duration
	isAcknowledged bool
	hasBacklog     bool // The last SendPackets left bytes in the Source.
}

type sentSlot struct {
	segment                 *segment // Nil once acknowledged.
	sentAt                  time.Duration
	isLost, isRetransmitted bool
	hadBacklog              bool // The segment waited in the Source, or followed a burst.
}

// GetStallDuration returns the time for which segments have been in flight without an acknowledgement of any.
func (s *Sender) GetStallDuration(now time.Duration) time.Duration {
	if s.IsDrained() {
		return 0
	}
	return min(now, s.getProbeTime()) - s.progressAt
}

// GetPacketSize returns the size limit of new packets.
func (s *Sender) GetPacketSize() int { return s.packetSize }

// GetMinRoundTrip returns the shortest recent round trip, or zero before the first sample.
func (s *Sender) GetMinRoundTrip() time.Duration { return s.congestion.minRoundTrip }

// GetRetransmissionCount returns the number of segments that wait for retransmission.
func (s *Sender) GetRetransmissionCount() int { return len(s.lostSequences) }

// IsDrained reports whether every byte read from the Source is acknowledged.
func (s *Sender) IsDrained() bool { return s.inFlightCount == 0 }

// IsOverdue reports whether an acknowledgement should have arrived by now.
func (s *Sender) IsOverdue(now time.Duration) bool { return !s.IsDrained() && now >= s.overdueAt }

// GetAcknowledgementTime returns the time at which the last acknowledgement arrived.
func (s *Sender) GetAcknowledgementTime() time.Duration { return s.acknowledgedAt }

// GetRecoveryTimeout returns the time after the end of an outage within which an acknowledgement arrives.
func (s *Sender) GetRecoveryTimeout() time.Duration {
	return probeInterval + s.congestion.getAcknowledgementTimeout()
}

// HasReachedPeer reports whether a segment has been acknowledged.
func (s *Sender) HasReachedPeer() bool { return s.isAcknowledged }

// SendPackets sends what is due and permitted, up to maxCallCost. Call it at the time that GetDeadline returns.
func (s *Sender) SendPackets(now time.Duration) {
	for cost := 0; cost < maxCallCost && s.canSend(); cost += s.packetSize {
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
	s.hasBacklog = s.source.HasBytes()
	if !s.hasBacklog && len(s.lostSequences) == 0 {
		s.congestion.backlogCost = 0
	}
	if s.IsDrained() {
		s.tailCount, s.parityAt = 0, Never
	}
	if s.parityAt <= now {
		s.sendParity(now)
	}
	if probeAt := s.getProbeTime(); probeAt <= now {
		s.progressAt += now - probeAt // The caller's lateness is no stall of the peer.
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

// canSend also bounds the memory of the segments that the receiver holds behind a gap.
func (s *Sender) canSend() bool {
	// Retransmissions are only paced. Segments beyond a full list of ranges stay in flight until the gaps are filled.
	if len(s.lostSequences) > 0 {
		return true
	}
	if s.inFlightCost >= min(s.congestion.window, s.receiveWindow+1) {
		return false
	}
	spanLimit := MaxWindow / s.getSegmentSize()
	return s.source.HasBytes() && int(s.slots.end-s.slots.start) < spanLimit
}

func (s *Sender) getProbeTime() time.Duration {
	if s.IsDrained() {
		return Never
	}
	interval := probeInterval
	if !s.isAcknowledged {
		interval = min(max(interval, (s.probedAt-s.progressAt)/4), maxInitialProbeInterval)
	}
	return max(s.overdueAt, s.probedAt+interval)
}

// GetDeadline returns the time at which SendPackets must be called next, or Never. New bytes in the Source change it.
func (s *Sender) GetDeadline() time.Duration {
	deadline := min(s.parityAt, s.getProbeTime())
	if s.canSend() {
		_, batchAt := s.congestion.getSendTimes()
		deadline = min(deadline, batchAt)
	}
	return deadline
}

func (s *Sender) sendNewSegment(now time.Duration) {
	if s.IsDrained() {
		s.progressAt, s.overdueAt = now, now+s.congestion.getAcknowledgementTimeout()
	}
	next := s.readSegment()
	data := next.data
	ratio, tailCount := s.peer.loss.getRedundancy(s.IsUrgent && now < s.peer.loss.burstUntil)
	if s.congestion.hasBottleneck { // More parity would add to the cause of the loss.
		if ratio = baseParityRatio; s.congestion.hasLastingBacklog(now) {
			ratio, tailCount = 0, 0
		}
	}

	// Parity for small segments travels with the next one, so a quiet stream needs no more packets or timers.
	var parity body
	paritySize := pairHeaderSize + parityHeaderSize + s.uncoveredSize
	if tailCount == 0 && paritySize <= min(s.parityCredit, baseSegmentSize-len(data)) {
		value := allocateSegment(s.uncoveredSize)
		defer releaseSegment(value)
		parity, s.parityCredit = s.buildParity(value, 0), 0
	}
	*s.slots.appendValue() = sentSlot{segment: next, hadBacklog: s.hasBacklog || s.congestion.backlogCost > baseBurst}
	if s.inFlightCount++; s.peer.loss.isCongestive {
		s.peer.ParityBudget.recordSegment()
	}
	s.inFlightCost += getCost(data)
	s.sendSegment(now, parity, s.slots.end-1)

	s.uncoveredSize = max(s.uncoveredSize, len(data))
	if s.tailCount = tailCount; tailCount > 0 {
		s.parityAt = min(s.parityAt, now+parityInterval)
	}
	if s.parityCredit += int(ratio * float64(getCost(data))); s.parityCredit >= max(s.uncoveredSize, baseSegmentSize) {
		s.sendParity(now)
	}
}

// readSegment returns the next bytes of the Source, with little unused capacity.
func (s *Sender) readSegment() *segment {
	buffer := allocateSegment(s.getSegmentSize())
	size := s.source.ReadBytes(buffer.data[:s.getSegmentSize()])
	buffer.data, buffer.length = buffer.data[:size], uint16(size)
	if size == s.getSegmentSize() {
		return buffer
	}
	defer releaseSegment(buffer)
	return newSegment(buffer.data, buffer.length)
}

func (s *Sender) retransmitSegment(now time.Duration, sequence uint64) {
	slot := s.slots.getValue(sequence)
	slot.isRetransmitted = true
	s.suspectBlackHole(slot)
	s.peer.statistics.RetransmittedCount++
	s.sendSegment(now, body{}, sequence)
}

func (s *Sender) sendSegment(now time.Duration, parity body, sequence uint64) {
	slot := s.slots.getValue(sequence)
	if slot.isLost {
		s.inFlightCost += getCost(slot.segment.data)
	}
	slot.sentAt, slot.isLost = now, false
	s.congestion.recordPacket(now, getCost(slot.segment.data))
	s.sendSizeProbesIfDue(now)
	if len(slot.segment.data) > s.getSegmentSize() {
		s.sendFragments(now, sequence, slot.segment.data)
		return
	}
	s.peer.sendPacket(now, &s.session, parity, body{kind: segmentBody, sequence: uint32(sequence), data: slot.segment.data})
}

// On a path with recent loss, sendParity also covers the first missing segment and a random half of the other recent
// ones. One loss is then repaired by the next parity packet, and k losses by about k+2.
func (s *Sender) sendParity(now time.Duration) {
	if s.peer.loss.isCongestive && !s.peer.ParityBudget.admitPacket(now, s.IsUrgent) {
		s.parityCredit, s.tailCount, s.parityAt = 0, 0, Never
		return
	}
	value := allocateSegment(s.getSegmentSize())
	defer releaseSegment(value)
	var selection uint64
	if s.tailCount > 0 {
		selection = s.random.Uint64() | 1<<(s.slots.end-1-s.slots.start)
	}
	parity := s.buildParity(value, selection)
	s.parityCredit, s.parityAt = max(s.parityCredit-getCost(parity.data), 0), Never
	if s.tailCount--; s.tailCount > 0 {
		s.parityAt = now + parityInterval
	}
	if parity.kind != noBody {
		s.peer.statistics.ParityCount++
		s.congestion.recordPacket(now, getCost(parity.data))
		s.peer.sendPacket(now, &s.session, body{}, parity)
	}
}

// buildParity stores in value the XOR of the unacknowledged segments that no parity has covered or that selection
// names, where bit i is the segment i before the last. The body is empty if there are none.
func (s *Sender) buildParity(value *segment, selection uint64) body {
	last := s.slots.end - 1
	var mask uint64
	for offset := range min(parityWindow, s.slots.end-s.slots.start) {
		covered := s.slots.getValue(last - offset).segment
		if covered != nil && (last-offset >= s.parityLimit || selection>>offset&1 != 0) {
			mask |= 1 << offset
			value.xorSegment(covered)
		}
	}
	s.parityLimit, s.uncoveredSize = s.slots.end, 0
	if mask == 0 {
		return body{}
	}
	return body{kind: parityBody, sequence: uint32(last), mask: mask, length: value.length, data: value.data}
}

func (s *Sender) receiveAcknowledgement(now time.Duration, a *acknowledgement) error {
	limit := a.nextSequence
	if len(a.ranges) > 0 {
		limit = a.ranges[len(a.ranges)-1].end
	}
	if limit > s.slots.end || a.missingCount > s.sentCount {
		return errMalformedPacket
	}
	if s.isAcknowledged && s.IsOverdue(now) {
		s.congestion.recordInterruption(now)
	}
	if !s.isAcknowledged && limit > s.slots.start {
		s.isAcknowledged, s.missingCount = true, a.missingCount // The earlier losses were those of a blocked path.
	}
	s.acknowledgedAt, s.receiveWindow = now, a.receiveWindow
	// holdTime belongs to the highest known segment, which a full list of ranges may omit.
	if limit > s.slots.start && len(a.ranges) < maxRangeCount {
		if highest := s.slots.getValue(limit - 1); highest.segment != nil && !highest.isRetransmitted {
			s.congestion.addRoundTripSample(now, now-highest.sentAt-a.holdTime, highest.hadBacklog)
		}
	}
	previousCount, isWindowLimited := s.inFlightCount, s.hasBacklog && 2*s.inFlightCost >= s.congestion.window
	deliveredCost := s.releaseSegments(segmentRange{0, a.nextSequence})
	for _, received := range a.ranges {
		deliveredCost += s.releaseSegments(received)
	}
	for s.slots.start < s.slots.end && s.slots.getValue(s.slots.start).segment == nil {
		s.slots.removeFirst()
	}
	deliveredCount, lostCount := previousCount-s.inFlightCount, int(max(a.missingCount, s.missingCount)-s.missingCount)
	s.missingCount += uint64(lostCount)
	if deliveredCount > 0 {
		s.progressAt = now
	}
	if !s.congestion.isResuming(now) {
		s.congestion.recordDelivery(now, deliveredCost, packetCounts{deliveredCount, lostCount}, isWindowLimited)
		s.peer.loss.addSample(now, deliveredCount, lostCount, s.congestion.hasBottleneck)
	}
	s.peer.loss.classifyLoss(now, lostCount, &s.congestion)
	if lostCount >= minBurstLossCount {
		s.peer.loss.burstUntil = now + bottleneckLifetime
	}
	s.peer.statistics.LostCount += uint64(lostCount)
	nextSentAt := now
	if next := max(limit, s.slots.start); next < s.slots.end && s.slots.getValue(next).segment != nil {
		nextSentAt = s.slots.getValue(next).sentAt
	}
	s.overdueAt = max(nextSentAt+s.congestion.getAcknowledgementTimeout(), now+probeInterval)

	latestLostTime := min(now-s.congestion.getLossDelay(), s.deliveredSentAt)
	for sequence := max(s.slots.start, a.reportedFrom); sequence < limit; sequence++ {
		if slot := s.slots.getValue(sequence); slot.segment != nil && slot.sentAt <= latestLostTime {
			s.markLost(sequence)
		}
	}
	s.receiveProbeResult(now, a.sizeProbe)
	return nil
}

func (s *Sender) markLost(sequence uint64) {
	if slot := s.slots.getValue(sequence); !slot.isLost {
		slot.isLost = true
		s.inFlightCost -= getCost(slot.segment.data)
		s.lostSequences = append(s.lostSequences, sequence)
	}
}

// AbandonPath passes every unacknowledged segment and the rest of the Source to forward, which must deliver them to
// Receiver.ReceiveSegment reliably and not retain data. HasReachedPeer is false until a later segment is acknowledged.
func (s *Sender) AbandonPath(forward func(sequence uint32, data []byte)) {
	for s.source.HasBytes() {
		s.slots.appendValue().segment = s.readSegment()
	}
	for sequence := s.slots.start; sequence < s.slots.end; sequence++ {
		if next := s.slots.removeFirst().segment; next != nil {
			forward(uint32(sequence), next.data)
			releaseSegment(next)
		}
	}
	s.inFlightCount, s.inFlightCost, s.lostSequences, s.isAcknowledged = 0, 0, nil, false
}

func (s *Sender) releaseSegments(received segmentRange) (cost int) {
	for sequence := max(received.start, s.slots.start); sequence < received.end; sequence++ {
		if slot := s.slots.getValue(sequence); slot.segment != nil {
			cost, s.deliveredSentAt = cost+getCost(slot.segment.data), max(s.deliveredSentAt, slot.sentAt)
			if !slot.isRetransmitted && len(slot.segment.data) >= s.getSegmentSize() {
				s.mtu.fullSegmentSentAt = max(s.mtu.fullSegmentSentAt, slot.sentAt)
			}
			if !slot.isLost {
				s.inFlightCost -= getCost(slot.segment.data)
			}
			releaseSegment(slot.segment)
			*slot = sentSlot{}
			s.inFlightCount--
		}
	}
	return cost
}
