package consensus

import (
	"slices"

	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// becomeLeader appends an empty entry, because only an entry of its own term can commit the earlier ones.
func (n *Node) becomeLeader() {
	n.setRole(Leader, n.hardState.Term, n.id)
	own := n.findProgress(n.id)
	own.state, own.matchIndex = replicating, n.log.getLastIndex()
	n.changeIndex = n.log.getLastIndex() // No voter change is proposed until the earlier terms' entries are applied.
	n.ProposeEntries([]*rangelog.Entry{{Position: n.getNextPosition()}})
}

func (n *Node) getNextPosition() storage.Position {
	return storage.Position{Term: n.hardState.Term, Index: n.log.getLastIndex() + 1}
}

// ProposeEntries appends entries whose positions follow the leader's log in its term, and drops any others. A voter change
// becomes an empty entry unless the previous one is applied. It retains entries until the next Ready.
func (n *Node) ProposeEntries(entries []*rangelog.Entry) {
	if n.StepDeferredInput(); n.role != Leader || entries[0].Position != n.getNextPosition() {
		return
	}
	for index, proposed := range entries {
		if proposed.Kind == rangelog.VoterEntry && n.changeIndex <= n.appliedIndex {
			n.changeIndex = proposed.Index
		} else if proposed.Kind == rangelog.VoterEntry {
			entries = slices.Concat(entries[:index], []*rangelog.Entry{{Position: proposed.Position}}, entries[index+1:])
		}
	}
	n.log.appendEntries(entries)
	n.queueAck(n.id, n.log.getLastIndex())
	n.broadcastAppend(true)
}

func (n *Node) broadcastAppend(allowsEmpty bool) {
	for index := range n.progress {
		if p := &n.progress[index]; p.id != n.id {
			n.sendAppend(p, allowsEmpty)
		}
	}
}

// sendAppend offers a snapshot instead if the log no longer has the follower's next entry.
func (n *Node) sendAppend(p *progress, allowsEmpty bool) (isSent bool) {
	previousIndex := p.nextIndex - 1
	if p.isPaused || p.state == offeringSnapshot {
		return false
	}
	if !n.log.hasIndex(previousIndex) {
		n.offerSnapshot(p)
		return true
	}
	lastIndex, size := previousIndex, 0
	if !p.isInflightFull() { // Otherwise an empty append finds out whether all were lost.
		lastIndex, size = n.log.findAppendEnd(previousIndex, n.maxAppendBytes)
	}
	if size == 0 && !allowsEmpty {
		return false
	}
	n.queueMessage(queuedMessage{
		messageType: Append, to: p.id, position: n.log.getPosition(previousIndex), last: n.log.getPosition(lastIndex), commitIndex: n.hardState.Commit,
	})
	p.recordAppend(lastIndex, size, n.hardState.Commit)
	return true
}

// offerSnapshot sends no data: the follower gets the keys as any holder does.
func (n *Node) offerSnapshot(p *progress) {
	base := storage.LogBase{Position: n.log.reported.Base, Voters: n.log.reported.BaseVoters}
	p.setState(offeringSnapshot, base.Index+1)
	p.sentCommitIndex = base.Index
	n.queueMessage(queuedMessage{messageType: Snapshot, to: p.id, snapshot: &base})
}

// finishOffer lets each heartbeat repeat a snapshot, since the follower accepts it only once it has the keys.
func (n *Node) finishOffer(p *progress) {
	if p != nil && p.state == offeringSnapshot {
		p.rewindAppends(probing, p.matchIndex+1)
		p.isPaused = true
	}
}

func (n *Node) receiveAppendResponse(m *Message) {
	p := n.findProgress(m.From)
	if m.IsRejected {
		hint := storage.Position{Term: m.Position.Term, Index: m.RejectHint}
		if hint.Term != 0 {
			hint = n.log.findPossibleMatch(hint)
		}
		if p.recordRejection(m.Position.Index, hint.Index) {
			n.sendAppend(p, true)
		}
		return
	}
	if !p.recordAck(m.Position.Index, n.log.getBase().Index) {
		return
	}
	if n.advanceCommit() {
		n.broadcastAppend(true)
	} else if p.id != n.id && p.sentCommitIndex < min(n.hardState.Commit, p.nextIndex-1) {
		n.sendAppend(p, true)
	}
	for isSent := p.id != n.id; isSent; {
		isSent = n.sendAppend(p, false)
	}
}

// receiveHeartbeatResponse repeats what the follower may have lost.
func (n *Node) receiveHeartbeatResponse(m *Message) {
	p := n.findProgress(m.From)
	if p.isPaused = false; p.matchIndex < n.log.getLastIndex() || p.state == probing {
		n.sendAppend(p, true)
	}
}

func (n *Node) advanceCommit() (isAdvanced bool) {
	var matchIndexes [field.MaxVoterCount]uint64
	for index, id := range n.voters {
		matchIndexes[index] = n.findProgress(id).matchIndex
	}
	index := rangelog.FindQuorumValue(n.voters, matchIndexes[:len(n.voters)])
	if index <= n.hardState.Commit || !n.log.hasPosition(storage.Position{Term: n.hardState.Term, Index: index}) {
		return false
	}
	n.hardState.Commit = index
	return true
}

// handleVoterChange follows setVoters at a leader.
func (n *Node) handleVoterChange() {
	if n.findProgress(n.id) == nil {
		n.becomeFollower(n.hardState.Term, 0)
	} else {
		n.broadcastAppend(n.advanceCommit())
	}
}

// RewindProbe makes the next append to a probed follower start after index.
func (n *Node) RewindProbe(p Progress, index uint64) {
	n.StepMessage(&Message{
		Type: AppendResponse, From: p.Follower, Term: n.log.reported.HardState.Term,
		IsRejected: true, Position: storage.Position{Index: p.NextIndex - 1}, RejectHint: index,
	})
}

// BuildAppend returns an append of the entries after previous, up to the size limit, without a destination or a term.
func (n *Node) BuildAppend(previous storage.Position) Message {
	log := n.log.reported
	index := min(previous.Index, log.GetLastIndex())
	lastIndex, _ := (&currentLog{reported: log}).findAppendEnd(index, n.maxAppendBytes)
	return Message{Type: Append, Position: previous, Entries: log.GetEntries(index, lastIndex), CommitIndex: log.HardState.Commit}
}
