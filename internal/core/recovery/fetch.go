package recovery

import (
	"math"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/storage"
)

// MaxPosition is the log end that the queries of a round state, so that their answers have no entries and arrive in time.
var MaxPosition = storage.Position{Term: math.MaxUint64, Index: math.MaxUint64}

// fetch copies the highest log of a round from its voter, one chunk at a time. A chunk counts however late it is, and the copy
// outlives the round. The channel's order lets that voter answer a later round only after the chunk has arrived or is lost,
// so no chunk is in transit twice.
type fetch struct {
	log consensus.VoterLog
	// nonce is that of the unanswered request, or zero.
	nonce       uint64
	requestedAt clock.Instant
	// timelyChunkCount counts the consecutive chunks that took under half a candidacy.
	timelyChunkCount int
	// round has the answers that chose the log. It is valid in the phase Fetching.
	round Round
}

// startFetch continues the copy of an earlier round, unless ownLog is of more use.
func (m *Machine) startFetch(round Round, ownLog *consensus.VoterLog) {
	f, target := &m.fetch, round.findHighest().Last
	if last := f.log.GetLast(); target == ownLog.GetLast() || target.IsBefore(last) || last.IsBefore(ownLog.Base) {
		f.log = *ownLog
		f.log.DropSuffix(f.log.GetLastIndex()) // The copy must not append to the arrays of ownLog.
	}
	m.phase, m.answers, f.round, f.nonce = Fetching, nil, round, 0
}

// RequestChunk is called in the phase Fetching. It returns the voter to ask for the entries after last.
func (m *Machine) RequestChunk(now clock.Instant, nonce uint64) (source topology.NodeID, last storage.Position) {
	if m.fetch.timelyChunkCount++; m.fetch.requestedAt == 0 || now.Sub(m.fetch.requestedAt) > m.maxCandidacy/2 {
		m.fetch.timelyChunkCount = 0
	}
	m.fetch.nonce, m.fetch.requestedAt = nonce, now
	return m.fetch.round.findHighest().From, m.fetch.log.GetLast()
}

// GetChunkBytes returns the size for the last request. It doubles while the link has spare bandwidth, up to 16 times initialBytes.
func (m *Machine) GetChunkBytes(initialBytes int) uint64 {
	return uint64(initialBytes) << min(m.fetch.timelyChunkCount, 4)
}

// GetChunkNonce returns the nonce of the unanswered request for a chunk, or zero.
func (m *Machine) GetChunkNonce() uint64 { return m.fetch.nonce }

// GetFetchedLog returns the log that the next chunk continues.
func (m *Machine) GetFetchedLog() *consensus.VoterLog { return &m.fetch.log }

// AcceptsChunk reports whether nonce is that of the unanswered request.
func (m *Machine) AcceptsChunk(nonce uint64) bool { return nonce != 0 && nonce == m.fetch.nonce }

// AddChunk takes an answer that AcceptsChunk accepts. It returns nil unless that completes the highest log of the round.
func (m *Machine) AddChunk(chunk *Answer) *Decision {
	f := &m.fetch
	f.nonce = 0
	if chunk.Base.Index == 0 { // The source has replaced its log, or has stopped.
		m.endFetch()
		return nil
	}
	if chunk.Base.Position != f.log.GetLast() {
		f.log = consensus.NewRaftLog(chunk.Base)
	}
	for _, next := range chunk.Entries {
		f.log.AppendEntry(next)
	}
	if m.phase != Fetching {
		return nil
	}
	return m.adoptFetchedLog()
}

func (m *Machine) endFetch() {
	if m.phase == Fetching {
		m.phase = Idle
	}
}

// adoptFetchedLog returns nil unless the copy has the highest log, or begins at a committed position after it.
func (m *Machine) adoptFetchedLog() *Decision {
	r, log := &m.fetch.round, m.fetch.log
	highest := r.findHighest()
	if log.GetLast().IsBefore(highest.Last) {
		return nil
	}
	if !log.HasPosition(highest.Last) && log.Base.IsBefore(highest.Last) { // A later leader has replaced the source's entries.
		m.endFetch()
		return nil
	}
	// The answers are of different times, so the commit index of another one may name entries that have replaced these.
	commitIndex := highest.CommitIndex
	if highest.Last.IsBefore(log.Base) {
		commitIndex = 0
	}
	log.HardState = storage.HardState{Term: max(r.getHighestTerm(), log.GetLast().Term), Vote: m.self, Commit: max(log.Base.Index, commitIndex)}
	decision := &Decision{Log: log, IsAdopted: true, Generations: r.mergeGenerations()}
	if highest.IsLeader && highest.Term == log.HardState.Term {
		decision.Leader = highest.From
	}
	m.MarkDecided()
	return decision
}
