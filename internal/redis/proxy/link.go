package proxy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/resp"
	"github.com/leasekv/leasekv/internal/redis/respclient"
	"github.com/leasekv/leasekv/internal/redis/writerule"
)

const (
	readBufferSize = 16 << 10
	idleTimeout    = 5 * time.Minute
)

// identity is the state of a client's connection that a link must share in order to carry its commands.
type identity struct {
	protocol           int
	hasCredentials     bool
	userName, password string
	priority           resp.ClientPriority
}

// encodeHello returns HELLO, and then CLIENT PRIORITY if priority is set.
func (i identity) encodeHello() []byte {
	arguments := []string{"HELLO", strconv.Itoa(i.protocol)}
	if i.hasCredentials {
		arguments = append(arguments, "AUTH", i.userName, i.password)
	}
	encoded := protocol.AppendCommand(nil, arguments...)
	if i.priority != "" {
		return protocol.AppendCommand(encoded, "CLIENT", "PRIORITY", string(i.priority))
	}
	return encoded
}

// link is a connection to a node. It belongs to one session while it has unanswered commands or watched keys, so no
// client waits behind another.
type link struct {
	node     *node
	identity identity
	output   *sender
	close    context.CancelFunc
	// owner is nil while the link is idle. It changes under the mutex of the pool, which also guards the next fields.
	owner                  atomic.Pointer[session]
	hasEnded, isSuperseded bool
	// progressTime is the time since createdAt of the last reply, or of the last command that found attempts empty.
	createdAt    time.Time
	progressTime atomic.Int64
	isWaiting    atomic.Bool
	// writeTimeout is the timeout of the oldest unanswered request if that is a sent write, and otherwise zero.
	writeTimeout atomic.Int64

	// The mutex of the owner guards these fields.
	attempts   []*attempt
	isRejected bool
	hasFailed  bool
	// origin is the last that relayOrigin has sent.
	origin writerule.Origin
	// removalReply is the NOAUTH after which the node runs no further command of the link, or nil.
	removalReply []byte
	// largeReplyAt is the time of the last reply above maxRetainedSize.
	largeReplyAt time.Time
	// Until isEstablished, the last unsentCount attempts wait, from the first write on. After isExpired they are never sent.
	isEstablished, isExpired bool
	unsentCount              int
	nodeClock                respclient.NodeClock
	clockReader              protocol.Reader
}

func (l *link) recordProgress() { l.progressTime.Store(int64(time.Since(l.createdAt))) }

func (l *link) updateWriteTimeout() {
	var timeout time.Duration
	if a := l.attempts[0]; a.isSent && a.requests[0].isWrite {
		timeout = a.requests[0].timeout
	}
	l.writeTimeout.Store(int64(timeout))
}

func (l *link) runConnection(ctx context.Context, r *router) {
	connection, err := l.dialInTurn(ctx, r)
	if err == nil {
		context.AfterFunc(ctx, func() { _ = connection.Close() })
		// After a failed write, the replies that have arrived are still read.
		go l.output.sendQueuedBytes(func(data []byte) { _, _ = connection.Write(data) })
		err = l.receiveReplies(r, newReplyReader(timedReader{l, connection, r.options.AnswerTimeout}))
	}
	l.close()
	l.output.closeQueue()
	if owner := l.node.pool.removeLink(l); owner != nil {
		owner.handleLinkFailure(l, err)
	}
	l.node.pool.offerIdleLink(l.identity)
}

func (l *link) receiveReplies(r *router, reader *protocol.Reader) error {
	hello, err := reader.ReadEncodedReply()
	if err == nil && isRefusal(hello) { // The node cannot check the password, so its NOAUTH replies would be no rejection.
		return protocol.Error(bytes.TrimSpace(hello[1:]))
	}
	if err == nil && l.identity.priority != "" {
		_, err = reader.ReadEncodedReply()
	}
	var clockReply []byte
	if err == nil {
		clockReply, err = reader.ReadEncodedReply()
	}
	if err != nil {
		return err
	}
	// A node that rejects the identity refuses the following commands too, and those replies tell the client why.
	if !protocol.IsErrorReply(hello) {
		r.identities.addIdentity(l.identity)
	}
	l.owner.Load().completeHandshake(l, clockReply) // Only a reply to an attempt releases a link.
	for {
		reply, err := reader.ReadEncodedReply()
		if err != nil {
			return err
		}
		l.recordProgress()
		if owner := l.owner.Load(); owner == nil || !owner.handleReply(l, reply, protocol.IsErrorReply(hello)) {
			return fmt.Errorf("reply %.40q has no command", reply)
		}
	}
}

// timedReader fails when a waiting link makes no progress for answerTimeout, or an idle one for idleTimeout.
// A healthy node may be silent for the whole timeout of a bulk write.
type timedReader struct {
	link          *link
	connection    net.Conn
	answerTimeout time.Duration
}

func (r timedReader) Read(buffer []byte) (int, error) {
	for l, timeout := r.link, r.answerTimeout; ; {
		_ = r.connection.SetReadDeadline(time.Now().Add(timeout)) // If it fails, so does the read.
		size, err := r.connection.Read(buffer)
		if size > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return size, err
		}
		isWaiting := l.isWaiting.Load()
		silence := time.Since(l.createdAt) - time.Duration(l.progressTime.Load())
		if timeout = r.answerTimeout; isWaiting {
			timeout -= silence
		}
		if timeout <= 0 && !l.node.isDown.Load() {
			timeout = min(time.Duration(l.writeTimeout.Load())-silence, r.answerTimeout/16)
		}
		if timeout <= 0 || silence > idleTimeout && l.node.pool.removeIfIdle(l) {
			return 0, fmt.Errorf("no reply for %v", silence.Round(time.Millisecond))
		}
	}
}
