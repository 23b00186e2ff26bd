package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// Finding is one kind of problem, over all nodes.
type Finding struct {
	Kind status.ProblemKind `json:"kind"`
	status.Description
	Items []FindingItem `json:"items"`
}

// FindingItem is a detail, with the nodes that it applies to. Either may be empty.
type FindingItem struct {
	Nodes  []string `json:"nodes"`
	Detail string   `json:"detail"`
}

// findingSet groups the items of each kind by their detail.
type findingSet map[status.ProblemKind]map[string][]string

func (s findingSet) addItem(kind status.ProblemKind, detail string, nodeNames ...string) {
	if s[kind] == nil {
		s[kind] = map[string][]string{}
	}
	s[kind][detail] = append(s[kind][detail], nodeNames...)
}

// hasOwnProblem reports whether the node has a problem of that kind that concerns no single peer.
func (n *NodeReport) hasOwnProblem(kind status.ProblemKind) bool {
	return slices.ContainsFunc(n.Problems, func(problem status.Problem) bool { return problem.Kind == kind && problem.Peer == "" })
}

// ListFindings combines the problems of the nodes of cluster, the most urgent first. It does not use NodeReport.Status.
func ListFindings(cluster *topology.Cluster, nodes []NodeReport) []Finding {
	set, nodesByName := findingSet{}, make(map[string]NodeReport, len(nodes))
	missingVoters := map[string]bool{} // Those that a MajorityAtRisk problem names.
	for _, node := range nodes {
		nodesByName[node.Name] = node
		for _, problem := range node.Problems {
			if problem.Kind == status.VoterUnreachable && node.hasOwnProblem(status.MajorityAtRisk) {
				missingVoters[problem.Peer] = true
			}
		}
	}
	for _, node := range nodes {
		if !node.IsReachable {
			set.addItem(status.NodeUnreachable, node.Problem, node.Name)
			continue
		}
		set.addItem(status.VersionMismatch, node.Release, node.Name)
		if node.AuthorityDigest != "" {
			set.addItem(status.CertificateMismatch, "ca.crt and ca.crl have the digest "+node.AuthorityDigest, node.Name)
		}
		for _, problem := range node.Problems {
			if !isConsequence(problem, node, nodesByName[problem.Peer], missingVoters) {
				set.addItem(problem.Kind, problem.Describe(), node.Name)
			}
		}
	}
	for _, kind := range []status.ProblemKind{status.VersionMismatch, status.CertificateMismatch} {
		if len(set[kind]) == 1 {
			delete(set, kind)
		}
	}
	set.addSettingMismatches(nodes)
	for id := range cluster.CountKeyspaces() {
		if outage := describeOutage(cluster, id, nodesByName); outage != "" {
			if len(cluster.Keyspaces) > 0 {
				outage = fmt.Sprintf("keyspace %s: %s", cluster.GetKeyspace(id).GetName(), outage)
			}
			set.addItem(status.ClusterDown, outage)
			delete(set, status.MajorityLost)
		}
	}
	return set.listFindings()
}

func (s findingSet) addSettingMismatches(nodes []NodeReport) {
	firstDigests, isMismatched := map[string]string{}, map[string]bool{}
	for _, node := range nodes {
		for key, digest := range node.SettingDigests {
			firstDigests[key] = cmp.Or(firstDigests[key], digest)
			isMismatched[key] = isMismatched[key] || firstDigests[key] != digest
		}
	}
	for _, node := range nodes {
		for key, digest := range node.SettingDigests {
			if isMismatched[key] {
				s.addItem(status.SettingsMismatch, key+" = "+digest, node.Name)
			}
		}
	}
}

// isConsequence reports whether another problem explains problem.
func isConsequence(problem status.Problem, node, peer NodeReport, missingVoters map[string]bool) bool {
	if problem.Kind == status.VoterUnreachable {
		return node.hasOwnProblem(status.MajorityLost) || missingVoters[problem.Peer] || peer.hasOwnProblem(status.MajorityLost)
	}
	return problem.Kind == status.SlowLink && peer.hasOwnProblem(status.SlowLink)
}

func (s findingSet) listFindings() []Finding {
	findings := []Finding{}
	for kind, nodesByDetail := range s {
		// A node of a later release may report a kind that this one lacks.
		finding := Finding{Kind: kind, Description: cmp.Or(status.Descriptions[kind], status.Description{Severity: status.Warning, Title: string(kind)})}
		for detail, nodeNames := range nodesByDetail {
			finding.Items = append(finding.Items, FindingItem{Nodes: nodeNames, Detail: detail})
		}
		slices.SortFunc(finding.Items, func(left, right FindingItem) int {
			return cmp.Or(slices.Compare(left.Nodes, right.Nodes), cmp.Compare(left.Detail, right.Detail))
		})
		findings = append(findings, finding)
	}
	slices.SortFunc(findings, func(left, right Finding) int {
		return cmp.Or(cmp.Compare(left.Severity, right.Severity), cmp.Compare(left.Kind, right.Kind))
	})
	return findings
}

// describeOutage returns the empty string unless some range of the keyspace is down.
func describeOutage(cluster *topology.Cluster, id topology.KeyspaceID, nodesByName map[string]NodeReport) string {
	downCount, members := countDownRanges(cluster, id, nodesByName), cluster.SelectKeyspace(id)
	if downCount == 0 {
		return ""
	}
	if id != topology.GlobalKeyspace && !slices.ContainsFunc(members.Nodes, func(member topology.Node) bool { return nodesByName[member.Name].IsReachable }) {
		return "no node of its sites answers: " + status.FormatNames(cluster.GetKeyspace(id).Sites)
	}
	voterSites, isMajorityLost := map[string]bool{}, false
	for _, node := range nodesByName {
		isMajorityLost = isMajorityLost || node.hasOwnProblem(status.MajorityLost)
		for _, problem := range node.Problems {
			if voter := cluster.FindNode(problem.Peer); voter != nil && problem.Kind == status.VoterUnreachable && members.FindSite(voter.Site) != nil {
				voterSites[voter.Site] = true
			}
		}
	}
	if !isMajorityLost {
		return fmt.Sprintf("up to %d of %d ranges are blocked", downCount, cluster.RangeCount)
	}
	return fmt.Sprintf("%d of %d ranges have lost the majority of their voters; voters are unreachable at %s",
		downCount, cluster.RangeCount, status.FormatNames(slices.Sorted(maps.Keys(voterSites))))
}

// isRangeDown reports whether no holder that answers serves the range. If none answers, the caller's network may be the cause,
// so that counts only for a regional keyspace, and only while another node answers.
func isRangeDown(cluster *topology.Cluster, rangeID topology.RangeID, nodesByName map[string]NodeReport) (isDown bool) {
	keyspace := cluster.GetKeyspace(cluster.GetRangeKeyspace(rangeID))
	keyspaceName := keyspace.GetName()
	for _, site := range cluster.Sites {
		for _, id := range cluster.GetHolders(site.Name, rangeID) {
			node := nodesByName[cluster.GetNode(id).Name]
			isRefusing := node.isRefusingKeyspace(keyspaceName)
			if node.IsReachable && !isRefusing && !node.hasOwnProblem(status.NotBootstrapped) {
				return false
			}
			isDown = isDown || isRefusing
		}
	}
	return isDown || keyspace != nil && slices.ContainsFunc(cluster.Nodes, func(member topology.Node) bool {
		node := nodesByName[member.Name]
		return node.IsReachable && !node.hasOwnProblem(status.NotBootstrapped)
	})
}
