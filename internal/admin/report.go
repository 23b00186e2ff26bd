package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// ClusterPath is the route of a node's own copy of the placement table, which needs no quorum.
const ClusterPath = "/cluster"

// writeDelayMarginMs is how long past its round trip a write may wait for a node before the node is reported.
const writeDelayMarginMs = 100

// Report is the state of a cluster as its nodes describe it.
type Report struct {
	Cluster            *topology.Cluster `json:"-"` // The newest.
	ConfigVersion      uint64            `json:"config_version"`
	ReachableNodeCount int               `json:"reachable_node_count"`
	ReadyNodeCount     int               `json:"ready_node_count"`
	WriteDelays        []WriteDelay      `json:"write_delays"` // At most one per site, the longest first.
	Findings           []Finding         `json:"findings"`
	Keyspaces          []KeyspaceReport  `json:"keyspaces,omitempty"`
	Sites              []SiteReport      `json:"sites"`
	Nodes              []NodeReport      `json:"nodes"`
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
	NodeCount          int              `json:"node_count"`
	ReachableNodeCount int              `json:"reachable_node_count"`
	ReadyNodeCount     int              `json:"ready_node_count"`
	RangeCount         int              `json:"range_count"` // Copies that the site should hold.
	LeasedRangeCount   int              `json:"leased_range_count"`
	LeaderRangeCount   int              `json:"leader_range_count"`
	MovingRangeCount   int              `json:"moving_range_count"`
	GrantDurationMs    float64          `json:"grant_duration_ms"`
	FeedLagMs          float64          `json:"feed_lag_ms"`
	ClockBoundMs       float64          `json:"clock_bound_ms"`       // Negative if a node's clock is unbounded.
	LocalReadCount     uint64           `json:"local_read_count"`     // Answered inside the site.
	NonLocalReadCount  uint64           `json:"non_local_read_count"` // Answered elsewhere, or refused.
	WriteCount         uint64           `json:"write_count"`
	RefusedReadCount   uint64           `json:"refused_read_count"`
	FailedWriteCount   uint64           `json:"failed_write_count"` // Refused or uncertain.
	ReadLatency        status.Histogram `json:"read_latency"`
	WriteLatency       status.Histogram `json:"write_latency"`
}

// NodeReport is the answer of one node.
type NodeReport struct {
	Name      string  `json:"name"`
	Site      string  `json:"site"`
	Problem   string  `json:"problem,omitempty"` // Why the node is not ready.
	Status    *Status `json:"status"`            // Nil if the node did not answer.
	CallError error   `json:"-"`

	// The input of ListFindings.
	IsReachable     bool              `json:"is_reachable"`
	IsRefusing      bool              `json:"is_refusing"` // It refuses the commands of some of its ranges.
	Release         string            `json:"release,omitempty"`
	AuthorityDigest string            `json:"ca_digest,omitempty"`
	SettingDigests  map[string]string `json:"setting_digests,omitempty"`
	Problems        []status.Problem  `json:"problems,omitempty"`
	Keyspaces       []status.Keyspace `json:"keyspaces,omitempty"`
}

// Connector returns a client for the admin port of a node.
type Connector func(node *topology.Node) (*Client, error)

// NewToolConnector returns a Connector with the credentials of NewClusterClient.
func NewToolConnector(configuration *config.Config) Connector {
	return func(node *topology.Node) (*Client, error) {
		client, err := NewClusterClient(configuration, node.AdminAddress)
		if err == nil {
			client.target.NodeName = node.Name
		}
		return client, err
	}
}

// CallNode is Client.Call on the node, with a timeout.
func (c Connector) CallNode(ctx context.Context, node *topology.Node, timeout time.Duration, method, path string, request, response any) error {
	client, err := c(node)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return client.Call(ctx, method, path, request, response)
}

// CollectReport asks every node for its status, and waits at most timeout for each. If a node has a newer
// membership than cluster, the report covers that.
func CollectReport(ctx context.Context, cluster *topology.Cluster, connector Connector, timeout time.Duration) Report {
	nodes := QueryNodes(ctx, cluster.Nodes, connector, timeout)
	newestRank, newestIndex := cluster.GetID().Rank, 0
	for index, node := range nodes {
		if node.Status != nil && node.Status.ConfigurationID.Rank > newestRank {
			newestRank, newestIndex = node.Status.ConfigurationID.Rank, index
		}
	}
	if newer := new(topology.Cluster); newestRank > cluster.GetID().Rank &&
		connector.CallNode(ctx, &cluster.Nodes[newestIndex], timeout, http.MethodGet, ClusterPath, nil, newer) == nil {
		cluster, nodes = newer, QueryNodes(ctx, newer.Nodes, connector, timeout)
	}
	markConfigurationConflicts(nodes)
	report := Report{Cluster: cluster, ConfigVersion: cluster.Version, Nodes: nodes, WriteDelays: FindWriteDelays(nodes), Findings: ListFindings(cluster, nodes)}
	report.Keyspaces = SummarizeKeyspaces(cluster, nodes)
	for _, site := range cluster.Sites {
		summary := SummarizeSite(cluster, site, nodes)
		report.ReachableNodeCount += summary.ReachableNodeCount
		report.ReadyNodeCount += summary.ReadyNodeCount
		report.Sites = append(report.Sites, summary)
	}
	return report
}

// SummarizeSite combines those of nodes that belong to site.
func SummarizeSite(cluster *topology.Cluster, site topology.Site, nodes []NodeReport) SiteReport {
	summary := SiteReport{Site: site, NodeCount: len(cluster.GetSiteNodes(site.Name)), RangeCount: cluster.CountCopies(site.Name)}
	for _, node := range nodes {
		if node.Site != site.Name || node.Status == nil {
			continue
		}
		summary.ReachableNodeCount++
		if node.Problem == "" {
			summary.ReadyNodeCount++
		}
		summary.addStatus(&node.Status.Node)
	}
	return summary
}

func (s *SiteReport) addStatus(node *status.Node) {
	s.LeasedRangeCount += node.LeasedRangeCount
	s.LeaderRangeCount += node.LeaderRangeCount
	if node.ClusterID != "" { // Before bootstrap a node has none of its copies, but nothing moves.
		s.MovingRangeCount += node.MovingRangeCount
	}
	s.GrantDurationMs = max(s.GrantDurationMs, node.GrantDurationMs)
	s.FeedLagMs = max(s.FeedLagMs, node.FeedLagMs)
	if min(s.ClockBoundMs, node.ClockBoundMs) < 0 {
		s.ClockBoundMs = -1
	} else {
		s.ClockBoundMs = max(s.ClockBoundMs, node.ClockBoundMs)
	}
	s.LocalReadCount += node.LocalReadCount + node.WaitedReadCount + node.SiteReadCount
	s.NonLocalReadCount += node.RemoteReadCount + node.RefusedReadCount
	s.RefusedReadCount += node.RefusedReadCount
	s.FailedWriteCount += node.RefusedWriteCount + node.UncertainWriteCount
	s.WriteCount += node.WriteCount
	s.ReadLatency.Add(node.ReadLatency)
	s.WriteLatency.Add(node.WriteLatency)
}

// QueryNodes returns the answer of each of nodes, in their order. It waits at most timeout for each.
func QueryNodes(ctx context.Context, nodes []topology.Node, connector Connector, timeout time.Duration) []NodeReport {
	reports := make([]NodeReport, len(nodes))
	_ = CallEach(nodes, func(index int, node topology.Node) error { // Failures are part of the report.
		reports[index] = queryNode(ctx, &node, connector, timeout)
		return nil
	})
	return reports
}

func queryNode(ctx context.Context, node *topology.Node, connector Connector, timeout time.Duration) NodeReport {
	result := NodeReport{Name: node.Name, Site: node.Site}
	var answer Status
	err := connector.CallNode(ctx, node, timeout, http.MethodGet, "/status", nil, &answer)
	switch {
	case err != nil:
		result.Problem, result.CallError = DescribeCallError(err), err
	case answer.Name != node.Name:
		result.Problem = fmt.Sprintf("%s is node %q", node.AdminAddress, answer.Name)
	default:
		result.setStatus(&answer)
	}
	return result
}

func (n *NodeReport) setStatus(answer *Status) {
	n.Status, n.IsReachable, n.IsRefusing = answer, true, answer.CheckServing() != nil
	n.Release, n.AuthorityDigest, n.Problems = describeRelease(&answer.Node), answer.AuthorityDigest, answer.Problems
	n.SettingDigests, n.Keyspaces = answer.SettingDigests, answer.Keyspaces
	if answer.Problems == nil {
		n.Problems = answer.Diagnose()
	}
	if err := answer.CheckReady(); err != nil {
		n.Problem = err.Error()
	}
}

func describeRelease(node *status.Node) string {
	if node.MaxWireVersion == 0 {
		return fmt.Sprintf("release %s, whose wire version is too old for a rolling upgrade", node.Version)
	}
	return fmt.Sprintf("release %s, with wire version %d", node.Version, node.MaxWireVersion)
}

// DescribeCallError explains why a node did not answer. The common causes omit the address, so that nodes share them.
func DescribeCallError(err error) string {
	if requestError, isRequestError := errors.AsType[*url.Error](err); isRequestError {
		err = requestError.Err
	}
	_, isLookupError := errors.AsType[*net.DNSError](err)
	errno, isSystemError := errors.AsType[syscall.Errno](err)
	_, isNetworkError := errors.AsType[*net.OpError](err)
	switch {
	case isLookupError:
		return "unreachable: its host name does not resolve"
	case errno == syscall.ECONNREFUSED:
		return "unreachable: connection refused, so the process is probably not running"
	case errors.Is(err, context.DeadlineExceeded):
		return "unreachable: no answer in time from the node, its network or DNS"
	case isSystemError && isNetworkError:
		return "unreachable: " + errno.Error()
	}
	return "unreachable: " + err.Error()
}

// FindWriteDelays returns the longest delay that each site causes, the longest first. It ignores the view of a node
// that is not ready: a voter that is cut off waits for every site.
func FindWriteDelays(nodes []NodeReport) []WriteDelay {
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
