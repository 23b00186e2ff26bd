package datagram

import (
	"cmp"
	"math/bits"
	"time"
)

const (
	// An acknowledgement travels in any packet for the peer after piggybackDelay. It gets its own packet after
	// maxAcknowledgementDelay, which exceeds the interval between lease renewals.
	piggybackDelay          = 25 * time.Millisecond
	maxAcknowledgementDelay = 80 * time.Millisecond
	// urgentAcknowledgementDelay applies while a segment is missing, and after a duplicate.
	urgentAcknowledgementDelay = 10 * time.Millisecond
	// bulkAcknowledgementInterval applies once maxUnacknowledgedCost has arrived.
	bulkAcknowledgementInterval = 10 * time.Millisecond
	maxUnacknowledgedCost       = 16 * baseSegmentSize
)

// Sink consumes the bytes of a stream.
type Sink interface {
	// WriteBytes receives each byte of the stream once, in order, and must not retain data.
	WriteBytes(data []byte)
	// GetReceiveWindow returns the number of bytes that the sender may have in flight, from 0 to MaxWindow. At 0 it
	// still sends one segment in each round trip.
	GetReceiveWindow() int
}

// Receiver is the receiving end of a stream.
type Receiver struct {
	session
	peer *Peer
	sink Sink

	// slots starts parityWindow before nextSequence, because parity may cover delivered segments.
	slots        ring[receivedSlot]
	nextSequence uint64
	knownLimit   uint64 // One more than the highest known segment.
	knownLimitAt time.Duration

	sizeProbe sizeProbe
	// partialSegments has only segments from nextSequence on.
	partialSegments map[uint64]*partialSegment

	unreportedFrom     uint64 // Zero unless the last acknowledgement had a full list of ranges.
	advertisedWindow   int
	unacknowledgedCost int
	acknowledgedAt     time.Duration
	acknowledgeAt      time.Duration
}

// receivedSlot is an equation: value is the XOR of the segments that mask selects, where bit i is the segment i
// before the slot's own. Mask 0 is an empty slot, mask 1 a known segment, and all other masks are odd too. The slots
// are therefore a triangular system over GF(2), which is solved in stream order.
type receivedSlot struct {
	mask  uint64
	value *segment
}

// UpdateWindow reports whether the Sink's window has grown enough to make an acknowledgement due.
func (r *Receiver) UpdateWindow(now time.Duration) bool {
	isDue := r.sink.GetReceiveWindow() > 2*r.advertisedWindow
	if isDue {
		r.acknowledgeAt = now
	}
	return isDue
}

func (r *Receiver) receiveBody(now time.Duration, b body) error {
	if b.kind == sizeProbeBody {
		if probe := (sizeProbe{b.sequence, min(int(b.length), MaxPacketSize)}); probe.isNewerThan(r.sizeProbe) {
			r.sizeProbe, r.acknowledgeAt = probe, min(r.acknowledgeAt, now+urgentAcknowledgementDelay)
		}
		return nil
	}
	sequence := expandNumber(b.sequence, r.nextSequence)
	if sequence >= r.nextSequence+maxSegmentSpan { // The packet has overtaken the segments of AbandonPath.
		return nil
	}
	if b.kind == fragmentBody {
		return r.receiveFragment(now, sequence, b)
	}
	if uint64(bits.Len64(b.mask)) > sequence+1 {
		return errMalformedPacket
	}
	isNew := sequence >= r.nextSequence
	if isNew {
		for r.slots.end <= sequence {
			r.slots.appendValue()
		}
		r.insertEquation(now, sequence, receivedSlot{b.mask, newSegment(b.data, b.length)})
		if err := r.deliverSegments(now); err != nil {
			return err
		}
	}
	switch {
	case r.nextSequence < r.slots.end || !isNew && b.kind == segmentBody:
		r.acknowledgeAt = min(r.acknowledgeAt, now+urgentAcknowledgementDelay)
	case isNew:
		r.acknowledgeAt = min(r.acknowledgeAt, now+maxAcknowledgementDelay)
	}
	if r.unacknowledgedCost += getCost(b.data); r.unacknowledgedCost >= maxUnacknowledgedCost {
		r.acknowledgeAt = min(r.acknowledgeAt, r.acknowledgedAt+bulkAcknowledgementInterval)
	}
	return nil
}

func (r *Receiver) receiveFragment(now time.Duration, sequence uint64, b body) error {
	if r.acknowledgeAt = min(r.acknowledgeAt, now+urgentAcknowledgementDelay); sequence < r.nextSequence {
		return nil
	}
	partial := cmp.Or(r.partialSegments[sequence], new(partialSegment))
	r.partialSegments[sequence] = partial
	if isComplete, err := partial.addFragment(b); !isComplete {
		return err
	}
	delete(r.partialSegments, sequence)
	return r.ReceiveSegment(now, b.sequence, partial.data)
}

// ReceiveSegment accepts a segment that has arrived by another route, and ignores a duplicate.
func (r *Receiver) ReceiveSegment(now time.Duration, sequence uint32, data []byte) error {
	if len(data) == 0 || len(data) > maxSegmentSize {
		return errMalformedPacket
	}
	return r.receiveBody(now, body{kind: segmentBody, sequence: sequence, mask: 1, length: uint16(len(data)), data: data})
}

// insertEquation eliminates the equation's highest segment until it finds a free slot, or proves redundant.
func (r *Receiver) insertEquation(now time.Duration, sequence uint64, equation receivedSlot) {
	for equation.mask != 0 {
		shift := bits.TrailingZeros64(equation.mask)
		sequence, equation.mask = sequence-uint64(shift), equation.mask>>shift
		if sequence < r.nextSequence {
			break
		}
		slot := r.slots.getValue(sequence)
		if slot.mask == 0 || equation.mask == 1 {
			*slot, equation = equation, *slot
			if slot.mask == 1 {
				r.recordKnown(now, sequence)
			}
			if equation.mask == 0 {
				return
			}
		}
		equation.mask ^= slot.mask
		equation.value.xorSegment(slot.value)
	}
	releaseSegment(equation.value)
}

func (r *Receiver) recordKnown(now time.Duration, sequence uint64) {
	if sequence >= r.knownLimit {
		r.knownLimit, r.knownLimitAt = sequence+1, now
	}
}

// deliverSegments solves and delivers the next segments. All segments before the next one are known.
func (r *Receiver) deliverSegments(now time.Duration) error {
	for ; r.nextSequence < r.slots.end; r.nextSequence++ {
		slot := r.slots.getValue(r.nextSequence)
		if slot.mask == 0 {
			break
		}
		for mask := slot.mask &^ 1; mask != 0; mask &= mask - 1 {
			slot.value.xorSegment(r.slots.getValue(r.nextSequence - uint64(bits.TrailingZeros64(mask))).value)
		}
		slot.mask = 1
		if int(slot.value.length) > len(slot.value.data) {
			return errMalformedPacket
		}
		slot.value.data = slot.value.data[:slot.value.length]
		r.recordKnown(now, r.nextSequence)
		delete(r.partialSegments, r.nextSequence)
		r.sink.WriteBytes(slot.value.data)
		if r.nextSequence-r.slots.start >= parityWindow {
			releaseSegment(r.slots.removeFirst().value)
		}
	}
	return nil
}

// buildAcknowledgement overwrites a. It reports the lowest ranges, whose gaps delay the stream.
func (r *Receiver) buildAcknowledgement(now time.Duration, a *acknowledgement) {
	*a = acknowledgement{
		session: r.RemoteID, nextSequence: r.nextSequence, holdTime: now - r.knownLimitAt,
		missingCount: r.receivedLimit - r.receivedCount, ranges: a.ranges[:0], receiveWindow: r.sink.GetReceiveWindow(), sizeProbe: r.sizeProbe,
		reportedFrom: max(r.nextSequence, r.unreportedFrom),
	}
	for sequence := a.reportedFrom; sequence < r.knownLimit; sequence++ {
		switch count := len(a.ranges); {
		case r.slots.getValue(sequence).mask != 1:
		case count > 0 && a.ranges[count-1].end == sequence:
			a.ranges[count-1].end++
		case count == maxRangeCount:
			return
		default:
			a.ranges = append(a.ranges, segmentRange{sequence, sequence + 1})
		}
	}
}

// recordAcknowledgement takes one that has been sent. The next continues a full list at once.
func (r *Receiver) recordAcknowledgement(now time.Duration, a *acknowledgement) {
	r.acknowledgedAt, r.acknowledgeAt, r.unacknowledgedCost, r.advertisedWindow, r.unreportedFrom = now, Never, 0, a.receiveWindow, 0
	if len(a.ranges) == maxRangeCount {
		r.acknowledgeAt, r.unreportedFrom = now, a.ranges[maxRangeCount-1].end
	}
}
