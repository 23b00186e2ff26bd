package config

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestBootstrapDeadline(t *testing.T) {
	now, path := time.Date(2027, 1, 9, 12, 0, 0, 0, time.UTC), filepath.Join(t.TempDir(), "cluster.toml")
	file := NewFile()
	file.AddSite(topology.Site{Name: "a", Region: "a", IsVoter: true}, []string{"127.0.0.1"}, NewPorts(7000))
	writeAndLoad := func() (*Config, string) {
		require.NoError(t, file.Write(path))
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		loaded, err := Load(path)
		require.NoError(t, err)
		return loaded, string(content)
	}

	handwritten, _ := writeAndLoad()
	require.NoError(t, handwritten.CheckBootstrapDeadline(now))

	file.DeploymentID = GenerateDeploymentID()
	// An earlier release refuses a rewritten file that has the key.
	withoutDeadline, content := writeAndLoad()
	require.NotContains(t, content, "bootstrap_before")
	require.ErrorContains(t, withoutDeadline.CheckBootstrapDeadline(now), "set bootstrap_before = 2027-01-10T12:00:00Z")

	file.BootstrapBefore = NewBootstrapDeadline(now)
	withDeadline, content := writeAndLoad()
	require.Contains(t, content, "bootstrap_before = 2027-01-10T12:00:00Z")
	require.NoError(t, withDeadline.CheckBootstrapDeadline(now.Add(bootstrapPeriod-time.Second)))
	require.ErrorContains(t, withDeadline.CheckBootstrapDeadline(now.Add(bootstrapPeriod)), "bootstrap_before of 2027-01-10T12:00:00Z has passed")
	require.Equal(t, withoutDeadline.GetDigest(), withDeadline.GetDigest(), "a new deadline must need no restart of the nodes")
}
