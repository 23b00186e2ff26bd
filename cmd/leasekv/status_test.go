package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestStatusOfAThousandFailedNodesFitsOnAPage(t *testing.T) {
	report := admin.Report{Sites: make([]admin.SiteReport, 40)}
	for index := range 1000 {
		report.Nodes = append(report.Nodes, admin.NodeReport{Name: fmt.Sprint("n", index), Site: fmt.Sprint("s", index/25), Problem: "unreachable"})
	}
	if text := formatReport(report, false); strings.Count(text, "\n") > 60 || !strings.Contains(text, "990 more nodes") {
		t.Errorf("the status is:\n%s", text)
	}
}

func TestNodeHostIsValidated(t *testing.T) {
	for argument, expected := range map[string]string{
		"db.example.com": "db.example.com:9000", "10.0.0.1:7100": "10.0.0.1:9100", "::1": "[::1]:9000", "[::1]:1": "[::1]:2001",
		"": "", "a b": "", "a:x": "", "a:64000": "", "0.0.0.0": "",
	} {
		var host nodeHost
		if err := host.UnmarshalText([]byte(argument)); (err != nil) != (expected == "") || err == nil && host.buildNode("n").PeerAddress != expected {
			t.Errorf("%q gives %v, %v; expected the peer address %q", argument, host, err, expected)
		}
	}
}

func TestStatusNamesNodesWithFaultInjection(t *testing.T) {
	report := admin.Report{Nodes: []admin.NodeReport{{Name: "a-0", Status: new(admin.Status)}, {Name: "b-0", Status: new(admin.Status)}}}
	require.NotContains(t, formatReport(report, false), "--emulate-wan")
	for index, expected := range []string{"a-0", "every node"} {
		report.Nodes[index].Status.IsFaultInjectionEnabled = true
		require.Contains(t, formatReport(report, false), "(--emulate-wan) is enabled at "+expected+".")
	}
}

func TestStatusGivesTheCauseOfBlockedRanges(t *testing.T) {
	blocked := new(admin.Status)
	blocked.ClusterID, blocked.BlockedRangeCount, blocked.Blockages = "1", 7, []status.Blockage{{Cause: "disks are lost", RangeCount: 7}}
	nodes := []admin.NodeReport{{Name: "a-0", IsReachable: true, Problems: blocked.Diagnose()}, {Name: "b-0"}, {Name: "c-0", IsReachable: true, Problems: blocked.Diagnose()}}
	text := formatReport(admin.Report{Nodes: nodes, Findings: admin.ListFindings(new(topology.Cluster), nodes)}, false)
	require.Contains(t, text, "Ranges are blocked: a-0, c-0: disks are lost.")
	require.Contains(t, text, "leasekv recover")
	require.ErrorContains(t, blocked.CheckReady(), "7 ranges are blocked: disks are lost")
}
