package transport

import "time"

// queuedMessage is an encoded frame and the scheduler's time of its Send.
type queuedMessage struct {
	frame    []byte
	queuedAt time.Duration
}

// messageQueue is a FIFO queue that reuses its array while the backlog is small.
type messageQueue struct {
	messages     []queuedMessage
	headIndex    int
	payloadBytes int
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
	q.payloadBytes += len(message.frame) - frameHeaderSize
}

func (q *messageQueue) popMessage() queuedMessage {
	message := q.getHead()
	q.messages[q.headIndex] = queuedMessage{}
	q.headIndex++
	q.payloadBytes -= len(message.frame) - frameHeaderSize
	if q.getLength() == 0 {
		q.messages, q.headIndex = q.messages[:0], 0
		if cap(q.messages) > maxRetainedCapacity {
			q.messages = nil
		}
	}
	return message
}
