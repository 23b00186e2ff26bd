package recovery

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/storage"
)

// Phase is the state of a Machine. A round that decides nothing returns to Idle; every other transition is to a later phase.
type Phase uint8

const (
	// Idle means that no round is in progress.
	Idle Phase = iota
	// Proposing means that the generation of the next round is not durable yet.
	Proposing
	// Collecting means that the queries are sent, and answers count.
	Collecting
	// Fetching means that the answers have chosen a log, whose entries the voter lacks.
	Fetching
	// Decided means that the voter has its log in memory. An adopted log waits until the store durably has its base.
	Decided
	// Storing means that the adopted log is replacing the stored one.
	Storing
)

// maxLeaderlessRoundCount bounds the wait for a running majority to elect a leader, which a higher term would only depose. It elects
// none if one of its voters needs more than a candidacy to store its vote.
const maxLeaderlessRoundCount = 2

// Machine is rule R6 at one voter of one range, from its start until it may start Raft.
type Machine struct {
	self         topology.NodeID
	logState     State // Intact, Unproven or Lost.
	maxCandidacy time.Duration
	startedAt    clock.Instant
	phase        Phase
	// isRepeated is set if this process has run rule R6 in the range before.
	isRepeated bool
	fetch      fetch
	minTerm    uint64 // See Round.MinTerm.
	// leaderlessRoundCount counts the rounds with a running majority since a leader last answered.
	leaderlessRoundCount int

	// The current round.
	longestCandidacy time.Duration
	proposal         proposal
	nonce            uint64
	queriedAt        clock.Instant
	answers          []*Answer
	// isInputChanged is set if the input differs from that of the last evaluation, of which hasWaited is a part.
	isInputChanged, hasWaited bool
}

// Decision is the state with which a voter starts Raft.
type Decision struct {
	// Log has the entries, the term, the vote and the commit index.
	Log consensus.VoterLog
	// IsAdopted is set if Log must first replace the stored log, together with the Generations that the answers know.
	IsAdopted   bool
	Generations Generations
	// Leader is the node from which Log was adopted, if it leads in the term of Log, and otherwise zero.
	Leader topology.NodeID
	// RequiredPosition is or may be committed. An Intact log may lack it because it was restored with its restart counter, so the voter
	// votes for no log that ends before it, and verifies no holder's copy until its own log has reached it.
	RequiredPosition storage.Position
}

// NewMachine returns an Idle machine. maxCandidacy is the time after which a candidate discards votes.
func NewMachine(self topology.NodeID, logState State, now clock.Instant, maxCandidacy time.Duration) Machine {
	return Machine{self: self, logState: logState, startedAt: now, maxCandidacy: maxCandidacy}
}

// HasVoteTimeoutElapsed reports whether every vote and answer that a node gave before since has lost its effect.
func HasVoteTimeoutElapsed(now clock.Reading, since clock.Instant, maxCandidacy time.Duration) bool {
	return now.GetMinAge(since) > clock.AddDriftMargin(maxCandidacy)
}

func (m *Machine) GetPhase() Phase     { return m.phase }
func (m *Machine) GetLogState() State  { return m.logState }
func (m *Machine) GetNonce() uint64    { return m.nonce }
func (m *Machine) GetAnswerCount() int { return len(m.answers) }

// MarkInputChanged makes the next call of Decide evaluate the round.
func (m *Machine) MarkInputChanged() { m.isInputChanged = true }

// MarkRepeated makes an Intact voter require only committed entries. A higher log has had its time to be elected.
func (m *Machine) MarkRepeated() { m.isRepeated = true }

// MarkLogLost lowers an Unproven log to Lost. An Intact voter needs a new Machine, since its rounds propose no generation.
func (m *Machine) MarkLogLost() { m.logState, m.isInputChanged = Lost, true }

// SetTimeouts applies to the next round. That round begins only after longestCandidacy, and counts only the answers with
// the same LongestCandidacy (rule R11), so a change ends the current one.
func (m *Machine) SetTimeouts(maxCandidacy, longestCandidacy time.Duration) {
	if m.phase == Idle || m.phase == Collecting && longestCandidacy != m.longestCandidacy {
		m.phase, m.answers, m.maxCandidacy, m.longestCandidacy = Idle, nil, maxCandidacy, longestCandidacy
	}
}

// IsRoundDue reports whether ProposeGeneration may be called.
func (m *Machine) IsRoundDue(now clock.Reading) bool {
	return m.phase == Idle && (m.logState == Intact || HasVoteTimeoutElapsed(now, m.startedAt, max(m.maxCandidacy, m.longestCandidacy)))
}

// ProposeGeneration returns the generation of the next round, which is above current and at least minGeneration, unless it repeats the last. The caller
// makes it and proposals durable before StartRound. An Intact voter keeps its generation, and gets zero.
func (m *Machine) ProposeGeneration(proposals *Proposals, current, minGeneration Generation) Generation {
	if m.phase = Proposing; m.logState != Intact && m.proposal.shouldRepeat(current) {
		return current
	}
	m.proposal = proposal{Proposals: *proposals, prior: current, proposed: current}
	if m.logState == Intact {
		return 0
	}
	m.proposal.proposed = max(current+1, minGeneration)
	if proposals.First == 0 {
		*proposals = Proposals{LogGeneration: current, First: m.proposal.proposed}
		m.proposal.Proposals = *proposals
	}
	return m.proposal.proposed
}

// GetProposedGeneration returns the generation of the last round.
func (m *Machine) GetProposedGeneration() Generation { return m.proposal.proposed }

// StartRound is called when the queries with nonce are sent.
func (m *Machine) StartRound(now clock.Instant, nonce uint64) {
	m.phase, m.nonce, m.queriedAt, m.isInputChanged = Collecting, nonce, now, true
	m.proposal.nonces = append(m.proposal.nonces, nonce)
}

func (m *Machine) isRoundOpen(now clock.Instant) bool {
	return m.phase == Collecting && now.Sub(m.queriedAt) <= m.maxCandidacy
}

// AcceptsAnswer reports whether an answer with nonce belongs to the current round, and is in time.
func (m *Machine) AcceptsAnswer(now clock.Instant, nonce uint64) bool {
	return m.isRoundOpen(now) && nonce == m.nonce
}

// AddAnswer takes an answer that AcceptsAnswer accepts, and reports whether it proves that the voter has run on another disk.
func (m *Machine) AddAnswer(answer *Answer) (isLogSuperseded bool) {
	known := answer.Generations[m.self]
	if m.proposal.recordAnswer(answer.From, known); m.proposal.isRejected {
		m.phase, m.answers = Idle, nil
	} else if answer.LongestCandidacy == m.longestCandidacy {
		m.answers, m.isInputChanged = append(m.answers, answer), true
	}
	return m.proposal.isLogSupersededBy(known)
}

// AddLateAnswer is AddAnswer for an answer that neither AcceptsAnswer nor AcceptsChunk accepts. It counts in no round.
func (m *Machine) AddLateAnswer(nonce uint64, answer *Answer) (isLogSuperseded bool) {
	if m.logState == Intact || m.phase > Collecting {
		return false
	}
	if m.proposal.isRepeatable = true; !slices.Contains(m.proposal.nonces, nonce) {
		return false
	}
	known := answer.Generations[m.self]
	m.proposal.recordAnswer(answer.From, known)
	return m.proposal.isLogSupersededBy(known)
}

// Decide returns nil unless the open round lets the voter start. It calls getInput only if the input has changed since
// the last call. getInput returns a Round whose only answer is the voter's own, which describes ownLog.
func (m *Machine) Decide(now clock.Instant, ownLog *consensus.VoterLog, getInput func() Round) *Decision {
	hasWaited := now.Sub(m.startedAt) > m.maxCandidacy*3/4
	if !m.isRoundOpen(now) || !m.isInputChanged && hasWaited == m.hasWaited {
		return nil
	}
	m.isInputChanged, m.hasWaited = false, hasWaited
	round := m.buildRound(getInput)
	if round.FindBlockage().Cause != NotBlocked {
		return nil
	}
	if m.logState != Intact {
		m.startFetch(round, ownLog)
		return m.adoptFetchedLog()
	}
	decision := &Decision{Log: *ownLog, RequiredPosition: round.findCommittedPosition()}
	if !m.isRepeated {
		decision.RequiredPosition = storage.GetLaterPosition(decision.RequiredPosition, round.findUnconfirmedLogEnd())
	}
	m.MarkDecided()
	return decision
}

// EndExpiredRound returns to Idle if the answers no longer count, with the reason why they decided nothing.
func (m *Machine) EndExpiredRound(now clock.Instant, getInput func() Round) (blockage Blockage, isEnded bool) {
	if now.Sub(m.fetch.requestedAt) > m.maxCandidacy {
		m.endFetch()
	}
	if m.phase != Collecting || m.isRoundOpen(now) {
		return Blockage{}, false
	}
	round := m.buildRound(getInput)
	m.phase, m.answers = Idle, nil
	isRunning := round.hasMajority(true, Running)
	if round.hasLeader() {
		m.leaderlessRoundCount = 0
	} else if isRunning {
		m.leaderlessRoundCount++
	}
	if m.minTerm == 0 && (!isRunning || m.leaderlessRoundCount > maxLeaderlessRoundCount) {
		m.minTerm = round.chooseMinTerm()
	}
	return round.FindBlockage(), true
}

// GetMinTerm returns zero, or the term that the voter and those that answer it must reach before it can do without the missing ones.
func (m *Machine) GetMinTerm() uint64 { return m.minTerm }

// MarkDecided ends the rounds. A voter that is given the first log of an epoch needs none.
func (m *Machine) MarkDecided() { m.phase, m.answers, m.fetch = Decided, nil, fetch{} }

// MarkStoring is called when the write of the log begins.
func (m *Machine) MarkStoring() { m.phase = Storing }

func (m *Machine) buildRound(getInput func() Round) Round {
	round := getInput()
	round.Answers, round.HasWaited, round.MinTerm = append(round.Answers, m.answers...), m.hasWaited, m.minTerm
	return round
}
