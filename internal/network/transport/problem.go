package transport

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
)

const (
	// problemRetention lets a scrape every minute see a problem that was reported once.
	problemRetention = 2 * time.Minute
	// refusalRetention is several times maxRedialDelay, so a refusal that continues stays listed.
	refusalRetention = 10 * time.Second
)

// problemSet holds the recent problems with one peer. Its mutex is taken last.
type problemSet struct {
	mutex   sync.Mutex
	entries map[status.ProblemKind]*problemEntry
}

type problemEntry struct {
	detail    string
	expiresAt time.Duration
	log       logLimiter
}

// reportProblem logs message, at most once per logInterval for each kind, and makes ListProblems return it until
// clearProblem or the end of its retention. The caller may hold the peer's mutex. cause may be nil.
func (p *peer) reportProblem(kind status.ProblemKind, message string, cause error) {
	route := p.route.Load()
	if route == nil {
		return
	}
	detail, attributes, retention := message, []any{"peer", route.name}, problemRetention
	if cause != nil {
		detail, attributes = fmt.Sprintf("%s: %v", message, cause), append(attributes, "error", cause)
	}
	if kind == status.PeerRefused || kind == status.DuplicateNode {
		retention = refusalRetention
	}
	p.problems.mutex.Lock()
	entry := cmp.Or(p.problems.entries[kind], new(problemEntry))
	p.problems.entries[kind], entry.detail, entry.expiresAt = entry, detail, p.transport.scheduler.GetTime()+retention
	p.problems.mutex.Unlock()
	p.transport.logRateLimited(&entry.log, message, attributes...)
}

func (p *peer) clearProblem(kind status.ProblemKind) {
	p.problems.mutex.Lock()
	defer p.problems.mutex.Unlock()
	if entry := p.problems.entries[kind]; entry != nil {
		entry.expiresAt = 0
	}
}

// reportRefusal takes the error of a handshake in either direction.
func (p *peer) reportRefusal(err error) {
	if specific, _ := errors.AsType[refusal](err); specific.code == duplicateCode {
		p.reportProblem(status.DuplicateNode, "two processes run as one node", err)
	} else if isRefusal(err) {
		p.reportProblem(status.PeerRefused, "peer connection refused", err)
	}
}

// ListProblems returns the current and recent problems of the connections with members, sorted by peer and kind.
func (t *Transport) ListProblems() (problems []status.Problem) {
	members, now := t.membership.Load(), t.scheduler.GetTime()
	for id, node := range members.nodes {
		host, _, _ := net.SplitHostPort(node.PeerAddress)
		if err := t.options.Resolver.GetError(host); err != nil {
			problems = append(problems, status.Problem{Kind: status.LookupFailed, Peer: node.Name, Detail: err.Error()})
		}
		set := &members.peers[id].problems
		set.mutex.Lock()
		for kind, entry := range set.entries {
			if now < entry.expiresAt {
				problems = append(problems, status.Problem{Kind: kind, Peer: node.Name, Detail: entry.detail})
			}
		}
		set.mutex.Unlock()
	}
	slices.SortFunc(problems, func(left, right status.Problem) int {
		return cmp.Or(cmp.Compare(left.Peer, right.Peer), cmp.Compare(left.Kind, right.Kind))
	})
	return problems
}
