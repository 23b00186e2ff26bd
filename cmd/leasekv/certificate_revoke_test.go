package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestFilesOfANewNodeIncludeTheRevocationList(t *testing.T) {
	configuration, event := &config.Config{}, changeEvent{NewNode: &topology.Node{Name: "london-1"}}
	configuration.CredentialsDirectory = t.TempDir()
	listPath := security.GetRevocationListPath(configuration.CredentialsDirectory)
	require.NotContains(t, new(changeFlags).formatEvent(event, configuration), listPath)
	require.NoError(t, os.WriteFile(listPath, nil, 0o600))
	require.Contains(t, new(changeFlags).formatEvent(event, configuration), listPath)
}

func TestOutdatedFileRevokesNoCertificateOfASuccessor(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "credentials")
	nodes := make([]topology.Node, 4)
	for index := range nodes {
		nodes[index] = topology.Node{ID: topology.NodeID(1 + index), Name: "a", Site: "s", PeerAddress: "a:1", ClientAddress: "a:2", AdminAddress: "a:3"}
	}
	require.NoError(t, security.CreateDirectory(directory, nodes[:1]))
	// Each round issues a certificate, and reports whether the list has changed after the removal of previous.
	hasRevoked := func(previous, current topology.Node) bool {
		require.NoError(t, security.IssueNodeCertificate(directory, current))
		oldList, _ := os.ReadFile(security.GetRevocationListPath(directory))
		cluster, err := topology.NewCluster(1, 1, []topology.Site{{Name: "s", IsVoter: true}}, []topology.Node{current})
		require.NoError(t, err)
		events, err := revokeRemovedNodes(directory, []topology.Node{previous}, cluster)
		require.NoError(t, err)
		require.Contains(t, events[0].RevocationStep, "are revoked")
		newList, err := os.ReadFile(security.GetRevocationListPath(directory))
		require.NoError(t, err)
		return !bytes.Equal(oldList, newList)
	}
	require.True(t, hasRevoked(nodes[0], nodes[1]))
	require.False(t, hasRevoked(nodes[0], nodes[1]), "the successor's certificate was renewed")
	require.True(t, hasRevoked(nodes[0], nodes[2]), "the successor was replaced too")
	require.False(t, hasRevoked(nodes[1], nodes[2]))
	_, err := revokeFormerNodes(directory, nodes[3], &topology.Cluster{})
	require.NoError(t, err)
	require.False(t, hasRevoked(nodes[0], nodes[3]), "the name was removed, and added again")
	restored, err := topology.NewCluster(1, 1, []topology.Site{{Name: "s", IsVoter: true}}, nodes[:1])
	require.NoError(t, err)
	_, err = revokeFormerNodes(directory, nodes[1], restored)
	require.NoError(t, err)
	require.True(t, hasRevoked(nodes[0], nodes[1]), "the cluster returned to a copy, and assigned the ID again")
}
