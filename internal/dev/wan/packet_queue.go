package wan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/base/bufferpool"
	"github.com/leasekv/leasekv/internal/base/timer"
	"github.com/leasekv/leasekv/internal/network/peersocket"
)

// maxInlineBytes bounds what one task writes on the scheduler's goroutine, where it delays all other tasks.
const maxInlineBytes = 16 << 10

// packetQueue delays and drops the packets of one socket, site and direction. The windows of the senders bound its size.
type packetQueue struct {
	network     *emulatedNetwork
	site        string
	releaseTask timer.Task

	mutex sync.Mutex
	// batches keeps a batch until it is written. While it is not empty, a release is scheduled or running.
	batches []delayedBatch
	// exceedsMTU and err are the results of earlier writes, which the next addOutboundBatch returns.
	exceedsMTU bool
	err        error
}

type delayedBatch struct {
	peersocket.PacketBatch
	buffer   *bufferpool.Buffer // Holds Packets.
	dueTime  time.Duration
	receiver peersocket.PacketReceiver // Nil for an outbound batch.
}

func (q *packetQueue) addOutboundBatch(batch peersocket.PacketBatch) (exceedsMTU bool, err error) {
	path := q.network.emulator.GetPath(q.site)
	if path.IsOutboundCut || path.DropsUDP {
		return false, nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delay := path.OutboundDelay - path.OutboundPropagation
	if delay == 0 && path.LossProbability == 0 && path.MTU == 0 && len(q.batches) == 0 {
		return q.network.underlying.WritePackets(q.site, batch)
	}
	buffer := bufferpool.AllocateBuffer(len(batch.Packets))
	batch.Packets = appendDeliveredPackets(buffer.Bytes[:0], batch, path)
	if len(batch.Packets) > 0 {
		q.appendBatch(delayedBatch{PacketBatch: batch, buffer: buffer}, delay)
	}
	// LossProbability is that of a packet on a path without jumbo frames.
	exceedsMTU, err = q.exceedsMTU || path.LossProbability > 0 || path.SendsICMP && path.exceedsMTU(udpHeaderSize+batch.PacketSize), q.err
	q.exceedsMTU, q.err = false, nil
	return exceedsMTU, err
}

func (q *packetQueue) addInboundBatch(batch peersocket.PacketBatch, delay time.Duration, receiver peersocket.PacketReceiver) {
	buffer := bufferpool.AllocateBuffer(len(batch.Packets))
	batch.Packets = append(buffer.Bytes[:0], batch.Packets...)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.appendBatch(delayedBatch{PacketBatch: batch, buffer: buffer, receiver: receiver}, delay)
}

// appendBatch requires the mutex.
func (q *packetQueue) appendBatch(batch delayedBatch, delay time.Duration) {
	batch.dueTime = q.network.scheduler.GetTime() + delay
	if q.batches = append(q.batches, batch); len(q.batches) == 1 {
		q.network.scheduler.ScheduleTask(&q.releaseTask, batch.dueTime)
	}
}

// appendDeliveredPackets omits the packets of batch that path drops.
func appendDeliveredPackets(packets []byte, batch peersocket.PacketBatch, path Path) []byte {
	for packet := range slices.Chunk(batch.Packets, batch.PacketSize) {
		if rand.Float64() >= path.LossProbability && !path.exceedsMTU(udpHeaderSize+len(packet)) {
			packets = append(packets, packet...)
		}
	}
	return packets
}

func (q *packetQueue) runRelease() {
	q.mutex.Lock()
	now, dueCount, dueBytes := q.network.scheduler.GetTime(), 0, 0
	for ; dueCount < len(q.batches) && q.batches[dueCount].dueTime <= now; dueCount++ {
		dueBytes += len(q.batches[dueCount].Packets)
	}
	due := q.batches[:dueCount]
	q.mutex.Unlock()
	if dueBytes > maxInlineBytes {
		go q.releaseBatches(due)
	} else {
		q.releaseBatches(due)
	}
}

// releaseBatches writes or delivers, and removes due, which is a prefix of batches.
func (q *packetQueue) releaseBatches(due []delayedBatch) {
	var exceedsMTU bool
	var firstErr error
	for index := range due {
		if receiver := due[index].receiver; receiver != nil {
			q.network.underlying.DeliverPackets(q.site, due[index].PacketBatch, receiver)
		} else {
			isTooLarge, err := q.network.underlying.WritePackets(q.site, due[index].PacketBatch)
			exceedsMTU, firstErr = exceedsMTU || isTooLarge, cmp.Or(firstErr, err)
		}
		bufferpool.ReleaseBuffer(due[index].buffer)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.exceedsMTU, q.err = q.exceedsMTU || exceedsMTU, cmp.Or(q.err, firstErr)
	clear(q.batches[:len(due)])
	if q.batches = q.batches[len(due):]; len(q.batches) > 0 {
		q.network.scheduler.ScheduleTask(&q.releaseTask, q.batches[0].dueTime)
	}
}
