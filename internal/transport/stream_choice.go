package transport

import "time"

const (
	// lossSampleInterval separates two readings of a connection's loss counter.
	lossSampleInterval = 250 * time.Millisecond
	// lossPeriod is the time within which two losses select datagrams, and after which no loss selects TCP again.
	lossPeriod = 30 * time.Second
	// overloadPeriod is the time for which a peer's overload report selects TCP, whatever the loss.
	overloadPeriod = 15 * time.Second
)

// pathLoss decides whether the messages to a peer should travel in datagrams. The peer's mutex guards it.
type pathLoss struct {
	// recentUntil is lossPeriod after the last loss.
	recentUntil, lossyUntil, overloadedUntil time.Duration
	datagramLostCount                        uint64
}

func (p *pathLoss) recordLosses(now time.Duration, lostCount int) {
	if lostCount <= 0 || now < p.overloadedUntil {
		return
	}
	if lostCount > 1 || now < p.recentUntil {
		p.lossyUntil = now + lossPeriod
	}
	p.recentUntil = now + lossPeriod
}

func (p *pathLoss) recordOverload(now time.Duration) {
	p.recentUntil, p.lossyUntil, p.overloadedUntil = 0, 0, now+overloadPeriod
}

func (p *pathLoss) isLossy(now time.Duration) bool { return now < p.lossyUntil }

func (p *peer) recordOverload() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pathLoss.recordOverload(p.transport.scheduler.getTime())
}

// lossCounter follows the lost segments of a TCP connection. A spurious retransmission raises the kernel's count
// until the peer's duplicate report arrives, so a rise counts only once two consecutive samples show it.
type lossCounter struct{ previousSample, confirmedCount int }

// addSample returns the number of newly confirmed losses.
func (c *lossCounter) addSample(sample int) int {
	previousCount := c.confirmedCount
	c.confirmedCount, c.previousSample = min(sample, c.previousSample), sample
	return max(c.confirmedCount-previousCount, 0)
}

// streamChoice says which stream of a connection carries the frames. Every connection starts with TCP.
type streamChoice struct {
	isDatagram bool
	// marker holds the unsent bytes of a switchMarker, which follows the partly sent frame, if there is one.
	marker       []byte
	hasProbe     bool // The datagram stream has yet to read its probeMarker.
	nextSampleAt time.Duration
	tcpLosses    lossCounter
}

// The methods below require the mutex.

// isProbing reports whether the datagram stream has carried only an unacknowledged probeMarker.
func (l *link) isProbing() bool { return l.transport.options.IsAdaptive && !l.sender.HasReachedPeer() }

// chooseStream starts a switch if the other stream is preferred. No write to the socket may be in progress.
func (l *link) chooseStream() {
	if l.sender == nil || len(l.marker) > 0 || l.isProbing() {
		return
	}
	prefersDatagrams := true
	if l.transport.options.IsAdaptive {
		now := l.transport.scheduler.getTime()
		if now >= l.nextSampleAt {
			l.sampleLosses(now)
		}
		if prefersDatagrams = l.peer.pathLoss.isLossy(now); prefersDatagrams && !l.isDatagram {
			l.peer.streams.EnableParity(now)
		}
	}
	if prefersDatagrams != l.isDatagram {
		l.marker = switchFrame
	}
}

func (l *link) sampleLosses(now time.Duration) {
	l.nextSampleAt = now + lossSampleInterval
	loss := &l.peer.pathLoss
	if sample, isValid := l.socket.getLostSegmentCount(); isValid {
		loss.recordLosses(now, l.tcpLosses.addSample(sample))
	}
	previousCount := loss.datagramLostCount
	loss.datagramLostCount = l.peer.streams.GetStatistics().LostCount
	if l.isDatagram { // Otherwise the lost packets were probes, or precede a switch to TCP.
		loss.recordLosses(now, int(loss.datagramLostCount-previousCount))
	} else if l.transport.options.Emulator.GetPath(l.session.route.site).LossProbability > 0 {
		loss.recordLosses(now, 1) // The emulator drops no TCP packets.
	}
}

// finishSwitch passes the remaining frames to the other stream.
func (l *link) finishSwitch() {
	l.transport.switchCount.Add(1)
	if l.isDatagram = !l.isDatagram; l.isDatagram {
		l.peer.sendPackets(l.transport.scheduler.getTime())
	} else if l.hasSocketBytes() {
		l.startWriter()
	}
}
