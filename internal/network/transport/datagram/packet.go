// Package datagram carries reliable, ordered byte streams in encrypted UDP packets. On a path that loses packets it
// adds parity, so that a loss delays a stream by about one packet interval and not by a round trip.
//
// The package is a deterministic state machine: the caller provides the time, the socket and the locking.
// docs/network.md describes the wire format.
package datagram

import (
	"encoding/binary"
	"errors"
	"math"
	"time"
)

const (
	// MinPacketSize is the UDP payload that fits in an IPv6 packet of 1,280 bytes. Every path must carry it.
	MinPacketSize = 1232
	// MaxPacketSize is the same for a jumbo frame of 9,000 bytes.
	MaxPacketSize = 8952

	headerSize       = 8 // Session ID and packet number.
	tagSize          = 16
	parityHeaderSize = 14
	// segmentOverhead is the difference between a stream's packet size and the size of its full segments.
	segmentOverhead = headerSize + 1 + parityHeaderSize + tagSize
	baseSegmentSize = MinPacketSize - segmentOverhead
	maxSegmentSize  = MaxPacketSize - segmentOverhead

	maxRangeCount = 256
	// maxSegmentSpan bounds the distance from a stream's first missing segment to its last.
	maxSegmentSpan = 1 << 16
	// receiveWindowUnit is the number of bytes in one unit of an encoded receive window.
	receiveWindowUnit = 1 << 20
)

// SessionID identifies one end of a stream within its process.
type SessionID uint32

// GetSessionID returns the unauthenticated destination of a packet.
func GetSessionID(packet []byte) (id SessionID, isValid bool) {
	if len(packet) <= headerSize+tagSize || len(packet) > MaxPacketSize {
		return 0, false
	}
	return SessionID(binary.LittleEndian.Uint32(packet)), true
}

// bodyKind occupies the low two bits of a plaintext's first byte. The other bits count its acknowledgements.
type bodyKind uint8

const (
	noBody bodyKind = iota
	segmentBody
	parityBody
	// pairBody is the length of a parityBody, that body, and a segmentBody.
	pairBody
	// The kinds from here on exist only in extended sessions. Such a body follows the bits of noBody, and has a
	// byte with its kind and then the layout of a parityBody.

	// sizeProbeBody pads a packet to length bytes. Its sequence is the number of the round of probes.
	sizeProbeBody
	// fragmentBody is part of a segment of length bytes. If mask is 1<<i, it starts at byte i times fragmentSize.
	fragmentBody
)

const fragmentSize = baseSegmentSize - 1

const pairHeaderSize = 2

// body is a segment of a stream, or the XOR of several, each padded with zeros.
type body struct {
	kind bodyKind
	// sequence has the low bits of the segment's number. For parity, bit i of mask selects segment sequence-i.
	sequence uint32
	mask     uint64
	length   uint16 // The length of the segment, or the XOR of the lengths.
	data     []byte
}

// segmentRange is the half-open interval of segment numbers from start to end.
type segmentRange struct{ start, end uint64 }

// acknowledgement is the state of a Receiver.
type acknowledgement struct {
	session      SessionID     // The Sender's.
	nextSequence uint64        // The first missing segment.
	holdTime     time.Duration // Since the highest segment arrived.
	missingCount uint64        // Packets of the session that have not arrived.
	ranges       []segmentRange
	// Only extended sessions encode the rest. receiveWindow limits the bytes in flight.
	receiveWindow int
	// reportedFrom is nextSequence, unless the ranges continue a full list. Earlier gaps are then not reported.
	reportedFrom uint64
	sizeProbe    sizeProbe
}

var errMalformedPacket = errors.New("authenticated datagram is malformed")

// expandNumber returns the number with the given low bits that is nearest to reference.
func expandNumber(lowBits uint32, reference uint64) uint64 {
	return reference + uint64(int32(lowBits-uint32(reference)))
}

var bodyHeaderSizes = [...]int{
	segmentBody: 4, parityBody: parityHeaderSize, sizeProbeBody: 1 + parityHeaderSize, fragmentBody: 1 + parityHeaderSize,
}

func (b *body) getSize() int {
	return bodyHeaderSizes[b.kind] + len(b.data)
}

func appendBody(buffer []byte, b *body) []byte {
	if b.kind > pairBody {
		buffer = append(buffer, byte(b.kind))
	}
	if b.kind != noBody {
		buffer = binary.LittleEndian.AppendUint32(buffer, b.sequence)
	}
	if b.kind >= parityBody {
		buffer = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(buffer, b.mask), b.length)
	}
	return append(buffer, b.data...)
}

// appendBodies appends the rest of a packet whose kind is that of b, or pairBody if parity is not empty.
func appendBodies(buffer []byte, parity, b *body) []byte {
	if parity.kind != noBody {
		buffer = appendBody(binary.LittleEndian.AppendUint16(buffer, uint16(parity.getSize())), parity)
	}
	return appendBody(buffer, b)
}

// decodeBodies returns an empty parity unless kind is pairBody.
func decodeBodies(kind bodyKind, encoded []byte) (parity, b body, err error) {
	if kind == noBody && len(encoded) > 0 {
		if kind = bodyKind(encoded[0]); kind != sizeProbeBody && kind != fragmentBody {
			return parity, b, errMalformedPacket
		}
	}
	if kind == pairBody {
		if len(encoded) < pairHeaderSize {
			return parity, b, errMalformedPacket
		}
		end := min(pairHeaderSize+int(binary.LittleEndian.Uint16(encoded)), len(encoded))
		if parity, err = decodeBody(parityBody, encoded[pairHeaderSize:end]); err != nil {
			return parity, b, err
		}
		kind, encoded = segmentBody, encoded[end:]
	}
	b, err = decodeBody(kind, encoded)
	return parity, b, err
}

func decodeBody(kind bodyKind, encoded []byte) (body, error) {
	b := body{kind: kind}
	if len(encoded) < b.getSize() {
		return body{}, errMalformedPacket
	}
	b.data = encoded[b.getSize():]
	if len(b.data) > maxSegmentSize || (len(b.data) == 0) != (kind == noBody) {
		return body{}, errMalformedPacket
	}
	switch kind {
	case segmentBody:
		b.sequence, b.mask, b.length = binary.LittleEndian.Uint32(encoded), 1, uint16(len(b.data))
	case parityBody, sizeProbeBody, fragmentBody:
		encoded = encoded[bodyHeaderSizes[kind]-parityHeaderSize:]
		b.sequence, b.mask = binary.LittleEndian.Uint32(encoded), binary.LittleEndian.Uint64(encoded[4:])
		b.length = binary.LittleEndian.Uint16(encoded[12:])
	}
	return b, nil
}

func appendAcknowledgement(buffer []byte, a *acknowledgement) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(a.session))
	for _, field := range [...]uint64{a.nextSequence, uint64(a.holdTime.Milliseconds()), a.missingCount, uint64(len(a.ranges))} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	previousEnd := a.nextSequence
	for _, received := range a.ranges {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, received.start-previousEnd), received.end-received.start)
		previousEnd = received.end
	}
	buffer = binary.AppendUvarint(buffer, uint64(a.receiveWindow/receiveWindowUnit))
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(a.sizeProbe.round)), uint64(a.sizeProbe.size))
	buffer = binary.AppendUvarint(buffer, a.reportedFrom-a.nextSequence)
	return buffer
}

// decodeAcknowledgement overwrites a, reusing its ranges, and returns the rest of encoded.
func decodeAcknowledgement(encoded []byte, a *acknowledgement) ([]byte, error) {
	if len(encoded) < 4 {
		return nil, errMalformedPacket
	}
	a.session = SessionID(binary.LittleEndian.Uint32(encoded))
	encoded = encoded[4:]
	var err error
	readField := func(limit uint64) uint64 {
		value, size := binary.Uvarint(encoded)
		if size <= 0 || value > limit {
			err = errMalformedPacket
			return 0
		}
		encoded = encoded[size:]
		return value
	}
	a.nextSequence, a.holdTime, a.missingCount = readField(1<<60), time.Duration(readField(1<<40))*time.Millisecond, readField(1<<60)
	a.ranges = a.ranges[:0]
	previousEnd := a.nextSequence
	for range readField(maxRangeCount) {
		start := previousEnd + readField(maxSegmentSpan)
		previousEnd = start + readField(maxSegmentSpan)
		a.ranges = append(a.ranges, segmentRange{start, previousEnd})
	}
	a.receiveWindow = int(readField(MaxWindow/receiveWindowUnit)) * receiveWindowUnit
	a.sizeProbe = sizeProbe{round: uint32(readField(math.MaxUint32)), size: int(readField(MaxPacketSize))}
	a.reportedFrom = a.nextSequence + readField(maxSegmentSpan)
	return encoded, err
}
