package config

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestWriteForClusterKeepsSettingsVersionAndPlacement(t *testing.T) {
	existing, err := loadText(t, "lease_period = '3s'\ncredentials_dir = 'keys'"+minimalFile+`peer_listen_addr = ":9000"`)
	require.NoError(t, err)
	added := topology.Node{ID: 9, Name: "london-1", Site: "london", PeerAddress: "b:1", ClientAddress: "b:2", AdminAddress: "b:3"}
	live, err := topology.NewCluster(4096, 1, existing.Cluster.Sites, []topology.Node{existing.Cluster.Nodes[0], added})
	require.NoError(t, err)
	live.Version, live.HolderIntervals["london"][1].FirstRange = 5, 100
	path := filepath.Join(t.TempDir(), "cluster.toml")
	require.NoError(t, WriteForCluster(path, existing, live))
	loaded, err := Load(path)
	require.NoError(t, err)
	if !bytes.Equal(loaded.Cluster.Encode(), live.Encode()) || loaded.LeasePeriod != existing.LeasePeriod ||
		loaded.CredentialsDirectory != filepath.Join(filepath.Dir(path), "keys") ||
		loaded.GetListenAddresses("london-0").Peer != ":9000" || loaded.GetListenAddresses("london-1").Peer != "b:1" {
		t.Errorf("configuration is %+v with cluster %s", loaded, loaded.Cluster.Encode())
	}

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, edit := range []struct{ original, replacement, expected string }{
		{"\nid = ", "\nid = 9", "ID:9"},
		{"version = 5", "version = 6", "membership.version is 6"},
		{"encoded = '", "encoded = 'x", "membership.encoded"},
	} {
		if _, err := loadText(t, strings.Replace(string(content), edit.original, edit.replacement, 1)); err == nil || !strings.Contains(err.Error(), edit.expected) {
			t.Errorf("%+v returned %v", edit, err)
		}
	}

	for _, selection := range []struct {
		file   *Config
		stored *topology.Cluster
	}{{existing, live}, {loaded, existing.Cluster}, {loaded, live}} {
		if selected, isEdited, err := selection.file.SelectCluster(selection.stored); err != nil || isEdited || selected.Version != 5 {
			t.Errorf("file version %d and stored version %d gave %+v, %t, %v", selection.file.Cluster.Version, selection.stored.Version, selected, isEdited, err)
		}
	}
	live.Version = 1
	if selected, isEdited, err := existing.SelectCluster(live); err != nil || !isEdited || selected != live {
		t.Errorf("equal versions with other members gave %+v, %t, %v", selected, isEdited, err)
	}
}
