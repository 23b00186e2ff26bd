package sim

import (
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/message"
)

// getDirectionalDelay returns what asymmetry adds to the delay between two sites. The other direction loses as much.
func (s *simulation) getDirectionalDelay(from, to string) time.Duration {
	unstated := chooseValue(from < to, s.maxAsymmetry, -s.maxAsymmetry)
	return (unstated + s.statedAsymmetries[from] - s.statedAsymmetries[to]) / 2
}

// pathRecord tracks the documented assumption about the path from a process to a voter: one of the last 512 exchanges
// had no added delay. Delay that every exchange has is asymmetry, which a wrong source must not coincide with, so the
// source of the process is correct meanwhile. Any other delay, stall or pause leaves the source wrong.
type pathRecord struct {
	timelySince time.Duration // The start of the current series of messages without added delay.
	timelyCount int           // The replies in that series.
	// remainingCount is the number of further replies for which the last long series is among the last 512 exchanges.
	remainingCount int
	isUnmeasured   bool
}

// pathState is the part of a process that tracks its paths.
type pathState struct {
	paths               map[topology.NodeID]*pathRecord
	unmeasuredPathCount int
}

// recordLeaseMessage is called just before receiver handles a message that has taken delay.
func (s *simulation) recordLeaseMessage(sender, receiver *process, payload []byte, delay time.Duration) {
	if !s.hasWrongSources || len(payload) == 0 {
		return
	}
	isDelayed := delay > s.getLink(sender.node, receiver.node).latency+s.jitter
	switch message.Kind(payload[0]) {
	case message.LeaseRequestKind:
		sender.recordPathMessage(receiver.node.id, 0, isDelayed)
	case message.LeaseReplyKind:
		receiver.recordPathMessage(sender.node.id, 1, isDelayed)
	}
}

func (p *process) recordPathMessage(voter topology.NodeID, replyCount int, isDelayed bool) {
	if p.paths == nil {
		p.paths = map[topology.NodeID]*pathRecord{}
	}
	if p.paths[voter] == nil {
		p.paths[voter] = &pathRecord{}
	}
	s, path := p.simulation, p.paths[voter]
	p.unmeasuredPathCount -= chooseValue(path.isUnmeasured, 1, 0)
	if path.timelyCount == 0 {
		path.timelySince = s.now
	}
	path.timelyCount, path.remainingCount = path.timelyCount+replyCount, path.remainingCount-replyCount
	if isDelayed {
		path.timelyCount, path.isUnmeasured = 0, path.remainingCount <= 0
	} else if path.timelyCount >= 8 && s.now-path.timelySince > s.leasePeriod/4 {
		path.remainingCount, path.isUnmeasured = 480, false
	}
	p.unmeasuredPathCount += chooseValue(path.isUnmeasured, 1, 0)
}
