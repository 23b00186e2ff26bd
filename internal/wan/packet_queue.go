package wan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"leasekv/internal/peersocket"
	"leasekv/internal/timer"
)

// packetQueue delays and drops the packets to one site. The windows of the senders bound its size.
type packetQueue struct {
	network     *emulatedNetwork
	site        string
	releaseTask timer.Task

	mutex   sync.Mutex
	batches []delayedBatch
	// exceedsMTU and err are the results of earlier writes, which the next addBatch returns.
	exceedsMTU bool
	err        error
}

type delayedBatch struct {
	peersocket.PacketBatch
	dueTime time.Duration
}

func (q *packetQueue) addBatch(batch peersocket.PacketBatch) (exceedsMTU bool, err error) {
	path := q.network.emulator.GetPath(q.site)
	if path.IsOutboundCut {
		return false, nil
	}
	batch.Packets = copyDeliveredPackets(batch, path.LossProbability)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case len(batch.Packets) == 0:
	case path.OutboundDelay == 0:
		q.writeBatch(batch)
	default:
		q.batches = append(q.batches, delayedBatch{batch, q.network.scheduler.GetTime() + path.OutboundDelay})
		if len(q.batches) == 1 {
			q.network.scheduler.ScheduleTask(&q.releaseTask, q.batches[0].dueTime)
		}
	}
	// LossProbability is that of a packet on a path without jumbo frames.
	exceedsMTU, err = q.exceedsMTU || path.LossProbability > 0, q.err
	q.exceedsMTU, q.err = false, nil
	return exceedsMTU, err
}

// copyDeliveredPackets omits each packet of batch with lossProbability.
func copyDeliveredPackets(batch peersocket.PacketBatch, lossProbability float64) []byte {
	if lossProbability == 0 {
		return slices.Clone(batch.Packets)
	}
	packets := make([]byte, 0, len(batch.Packets))
	for packet := range slices.Chunk(batch.Packets, batch.PacketSize) {
		if rand.Float64() >= lossProbability {
			packets = append(packets, packet...)
		}
	}
	return packets
}

func (q *packetQueue) releaseDueBatches() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.network.scheduler.GetTime()
	for len(q.batches) > 0 && q.batches[0].dueTime <= now {
		q.writeBatch(q.batches[0].PacketBatch)
		q.batches[0] = delayedBatch{}
		q.batches = q.batches[1:]
	}
	if len(q.batches) > 0 {
		q.network.scheduler.ScheduleTask(&q.releaseTask, q.batches[0].dueTime)
	}
}

// writeBatch requires the mutex.
func (q *packetQueue) writeBatch(batch peersocket.PacketBatch) {
	exceedsMTU, err := q.network.underlying.WritePackets(q.site, batch)
	q.exceedsMTU, q.err = q.exceedsMTU || exceedsMTU, cmp.Or(q.err, err)
}
