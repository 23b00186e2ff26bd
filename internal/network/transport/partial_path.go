package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/network/peersocket"
)

const (
	// smallSegmentPeriod is the time after a sign of an MTU black hole for which new connections use small segments.
	smallSegmentPeriod = 2 * time.Minute
	// pathReportInterval separates the renewals of a link's problem reports.
	pathReportInterval = time.Second
)

// dialStream connects with segments that every path carries if isReplacement is set, or larger ones may have been lost.
// Between sites, only snapshots try larger ones: a write crosses several connections, and would wait for each to find a black hole.
func (l *link) dialStream(route *route, isReplacement bool) (peersocket.Stream, error) {
	t, p := l.transport, l.peer
	request := peersocket.DialRequest{Site: route.site, Address: route.address, Timeout: t.timeouts.handshake}
	p.mutex.Lock()
	startedAt := t.scheduler.GetTime()
	request.HasSmallSegments = isReplacement || startedAt < p.smallSegmentsUntil || !route.isLocalSite && l.channel != SnapshotChannel
	if timeout, isAnswering := p.getBlockedDialTimeout(startedAt); isAnswering {
		request.Timeout = timeout
	} else if p.isFellowVoter = p.isFellowVoter || l.channel == RaftChannel; !p.isFellowVoter {
		request.Pacer = &p.dialPacer
	}
	p.mutex.Unlock()

	if l.usesDatagrams(route) {
		var measurement sync.WaitGroup
		defer measurement.Wait()
		measurement.Go(func() { p.measureSegmentSize(route, request) })
	}
	connection, err := t.network.DialStream(route.context, request)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A late timeout means that this process was paused.
	if now := t.scheduler.GetTime(); isBlockedDial(err) && now-startedAt < request.Timeout*9/8 {
		l.blockedDialDuration += max(now-startedAt, peersocket.RedialInterval)
		l.disconnectIfTCPBlocked(now, err)
	} else {
		l.blockedDialDuration = 0
	}
	return connection, err
}

// measureSegmentSize takes the bound of the datagram size from a connection that carries no data. Unlike the route's
// MTU, its segment size reflects the peer's interface and MSS clamping. A failure keeps the previous bound.
func (p *peer) measureSegmentSize(route *route, request peersocket.DialRequest) {
	request.HasSmallSegments = false
	connection, err := p.transport.network.DialStream(route.context, request)
	if err != nil {
		return
	}
	segmentSize, err := connection.GetMaxSegmentSize()
	if errors.Join(err, connection.Close()) == nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.maxPacketSize = segmentSize
	}
}

// isBlockedDial excludes local causes, such as a failed lookup or a lack of descriptors.
func isBlockedDial(err error) bool {
	_, isLookupError := errors.AsType[*net.DNSError](err)
	return !isLookupError && (errors.Is(err, context.DeadlineExceeded) || errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.EHOSTUNREACH))
}

// recordHandshakeError suspects a black hole after a timeout, because a TLS handshake has full segments.
// The acceptor has the same timeout, and closes the connection if its own ends first.
func (p *peer) recordHandshakeError(err error, duration time.Duration) {
	if errors.Is(err, os.ErrDeadlineExceeded) || duration > p.transport.timeouts.handshake/2 {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.smallSegmentsUntil = p.transport.scheduler.GetTime() + smallSegmentPeriod
	}
}

// The methods below require the mutex.

// getBlockedDialTimeout returns the time within which a dial succeeds, if the peer acknowledges lease datagrams.
func (p *peer) getBlockedDialTimeout(now time.Duration) (timeout time.Duration, isAnswering bool) {
	lease := &p.links[LeaseChannel]
	if !lease.isDatagram || lease.sender.IsOverdue(now) {
		return 0, false
	}
	timeout = lease.sender.GetRecoveryTimeout() + p.transport.timeouts.fallback
	return timeout, now-lease.sender.GetAcknowledgementTime() < timeout/2
}

// disconnectIfTCPBlocked makes a peer fail as a whole. Its lease stream would otherwise keep it in use, although
// replication or requests cannot reach it. A missing snapshot is visible to the engine.
func (l *link) disconnectIfTCPBlocked(now time.Duration, cause error) {
	if timeout, isAnswering := l.peer.getBlockedDialTimeout(now); !isAnswering || l.blockedDialDuration < timeout {
		return
	}
	l.peer.reportProblem(status.TCPBlocked, "peer answers on UDP but not on TCP; allow TCP in both directions on the peer port", cause)
	if l.channel != SnapshotChannel && l.socket == nil {
		l.peer.resetConnections()
	}
}

func (p *peer) resetConnections() {
	for channel := range ChannelCount {
		slot := &p.inbound[channel]
		slot.mutex.Lock()
		for _, socket := range []*stream{p.links[channel].socket, slot.socket} {
			if socket != nil {
				socket.resetConnection()
			}
		}
		slot.mutex.Unlock()
	}
}

// checkDatagramPath requires a sender. It is called at least at every probe of a stalled stream.
func (l *link) checkDatagramPath(now time.Duration) {
	p, timeouts := l.peer, &l.transport.timeouts
	l.fallBackIfBlocked(now)
	stallDuration := l.sender.GetStallDuration(now)
	droppedSize, hasBlackHole := l.sender.GetBlackHole(now)
	switch {
	case stallDuration >= timeouts.stall && !l.isProbing():
		l.socket.resetConnection()
	case now < l.nextReportAt:
	case stallDuration >= timeouts.probe && l.isProbing():
		l.nextReportAt = now + pathReportInterval
		p.reportProblem(status.UDPBlocked, `peer answers on TCP but not on UDP; allow UDP in both directions on the peer port, or set lease_transport = "tcp"`,
			fmt.Errorf("no acknowledgement from %s for %v", l.session.address, timeouts.probe))
	case hasBlackHole:
		l.nextReportAt, p.smallSegmentsUntil = now+pathReportInterval, now+smallSegmentPeriod
		p.reportProblem(status.MTUBlackHole, "the path to the peer drops large packets without an ICMP error",
			fmt.Errorf("datagrams of %d bytes are lost, and those of %d arrive", droppedSize, l.sender.GetPacketSize()))
	}
}
