package transport

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/bufferpool"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport/datagram"
)

const (
	// batchSize is the capacity of the buffer that coalesces small frames into one write.
	batchSize = 64 << 10
	// maxInlineBytes bounds the backlog that a caller of Send, a socket's reader or a timer encrypts and writes.
	maxInlineBytes = 4 << 10
	// Send itself writes at most one message in inlineInterval on average, and inlineBurstCount at once.
	inlineInterval   = 2 * time.Millisecond
	inlineBurstCount = 16
)

// inlineLimiter decides whether Send writes a message itself. That saves a mostly idle node a wake-up, but the
// caller holds the engine's lock, so a busy node leaves every write to the flusher (journal/transport.md).
type inlineLimiter struct{ busyUntil atomic.Int64 }

// admitMessage may miss a concurrent call.
func (i *inlineLimiter) admitMessage(now time.Duration) bool {
	const burstDuration = inlineBurstCount * inlineInterval
	debt := min(max(time.Duration(i.busyUntil.Load())-now, 0)+inlineInterval, 2*burstDuration)
	i.busyUntil.Store(int64(now + debt))
	return debt <= burstDuration
}

var batchPool = sync.Pool{New: func() any { return new([batchSize]byte) }}

// link queues the messages to one peer on one channel.
//
// A frame leaves the queue once the stream has accepted its last byte, and is never written again. A partly
// written frame cannot have been delivered, so it restarts on the next connection.
type link struct {
	transport  *Transport
	peer       *peer
	channel    Channel
	wakeWriter chan struct{}
	// receiptBackoff belongs to replaceIfHalfOpen.
	receiptBackoff receiptBackoff
	handoff        handoffQueue // Open while there is a socket. Its messages follow those of queue.
	// payloadBytes and messageCount cover both queues.
	payloadBytes, messageCount atomic.Int64
	isFlushPending             atomic.Bool // Belongs to the flusher.

	// The peer's mutex guards the rest.
	queue      messageQueue     // Waiting for the socket.
	headOffset int              // The bytes of the first queued frame that socket has accepted.
	socket     *stream          // Nil until a handshake has succeeded.
	session    *datagramSession // Nil, like sender, unless socket has set up a datagram stream.
	sender     *datagram.Sender
	isRunning  bool // A maintainConnection goroutine exists.
	isWriting  bool // That goroutine has the exclusive right to write to socket and to pop from queue.
	isSending  bool // That goroutine has the exclusive right to call sender.SendPackets.
	isUsed     bool // A message was sent since the last idle check.
	streamChoice
	blockedDialDuration time.Duration // Of the consecutive dials that have failed in the network.
	nextReportAt        time.Duration
}

// usesDatagrams is false within a site, where TCP repairs a loss in well under a millisecond.
func (l *link) usesDatagrams(route *route) bool {
	return !route.isLocalSite && slices.Contains(l.transport.options.DatagramChannels, l.channel)
}

func (l *link) sendMessage(shard topology.Shard, prefix, payload []byte) {
	if l.peer.route.Load() == nil {
		return
	}
	if l.isFull() {
		l.transport.droppedMessageCount.Add(1)
		return
	}
	message := queuedMessage{frame: encodeFrame(prefix, payload), queuedAt: l.transport.scheduler.GetTime()}
	l.addUsage(1, len(prefix)+len(payload))
	isInline := l.transport.inlineLimiter.admitMessage(message.queuedAt) && l.payloadBytes.Load() <= maxInlineBytes
	switch {
	case !l.handoff.tryPushMessage(message):
		l.queueAndConnect(message)
	case isInline && l.peer.mutex.TryLock():
		l.flushWithoutBlocking(maxInlineBytes)
		l.peer.mutex.Unlock()
	case l.payloadBytes.Load() <= maxFlusherBytes:
		l.transport.flusher.requestFlush(l, shard, message.queuedAt)
	default:
		l.signalWriter()
	}
}

func (l *link) queueAndConnect(message queuedMessage) {
	l.peer.mutex.Lock()
	defer l.peer.mutex.Unlock()
	if !l.isRunning && !l.transport.startGoroutine(l.maintainConnection) {
		return
	}
	l.isRunning = true
	if l.handoff.tryPushMessage(message) { // The link has connected meanwhile.
		l.signalWriter()
		return
	}
	l.dropExpiredMessages()
	l.queue.pushMessage(message)
}

func (l *link) isFull() bool {
	limit := bulkQueueLimit
	if l.channel == LeaseChannel {
		limit = leaseQueueLimit
	}
	return l.transport.sendMemory.getFreeBytes(int(l.payloadBytes.Load()+l.messageCount.Load()*messageOverhead), limit) == 0
}

func (l *link) addUsage(messageCount, payloadBytes int) {
	l.messageCount.Add(int64(messageCount))
	l.payloadBytes.Add(int64(payloadBytes))
	l.transport.sendMemory.usedBytes.Add(int64(payloadBytes + messageCount*messageOverhead))
}

// The methods below require the mutex.

func (l *link) removeHead() (frameSize int) {
	frame := l.queue.popMessage().frame
	defer bufferpool.ReleaseBuffer(frame)
	l.addUsage(-1, frameHeaderSize-len(frame.Bytes))
	l.isUsed = true
	return len(frame.Bytes)
}

// dropExpiredMessages may be called only while there is no socket.
func (l *link) dropExpiredMessages() {
	expiryThreshold := l.transport.scheduler.GetTime() - l.transport.timeouts.message
	for l.queue.getLength() > 0 && l.queue.getHead().queuedAt < expiryThreshold {
		l.removeHead()
		l.transport.droppedMessageCount.Add(1)
	}
}

// flushWithoutBlocking makes one write from the calling goroutine, and wakes the writer only for a remainder or
// for over maxBytes of datagrams.
func (l *link) flushWithoutBlocking(maxBytes int64) {
	l.handoff.moveMessages(&l.queue, l.socket != nil)
	if l.socket == nil || l.queue.getLength() == 0 {
		return
	}
	if !l.isWriting {
		l.chooseStream()
	}
	if l.isDatagram {
		l.peer.sendPacketsUpTo(l.transport.scheduler.GetTime(), maxBytes)
		return
	}
	if l.isWriting {
		return
	}
	buffer := batchPool.Get().(*[batchSize]byte)
	byteCount, isFlushed := l.socket.tryWrite(l.buildBatch(buffer))
	l.consumeSocketBytes(byteCount)
	batchPool.Put(buffer)
	if !isFlushed || l.hasSocketBytes() {
		l.startWriter()
	}
}

// collectMessages requires a socket to which no write is in progress.
func (l *link) collectMessages() {
	if l.handoff.moveMessages(&l.queue, true); l.queue.getLength() > 0 {
		l.chooseStream()
	}
}

func (l *link) startWriter() {
	l.isWriting = true
	l.signalWriter()
}

func (l *link) signalWriter() { sendSignal(l.wakeWriter) }

func (l *link) hasUnsentBytes() bool { return l.queue.getLength() > 0 || len(l.marker) > 0 }

func (l *link) hasSocketBytes() bool {
	return len(l.control) > 0 || !l.isDatagram && l.hasUnsentBytes()
}

// getHeadBytes returns the rest of the current frame or marker, and whether later frames may be sent with it.
// It requires unsent bytes.
func (l *link) getHeadBytes() (head []byte, isExtensible bool) {
	if len(l.marker) > 0 && l.headOffset == 0 {
		return l.marker, false
	}
	return l.queue.getHead().frame.Bytes[l.headOffset:], len(l.marker) == 0 && l.queue.getLength() > 1
}

// buildBatch returns the next bytes for the socket: part of a single or large frame, or a copy of several in buffer.
func (l *link) buildBatch(buffer *[batchSize]byte) []byte {
	if !l.hasSocketBytes() {
		return nil
	}
	if len(l.control) > 0 {
		return l.control[:min(len(l.control), batchSize)]
	}
	if head, isExtensible := l.getHeadBytes(); !isExtensible || len(head) >= batchSize {
		return head[:min(len(head), batchSize)]
	}
	return buffer[:l.copyUnsentBytes(buffer[:])]
}

// copyUnsentBytes requires unsent bytes.
func (l *link) copyUnsentBytes(buffer []byte) int {
	head, isExtensible := l.getHeadBytes()
	length, messages := copy(buffer, head), l.queue.getMessages()
	for index := 1; isExtensible && index < len(messages) && length < len(buffer); index++ {
		length += copy(buffer[length:], messages[index].frame.Bytes)
	}
	return length
}

// HasBytes implements datagram.Source.
func (l *link) HasBytes() bool { return l.hasProbe || l.isDatagram && l.hasUnsentBytes() }

// ReadBytes implements datagram.Source.
func (l *link) ReadBytes(buffer []byte) int {
	if l.hasProbe {
		l.hasProbe = false
		// A full segment tests the packet size too.
		return copy(buffer, bytes.Repeat(probeFrame, len(buffer)/frameHeaderSize))
	}
	length := l.copyUnsentBytes(buffer)
	l.consumeBytes(length)
	return length
}

func (l *link) consumeSocketBytes(byteCount int) {
	switch {
	case byteCount == 0:
	case len(l.control) == 0:
		l.consumeBytes(byteCount)
	case len(l.control) == byteCount:
		l.control = nil
	default:
		l.control = l.control[byteCount:]
	}
}

func (l *link) consumeBytes(byteCount int) {
	if len(l.marker) > 0 && l.headOffset == 0 {
		l.marker = l.marker[byteCount:]
		if len(l.marker) == 0 {
			l.finishSwitch()
		}
		return
	}
	l.headOffset += byteCount
	for l.queue.getLength() > 0 && l.headOffset >= len(l.queue.getHead().frame.Bytes) {
		l.headOffset -= l.removeHead()
	}
}
