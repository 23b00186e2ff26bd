package client

import (
	"crypto/rand"
	"encoding/binary"
	"strconv"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

// The slots of one range of the default size share their sessions.
const slotsPerSessionGroup = 32

// session runs one call at a time. A range keeps one deduplication record for it, that of its last call, so the number of
// records follows the concurrency of the calls instead of their rate.
type session struct {
	id       string
	sequence uint64
	// nonce is new for each call. crypto/rand gives the copies of a cloned machine different ones.
	nonce      uint64
	releasedAt time.Time
}

func newSession() *session { return &session{id: rand.Text()} }

func (s *session) startCall() *session {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	s.sequence, s.nonce = s.sequence+1, binary.LittleEndian.Uint64(random[:])>>1
	return s
}

func (s *session) appendCallCommand(buffer []byte, keyspace topology.KeyspaceID, form writeForm) []byte {
	arguments := []string{"CLIENT", "CALL", s.id, strconv.FormatUint(s.sequence, 10), strconv.FormatUint(s.nonce, 10), strconv.Itoa(int(keyspace))}
	if form == pipelinedCommands || form == repeatingCommands {
		arguments = append(arguments, "PIPELINE")
	}
	return protocol.AppendCommand(buffer, arguments...)
}

// sessionPool has the idle sessions. It is safe for concurrent use.
type sessionPool struct {
	mutex       sync.Mutex
	idleByGroup map[routing.Slot][]*session
}

// acquireSession prefers the session that was used last, so that the records of the others are removed. But a leader takes
// the deletions before a session's previous call for ones that preceded renewalStart, so that call must have ended before a
// protected key could expire. The oldest idle session is then the likeliest.
func (p *sessionPool) acquireSession(slot routing.Slot, renewalStart time.Time) *session {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	idle := p.idleByGroup[slot/slotsPerSessionGroup]
	isUsable := func(s *session) bool {
		return renewalStart.IsZero() || s.releasedAt.Sub(renewalStart) <= renewalMargin/2
	}
	switch lastIndex := len(idle) - 1; {
	case lastIndex < 0 || !isUsable(idle[0]):
		return newSession()
	case isUsable(idle[lastIndex]):
		p.idleByGroup[slot/slotsPerSessionGroup] = idle[:lastIndex]
		return idle[lastIndex]
	default:
		p.idleByGroup[slot/slotsPerSessionGroup] = idle[1:]
		return idle[0]
	}
}

func (p *sessionPool) releaseSession(slot routing.Slot, released *session) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.idleByGroup == nil {
		p.idleByGroup = make(map[routing.Slot][]*session)
	}
	released.releasedAt = time.Now()
	p.idleByGroup[slot/slotsPerSessionGroup] = append(p.idleByGroup[slot/slotsPerSessionGroup], released)
}
