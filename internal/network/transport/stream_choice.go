package transport

import "time"

// tcpPeriod is the time for which a blocked UDP path or a peer's overload report selects TCP.
const tcpPeriod = 15 * time.Second

// streamChoice says which stream of a connection carries the frames. Every connection starts with TCP.
type streamChoice struct {
	isDatagram bool
	// marker holds the unsent bytes of a switchMarker, which follows the partly sent frame, if there is one.
	marker   []byte
	hasProbe bool // The datagram stream has yet to read its probeMarkers.
	// control holds the unsent pingMarkers and segments, which precede all other bytes for the connection.
	control []byte
	ping    pingState
}

// The methods below require the mutex.

func (p *peer) prefersTCP() bool { return p.transport.scheduler.GetTime() < p.tcpUntil }

// isProbing reports whether the datagram stream has carried only an unacknowledged probe.
func (l *link) isProbing() bool { return !l.sender.HasReachedPeer() }

// chooseStream starts a switch if the other stream is preferred. No write to the socket may be in progress.
func (l *link) chooseStream() {
	if l.sender != nil && len(l.marker) == 0 && !l.isProbing() && l.isDatagram == l.peer.prefersTCP() {
		if l.marker = switchFrame; l.isDatagram {
			l.abandonDatagrams()
		}
	}
}

// finishSwitch passes the remaining frames to the other stream.
func (l *link) finishSwitch() {
	l.transport.switchCount.Add(1)
	l.isDatagram = !l.isDatagram
	if l.isDatagram {
		l.peer.sendPackets(l.transport.scheduler.GetTime())
	} else if l.hasSocketBytes() {
		l.startWriter()
	}
}
