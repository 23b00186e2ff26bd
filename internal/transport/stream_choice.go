package transport

import "time"

const (
	// lossSampleInterval separates two readings of a connection's loss counter.
	lossSampleInterval = 250 * time.Millisecond
	// lossPeriod is the time within which two losses select datagrams, and after which no loss selects TCP again.
	lossPeriod = 30 * time.Second
	// longRoundTrip selects datagrams without any loss. TCP's congestion control makes a burst wait for round trips,
	// and only on shorter paths does the lead of a write absorb that.
	longRoundTrip = 10 * time.Millisecond
	// overloadPeriod is the time for which a peer's overload report selects TCP, whatever the loss.
	overloadPeriod = 15 * time.Second
)

// pathSample is what the kernel has measured on a TCP connection.
type pathSample struct {
	lostCount int           // Acknowledged retransmissions, less those that the peer reported as duplicates.
	roundTrip time.Duration // The minimum.
}

// pathQuality decides whether the messages to a peer should travel in datagrams. The peer's mutex guards it.
type pathQuality struct {
	// recentUntil is lossPeriod after the last loss.
	recentUntil, lossyUntil, overloadedUntil time.Duration
	datagramLostCount                        uint64
	roundTrip                                time.Duration
}

func (p *pathQuality) recordLosses(now time.Duration, lostCount int) {
	if lostCount <= 0 || now < p.overloadedUntil {
		return
	}
	if lostCount > 1 || now < p.recentUntil {
		p.lossyUntil = now + lossPeriod
	}
	p.recentUntil = now + lossPeriod
}

func (p *pathQuality) recordOverload(now time.Duration) {
	p.recentUntil, p.lossyUntil, p.overloadedUntil = 0, 0, now+overloadPeriod
}

func (p *pathQuality) isLossy(now time.Duration) bool { return now < p.lossyUntil }

func (p *pathQuality) prefersDatagrams(now time.Duration) bool {
	return p.isLossy(now) || p.roundTrip >= longRoundTrip && now >= p.overloadedUntil
}

func (p *peer) recordOverload() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pathQuality.recordOverload(p.transport.scheduler.getTime())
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
			l.samplePath(now)
		}
		if prefersDatagrams = l.peer.pathQuality.prefersDatagrams(now); l.peer.pathQuality.isLossy(now) && !l.isDatagram {
			l.peer.streams.EnableParity(now)
		}
	}
	if prefersDatagrams != l.isDatagram {
		l.marker = switchFrame
	}
}

func (l *link) samplePath(now time.Duration) {
	l.nextSampleAt = now + lossSampleInterval
	path := &l.peer.pathQuality
	if sample, isValid := l.socket.samplePath(); isValid {
		path.recordLosses(now, l.tcpLosses.addSample(sample.lostCount))
		// A busy peer delays the few packets of one connection, but not those of all.
		if path.roundTrip == 0 || sample.roundTrip < path.roundTrip {
			path.roundTrip = sample.roundTrip
		}
	}
	previousCount := path.datagramLostCount
	path.datagramLostCount = l.peer.streams.GetStatistics().LostCount
	if l.isDatagram { // Otherwise the lost packets were probes, or precede a switch to TCP.
		path.recordLosses(now, int(path.datagramLostCount-previousCount))
	} else if l.transport.options.Emulator.GetPath(l.session.route.site).LossProbability > 0 {
		path.recordLosses(now, 1) // The emulator drops no TCP packets.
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
