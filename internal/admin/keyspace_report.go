package admin

import (
	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// KeyspaceReport is the state of one keyspace at the nodes of its sites.
type KeyspaceReport struct {
	topology.Keyspace
	NodeCount      int `json:"node_count"`
	ReadyNodeCount int `json:"ready_node_count"`
	// DownRangeCount counts the ranges that no holder that answers serves.
	DownRangeCount int `json:"down_range_count"`
	// LeadMs is the longest of any node.
	LeadMs float64 `json:"lead_ms"`
}

// SummarizeKeyspaces returns nil without regional keyspaces. Otherwise the global one is first.
func SummarizeKeyspaces(cluster *topology.Cluster, nodes []NodeReport) (reports []KeyspaceReport) {
	if len(cluster.Keyspaces) == 0 {
		return nil
	}
	nodesByName := make(map[string]NodeReport, len(nodes))
	for _, node := range nodes {
		nodesByName[node.Name] = node
	}
	for id := range cluster.CountKeyspaces() {
		members := cluster.SelectKeyspace(id)
		report := KeyspaceReport{NodeCount: len(members.Nodes), DownRangeCount: countDownRanges(cluster, id, nodesByName)}
		if report.Name = topology.GlobalKeyspaceName; id != topology.GlobalKeyspace {
			report.Keyspace = *cluster.GetKeyspace(id)
		}
		for _, member := range members.Nodes {
			if state := status.FindKeyspace(nodesByName[member.Name].Keyspaces, report.Name); state != nil && state.IsReady {
				report.ReadyNodeCount, report.LeadMs = report.ReadyNodeCount+1, max(report.LeadMs, state.LeadMs)
			}
		}
		reports = append(reports, report)
	}
	return reports
}

func countDownRanges(cluster *topology.Cluster, id topology.KeyspaceID, nodesByName map[string]NodeReport) (downCount int) {
	for rangeID, end := cluster.GetKeyspaceRanges(id); rangeID < end; rangeID++ {
		if isRangeDown(cluster, rangeID, nodesByName) {
			downCount++
		}
	}
	return downCount
}

// isRefusingKeyspace is IsRefusing for the commands of one keyspace.
func (n *NodeReport) isRefusingKeyspace(name string) bool {
	state := status.FindKeyspace(n.Keyspaces, name)
	return n.IsRefusing && (state == nil || state.IsRefusing() || n.hasOwnProblem(status.Removed))
}
