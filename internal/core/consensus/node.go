package consensus

import (
	"fmt"
	"slices"

	"github.com/leasekv/leasekv/internal/base/cpucache"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

// Role is a voter's state in its term.
type Role uint8

// The roles. There is no pre-vote: the engine decides who may campaign.
const (
	Follower Role = iota
	Candidate
	Leader
)

func (r Role) String() string { return [...]string{"follower", "candidate", "leader"}[r] }

// Node is the Raft member of one range. It has no timers: the caller starts elections and sends heartbeats.
// After any input, the caller calls TakeReady until there is no more output.
type Node struct {
	log currentLog
	// hardState, role and leader are ahead of log.HardState, reportedRole and reportedLeader until the next Ready.
	hardState                  storage.HardState
	id, leader, reportedLeader topology.NodeID
	role, reportedRole         Role
	maxAppendBytes             int

	// A voter change takes effect when it is applied: once it is committed, and durable at this node.
	appliedIndex uint64
	voters       []topology.NodeID // At appliedIndex.
	// changeIndex is not below the index of any voter change in the log.
	changeIndex uint64
	progress    []progress // One for each of voters, in the order of the IDs.

	messages  []queuedMessage // May be sent at the next Ready.
	responses Responses       // Wait for the write of the next Ready.
	deferredInput
}

// NewNode starts a member with log, which it changes from then on. The caller may only compact it, up to the applied index.
func NewNode(id topology.NodeID, log *VoterLog, maxAppendBytes int) *Node {
	n := &Node{
		log: currentLog{reported: log, durableIndex: log.GetLastIndex()}, hardState: log.HardState, id: id, maxAppendBytes: maxAppendBytes,
		appliedIndex: log.Base.Index, changeIndex: log.GetLastIndex(),
	}
	if commit := log.HardState.Commit; commit < log.Base.Index || commit > log.GetLastIndex() {
		panic(fmt.Sprintf("commit index %d is outside the log from %d to %d", commit, log.Base.Index, log.GetLastIndex()))
	}
	n.setVoters(log.BaseVoters)
	n.becomeFollower(n.hardState.Term, 0)
	return n
}

// Status is Raft's current state, which is ahead of the log's until the next Ready.
type Status struct {
	Term   uint64
	Role   Role
	Leader topology.NodeID // Zero if unknown.
}

// GetStatus returns the current state.
func (n *Node) GetStatus() Status {
	return Status{Term: n.hardState.Term, Role: n.role, Leader: n.leader}
}

// StepMessage takes a validated message. It retains m.Entries until the next Ready.
func (n *Node) StepMessage(m *Message) {
	n.StepDeferredInput()
	n.dispatchMessage(m)
}

func (n *Node) dispatchMessage(m *Message) {
	isResponse := m.Type == AppendResponse || m.Type == VoteResponse || m.Type == HeartbeatResponse
	if m.Term < n.hardState.Term || isResponse && n.findProgress(m.From) == nil {
		return
	}
	if m.Term > n.hardState.Term {
		n.becomeFollower(m.Term, 0)
	}
	switch {
	case m.Type == VoteRequest:
		n.receiveVoteRequest(m)
	case m.Type == VoteResponse && n.role == Candidate:
		n.receiveVoteResponse(m)
	case m.Type == AppendResponse && n.role == Leader:
		n.receiveAppendResponse(m)
	case m.Type == HeartbeatResponse && n.role == Leader:
		n.receiveHeartbeatResponse(m)
	case (m.Type == Append || m.Type == Heartbeat || m.Type == Snapshot) && n.role != Leader:
		n.receiveLeaderMessage(m)
	}
}

// setRole discards the votes and the followers' progress.
func (n *Node) setRole(role Role, term uint64, leader topology.NodeID) {
	if term != n.hardState.Term {
		n.hardState.Term, n.hardState.Vote = term, 0
	}
	n.role, n.leader = role, leader
	for index := range n.progress {
		n.progress[index] = progress{id: n.progress[index].id, nextIndex: n.log.getLastIndex() + 1}
	}
}

func (n *Node) becomeFollower(term uint64, leader topology.NodeID) { n.setRole(Follower, term, leader) }

// setVoters keeps the progress of those that remain. The first append to a new one has the last entry.
func (n *Node) setVoters(voters []topology.NodeID) {
	updated := make([]progress, len(voters))
	for index, id := range slices.Sorted(slices.Values(voters)) {
		updated[index] = progress{id: id, nextIndex: n.log.getLastIndex()}
		if known := n.findProgress(id); known != nil {
			updated[index] = *known
		}
	}
	n.voters, n.progress = voters, updated
}

// findProgress returns nil unless id is a voter.
func (n *Node) findProgress(id topology.NodeID) *progress {
	for index := range n.progress {
		if n.progress[index].id == id {
			return &n.progress[index]
		}
	}
	return nil
}

func (n *Node) raiseCommitIndex(index uint64) {
	if index > n.log.getLastIndex() {
		panic(fmt.Sprintf("commit index %d exceeds the last index %d", index, n.log.getLastIndex()))
	}
	n.hardState.Commit = max(n.hardState.Commit, index)
}

// PrefetchState loads what a step or a Ready reads through the node's pointers into the processor's cache.
func (n *Node) PrefetchState() {
	if n.role == Leader {
		cpucache.PrefetchSlice(n.progress)
		cpucache.PrefetchSlice(n.messages[:min(cap(n.messages), len(n.progress))])
	}
}
