package consensus

import (
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
)

// vote is a voter's answer to this node's candidacy.
type vote uint8

const (
	unknownVote vote = iota
	grantedVote
	rejectedVote
)

// RaiseTerm makes this voter a follower without a leader or a vote, if term is above the current one.
// In the current term it is ForgetLeader.
func (n *Node) RaiseTerm(term uint64) {
	if n.StepDeferredInput(); term > n.hardState.Term {
		n.becomeFollower(term, 0)
	} else if term == n.hardState.Term && n.role == Follower {
		n.leader = 0
	}
}

// ForgetLeader has an effect only at a follower.
func (n *Node) ForgetLeader() { n.RaiseTerm(n.hardState.Term) }

// StartCampaign starts an election for term, or for the next one if that is higher. It declines silently unless this
// node is a voter of the latest committed set, and has applied it.
func (n *Node) StartCampaign(term uint64) {
	n.RaiseTerm(term - 1)
	if n.role == Leader || n.findProgress(n.id) == nil || n.log.writtenSnapshotIndex != 0 || n.hasUnappliedChange() {
		return
	}
	n.setRole(Candidate, n.hardState.Term+1, 0)
	n.hardState.Vote = n.id
	for index := range n.progress {
		if id := n.progress[index].id; id == n.id {
			n.queueResponse(response{messageType: VoteResponse, to: id}) // Its own vote counts once it is durable.
		} else {
			n.queueMessage(queuedMessage{messageType: VoteRequest, to: id, position: n.log.getLast()})
		}
	}
}

func (n *Node) hasUnappliedChange() bool {
	for index := n.appliedIndex + 1; index <= min(n.hardState.Commit, n.changeIndex); index++ {
		if n.log.getKind(index) == rangelog.VoterEntry {
			return true
		}
	}
	return false
}

func (n *Node) receiveVoteRequest(m *Message) {
	mayVote := n.hardState.Vote == m.From || n.hardState.Vote == 0 && n.leader == 0
	isGranted := mayVote && !m.Position.IsBefore(n.log.getLast())
	if isGranted {
		n.hardState.Vote = m.From
	}
	n.queueResponse(response{messageType: VoteResponse, to: m.From, isRejected: !isGranted})
}

func (n *Node) receiveVoteResponse(m *Message) {
	if p := n.findProgress(m.From); p.vote == unknownVote {
		if p.vote = grantedVote; m.IsRejected {
			p.vote = rejectedVote
		}
	}
	if rangelog.IsQuorum(n.voters, func(id topology.NodeID) bool { return n.findProgress(id).vote == grantedVote }) {
		n.becomeLeader()
	} else if !rangelog.IsQuorum(n.voters, func(id topology.NodeID) bool { return n.findProgress(id).vote != rejectedVote }) {
		n.becomeFollower(n.hardState.Term, 0)
	}
}
