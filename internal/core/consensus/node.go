package consensus

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/leasekv/leasekv/internal/base/cpucache"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// Role is a voter's state in its term.
type Role raft.StateType

// The roles. PreVote is not used.
const (
	Follower  = Role(raft.StateFollower)
	Candidate = Role(raft.StateCandidate)
	Leader    = Role(raft.StateLeader)
)

func (r Role) String() string { return raft.StateType(r).String() }

// These bound the appends that one follower has not acknowledged.
const (
	maxInflightCount = 256
	maxInflightBytes = 32 << 20
)

// Node is the Raft member of one range. It is never ticked: the caller starts elections and sends heartbeats.
// After any input, the caller calls TakeReady until there is no more output.
type Node struct {
	deferredInput
	rawNode        *raft.RawNode
	log            *VoterLog
	id             topology.NodeID
	maxAppendBytes int
	appliedIndex   uint64
	// stepped has the entries of the appends and proposals since the last Ready, in order, so that each is decoded once.
	stepped []steppedEntry
}

type steppedEntry struct {
	decoded   *rangelog.Entry
	raftEntry *pb.Entry // Nil for a proposal, which Raft copies.
}

// NewNode starts a member with log, which it changes from then on. The caller may only compact it.
func NewNode(id topology.NodeID, log *VoterLog, maxAppendBytes int) (*Node, error) {
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID: uint64(id), ElectionTick: 2, HeartbeatTick: 1, Storage: raftStorage{log}, Applied: log.Base.Index,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true, Logger: assertionLogger{},
		MaxSizePerMsg: uint64(maxAppendBytes), MaxCommittedSizePerReady: math.MaxUint64, MaxInflightMsgs: maxInflightCount, MaxInflightBytes: maxInflightBytes,
	})
	if err != nil {
		return nil, err
	}
	return &Node{rawNode: rawNode, log: log, id: id, maxAppendBytes: maxAppendBytes, appliedIndex: log.Base.Index}, nil
}

// Status is Raft's current state, which is ahead of the log's until the next Ready.
type Status struct {
	Term   uint64
	Role   Role
	Leader topology.NodeID // Zero if unknown.
}

// GetStatus returns the current state.
func (n *Node) GetStatus() Status {
	status := n.rawNode.BasicStatus()
	return Status{Term: status.GetTerm(), Role: Role(status.RaftState), Leader: topology.NodeID(status.Lead)}
}

// StepMessage passes a validated message to Raft.
func (n *Node) StepMessage(m *Message) {
	built := buildRaftMessage(m)
	if m.Type == Append && len(m.Entries) > 0 {
		built.Entries = buildRaftEntries(m.Entries)
		for index, decoded := range m.Entries {
			n.stepped = append(n.stepped, steppedEntry{decoded, built.Entries[index]})
		}
	}
	if m.Snapshot != nil && !slices.Contains(m.Snapshot.Voters, n.id) {
		// The snapshot precedes this voter's addition, and Raft ignores one that does not name it.
		built.Snapshot.Metadata.ConfState.Learners = []uint64{uint64(n.id)}
	}
	n.StepDeferredInput()
	n.stepRaft(built)
}

// stepRaft treats what Raft refuses as lost: a response of a node that is no voter, or a proposal without leadership.
func (n *Node) stepRaft(m *pb.Message) { _ = n.rawNode.Step(m) }

// MayReplaceEntries reports whether the append overlaps the log, or an append since the last Ready.
func (n *Node) MayReplaceEntries(m *Message) bool {
	lastIndex := n.log.GetLastIndex()
	if len(n.stepped) > 0 {
		lastIndex = n.stepped[len(n.stepped)-1].decoded.Index
	}
	return len(m.Entries) > 0 && m.Position.Index < lastIndex
}

// ProposeEntries appends entries whose positions follow the leader's log in its term.
func (n *Node) ProposeEntries(entries []*rangelog.Entry) {
	proposal := buildRaftMessage(&Message{Type: MessageType(pb.MsgProp), From: n.id})
	proposal.Entries = buildRaftEntries(entries)
	// Raft copies the data, but uses only its size. That of a small batch can reach neither limit on appends.
	isSmall := getAppendSize(entries) <= min(n.maxAppendBytes, maxInflightBytes/maxInflightCount)
	for index, proposed := range entries {
		n.stepped = append(n.stepped, steppedEntry{decoded: proposed})
		if isSmall && proposed.Kind != rangelog.VoterEntry {
			proposal.Entries[index].Data = nil
		} else if proposed.Kind == rangelog.VoterEntry && rangelog.IsJoint(n.log.LatestVoters) {
			// Raft accepts only an empty change as the end of a joint set.
			proposal.Entries[index].Type, proposal.Entries[index].Data = pb.EntryConfChangeV2.Enum(), nil
		}
	}
	n.StepDeferredInput()
	if n.rawNode.Step(proposal) != nil {
		n.stepped = slices.Delete(n.stepped, len(n.stepped)-len(entries), len(n.stepped))
	}
}

// RaiseTerm makes this voter a follower without a leader or a vote, if term is above the current one.
func (n *Node) RaiseTerm(term uint64) {
	n.StepMessage(&Message{Type: MessageType(pb.MsgForgetLeader), Term: term})
}

// ForgetLeader has an effect only at a follower.
func (n *Node) ForgetLeader() { n.StepMessage(&Message{Type: MessageType(pb.MsgForgetLeader)}) }

// StartCampaign starts an election for term. Raft declines silently while a voter change is not applied.
func (n *Node) StartCampaign(term uint64) {
	n.RaiseTerm(term - 1)
	_ = n.rawNode.Campaign()
}

// RaiseCommitIndex tells a follower that its log is committed up to index. leader is the one that it knows, or zero.
func (n *Node) RaiseCommitIndex(index uint64, leader topology.NodeID) {
	n.StepMessage(&Message{Type: Heartbeat, From: leader, Term: n.log.HardState.Term, CommitIndex: index})
}

// Progress is what a leader knows of one follower.
type Progress struct {
	Follower              topology.NodeID
	MatchIndex, NextIndex uint64
	// A follower that is probed gets one append at a time, and one that replicates gets a stream of them.
	IsProbed, IsReplicating bool
}

// VisitFollowers calls visit in the order of the IDs. It omits deferred acknowledgements.
func (n *Node) VisitFollowers(visit func(Progress)) {
	n.rawNode.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if follower := topology.NodeID(id); follower != n.id {
			visit(Progress{follower, p.Match, p.Next, p.State == tracker.StateProbe, p.State == tracker.StateReplicate})
		}
	})
}

// RewindProbe makes the next append to a probed follower start after index.
func (n *Node) RewindProbe(p Progress, index uint64) {
	n.StepMessage(&Message{
		Type: AppendResponse, From: p.Follower, Term: n.log.HardState.Term,
		IsRejected: true, Position: storage.Position{Index: p.NextIndex - 1}, RejectHint: index,
	})
}

// BuildAppend returns an append of the entries after previous, up to the size limit, without a destination or a term.
func (n *Node) BuildAppend(previous storage.Position) Message {
	entries := n.log.getAppendEntries(min(previous.Index, n.log.GetLastIndex()), n.log.GetLastIndex(), uint64(n.maxAppendBytes))
	return Message{Type: Append, Position: previous, Entries: entries, CommitIndex: n.log.HardState.Commit}
}

// PrefetchState loads the first level of what a step or a Ready reads into the processor's cache.
func (n *Node) PrefetchState() {
	cpucache.Prefetch(n.rawNode)
	cpucache.PrefetchSlice(n.stepped[:min(cap(n.stepped), 1)])
	if n.stableResponse != nil {
		cpucache.Prefetch(n.stableResponse)
	}
}
