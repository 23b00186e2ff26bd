package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"leasekv/internal/admin"
	"leasekv/internal/disaster"
	"leasekv/internal/status"
	"leasekv/internal/topology"
)

func TestDestroyedNodeMustBeSilent(t *testing.T) {
	var state admin.Status
	state.Name, state.Peers = "london-0", []status.Peer{{Name: "tokyo-0"}, {Name: "ashburn-0", IsLive: true}}
	statuses := map[topology.NodeID]admin.Status{1: state}
	require.NoError(t, checkPeersAreSilent(statuses, []string{"tokyo-0"}))
	require.ErrorContains(t, checkPeersAreSilent(statuses, []string{"tokyo-0", "ashburn-0"}), "ashburn-0, from which node london-0")
}

func TestRefusalWithoutNonVoterSitesNamesReasonAndFlag(t *testing.T) {
	report := recoveryReport{MissingNodes: []string{"tokyo-0"}, Ranges: []disaster.Plan{{MissingNodes: []topology.NodeID{3}, NeedsEveryVoter: true}}}
	require.Regexp(t, "no non-voter site.*start tokyo-0.*--destroyed", report.describeRefusal())
}
