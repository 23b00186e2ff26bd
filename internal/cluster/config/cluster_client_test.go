package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlotMapAddressBehindAPortMapping(t *testing.T) {
	for settings, expected := range map[string]string{
		`client_listen_addr = ":7000"`:                                          "localhost:7500",
		`client_listen_addr = ":6000"`:                                          "localhost:7000",
		"client_listen_addr = ':6000'\ncluster_client_addr = 'localhost:27315'": "localhost:27315",
	} {
		loaded, err := loadText(t, "cluster_client_port_offset = 500"+minimalFile+settings)
		require.NoError(t, err)
		require.Equal(t, expected, loaded.GetClusterClientAddress(loaded.Cluster.FindNode("london-0")))
	}
	_, err := loadText(t, minimalFile+"cluster_client_addr = 'localhost'")
	require.ErrorContains(t, err, `cluster_client_addr of node "london-0" is "localhost"`)
	require.ErrorContains(t, err, `cluster_client_port_offset is "0"`)
}
