package client

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

const (
	// Until the cluster has deduplication records, a write starts a new query after queryInterval. It waits for the query only if
	// the last one is older than maxQueryAge, so a busy client does not wait.
	queryInterval, maxQueryAge = time.Second, 3 * time.Second
	queryTimeout               = time.Second
)

// recordSupport tracks whether the cluster has deduplication records. A cluster never loses them. It is safe for concurrent use.
type recordSupport struct {
	isPresent, isAbsent atomic.Bool

	mutex     sync.Mutex
	queriedAt time.Time
	queryDone chan struct{} // Nil unless a query is running.
}

// canUseRecords is true unless a node has denied it, because a node without records refuses a call that needs one.
func (s *recordSupport) canUseRecords() bool { return s.isPresent.Load() || !s.isAbsent.Load() }

// refreshRecordSupport precedes a write to slot, whose connection the query opens or shares.
func (c *Client) refreshRecordSupport(ctx context.Context, slot routing.Slot) {
	s := &c.recordSupport
	if s.isPresent.Load() {
		return
	}
	s.mutex.Lock()
	age := time.Since(s.queriedAt)
	if age > queryInterval && s.queryDone == nil {
		s.queryDone = make(chan struct{})
		query := &supportQuery{client: c}
		query.Write = routing.Write{Identity: c.identity, Slot: slot, Deadline: time.Now().Add(queryTimeout), Operation: query}
		go c.writer.StartWrite(&query.Write) // It may call Finish.
	}
	done := s.queryDone
	s.mutex.Unlock()
	if age > maxQueryAge {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}

// supportQuery is the routing.Operation of CLIENT CALL without arguments.
type supportQuery struct {
	routing.Write
	client *Client
}

func (q *supportQuery) AppendAttempt(buffer []byte, _ bool) ([]byte, routing.Encoding) {
	return protocol.AppendCommand(buffer, "CLIENT", "CALL"), routing.Encoding{CommandCount: 1, ResendRule: routing.ResendRecorded} // It has no effect.
}

func (q *supportQuery) HandleReply(encoded []byte, _ bool) (isAccepted bool) {
	var reply protocol.Reply
	switch s := &q.client.recordSupport; {
	case reply.Decode(encoded) != nil:
	case reply.Kind == protocol.KindError && strings.HasPrefix(string(reply.Data), "ERR unknown subcommand"):
		s.isAbsent.Store(true)
	case len(reply.Elements) >= 2:
		if reply.Elements[1].Integer == 1 {
			q.client.requiresOnce.Store(true)
		}
		if version := reply.Elements[0].Integer; version >= int64(topology.ClusterVersion10) {
			s.isPresent.Store(true)
		} else if version != 0 { // Otherwise the node has an empty disk.
			s.isAbsent.Store(true)
		}
	}
	return true
}

func (q *supportQuery) Finish(error) {
	s := &q.client.recordSupport
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.queryDone)
	s.queriedAt, s.queryDone = time.Now(), nil
}

// isRecordUnsupported reports whether reply refuses CLIENT CALL in a transaction, at an earlier release or cluster version.
func isRecordUnsupported(reply []byte) bool {
	return string(reply) == protocol.ReplyNeedsVersion10 || string(reply) == "-ERR Command 'client' not allowed inside a transaction\r\n"
}
