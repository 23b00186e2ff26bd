package transport

import (
	"slices"
	"sync"

	"github.com/leasekv/leasekv/internal/network/peersocket"
)

// The limits of one UDP send with segmentation offload.
const (
	maxBatchPacketCount = 64
	maxBatchSize        = 65000
)

// packetBuffer groups packets into as few system calls as possible.
type packetBuffer struct {
	batches []routedBatch // The unused capacity keeps the arrays of earlier batches.
}

type routedBatch struct {
	peersocket.PacketBatch
	route *route
}

var packetBufferPool = sync.Pool{New: func() any { return new(packetBuffer) }}

func (b *routedBatch) canAppend(session *datagramSession, packetSize int) bool {
	return b.Address == session.address && b.SocketIndex == getSocketIndex(session.id) && packetSize <= b.PacketSize &&
		len(b.Packets)%b.PacketSize == 0 && len(b.Packets)+packetSize <= min(maxBatchPacketCount*b.PacketSize, maxBatchSize)
}

func (b *packetBuffer) addPacket(session *datagramSession, packet []byte) {
	if count := len(b.batches); count == 0 || !b.batches[count-1].canAppend(session, len(packet)) {
		b.batches = slices.Grow(b.batches, 1)[:count+1]
		b.batches[count] = routedBatch{route: session.route, PacketBatch: peersocket.PacketBatch{
			Address: session.address, SocketIndex: getSocketIndex(session.id), PacketSize: len(packet), Packets: b.batches[count].Packets[:0],
		}}
	}
	last := &b.batches[len(b.batches)-1]
	last.Packets = append(last.Packets, packet...)
}

func (b *packetBuffer) releaseBuffer() {
	b.batches = b.batches[:0]
	packetBufferPool.Put(b)
}
