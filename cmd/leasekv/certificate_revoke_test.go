package main

import (
	"os"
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
