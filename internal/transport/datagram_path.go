package transport

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net/netip"
	"syscall"
	"time"

	"leasekv/internal/transport/datagram"
)

// datagramPath is the part of a peer that sends datagrams. The peer's mutex guards it.
type datagramPath struct {
	streams      datagram.Peer
	datagramTask timedTask
	deadline     time.Duration // For which datagramTask is scheduled.
	batch        packetBatch
	delayed      []packetBatch // Waiting for the emulated delay. The windows of the streams bound it.
}

// packetBatch holds packets for one system call. All but the last have packetSize bytes.
type packetBatch struct {
	address    netip.AddrPort
	packets    []byte
	packetSize int
	dueTime    time.Duration
}

// The limits of one UDP send with segmentation offload.
const (
	maxBatchPacketCount = 64
	maxBatchSize        = 65000
)

// addPacket appends a packet to the batch, unless the emulator drops it.
func (p *peer) addPacket(session *datagramSession, packet []byte) {
	path := p.transport.options.Emulator.GetPath(session.route.site)
	if path.IsOutboundCut {
		return
	}
	session.route.counters.sent.Add(uint64(len(packet)))
	if path.LossProbability > 0 {
		p.streams.ReducePacketSize() // The probability is that of a packet on a path without jumbo frames.
		if rand.Float64() < path.LossProbability {
			return
		}
	}
	batch := &p.batch
	if len(batch.packets) > 0 && (batch.address != session.address || len(packet) > batch.packetSize ||
		len(batch.packets)%batch.packetSize != 0 || len(batch.packets) == maxBatchPacketCount*batch.packetSize ||
		len(batch.packets)+len(packet) > maxBatchSize) {
		p.finishBatch()
	}
	if len(batch.packets) == 0 {
		batch.address, batch.packetSize, batch.dueTime = session.address, len(packet), 0
		if path.OutboundDelay > 0 {
			batch.dueTime = p.transport.scheduler.getTime() + path.OutboundDelay
		}
	}
	batch.packets = append(batch.packets, packet...)
}

func (p *peer) finishBatch() {
	switch batch := p.batch; {
	case len(batch.packets) == 0:
	case batch.dueTime == 0:
		p.writeBatch(batch)
	default:
		batch.packets = bytes.Clone(batch.packets)
		p.delayed = append(p.delayed, batch)
	}
	p.batch.packets = p.batch.packets[:0]
}

// writeBatch treats an error as the loss of the packets.
func (p *peer) writeBatch(batch packetBatch) {
	t := p.transport
	exceedsMTU, err := t.packetSocket.writePackets(batch)
	if exceedsMTU {
		p.streams.ReducePacketSize()
	}
	if err != nil && !errors.Is(err, syscall.EAGAIN) && t.context.Err() == nil {
		t.logRateLimited(&p.dialLog, "cannot send datagram to peer", "address", batch.address, "error", err)
	}
}

// sendPackets sends everything that is due, and schedules the next call.
func (p *peer) sendPackets(now time.Duration) {
	p.streams.SendPackets(now)
	p.finishBatch()
	for ; len(p.delayed) > 0 && p.delayed[0].dueTime <= now; p.delayed = p.delayed[1:] {
		p.writeBatch(p.delayed[0])
		p.delayed[0] = packetBatch{}
	}
	deadline := p.streams.GetDeadline()
	if len(p.delayed) > 0 {
		deadline = min(deadline, p.delayed[0].dueTime)
	}
	if deadline != p.deadline {
		p.deadline = deadline
		p.transport.scheduler.scheduleTask(&p.datagramTask, deadline)
	}
}

// runDatagramTimers is called at least at every probe of a stalled stream.
func (p *peer) runDatagramTimers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t := p.transport
	now := t.scheduler.getTime()
	p.deadline = -1
	p.sendPackets(now)
	for channel := range p.links {
		l := &p.links[channel]
		if l.sender == nil || l.sender.GetStallDuration(now) < t.timeouts.stall {
			continue
		}
		path := t.options.Emulator.GetPath(l.session.route.site)
		if !l.sender.HasReachedPeer() && !path.IsInboundCut && !path.IsOutboundCut {
			t.logRateLimited(&p.blockedLog, "peer answers on TCP but not on UDP; "+
				`allow UDP in both directions on the peer port, or set lease_transport = "tcp"`,
				"peer", l.session.route.name, "address", l.session.address, "timeout", t.timeouts.stall)
		}
		if !l.isProbing() {
			l.socket.resetConnection()
		}
	}
}
