package transport

import (
	"errors"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/base/timer"
	"github.com/leasekv/leasekv/internal/network/transport/datagram"
)

// datagramPath is the part of a peer that sends datagrams. The peer's mutex guards it.
type datagramPath struct {
	streams       datagram.Peer
	datagramTask  timer.Task
	deadline      time.Duration // For which datagramTask is scheduled.
	maxPacketSize int           // The last result of measureSegmentSize.
	// The links use TCP until tcpUntil, and dial with small segments until smallSegmentsUntil.
	tcpUntil, smallSegmentsUntil time.Duration
	output                       *packetBuffer // Nil unless it holds packets.
}

func (p *peer) addPacket(session *datagramSession, packet []byte) {
	if p.output == nil {
		p.output = packetBufferPool.Get().(*packetBuffer)
	}
	p.output.addPacket(session, packet)
}

func (p *peer) takeOutput() (output *packetBuffer) {
	output, p.output = p.output, nil
	return output
}

// writePackets consumes output, which may be nil, and treats an error as the loss of the packets. It needs no mutex.
func (p *peer) writePackets(output *packetBuffer) (exceedsMTU bool) {
	if output == nil {
		return false
	}
	defer output.releaseBuffer()
	t := p.transport
	for _, batch := range output.batches {
		batch.route.counters.sent.Add(uint64(len(batch.Packets)))
		isTooLarge, err := t.network.WritePackets(batch.route.site, batch.PacketBatch)
		exceedsMTU = exceedsMTU || isTooLarge
		if err != nil && !errors.Is(err, syscall.EAGAIN) && t.context.Err() == nil {
			t.logRateLimited(&p.dialLog, "cannot send datagram to peer", "address", batch.Address, "error", err)
		}
	}
	return exceedsMTU
}

// sendPackets sends what is due, and schedules the next call. It leaves each large backlog to the link's writer,
// because its callers also serve the lease channel and other peers.
func (p *peer) sendPackets(now time.Duration) { p.sendPacketsUpTo(now, maxInlineBytes) }

// sendPacketsUpTo is sendPackets for backlogs of up to maxBytes.
func (p *peer) sendPacketsUpTo(now time.Duration, maxBytes int64) {
	deadline := datagram.Never
	for channel := range p.links {
		l := &p.links[channel]
		if l.sender == nil || l.isSending {
			continue
		}
		l.checkDatagramPath(now)
		if l.sender.GetDeadline() <= now {
			if l.hasLargeBacklog(maxBytes) {
				l.signalWriter()
				continue
			}
			l.sender.SendPackets(now)
		}
		deadline = min(deadline, l.sender.GetDeadline())
	}
	p.streams.SendAcknowledgements(now)
	if p.writePackets(p.takeOutput()) {
		p.streams.ReducePacketSize()
	}
	if deadline = min(deadline, p.streams.GetAcknowledgementDeadline()); deadline != p.deadline {
		p.deadline = deadline
		p.transport.scheduler.ScheduleTask(&p.datagramTask, deadline)
	}
}

// hasLargeBacklog is false while the writer may block on the socket.
func (l *link) hasLargeBacklog(maxBytes int64) bool {
	return !l.isWriting && (l.sender.GetRetransmissionCount() > 1 || l.isDatagram && l.payloadBytes.Load() > maxBytes)
}

// sendBacklog sends the packets that are due from the link's writer, and releases the mutex for the system calls.
func (l *link) sendBacklog() {
	p, scheduler := l.peer, l.transport.scheduler
	l.isSending = true
	now := scheduler.GetTime()
	for ; l.sender.GetDeadline() <= now; now = scheduler.GetTime() {
		l.sender.SendPackets(now)
		output := p.takeOutput()
		p.mutex.Unlock()
		exceedsMTU := p.writePackets(output)
		p.mutex.Lock()
		if exceedsMTU {
			p.streams.ReducePacketSize()
		}
	}
	l.isSending = false
	p.sendPackets(now)
}

func (p *peer) runDatagramTimers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.deadline = -1
	p.sendPackets(p.transport.scheduler.GetTime())
}
