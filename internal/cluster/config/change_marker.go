package config

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// The change marker is an empty file that shows that a deployment's first cluster.toml may lack members. It is kept beside the
// operator's cluster.toml and in each runtime directory, so it outlives the nodes' data and a reverted cluster.toml.

func (c *Config) getChangeMarkerPath(directory string) string {
	return filepath.Join(directory, ".membership-changed-"+topology.FormatID(c.DeploymentID))
}

// WriteChangeMarker creates the change marker in directory, unless cluster is the first configuration.
func (c *Config) WriteChangeMarker(directory string, cluster *topology.Cluster) error {
	if cluster.Version == 1 || c.hasChangeMarker(directory) {
		return nil
	}
	return disk.ReplaceFile(disk.OS{}, c.getChangeMarkerPath(directory), nil, disk.PrivateFileMode)
}

func (c *Config) hasChangeMarker(directory string) bool {
	_, err := os.Stat(c.getChangeMarkerPath(directory))
	return err == nil
}

// CheckNoChangeMarker returns an error if directory has the change marker.
func (c *Config) CheckNoChangeMarker(directory string) error {
	if c.hasChangeMarker(directory) {
		return fmt.Errorf("the membership of this deployment has changed, so other nodes may have its data; start every node with the current cluster.toml, "+
			"and run leasekv recover if necessary, or delete %s if no node has data", c.getChangeMarkerPath(directory))
	}
	return nil
}
