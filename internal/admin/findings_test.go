package admin

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// diagnosedCluster has the states of the voters a-0, b-0 and c-0 and the non-voter d-0. A missing node does not answer.
type diagnosedCluster map[string]*status.Node

func (c diagnosedCluster) cutOff(name string, voters ...string) {
	node := c[name]
	for index := range node.Peers {
		peer := &node.Peers[index]
		peer.IsLive = !slices.Contains(voters, peer.Name)
		peer.IsAnswering = peer.IsLive
	}
	if len(voters) == 1 {
		node.AtRiskRangeCount = 4
	} else {
		node.UnavailableRangeCount, node.IsReady = 4, false
	}
}

func buildDiagnosedReport(t *testing.T, applyFault func(diagnosedCluster)) Report {
	var sites []topology.Site
	var nodes []topology.Node
	states := diagnosedCluster{}
	for index, site := range []string{"a", "b", "c", "d"} {
		name := site + "-0"
		sites = append(sites, topology.Site{Name: site, Region: site, IsVoter: site != "d"})
		nodes = append(nodes, topology.Node{ID: topology.NodeID(index + 1), Name: name, Site: site, PeerAddress: site + ":1", ClientAddress: site + ":2", AdminAddress: site + ":3"})
		states[name] = &status.Node{Name: name, Site: site, Version: "v2", ClusterID: "1", MinWireVersion: 6, MaxWireVersion: 7, ConfigurationID: topology.ConfigurationID{Rank: 1, Digest: 1}}
		states[name].Protocol = status.Protocol{IsReady: true, HasClockSource: true, MaxRoundTripMs: 500}
		if site != "d" {
			states[name].VoterRangeCount = 4
		}
		for _, voter := range slices.DeleteFunc([]string{"a-0", "b-0", "c-0"}, func(voter string) bool { return voter == name }) {
			states[name].Peers = append(states[name].Peers, status.Peer{Name: voter, IsVoter: true, IsLive: true, IsAnswering: true})
		}
	}
	cluster, err := topology.NewCluster(4, 1, sites, nodes)
	require.NoError(t, err)
	applyFault(states)
	var reports []NodeReport
	for _, node := range nodes {
		report := NodeReport{Name: node.Name}
		if state := states[node.Name]; state != nil {
			report.setStatus(&Status{Node: *state})
		}
		reports = append(reports, report)
	}
	markConfigurationConflicts(reports)
	for _, report := range reports {
		require.NotContains(t, report.Problem, "node resume")
	}
	return Report{Cluster: cluster, Nodes: reports}
}

func listFindingLines(t *testing.T, applyFault func(diagnosedCluster)) (lines []string) {
	report := buildDiagnosedReport(t, applyFault)
	for _, finding := range ListFindings(report.Cluster, report.Nodes) {
		lines = append(lines, fmt.Sprint(finding.Kind, " ", finding.Items))
	}
	return lines
}

func TestFindingsNameOnlyTheCause(t *testing.T) {
	for name, test := range map[string]struct {
		applyFault func(diagnosedCluster)
		expected   []string
	}{
		"healthy":              {func(diagnosedCluster) {}, nil},
		"only the admin ports": {func(c diagnosedCluster) { delete(c, "a-0"); delete(c, "b-0") }, []string{"node_unreachable [{[a-0 b-0] }]"}},
		"one voter is cut off": {
			func(c diagnosedCluster) {
				c.cutOff("a-0", "b-0", "c-0")
				c.cutOff("b-0", "a-0")
				c["b-0"].Peers[0].RoundTripMs = 900 // The last measurement.
			},
			[]string{"majority_at_risk [{[b-0] cannot reach a-0}]", "majority_lost [{[a-0] cannot reach b-0, c-0}]"},
		},
		"a non-voter gets no timely reply from a voter": {
			func(c diagnosedCluster) { c.cutOff("d-0", "a-0") },
			[]string{"voter_unreachable [{[d-0] cannot reach a-0}]"},
		},
		"one voter is down": {
			func(c diagnosedCluster) {
				delete(c, "a-0")
				for name := range c {
					c.cutOff(name, "a-0")
				}
			},
			[]string{"majority_at_risk [{[b-0 c-0] cannot reach a-0}]", "node_unreachable [{[a-0] }]"},
		},
		"two voters are down": {
			func(c diagnosedCluster) {
				delete(c, "a-0")
				delete(c, "b-0")
				c.cutOff("c-0", "a-0", "b-0")
				c.cutOff("d-0", "a-0", "b-0")
			},
			[]string{"cluster_down [{[] 4 of 4 ranges have lost the majority of their voters; voters are unreachable at a, b}]", "node_unreachable [{[a-0 b-0] }]"},
		},
		"slow voter": {
			func(c diagnosedCluster) {
				for _, node := range c {
					node.Peers[0].RoundTripMs = 150
				}
				c["a-0"].Peers[1].RoundTripMs = 150
			},
			[]string{"slow_link [{[a-0] the round trip to every voter is 150 ms longer than usual}]"},
		},
		"no chronyd":             {func(c diagnosedCluster) { c["d-0"].HasClockSource, c["d-0"].ClockSource = false, "chrony" }, []string{"no_clock_source [{[d-0] }]"}},
		"step of a stated clock": {func(c diagnosedCluster) { c["d-0"].HasClockSource, c["d-0"].ClockSource = false, "stated" }, []string{"clock_stepped [{[d-0] }]"}},
		"release without wire versions": {
			func(c diagnosedCluster) { c["d-0"] = &status.Node{Version: "v1", ClusterID: "1"} },
			[]string{"version_mismatch [{[a-0 b-0 c-0] release v2, with wire version 7} {[d-0] release v1, whose wire version is too old for a rolling upgrade}]"},
		},
		"another CA": {
			func(c diagnosedCluster) { c["a-0"].AuthorityDigest, c["b-0"].AuthorityDigest = "01", "02" },
			[]string{"certificate_mismatch [{[a-0] ca.crt and ca.crl have the digest 01} {[b-0] ca.crt and ca.crl have the digest 02}]"},
		},
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, test.expected, listFindingLines(t, test.applyFault)) })
	}
}
