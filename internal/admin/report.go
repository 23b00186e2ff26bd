package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"leasekv/internal/topology"
)

// writeDelayMarginMs is how long past its round trip a write may wait for a node before the node is reported.
const writeDelayMarginMs = 100

// Report is the state of a cluster as its nodes describe it.
type Report struct {
	ReachableNodeCount int          `json:"reachable_node_count"`
	ReadyNodeCount     int          `json:"ready_node_count"`
	WriteDelays        []WriteDelay `json:"write_delays"` // At most one per site, the longest first.
	Sites              []SiteReport `json:"sites"`
	Nodes              []NodeReport `json:"nodes"`
}

// WriteDelay says that a write at Voter is waiting for Node of Site.
type WriteDelay struct {
	Site       string  `json:"site"`
	Node       string  `json:"node"`
	Voter      string  `json:"voter"`
	BlockingMs float64 `json:"blocking_ms"`
}

// SiteReport has the sums of the counts, and the maxima of the durations, of the nodes of a site.
type SiteReport struct {
	topology.Site
	NodeCount        int     `json:"node_count"`
	ReadyNodeCount   int     `json:"ready_node_count"`
	RangeCount       int     `json:"range_count"` // Copies that the site should hold.
	LeasedRangeCount int     `json:"leased_range_count"`
	LeaderRangeCount int     `json:"leader_range_count"`
	GrantDurationMs  float64 `json:"grant_duration_ms"`
	FeedLagMs        float64 `json:"feed_lag_ms"`
}

// NodeReport is the answer of one node.
type NodeReport struct {
	Name    string  `json:"name"`
	Site    string  `json:"site"`
	Problem string  `json:"problem,omitempty"` // Why the node is not ready.
	Status  *Status `json:"status"`            // Nil if the node did not answer.
}

// CollectReport asks every node for its status, and waits at most timeout for each.
func CollectReport(ctx context.Context, cluster *topology.Cluster, timeout time.Duration) Report {
	report := Report{Nodes: make([]NodeReport, len(cluster.Nodes))}
	_ = CallEach(cluster.Nodes, func(index int, node topology.Node) error { // Failures are part of the report.
		report.Nodes[index] = queryNode(ctx, node, timeout)
		return nil
	})
	for _, site := range cluster.Sites {
		summary := SiteReport{Site: site, NodeCount: len(cluster.GetSiteNodes(site.Name))}
		summary.RangeCount = cluster.RangeCount * min(cluster.CopiesPerSite, summary.NodeCount)
		for _, node := range report.Nodes {
			if node.Site != site.Name || node.Status == nil {
				continue
			}
			report.ReachableNodeCount++
			if node.Problem == "" {
				summary.ReadyNodeCount++
			}
			summary.LeasedRangeCount += node.Status.LeasedRangeCount
			summary.LeaderRangeCount += node.Status.LeaderRangeCount
			summary.GrantDurationMs = max(summary.GrantDurationMs, node.Status.GrantDurationMs)
			summary.FeedLagMs = max(summary.FeedLagMs, node.Status.FeedLagMs)
		}
		report.ReadyNodeCount += summary.ReadyNodeCount
		report.Sites = append(report.Sites, summary)
	}
	report.WriteDelays = findWriteDelays(report.Nodes)
	return report
}

func queryNode(ctx context.Context, node topology.Node, timeout time.Duration) NodeReport {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	result := NodeReport{Name: node.Name, Site: node.Site}
	answer, err := NewClient(node.AdminAddress).GetStatus(ctx)
	switch {
	case err != nil:
		result.Problem = fmt.Sprintf("unreachable: %v", err)
	case answer.Name != node.Name:
		result.Problem = fmt.Sprintf("%s is node %q", node.AdminAddress, answer.Name)
	default:
		result.Status = &answer
		if err := CheckReady(answer.Node); err != nil {
			result.Problem = err.Error()
		}
	}
	return result
}

// findWriteDelays ignores the view of a node that is not ready: a voter that is cut off waits for every site.
func findWriteDelays(nodes []NodeReport) []WriteDelay {
	delaysBySite := make(map[string]WriteDelay)
	for _, node := range nodes {
		if node.Problem != "" {
			continue
		}
		for _, peer := range node.Status.Peers {
			if peer.BlockingMs > max(peer.RoundTripMs+writeDelayMarginMs, delaysBySite[peer.Site].BlockingMs) {
				delaysBySite[peer.Site] = WriteDelay{Site: peer.Site, Node: peer.Name, Voter: node.Name, BlockingMs: peer.BlockingMs}
			}
		}
	}
	delays := slices.AppendSeq([]WriteDelay{}, maps.Values(delaysBySite))
	slices.SortFunc(delays, func(left, right WriteDelay) int {
		return cmp.Or(cmp.Compare(right.BlockingMs, left.BlockingMs), cmp.Compare(left.Site, right.Site))
	})
	return delays
}
