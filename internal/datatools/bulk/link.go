package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/respclient"
)

const (
	// replyTimeout exceeds the time for which a node itself resubmits a write of a bulk pipeline.
	replyTimeout = 20 * time.Second
	// writeLifetime is the time from the sending of a write to its deadline. A link sends no more while a write has used a
	// quarter of it, because the next ones would expire in the socket's buffers.
	writeLifetime = replyTimeout
	maxSendSize   = 128 << 10
)

type linkID struct {
	address string
	index   int
}

// link is one pipelined connection. The mutex of the Writer guards its lists.
type link struct {
	writer *Writer
	id     linkID
	wakeup chan struct{}
	// A write moves from queue to sorted, and from there to inFlight.
	queue, sorted, inFlight []*pendingWrite
	nodeClock               respclient.NodeClock
	// isThrottled is set while the sender waits for a reply.
	isThrottled bool
}

// serveQueue runs until the connection fails, and then returns the unfinished writes to the Writer.
func (l *link) serveQueue() {
	w := l.writer
	err := fmt.Errorf("node %s: %w", l.id.address, l.runConnection())
	if isLoginRefusal(err) {
		w.cancel(err)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.links, l.id)
	w.lastFailure, w.failureTimes[l.id.address] = err, time.Now()
	sendSignal(w.routeRefresh)
	for _, write := range l.inFlight {
		l.abandonWrite(write)
	}
	w.retries = slices.Concat(w.retries, l.sorted, l.queue)
}

func (l *link) runConnection() error {
	dialContext, cancel := context.WithTimeout(l.writer.ctx, dialTimeout)
	defer cancel()
	connection, err := respclient.Dial(dialContext, l.id.address, l.writer.options.Access)
	if err != nil {
		return err
	}
	defer connection.Close()
	if _, err := connection.RunCommand(dialContext, "CLIENT", "PRIORITY", "LOW"); err != nil {
		return fmt.Errorf("CLIENT PRIORITY LOW: %w", err)
	}
	if err := l.readNodeClock(dialContext, connection); err != nil {
		return fmt.Errorf("CLIENT DEADLINE: %w", err)
	}
	group, ctx := errgroup.WithContext(l.writer.ctx)
	context.AfterFunc(ctx, func() { time.AfterFunc(l.getRemainingLifetime(), func() { _ = connection.Close() }) })
	group.Go(func() error { return l.sendCommands(ctx, connection) })
	group.Go(func() error {
		defer connection.Close()
		return l.receiveReplies(connection)
	})
	return group.Wait()
}

// getRemainingLifetime returns the time for which a stopped Writer waits for the replies to the writes in flight.
func (l *link) getRemainingLifetime() time.Duration {
	l.writer.mutex.Lock()
	defer l.writer.mutex.Unlock()
	if len(l.inFlight) == 0 || !l.nodeClock.IsEnforced {
		return 0
	}
	return l.writer.writeLifetime - time.Since(l.inFlight[len(l.inFlight)-1].sentAt)
}

func (l *link) readNodeClock(ctx context.Context, connection *respclient.Connection) error {
	reply, err := connection.RunCommand(ctx, "CLIENT", "DEADLINE", "1")
	if reply.HasErrorCode("ERR") { // The node has an earlier release.
		return nil
	}
	l.nodeClock.RecordReply(&reply, time.Now())
	return err
}

// abandonWrite takes a write whose outcome is unknown. It requires the mutex.
func (l *link) abandonWrite(write *pendingWrite) {
	if write.abandonedUntil = write.sentAt.Add(l.writer.writeLifetime); !write.hasDeadline {
		l.writer.unboundedAddress, write.abandonedUntil = l.id.address, time.Time{}
	}
	if write.abandonedUntil.After(l.writer.abandonedUntil) {
		l.writer.abandonedUntil = write.abandonedUntil
	}
	l.writer.scheduleRetry(write, true)
}

func (l *link) sendCommands(ctx context.Context, connection *respclient.Connection) error {
	var buffer []byte
	for {
		if l.canSendWrite() {
			if err := l.writer.attemptLimiter.Wait(ctx); err != nil {
				return err
			}
			buffer = l.encodeCommands(buffer[:0], connection)
			if _, err := connection.Write(buffer); err != nil {
				return err
			}
			continue
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-l.wakeup:
		}
	}
}

// encodeCommands puts the next writes in flight, of which attemptLimiter has allowed the first.
// They go in slot order, so that each range replicates several in one message.
func (l *link) encodeCommands(buffer []byte, connection *respclient.Connection) []byte {
	l.writer.mutex.Lock()
	defer l.writer.mutex.Unlock()
	if len(l.sorted) == 0 {
		l.sorted, l.queue = l.queue, nil
		slices.SortFunc(l.sorted, func(left, right *pendingWrite) int { return cmp.Compare(left.slot, right.slot) })
	}
	for now := time.Now(); len(l.sorted) > 0 && len(buffer) < maxSendSize && (len(buffer) == 0 || l.writer.attemptLimiter.Allow()); {
		write := popWrite(&l.sorted)
		write.sentAt, write.hasDeadline, write.followsDeadline = now, l.nodeClock.IsEnforced, len(buffer) == 0
		if write.followsDeadline {
			buffer = l.nodeClock.AppendDeadline(buffer, now.Add(l.writer.writeLifetime))
		}
		buffer = write.operation.AppendCommand(buffer, write.mayHaveRun)
		l.writer.unsentSize -= write.size
		if l.inFlight = append(l.inFlight, write); len(l.inFlight) == 1 {
			l.resetReadDeadline(connection)
		}
	}
	l.writer.changed.Broadcast()
	return buffer
}

func (l *link) canSendWrite() bool {
	l.writer.mutex.Lock()
	defer l.writer.mutex.Unlock()
	l.isThrottled = len(l.inFlight) > 0 && time.Since(l.inFlight[0].sentAt) > l.writer.writeLifetime/4
	return !l.isThrottled && len(l.queue)+len(l.sorted) > 0
}

// resetReadDeadline requires the mutex.
func (l *link) resetReadDeadline(connection *respclient.Connection) {
	var deadline time.Time
	if len(l.inFlight) > 0 {
		deadline = time.Now().Add(replyTimeout)
	}
	_ = connection.SetReadDeadline(deadline) // It fails only on a closed connection, as the next read does.
}

func (l *link) receiveReplies(connection *respclient.Connection) error {
	var reply protocol.Reply
	for l.writer.ctx.Err() == nil || l.getRemainingLifetime() > 0 {
		if err := connection.Reader.ReadReply(&reply); err != nil {
			return err
		}
		isFatal := reply.HasErrorCode("OOM", "NOAUTH") || reply.Kind == protocol.KindError && bytes.HasPrefix(reply.Data, []byte("NOPERM User "))
		if isFatal {
			l.writer.cancel(fmt.Errorf("node %s refuses the writes: %s", l.id.address, reply.Data))
		}
		write, err := l.takeAnsweredWrite(connection, &reply)
		if err != nil {
			return err
		}
		if write != nil && !isFatal {
			l.handleReply(write, &reply)
		}
	}
	return l.writer.ctx.Err()
}

// takeAnsweredWrite returns nil if reply answers CLIENT DEADLINE.
func (l *link) takeAnsweredWrite(connection *respclient.Connection, reply *protocol.Reply) (*pendingWrite, error) {
	l.writer.mutex.Lock()
	defer l.writer.mutex.Unlock()
	if len(l.inFlight) == 0 {
		return nil, errors.New("a reply arrived without a command")
	}
	if l.inFlight[0].followsDeadline {
		l.inFlight[0].followsDeadline = false
		l.nodeClock.RecordReply(reply, time.Now())
		return nil, nil
	}
	if l.isThrottled {
		sendSignal(l.wakeup)
	}
	write := popWrite(&l.inFlight)
	l.resetReadDeadline(connection)
	return write, nil
}

func (l *link) handleReply(write *pendingWrite, reply *protocol.Reply) {
	outcome := reply.GetOutcome()
	isTransient := outcome.IsTransient() || outcome == protocol.Uncertain
	isFinished := !isTransient && write.operation.HandleReply(reply, write.mayHaveRun)
	l.writer.mutex.Lock()
	defer l.writer.mutex.Unlock()
	if isTransient {
		l.writer.lastFailure = protocol.Error(reply.Data)
	}
	if outcome == protocol.Unavailable {
		sendSignal(l.writer.routeRefresh)
	}
	switch isUncertain := outcome == protocol.Uncertain; {
	case isFinished:
		l.writer.finishWrite(write)
	case isUncertain && !write.hasDeadline: // Otherwise the reply follows the deadline.
		l.abandonWrite(write)
	default:
		l.writer.scheduleRetry(write, isUncertain)
	}
}

// popWrite clears the element that it removes, so that the array does not retain the value.
func popWrite(list *[]*pendingWrite) *pendingWrite {
	write := (*list)[0]
	(*list)[0], *list = nil, (*list)[1:]
	return write
}
