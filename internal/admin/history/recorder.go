package history

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const (
	// minFaultDurationMs omits the problems that every start and election causes.
	minFaultDurationMs = 1500
	maxDetailLength    = 200
)

// clusterKinds are reported by many nodes, and concern none of them.
var clusterKinds = []status.ProblemKind{status.MajorityAtRisk, status.VoterReplaced, status.VoterMoveBlocked, status.UpgradeUnfinished, status.LeasePeriodUnconfirmed}

// Recorder keeps the history of one node. It is safe for concurrent use, and its zero value is empty.
type Recorder struct {
	mutex sync.Mutex
	// origin is the time of the first call. Later times are monotonic offsets from it, so a step of the clock changes no duration.
	origin  time.Time
	totals  Sample // Since the start of the process. The buckets may wrap around.
	history History
	cluster *topology.Cluster
	// expectedPeers is the result of listExpectedPeers for cluster.
	expectedPeers []expectedPeer
}

// expectedPeer is a node that exchanges leases with this one.
type expectedPeer struct {
	*topology.Node
	isHolder bool // Of a range in which this node votes.
}

// listExpectedPeers returns the voters of the node's ranges, and the holders of those in which it votes.
func listExpectedPeers(cluster *topology.Cluster, nodeName string) (peers []expectedPeer) {
	self, isVoter, isHolder := cluster.FindNode(nodeName), map[topology.NodeID]bool{}, map[topology.NodeID]bool{}
	if self == nil {
		return nil
	}
	for rangeID := range topology.RangeID(cluster.CountAllRanges()) {
		if !slices.Contains(cluster.GetHolders(self.Site, rangeID), self.ID) {
			continue
		}
		voters := cluster.GetVoters(rangeID)
		for _, id := range voters {
			isVoter[id] = true
		}
		for index := 0; index < len(cluster.Sites) && slices.Contains(voters, self.ID); index++ {
			for _, id := range cluster.GetHolders(cluster.Sites[index].Name, rangeID) {
				isHolder[id] = true
			}
		}
	}
	for index, node := range cluster.Nodes {
		if (isVoter[node.ID] || isHolder[node.ID]) && node.ID != self.ID {
			peers = append(peers, expectedPeer{&cluster.Nodes[index], isHolder[node.ID]})
		}
	}
	return peers
}

func (r *Recorder) convertTime(now time.Time) int64 {
	if r.origin.IsZero() {
		r.origin = now
	}
	return r.origin.UnixMilli() + now.Sub(r.origin).Milliseconds()
}

// RecordStatus must be called about once a second.
func (r *Recorder) RecordStatus(now time.Time, cluster *topology.Cluster, node *status.Node) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.cluster != cluster {
		r.cluster, r.expectedPeers = cluster, listExpectedPeers(cluster, node.Name)
	}
	h := &r.history
	h.NowMs = r.convertTime(now)
	if startMs := h.NowMs - h.NowMs%IntervalMs; len(h.Samples) == 0 || h.Samples[len(h.Samples)-1].StartMs != startMs {
		h.deleteBefore(h.NowMs - Retention.Milliseconds())
		h.Samples = append(h.Samples, Sample{StartMs: startMs, NodeCount: 1})
	}
	h.Samples[len(h.Samples)-1].Add(r.takeIncrease(node))

	h.Faults = slices.DeleteFunc(h.Faults, func(fault Fault) bool { return isBrief(fault) && !fault.IsOngoing })
	for index := range h.Faults {
		h.Faults[index].IsOngoing = false
	}
	if faults := listFaults(node, r.expectedPeers, h.NowMs); len(faults) > 0 {
		h.Faults = mergeFaults(append(h.Faults, faults...))
	}
}

// takeIncrease returns the commands since the previous call.
func (r *Recorder) takeIncrease(node *status.Node) (increase Sample) {
	advanceTotal := func(total *uint64, current uint64) uint64 {
		previous := *total
		*total = max(previous, current) // The terms of a sum are not read atomically.
		return *total - previous
	}
	increase.ReadCount = advanceTotal(&r.totals.ReadCount, node.LocalReadCount+node.WaitedReadCount+node.SiteReadCount+node.RemoteReadCount)
	increase.WriteCount = advanceTotal(&r.totals.WriteCount, node.WriteCount)
	increase.FailureCount = advanceTotal(&r.totals.FailureCount, node.RefusedReadCount+node.RefusedWriteCount+node.UncertainWriteCount)
	for index := range increase.ReadLatency {
		increase.ReadLatency[index] = uint32(node.ReadLatency.Counts[index]) - r.totals.ReadLatency[index]
		increase.WriteLatency[index] = uint32(node.WriteLatency.Counts[index]) - r.totals.WriteLatency[index]
	}
	r.totals.Add(Sample{ReadLatency: increase.ReadLatency, WriteLatency: increase.WriteLatency})
	return increase
}

func isBrief(fault Fault) bool { return fault.EndMs-fault.StartMs < minFaultDurationMs }

// listFaults includes the node's unreachable peers, because a node that is down records nothing.
func listFaults(node *status.Node, expectedPeers []expectedPeer, nowMs int64) (faults []Fault) {
	minoritySite := ""
	for _, problem := range node.Diagnose() {
		detail := problem.Describe()
		fault := Fault{Kind: problem.Kind, Site: node.Site, Nodes: []string{node.Name}, Detail: detail[:min(len(detail), maxDetailLength)]}
		switch {
		case problem.Kind == status.VoterUnreachable:
			continue
		case problem.Kind == status.MajorityLost:
			if node.GetGlobalProtocol().UnavailableRangeCount > 0 {
				minoritySite = node.Site
			} else {
				fault.Detail = fmt.Sprintf("only in keyspace %s; %s", formatUnavailableKeyspaces(node), fault.Detail)
			}
		case slices.Contains(clusterKinds, problem.Kind):
			fault.Site, fault.Nodes = "", nil
		}
		faults = append(faults, fault)
	}
	isLive := make(map[string]bool, len(node.Peers)) // A voter omits a holder that has been silent for two lease periods.
	for _, peer := range node.Peers {
		isLive[peer.Name] = peer.IsLive
	}
	for _, peer := range expectedPeers {
		// A non-voter cannot distinguish a voter's fault from its own link's, and the other voters record the former.
		if (peer.isHolder || minoritySite != "") && !isLive[peer.Name] && node.ClusterID != "" && !node.IsRemoved {
			faults = append(faults, Fault{
				Kind: status.NodeUnreachable, Site: peer.Site, Nodes: []string{peer.Name}, Detail: "first noticed by " + node.Name, MinoritySite: minoritySite,
			})
		}
	}
	for index := range faults {
		faults[index].StartMs, faults[index].EndMs, faults[index].IsOngoing = nowMs, nowMs, true
	}
	return faults
}

func formatUnavailableKeyspaces(node *status.Node) string {
	var names []string
	for _, keyspace := range node.Keyspaces {
		if keyspace.UnavailableRangeCount > 0 {
			names = append(names, keyspace.Name)
		}
	}
	return status.FormatNames(names)
}

// GetHistory returns a copy of the part that is at most maxAge old.
func (r *Recorder) GetHistory(now time.Time, maxAge time.Duration) History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result := History{
		NowMs: r.convertTime(now), NodeCount: 1, Samples: slices.Clone(r.history.Samples), Faults: slices.DeleteFunc(slices.Clone(r.history.Faults), isBrief),
	}
	result.deleteBefore(result.NowMs - maxAge.Milliseconds())
	return result
}
