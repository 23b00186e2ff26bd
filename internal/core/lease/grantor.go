package lease

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
)

// Grantor records every grant of one voter process, for all ranges (rules R1 and R3). Its caller decides whom to grant
// to, which ages to report and whom to forget. No such decision can make a reported age too high.
type Grantor struct {
	startedAt clock.Instant
	maxAge    time.Duration
	grantees  []*Grantee
}

// Grantee is one holder process.
type Grantee struct {
	Node    topology.NodeID
	Process rangelog.ProcessID
	// lastGrantAt starts at this process's start, since an earlier process may have granted until then.
	lastGrantAt clock.Instant
	// lastCurrentAt is the last time at which this was the latest known process of a node in the cluster.
	lastCurrentAt clock.Instant
	streamCount   int
}

func (g *Grantee) GetLastGrantTime() clock.Instant { return g.lastGrantAt }

// NewGrantor returns a grantor that reports no age above maxAge.
func NewGrantor(startedAt clock.Instant, maxAge time.Duration) Grantor {
	return Grantor{startedAt: startedAt, maxAge: maxAge}
}

// RaiseMaxAge allows for the processes that PruneGrantees has forgotten, whose ages may be as low as the previous maxAge.
func (g *Grantor) RaiseMaxAge(now clock.Instant, maxAge time.Duration) {
	if maxAge > g.maxAge {
		g.startedAt, g.maxAge = max(g.startedAt, now.Add(-g.maxAge)), maxAge
	}
}

// TrackGrantee includes a process in ListGrantAges from now on.
func (g *Grantor) TrackGrantee(node topology.NodeID, process rangelog.ProcessID, now clock.Instant) *Grantee {
	for _, known := range g.grantees {
		if known.Process == process {
			return known
		}
	}
	added := &Grantee{Node: node, Process: process, lastGrantAt: g.startedAt, lastCurrentAt: now}
	g.grantees = append(g.grantees, added)
	return added
}

// PruneGrantees forgets the processes that have been superseded for retention. One that is tracked again has the age
// of this process, so it is kept while it can get a grant, and until its age has reached maxAge.
func (g *Grantor) PruneGrantees(now *clock.Reading, retention time.Duration, isSuperseded func(topology.NodeID, rangelog.ProcessID) bool) {
	g.grantees = slices.DeleteFunc(g.grantees, func(known *Grantee) bool {
		if !isSuperseded(known.Node, known.Process) {
			known.lastCurrentAt = now.Elapsed
		}
		return known.streamCount == 0 && now.GetMinAge(known.lastGrantAt) >= g.maxAge && now.Elapsed.Sub(known.lastCurrentAt) > retention
	})
}

// ListGrantAges reports the processes without a grant for minAge. The ages are valid for every entry that is
// already in this voter's log, because a later grant follows that entry's intent (rule R3).
func (g *Grantor) ListGrantAges(now *clock.Reading, minAge time.Duration) (ages []GrantAge) {
	for _, known := range g.grantees {
		if age := now.GetMinAge(known.lastGrantAt); age > minAge {
			ages = append(ages, GrantAge{Process: known.Process, Age: min(age, g.maxAge)})
		}
	}
	return ages
}

// GrantStream is the voter's end of a lease stream.
type GrantStream struct {
	Stream
	Grantee         *Grantee
	echoAt, grantAt clock.Instant // In the holder's time: the latest request received, and the latest granted.
}

// OpenStream answers the first request of a stream. The caller ends it with CloseStream.
func (g *Grantor) OpenStream(token uint64, node topology.NodeID, process rangelog.ProcessID, now clock.Instant) GrantStream {
	grantee := g.TrackGrantee(node, process, now)
	grantee.streamCount++
	return GrantStream{Stream: NewStream(token), Grantee: grantee}
}

func (s *GrantStream) CloseStream() { s.Grantee.streamCount-- }

// AcceptRequest reports whether a request is the next of this stream. If not, the caller closes the stream.
func (s *GrantStream) AcceptRequest(token, sequence uint64) bool {
	return token == s.token && s.acceptSequence(sequence)
}

// AnswerRequest echoes the request that the holder sent at sentAt. A grant is recorded before it can be sent.
func (s *GrantStream) AnswerRequest(sentAt clock.Instant, isGranted bool, now clock.Instant) {
	s.echoAt = sentAt
	if isGranted {
		s.grantAt, s.Grantee.lastGrantAt = sentAt, now
	}
}

// TakeReply returns the next message. The grant is available only together with every record that precedes it.
func (s *GrantStream) TakeReply() (_ Reply, records []byte) {
	sequence, records := s.TakeMessage()
	return Reply{Token: s.token, Sequence: sequence, EchoAt: s.echoAt, GrantAt: s.grantAt}, records
}
