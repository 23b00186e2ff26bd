package transport

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"net"
	"time"
)

const (
	// pingReport answers a pingMarker.
	pingReport        = 3
	segmentHeaderSize = frameHeaderSize + 4 + 2
)

// pingState tells a blocked UDP path from a partition or a paused peer, where TCP is silent too. The ping also makes
// replaceIfHalfOpen test the connection, so a session that the peer has forgotten is replaced.
type pingState struct {
	sentAt, answeredAt time.Duration // Of the last ping. answeredAt is zero until its answer.
	unansweredCount    int
}

func (l *link) recordPingReport() {
	l.peer.mutex.Lock()
	defer l.peer.mutex.Unlock()
	if l.ping.unansweredCount--; l.ping.unansweredCount == 0 {
		l.ping.answeredAt = l.transport.scheduler.GetTime()
	}
}

// fallBackIfBlocked moves the links of the peer to TCP if only TCP answers. It requires the mutex and a sender.
func (l *link) fallBackIfBlocked(now time.Duration) {
	switch {
	case !l.isDatagram || !l.sender.IsOverdue(now):
	case l.ping.sentAt <= l.sender.GetAcknowledgementTime():
		l.ping.sentAt, l.ping.answeredAt = now, 0
		l.ping.unansweredCount++
		l.control = binary.LittleEndian.AppendUint32(l.control, pingMarker)
		l.startWriter()
	case l.ping.answeredAt != 0 && now-l.ping.answeredAt >= max(l.sender.GetRecoveryTimeout(), l.transport.timeouts.fallback):
		l.peer.tcpUntil = now + tcpPeriod
		for channel := range l.peer.links {
			if other := &l.peer.links[channel]; other.isDatagram {
				other.chooseStream()
			}
		}
	}
}

// abandonDatagrams sends the rest of the datagram stream, up to its switchMarker, on the connection. The receiver
// discards the segments that it has, so no message is lost or repeated. It requires the mutex.
func (l *link) abandonDatagrams() {
	l.sender.AbandonPath(func(sequence uint32, data []byte) {
		l.control = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(l.control, segmentMarker), sequence)
		l.control = append(binary.LittleEndian.AppendUint16(l.control, uint16(len(data))), data...)
	})
	l.hasProbe = true
	l.startWriter()
}

// readControlFrames returns nil once the next bytes of reader are a frame or a switchMarker.
func (s *datagramSession) readControlFrames(reader *bufio.Reader) error {
	for {
		header, err := reader.Peek(frameHeaderSize)
		if err != nil {
			return err
		}
		switch binary.LittleEndian.Uint32(header) {
		case pingMarker:
			_, err = reader.Discard(frameHeaderSize)
			s.socket.sendReport(pingReport)
		case segmentMarker:
			err = s.readSegment(reader)
		default:
			return nil
		}
		if err != nil {
			return err
		}
	}
}

func (s *datagramSession) readSegment(reader *bufio.Reader) error {
	header, err := reader.Peek(segmentHeaderSize)
	if err != nil {
		return err
	}
	frame, err := reader.Peek(segmentHeaderSize + int(binary.LittleEndian.Uint16(header[segmentHeaderSize-2:])))
	if err != nil {
		return err
	}
	s.peer.mutex.Lock()
	defer s.peer.mutex.Unlock()
	if s.receiver == nil {
		return net.ErrClosed
	}
	err = s.receiver.ReceiveSegment(s.peer.transport.scheduler.GetTime(), binary.LittleEndian.Uint32(frame[frameHeaderSize:]), frame[segmentHeaderSize:])
	sendSignal(s.reader.hasFrames)
	_, _ = reader.Discard(len(frame)) // These bytes are buffered.
	return cmp.Or(err, s.frames.err)
}
