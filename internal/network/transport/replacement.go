package transport

import (
	"errors"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
)

const (
	// receiptTickCount is the number of timer intervals into which the wait for a receipt is divided.
	receiptTickCount = 6
	// maxReceiptBackoff bounds the exponent of link.receiptBackoff.
	maxReceiptBackoff = 4
	// receiptBackoffPeriod is the time after a needless replacement request at which the backoff ends.
	receiptBackoffPeriod = 30 * time.Second
)

// errStillDelivering refuses the replacement of a connection that works.
var errStillDelivering = refusal{deliveringCode, "the previous connection still delivers"}

// receiptBackoff doubles a link's receipt timeout after each needless request, so that overload causes few handshakes.
type receiptBackoff struct {
	exponent int
	endsAt   time.Time
}

func (b *receiptBackoff) getExponent() int {
	if time.Now().After(b.endsAt) {
		return 0
	}
	return b.exponent
}

func (b *receiptBackoff) increaseExponent() {
	b.exponent, b.endsAt = min(b.getExponent()+1, maxReceiptBackoff), time.Now().Add(receiptBackoffPeriod)
}

// replaceIfHalfOpen returns the connection that the peer has accepted instead of current, or nil once current is closed.
// Silence alone ends no connection: the peer decides, so its pause or overload loses no message.
func (l *link) replaceIfHalfOpen(route *route, current *outboundConnection) *outboundConnection {
	var failedAt time.Time
	for current.waitForMissingReceipt(l.getReceiptTimeout) {
		startedAt := time.Now()
		replacement, err := l.openConnection(route, current)
		if errors.Is(err, errStillDelivering) {
			l.receiptBackoff.increaseExponent()
			continue
		} else if err != nil {
			failedAt = time.Now()
			sendSignal(current.hasWritten) // The write still has no receipt.
			continue
		}
		if current.request.stalledSequence != 0 && current.receiptCount.Load() == 0 {
			l.receiptBackoff.increaseExponent() // The previous replacement has not helped.
		}
		// The acceptor closes current before it replies, so a closed connection proves nothing. A restart or a
		// partition explains the stall.
		maxDialDuration := max(l.transport.getReceiptTimeout(), l.transport.timeouts.handshake/4)
		wasReachable := startedAt.Sub(failedAt) > 2*l.getReceiptTimeout() && replacement.dialledAt.Sub(startedAt) < maxDialDuration
		if !current.isClosed() || wasReachable && replacement.reply.Incarnation == current.reply.Incarnation {
			l.peer.reportProblem(status.HalfOpenConnection, "replaced a connection that had stopped delivering without an error", nil)
		}
		current.resetConnection()
		l.peer.testConnections()
		return replacement
	}
	return nil
}

func (p *peer) reportReplacement(channel Channel) {
	if report := p.transport.options.ReportReplacement; report != nil {
		report(p.id, channel)
	}
}

func (l *link) getReceiptTimeout() time.Duration {
	return l.transport.getReceiptTimeout() << l.receiptBackoff.getExponent()
}

// waitForMissingReceipt returns true when a write has had no receipt for the timeout, and false once s is closed.
func (s *stream) waitForMissingReceipt(getTimeout func() time.Duration) bool {
	for {
		select {
		case <-s.closed:
			return false
		case <-s.hasReceipt:
		case <-s.hasWritten:
			if !s.waitForReceipt(getTimeout()) {
				return true
			}
		}
		if takeSignal(s.hasWritten); s.isInWrite.Load() {
			sendSignal(s.hasWritten)
		}
	}
}

// waitForReceipt returns false after timeout with s open and without a receipt. A late timer restarts the wait,
// because this process was paused or short of CPU.
func (s *stream) waitForReceipt(timeout time.Duration) bool {
	interval := timeout / receiptTickCount
	for tickCount := 0; tickCount < receiptTickCount; {
		startedAt := time.Now()
		select {
		case <-s.closed:
			return true
		case <-s.hasReceipt:
			return true
		case <-time.After(interval):
		}
		if tickCount++; time.Since(startedAt) > 2*interval {
			tickCount = 0
		}
	}
	return s.connection.HasUnreadBytes()
}

// testConnections sends an empty message on each outbound connection, because connections with a peer fail together.
func (p *peer) testConnections() {
	for channel := range p.links {
		p.mutex.Lock()
		isConnected := p.links[channel].socket != nil
		p.mutex.Unlock()
		if isConnected {
			p.transport.Send(p.id, Channel(channel), nil)
		}
	}
}
