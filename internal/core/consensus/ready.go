package consensus

import (
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// Ready is one batch of Raft's output. The log in memory already has its changes.
type Ready struct {
	// HasSnapshot is set if the log was replaced by an empty one, before Entries were appended.
	HasSnapshot bool
	Entries     []*rangelog.Entry
	// NeedsWrite is set if the changes must become durable. The commit index alone is written with the next ones.
	NeedsWrite bool
	// Responses go to CompleteWrite once these changes and all earlier ones are durable.
	Responses Responses
	// Messages may be sent at once.
	Messages []Message
	// HasStatusChange is set if the term, the role or the leader has changed.
	HasStatusChange bool
	AppliedIndex    uint64
	// AppliedVoters is the voter set at AppliedIndex, or nil if it is unchanged.
	AppliedVoters []topology.NodeID
}

// queuedMessage is a Message whose entries are taken from the log at the next Ready.
type queuedMessage struct {
	messageType       MessageType
	to                topology.NodeID
	term, commitIndex uint64
	position, last    storage.Position // last is the end of an append.
	snapshot          *storage.LogBase
}

func (n *Node) queueMessage(m queuedMessage) {
	m.term = n.hardState.Term
	n.messages = append(n.messages, m)
}

// response is a vote or an answer to an append. It promises something that must be durable first.
type response struct {
	messageType      MessageType
	to               topology.NodeID
	isRejected       bool
	term, rejectHint uint64
	position         storage.Position
}

// Responses wait for a write.
type Responses struct {
	first  response // Zero if there is none. Most writes have one.
	others []response
	// The write makes last and the snapshot at snapshotIndex durable. Each is zero if it already is.
	last                storage.Position
	snapshotIndex, term uint64
}

// IsEmpty reports whether CompleteWrite may be omitted.
func (r *Responses) IsEmpty() bool {
	return r.first.to == 0 && r.last.Index == 0 && r.snapshotIndex == 0
}

func (n *Node) queueResponse(r response) {
	if r.term = n.hardState.Term; n.responses.first.to == 0 {
		n.responses.first = r
	} else {
		n.responses.others = append(n.responses.others, r)
	}
}

// TakeReady returns the next batch of output, if any. It appends the messages to buffer.
func (n *Node) TakeReady(buffer []Message) (ready Ready, hasOutput bool) {
	previous, applicableIndex := n.log.reported.HardState, n.getApplicableIndex()
	ready.HasSnapshot = n.log.snapshot != nil
	ready.HasStatusChange = n.hardState.Term != previous.Term || n.role != n.reportedRole || n.leader != n.reportedLeader
	ready.NeedsWrite = ready.HasSnapshot || len(n.log.entries) > 0 || n.hardState.Term != previous.Term || n.hardState.Vote != previous.Vote
	if ready.NeedsWrite || n.hardState != previous || !n.responses.IsEmpty() {
		ready.Responses = n.takeResponses()
	} else if !ready.HasStatusChange && len(n.messages) == 0 && applicableIndex <= n.appliedIndex {
		return Ready{}, false
	}
	if ready.HasSnapshot {
		ready.AppliedVoters = n.voters
	}
	ready.Entries = n.log.reportChanges()
	n.log.reported.HardState, n.reportedRole, n.reportedLeader = n.hardState, n.role, n.leader
	ready.Messages = n.takeMessages(buffer)
	n.applyEntries(applicableIndex, &ready)
	if len(ready.Entries) > 0 && !ready.HasStatusChange {
		n.recordRecipients(ready.Messages)
	}
	ready.AppliedIndex = n.appliedIndex
	return ready, true
}

func (n *Node) getApplicableIndex() uint64 {
	if n.log.writtenSnapshotIndex != 0 {
		return n.appliedIndex
	}
	return min(n.hardState.Commit, n.log.durableIndex)
}

func (n *Node) takeResponses() Responses {
	taken := n.responses
	if n.responses, taken.term = (Responses{}), n.hardState.Term; n.log.getLastIndex() > n.log.durableIndex {
		taken.last = n.log.getLast()
	}
	if n.log.snapshot != nil {
		taken.snapshotIndex = n.log.snapshot.Index
	}
	return taken
}

// takeMessages drops an append whose entries the log has lost since, as the network could.
func (n *Node) takeMessages(buffer []Message) []Message {
	log := n.log.reported
	for index := range n.messages {
		queued := &n.messages[index]
		m := Message{
			Type: queued.messageType, From: n.id, To: queued.to, Term: queued.term, Position: queued.position, CommitIndex: queued.commitIndex, Snapshot: queued.snapshot,
		}
		switch {
		case m.Type == Snapshot:
			n.finishOffer(n.findProgress(m.To))
		case m.Type != Append:
		case queued.last == m.Position: // A later append to the same follower makes an empty one redundant.
			if slices.ContainsFunc(n.messages[index+1:], func(later queuedMessage) bool { return later.messageType == Append && later.to == m.To }) {
				continue
			}
		case m.Position.Index < log.Base.Index || !log.HasPosition(queued.last):
			continue
		default:
			m.Entries = log.GetEntries(m.Position.Index, queued.last.Index)
		}
		buffer = append(buffer, m)
	}
	if n.messages = n.messages[:0]; cap(n.messages) > maxRetainedMessageCount {
		n.messages = nil
	}
	return buffer
}

// maxRetainedMessageCount keeps the array of a follower's catch-up from staying with the range.
const maxRetainedMessageCount = 32

func (n *Node) applyEntries(lastIndex uint64, ready *Ready) {
	for index := n.appliedIndex + 1; index <= min(lastIndex, n.changeIndex); index++ {
		if n.log.reported.GetKind(index) != rangelog.VoterEntry {
			continue
		}
		n.StepDeferredInput()
		ready.AppliedVoters = n.log.reported.GetEntry(index).Change.Voters
		if n.setVoters(ready.AppliedVoters); n.role == Leader {
			n.handleVoterChange()
		}
	}
	n.appliedIndex = max(n.appliedIndex, lastIndex)
}

// CompleteWrite appends the responses to buffer, including those that this voter sends to itself.
func (n *Node) CompleteWrite(responses *Responses, buffer []Message) (_ []Message, mayHaveOutput bool) {
	if responses.first.to != 0 {
		buffer = append(buffer, responses.first.buildMessage(n.id))
	}
	for index := range responses.others {
		buffer = append(buffer, responses.others[index].buildMessage(n.id))
	}
	// Across terms, an entry may have been replaced and then appended again by a write that is still in progress.
	if responses.term == n.hardState.Term && n.log.hasPosition(responses.last) {
		n.log.durableIndex = max(n.log.durableIndex, responses.last.Index)
	}
	if responses.snapshotIndex == n.log.writtenSnapshotIndex {
		n.log.writtenSnapshotIndex = 0
	}
	return buffer, responses.snapshotIndex != 0 || responses.last.Index != 0 && n.appliedIndex < n.log.reported.HardState.Commit
}

func (r *response) buildMessage(from topology.NodeID) Message {
	return Message{Type: r.messageType, From: from, To: r.to, Term: r.term, IsRejected: r.isRejected, Position: r.position, RejectHint: r.rejectHint}
}
