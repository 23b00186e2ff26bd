package consensus

import (
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// These bound the appends that one follower has not acknowledged.
const (
	maxInflightCount = 256
	maxInflightBytes = 32 << 20
)

// progressState is how a leader sends entries to one voter.
type progressState uint8

const (
	// probing sends one append at a time, until the end of the common prefix is known.
	probing progressState = iota
	// replicating sends a stream of appends.
	replicating
	// offeringSnapshot sends nothing. It ends with the Ready that has the snapshot.
	offeringSnapshot
)

// progress is what this node knows of one voter in its current role.
type progress struct {
	id    topology.NodeID
	state progressState
	vote  vote
	// isPaused is set while a probe is unanswered, or inflight is full.
	isPaused bool
	// The voter has this leader's log durably up to matchIndex. The next append starts at nextIndex.
	matchIndex, nextIndex uint64
	sentCommitIndex       uint64
	inflight              []inflightAppend // Only while replicating.
}

type inflightAppend struct {
	lastIndex uint64
	// totalSize counts this append and all earlier ones since inflight was empty, and size only this one.
	totalSize, size int
}

func (p *progress) setState(state progressState, nextIndex uint64) {
	p.state, p.nextIndex, p.isPaused, p.inflight = state, nextIndex, false, p.inflight[:0]
}

// rewindAppends makes the next append start at nextIndex.
func (p *progress) rewindAppends(state progressState, nextIndex uint64) {
	p.setState(state, nextIndex)
	p.sentCommitIndex = min(p.sentCommitIndex, nextIndex-1)
}

func (p *progress) isInflightFull() bool {
	count := len(p.inflight)
	return count == maxInflightCount || count > 0 && p.inflight[count-1].totalSize-p.inflight[0].totalSize+p.inflight[0].size >= maxInflightBytes
}

// recordAppend follows an append that ends at lastIndex. size is zero if it has no entries.
func (p *progress) recordAppend(lastIndex uint64, size int, commitIndex uint64) {
	if p.sentCommitIndex = commitIndex; p.state == probing {
		p.isPaused = size > 0
		return
	}
	if size > 0 {
		sent := inflightAppend{lastIndex: lastIndex, totalSize: size, size: size}
		if len(p.inflight) > 0 {
			sent.totalSize += p.inflight[len(p.inflight)-1].totalSize
		}
		p.nextIndex, p.inflight = lastIndex+1, append(p.inflight, sent)
	}
	p.isPaused = p.isInflightFull()
}

// recordAck reports whether the acknowledgement of index is news. baseIndex is that of the leader's log.
func (p *progress) recordAck(index, baseIndex uint64) (isNew bool) {
	if index < p.matchIndex || index == p.matchIndex && p.state != probing {
		return false
	}
	p.matchIndex, p.nextIndex, p.isPaused = index, max(p.nextIndex, index+1), false
	if p.state == probing || p.state == offeringSnapshot && index >= baseIndex {
		p.setState(replicating, index+1)
	}
	p.inflight = slices.DeleteFunc(p.inflight, func(sent inflightAppend) bool { return sent.lastIndex <= index })
	return true
}

// recordRejection reports whether the rejection of the append after index is news. The logs can match up to hintIndex at most.
func (p *progress) recordRejection(index, hintIndex uint64) (isNew bool) {
	switch {
	case p.state == replicating && index > p.matchIndex:
		p.rewindAppends(probing, p.matchIndex+1)
	case p.state != replicating && index == p.nextIndex-1:
		p.rewindAppends(p.state, max(min(index, hintIndex+1), p.matchIndex+1))
	default:
		return false
	}
	return true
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
	for index := range n.progress {
		if p := &n.progress[index]; p.id != n.id {
			visit(Progress{p.id, p.matchIndex, p.nextIndex, p.state == probing, p.state == replicating})
		}
	}
}
