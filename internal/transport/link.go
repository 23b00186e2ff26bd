package transport

import (
	"bytes"
	"slices"
	"sync"

	"leasekv/internal/transport/datagram"
)

const (
	// A queue accepts a message of any size while it holds less than its limit.
	leaseQueueLimit = 4 << 20
	bulkQueueLimit  = 64 << 20
	// messageOverhead is charged to the queue limit for each message, so that empty ones are bounded too.
	messageOverhead = 48
	// batchSize is the capacity of the buffer that coalesces small frames into one write.
	batchSize = 64 << 10
	// maxInlinePacketCount bounds the datagrams that Send encrypts and writes itself. Its caller holds the engine's
	// lock, which a busy voter would otherwise saturate (journal/transport.md).
	maxInlinePacketCount = 4
)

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

	// The peer's mutex guards the rest.
	queue      messageQueue     // Waiting for the socket.
	headOffset int              // The bytes of the first queued frame that socket has accepted.
	socket     *stream          // Nil until a handshake has succeeded.
	session    *datagramSession // Nil, like sender, unless socket has set up a datagram stream.
	sender     *datagram.Sender
	isRunning  bool // A maintainConnection goroutine exists.
	isWriting  bool // That goroutine has the exclusive right to write to socket and to pop from queue.
	isUsed     bool // A message was sent since the last idle check.
	streamChoice
}

// usesDatagrams is false within a site, where TCP repairs a loss in well under a millisecond.
func (l *link) usesDatagrams(route *route) bool {
	return !route.isLocalSite && slices.Contains(l.transport.options.DatagramChannels, l.channel)
}

func (l *link) sendMessage(payload []byte) {
	route := l.peer.route.Load()
	if route == nil {
		return
	}
	frame := encodeFrame(payload)

	l.peer.mutex.Lock()
	defer l.peer.mutex.Unlock()
	if !l.isRunning && !l.transport.startGoroutine(l.maintainConnection) {
		return
	}
	l.isRunning = true
	if l.socket == nil {
		l.dropExpiredMessages()
	}
	if l.isFull() {
		l.transport.droppedMessageCount.Add(1)
		return
	}
	l.isUsed = true
	l.queue.pushMessage(queuedMessage{frame: frame, queuedAt: l.transport.scheduler.GetTime()})
	l.flushWithoutBlocking()
}

// The methods below require the mutex.

func (l *link) isFull() bool {
	limit := bulkQueueLimit
	if l.channel == LeaseChannel {
		limit = leaseQueueLimit
	}
	return l.queue.payloadBytes+l.queue.getLength()*messageOverhead >= limit
}

// dropExpiredMessages may be called only while there is no socket.
func (l *link) dropExpiredMessages() {
	expiryThreshold := l.transport.scheduler.GetTime() - l.transport.timeouts.message
	for l.queue.getLength() > 0 && l.queue.getHead().queuedAt < expiryThreshold {
		l.queue.popMessage()
		l.transport.droppedMessageCount.Add(1)
	}
}

// flushWithoutBlocking makes one write from the calling goroutine, and wakes the writer only for a remainder or
// for many datagrams.
func (l *link) flushWithoutBlocking() {
	if l.socket == nil || l.queue.getLength() == 0 {
		return
	}
	if !l.isWriting {
		l.chooseStream()
	}
	if l.isDatagram {
		if l.queue.payloadBytes > maxInlinePacketCount*l.sender.GetPacketSize() {
			l.signalWriter()
		} else {
			l.peer.sendPackets(l.transport.scheduler.GetTime())
		}
		return
	}
	if l.isWriting {
		return
	}
	buffer := batchPool.Get().(*[batchSize]byte)
	byteCount, isFlushed := l.socket.tryWrite(l.buildBatch(buffer))
	l.consumeBytes(byteCount)
	batchPool.Put(buffer)
	if !isFlushed || l.hasSocketBytes() {
		l.startWriter()
	}
}

func (l *link) startWriter() {
	l.isWriting = true
	l.signalWriter()
}

func (l *link) signalWriter() {
	select {
	case l.wakeWriter <- struct{}{}:
	default:
	}
}

func (l *link) hasUnsentBytes() bool { return l.queue.getLength() > 0 || len(l.marker) > 0 }

func (l *link) hasSocketBytes() bool { return !l.isDatagram && l.hasUnsentBytes() }

// getHeadBytes returns the rest of the current frame or marker, and whether later frames may be sent with it.
// It requires unsent bytes.
func (l *link) getHeadBytes() (head []byte, isExtensible bool) {
	if len(l.marker) > 0 && l.headOffset == 0 {
		return l.marker, false
	}
	return l.queue.getHead().frame[l.headOffset:], len(l.marker) == 0 && l.queue.getLength() > 1
}

// buildBatch returns the next bytes for the socket: part of a single or large frame, or a copy of several in buffer.
func (l *link) buildBatch(buffer *[batchSize]byte) []byte {
	if !l.hasSocketBytes() {
		return nil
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
		length += copy(buffer[length:], messages[index].frame)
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

func (l *link) consumeBytes(byteCount int) {
	if len(l.marker) > 0 && l.headOffset == 0 {
		l.marker = l.marker[byteCount:]
		if len(l.marker) == 0 {
			l.finishSwitch()
		}
		return
	}
	l.headOffset += byteCount
	for l.queue.getLength() > 0 && l.headOffset >= len(l.queue.getHead().frame) {
		l.headOffset -= len(l.queue.popMessage().frame)
	}
}
