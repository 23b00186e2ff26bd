package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/storage"
)

// deferredInput waits for the next other input to Raft, which it precedes. So Raft's state is as if it had been stepped
// at once, and only the output is later.
//
// Voters commit from each other's durable acknowledgements (rule R3). Raft's own commit index can therefore travel with
// the next entries, which saves an empty append and its response for each follower, and a Ready at each voter.
type deferredInput struct {
	stableResponse  *pb.Message
	hasDeferredAcks bool
	// recipients got the end of the log with the leader's last proposal, and include the leader. Any other input resets them.
	recipientCount uint8
	recipients     [field.MaxVoterCount]recipient
}

type recipient struct {
	id                topology.NodeID
	acknowledgedIndex uint64 // Zero if none is deferred.
}

// recordRecipients follows a Ready with new entries, before which all deferred input was stepped.
func (n *Node) recordRecipients(messages []Message) {
	n.recipients[0], n.recipientCount = recipient{id: n.id}, 1
	for index := range messages {
		m := &messages[index]
		if len(m.Entries) > 0 && m.Position.Index+uint64(len(m.Entries)) == n.log.GetLastIndex() && int(n.recipientCount) < len(n.recipients) {
			n.recipients[n.recipientCount] = recipient{id: m.To}
			n.recipientCount++
		}
	}
}

// HasDeferredAcks reports whether StepDeferredInput may advance the commit index.
func (d *deferredInput) HasDeferredAcks() bool { return d.hasDeferredAcks }

// DeferAck keeps the response to an append and reports true, unless it can make the leader send entries.
func (n *Node) DeferAck(m *Message) bool {
	if m.IsRejected || m.Term != n.log.HardState.Term || m.Position.Index > n.log.GetLastIndex() {
		return false
	}
	for index := range n.recipientCount {
		if r := &n.recipients[index]; r.id == m.From {
			r.acknowledgedIndex, n.hasDeferredAcks = max(r.acknowledgedIndex, m.Position.Index), true
			return true
		}
	}
	return false
}

// StepDeferredInput passes Raft the deferred input. Later acknowledgements are not deferred until the next proposal.
func (n *Node) StepDeferredInput() {
	n.stepStableResponse()
	for _, r := range n.recipients[:n.recipientCount] {
		if r.acknowledgedIndex != 0 {
			n.stepRaft(buildRaftMessage(&Message{
				Type: AppendResponse, From: r.id, Term: n.log.HardState.Term, Position: storage.Position{Index: r.acknowledgedIndex},
			}))
		}
	}
	n.recipientCount, n.hasDeferredAcks = 0, false
}

// receiveStableResponse defers the completion of a write, unless a snapshot or a committed entry waits for it.
func (n *Node) receiveStableResponse(response *pb.Message) {
	n.stableResponse = response // It covers the entries of the previous one.
	if response.GetSnapshot() != nil || n.appliedIndex < n.log.HardState.Commit {
		n.stepStableResponse()
	}
}

func (n *Node) stepStableResponse() {
	if n.stableResponse != nil {
		n.stepRaft(n.stableResponse)
		n.stableResponse = nil
	}
}
