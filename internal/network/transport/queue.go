package transport

import (
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/base/bufferpool"
)

// queuedMessage is an encoded frame and the scheduler's time of its Send.
type queuedMessage struct {
	frame    *bufferpool.Buffer
	queuedAt time.Duration
}

// messageQueue is a FIFO queue that reuses its array while the backlog is small.
type messageQueue struct {
	messages  []queuedMessage
	headIndex int
}

// maxRetainedCapacity is the largest array that an empty messageQueue keeps.
const maxRetainedCapacity = 1024

func (q *messageQueue) getLength() int { return len(q.messages) - q.headIndex }

func (q *messageQueue) getMessages() []queuedMessage { return q.messages[q.headIndex:] }

func (q *messageQueue) getHead() queuedMessage { return q.messages[q.headIndex] }

func (q *messageQueue) pushMessage(message queuedMessage) {
	if len(q.messages) == cap(q.messages) && q.headIndex > len(q.messages)/2 {
		length := copy(q.messages, q.getMessages())
		clear(q.messages[length:])
		q.messages, q.headIndex = q.messages[:length], 0
	}
	q.messages = append(q.messages, message)
}

func (q *messageQueue) popMessage() queuedMessage {
	message := q.getHead()
	q.messages[q.headIndex] = queuedMessage{}
	q.headIndex++
	if q.getLength() == 0 {
		q.messages, q.headIndex = q.messages[:0], 0
		if cap(q.messages) > maxRetainedCapacity {
			q.messages = nil
		}
	}
	return message
}

// handoffQueue takes the messages of a connected link, so that Send does not wait for the peer's mutex.
type handoffQueue struct {
	mutex    sync.Mutex
	isOpen   bool
	messages messageQueue
}

// tryPushMessage fails unless the queue is open.
func (q *handoffQueue) tryPushMessage(message queuedMessage) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isOpen {
		q.messages.pushMessage(message)
	}
	return q.isOpen
}

// moveMessages appends all messages to destination, and sets whether more are accepted.
func (q *handoffQueue) moveMessages(destination *messageQueue, isOpen bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.isOpen = isOpen; q.messages.getLength() > 0; {
		destination.pushMessage(q.messages.popMessage())
	}
}
