package consensus

import (
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// RaiseCommitIndex tells a follower that its log is committed up to index. leader is the one that it knows, or zero.
func (n *Node) RaiseCommitIndex(index uint64, leader topology.NodeID) {
	n.StepMessage(&Message{Type: Heartbeat, From: leader, Term: n.log.reported.HardState.Term, CommitIndex: index})
}

// MayReplaceEntries reports whether the append overlaps the log, or an append since the last Ready.
func (n *Node) MayReplaceEntries(m *Message) bool {
	return len(m.Entries) > 0 && m.Position.Index < n.log.getLastIndex()
}

// receiveLeaderMessage takes an append, a heartbeat or a snapshot of the current term.
func (n *Node) receiveLeaderMessage(m *Message) {
	if n.role == Candidate {
		n.becomeFollower(m.Term, m.From)
	}
	switch n.leader = m.From; m.Type {
	case Append:
		n.receiveAppend(m)
	case Snapshot:
		n.receiveSnapshot(m)
	default:
		if n.raiseCommitIndex(m.CommitIndex); m.From != 0 {
			n.queueMessage(queuedMessage{messageType: HeartbeatResponse, to: m.From})
		}
	}
}

func (n *Node) receiveAppend(m *Message) {
	if m.Position.Index < n.hardState.Commit {
		n.queueAck(m.From, n.hardState.Commit)
		return
	}
	if !n.log.hasPosition(m.Position) {
		hint := n.log.findPossibleMatch(storage.Position{Term: m.Position.Term, Index: min(m.Position.Index, n.log.getLastIndex())})
		n.queueResponse(response{
			messageType: AppendResponse, to: m.From, isRejected: true, position: storage.Position{Term: hint.Term, Index: m.Position.Index}, rejectHint: hint.Index,
		})
		return
	}
	// A late duplicate must not remove the entries that follow it.
	if firstNew := slices.IndexFunc(m.Entries, func(e *rangelog.Entry) bool { return !n.log.hasPosition(e.Position) }); firstNew >= 0 {
		n.appendEntries(m.Entries[firstNew:])
	}
	matchIndex := m.Position.Index + uint64(len(m.Entries))
	n.raiseCommitIndex(min(m.CommitIndex, matchIndex))
	n.queueAck(m.From, matchIndex)
}

func (n *Node) appendEntries(entries []*rangelog.Entry) {
	for _, added := range entries {
		if added.Kind == rangelog.VoterEntry {
			n.changeIndex = max(n.changeIndex, added.Index)
		}
	}
	n.log.appendEntries(entries)
}

// receiveSnapshot also accepts one that precedes this voter's addition (rule R7).
func (n *Node) receiveSnapshot(m *Message) {
	if base := *m.Snapshot; base.Index > n.hardState.Commit {
		if !n.log.hasPosition(base.Position) {
			n.log.replaceWithSnapshot(base)
			n.appliedIndex, n.progress = base.Index, nil
			n.setVoters(base.Voters)
		}
		n.raiseCommitIndex(base.Index)
	}
	n.queueAck(m.From, n.hardState.Commit)
}

func (n *Node) queueAck(to topology.NodeID, matchIndex uint64) {
	n.queueResponse(response{messageType: AppendResponse, to: to, position: storage.Position{Index: matchIndex}})
}
