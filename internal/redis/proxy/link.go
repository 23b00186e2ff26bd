package proxy

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/routing"
	"github.com/leasekv/leasekv/internal/redis/writerule"
)

const idleTimeout = 5 * time.Minute

// link is a connection for ordered requests, which routing.Writer cannot pipeline. It belongs to one session while it has
// unanswered commands or watched keys, so no client waits behind another.
type link struct {
	node     *routing.Node
	pool     *linkPool
	identity routing.Identity
	output   sender
	close    context.CancelFunc
	// owner is nil while the link is idle. It changes under the mutex of the pool, which also guards the next fields.
	owner                  atomic.Pointer[session]
	hasEnded, isSuperseded bool
	// reservedFor, if not nil, is the superseded link whose owner alone may take this idle one.
	reservedFor *link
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
	// isQueued is set until the dial starts.
	isQueued bool
	// origin is the last that relayOrigin has sent.
	origin writerule.Origin
	// removalReply is the NOAUTH after which the node runs no further command of the link, or nil.
	removalReply []byte
	// largeReplyAt is the time of the last reply above routing.MinTransferSize.
	largeReplyAt time.Time
	// Until isEstablished, the last unsentCount attempts wait, from the first write on. After isExpired they are never sent.
	isEstablished, isExpired bool
	unsentCount              int
	nodeClock                routing.DeadlineClock
	starts                   routing.StartReporter
}

func (l *link) recordProgress() { l.progressTime.Store(int64(time.Since(l.createdAt))) }

func (l *link) updateWriteTimeout() {
	var timeout time.Duration
	if a := l.attempts[0]; a.isSent && a.request.isWrite {
		timeout = a.request.timeout
	}
	l.writeTimeout.Store(int64(timeout))
}

func (l *link) runConnection(ctx context.Context, p *Proxy) {
	connection, err := l.dialInTurn(ctx, p)
	if err == nil {
		context.AfterFunc(ctx, func() { _ = connection.Close() })
		// After a failed write, the replies that have arrived are still read.
		l.output.startSending(func(data []byte) { _, _ = connection.Write(data) })
		err = l.receiveReplies(newReplyReader(timedReader{l, connection, p.options.AnswerTimeout}))
	}
	l.close()
	if owner := l.pool.removeLink(l); owner != nil {
		owner.handleLinkFailure(l, err)
	}
	l.pool.endReservation(l)
}

func (l *link) receiveReplies(reader *protocol.Reader) error {
	clockReply, err := reader.ReadEncodedReply()
	if err != nil {
		return err
	}
	l.owner.Load().completeHandshake(l, clockReply) // Only a reply to an attempt releases a link.
	for {
		reply, err := reader.ReadEncodedReply()
		if err != nil {
			return err
		}
		l.recordProgress()
		if owner := l.owner.Load(); owner == nil || !owner.handleReply(l, reply) {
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
		if timeout <= 0 && !l.node.IsDown() {
			timeout = min(time.Duration(l.writeTimeout.Load())-silence, r.answerTimeout/16)
		}
		if timeout <= 0 || silence > idleTimeout && l.pool.removeIfIdle(l) {
			return 0, fmt.Errorf("no reply for %v", silence.Round(time.Millisecond))
		}
	}
}
