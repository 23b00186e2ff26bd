package transport

import (
	"errors"
	"syscall"
	"time"

	"leasekv/internal/peersocket"
	"leasekv/internal/timer"
	"leasekv/internal/transport/datagram"
)

// datagramPath is the part of a peer that sends datagrams. The peer's mutex guards it.
type datagramPath struct {
	streams      datagram.Peer
	datagramTask timer.Task
	deadline     time.Duration // For which datagramTask is scheduled.
	batch        peersocket.PacketBatch
	batchSite    string // The destination of batch.
}

// The limits of one UDP send with segmentation offload.
const (
	maxBatchPacketCount = 64
	maxBatchSize        = 65000
)

// addPacket appends packet to the batch, after it has flushed a batch that packet cannot extend.
func (p *peer) addPacket(session *datagramSession, packet []byte) {
	session.route.counters.sent.Add(uint64(len(packet)))
	batch := &p.batch
	if len(batch.Packets) > 0 && (batch.Address != session.address || len(packet) > batch.PacketSize ||
		len(batch.Packets)%batch.PacketSize != 0 || len(batch.Packets) == maxBatchPacketCount*batch.PacketSize ||
		len(batch.Packets)+len(packet) > maxBatchSize) {
		p.flushBatch()
	}
	if len(batch.Packets) == 0 {
		batch.Address, batch.PacketSize, p.batchSite = session.address, len(packet), session.route.site
	}
	batch.Packets = append(batch.Packets, packet...)
}

// flushBatch treats an error as the loss of the packets.
func (p *peer) flushBatch() {
	t, batch := p.transport, p.batch
	if len(batch.Packets) == 0 {
		return
	}
	p.batch.Packets = batch.Packets[:0]
	exceedsMTU, err := t.network.WritePackets(p.batchSite, batch)
	if exceedsMTU {
		p.streams.ReducePacketSize()
	}
	if err != nil && !errors.Is(err, syscall.EAGAIN) && t.context.Err() == nil {
		t.logRateLimited(&p.dialLog, "cannot send datagram to peer", "address", batch.Address, "error", err)
	}
}

// sendPackets sends everything that is due, and schedules the next call.
func (p *peer) sendPackets(now time.Duration) {
	p.streams.SendPackets(now)
	p.flushBatch()
	if deadline := p.streams.GetDeadline(); deadline != p.deadline {
		p.deadline = deadline
		p.transport.scheduler.ScheduleTask(&p.datagramTask, deadline)
	}
}

// runDatagramTimers is called at least at every probe of a stalled stream.
func (p *peer) runDatagramTimers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t := p.transport
	now := t.scheduler.GetTime()
	p.deadline = -1
	p.sendPackets(now)
	for channel := range p.links {
		l := &p.links[channel]
		if l.sender == nil || l.sender.GetStallDuration(now) < t.timeouts.stall {
			continue
		}
		if l.isProbing() {
			t.logRateLimited(&p.blockedLog, "peer answers on TCP but not on UDP; "+
				`allow UDP in both directions on the peer port, or set lease_transport = "tcp"`,
				"peer", l.session.route.name, "address", l.session.address, "timeout", t.timeouts.stall)
		} else {
			l.socket.resetConnection()
		}
	}
}
