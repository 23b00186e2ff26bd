package datadir

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

const (
	// From 2 on, all formats have the same files. They may hold the forms of the cluster version that is clusterVersionOffset higher.
	clusterVersionOffset = 4
	minFormatVersion     = int(topology.MinClusterVersion) - clusterVersionOffset
	latestFormatVersion  = int(topology.LatestClusterVersion) - clusterVersionOffset
	identityFileName     = "identity.json"
)

type identity struct {
	FormatVersion int             `json:"format_version"`
	NodeID        topology.NodeID `json:"node_id"`
	NodeName      string          `json:"node_name"`
	ClusterID     uint64          `json:"cluster_id,string"`
	// DeploymentID equals ClusterID if the configuration has no deployment_id.
	DeploymentID uint64 `json:"deployment_id,string"`
	DirectoryID  uint64 `json:"directory_id,string"`
	// IsMigrating is set while files of format 1 may not be bound to DirectoryID yet.
	IsMigrating bool `json:"is_migrating,omitempty"`
	// ShardCount is zero, which means one, until it is set. No other file depends on it.
	ShardCount int `json:"shard_count,omitempty"`
}

func (i identity) getOwnership() storage.Ownership {
	return storage.Ownership{
		Owner:          storage.Owner{DeploymentID: i.DeploymentID, ClusterID: i.ClusterID, DirectoryID: i.DirectoryID, NodeID: i.NodeID},
		AcceptsFormat1: i.IsMigrating,
	}
}

// loadIdentity writes identity.json only after every file has passed its check.
func (d *Directory) loadIdentity() error {
	stored, err := d.readIdentity()
	isMissing := errors.Is(err, fs.ErrNotExist)
	if err != nil && !isMissing {
		return err
	}
	d.identity = identity{
		FormatVersion: max(minFormatVersion, stored.FormatVersion), NodeID: d.options.NodeID, NodeName: d.options.NodeName, ClusterID: stored.ClusterID,
		DeploymentID: cmp.Or(d.options.DeploymentID, stored.ClusterID), DirectoryID: cmp.Or(stored.DirectoryID, rand.Uint64()),
		IsMigrating: stored.IsMigrating || stored.FormatVersion == 1,
	}
	if stored.ClusterID != 0 {
		d.identity.ShardCount = stored.ShardCount
	}
	// A directory without a cluster ID has no data, so its deployment may change.
	if storedID := cmp.Or(stored.DeploymentID, stored.ClusterID); stored.ClusterID != 0 && storedID != d.identity.DeploymentID {
		return fmt.Errorf("%w: %s belongs to the cluster with deployment_id %q, but the configuration has %q",
			storage.ErrForeign, d.GetPath(identityFileName), topology.FormatID(storedID), topology.FormatID(d.options.DeploymentID))
	}
	err = d.checkFiles()
	if err != nil && isMissing {
		return fmt.Errorf("%s is missing beside existing data: %w", identityFileName, err)
	}
	if err != nil {
		return err
	}
	if d.identity == stored {
		return d.options.FileSystem.SyncDirectory(d.path) // A killed process may have left the rename unsynced.
	}
	return d.saveIdentity(d.identity)
}

func (d *Directory) readIdentity() (stored identity, _ error) {
	content, err := disk.ReadFile(d.options.FileSystem, d.GetPath(identityFileName))
	if err != nil {
		return stored, err
	}
	err = json.Unmarshal(content, &stored)
	switch {
	case stored.FormatVersion > latestFormatVersion: // Checked first: a newer format may have changed the field types.
		err = fmt.Errorf("format version is %d, but this program supports at most %d", stored.FormatVersion, latestFormatVersion)
	case err != nil:
		err = fmt.Errorf("%w: %s: %w", storage.ErrCorrupt, identityFileName, err)
	case stored.FormatVersion < 1:
		err = fmt.Errorf("%w: %s has format version %d", storage.ErrCorrupt, identityFileName, stored.FormatVersion)
	case stored.ShardCount < 0 || stored.ShardCount > topology.MaxShardCount:
		err = fmt.Errorf("%w: %s has shard_count %d", storage.ErrCorrupt, identityFileName, stored.ShardCount)
	case stored.NodeID != d.options.NodeID || stored.NodeName != d.options.NodeName:
		err = fmt.Errorf("%w: %s belongs to node %q (ID %d), not to node %q (ID %d)",
			storage.ErrForeign, d.GetPath(identityFileName), stored.NodeName, stored.NodeID, d.options.NodeName, d.options.NodeID)
	}
	return stored, err
}

func (d *Directory) saveIdentity(next identity) error {
	content, err := json.MarshalIndent(next, "", "  ")
	if err != nil {
		return err
	}
	if err := d.replaceFile(identityFileName, append(content, '\n')); err != nil {
		return err
	}
	d.identity = next
	return nil
}

// GetOwnership returns the option with which the log and the store are opened.
func (d *Directory) GetOwnership() storage.Ownership {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.identity.getOwnership()
}

// GetClusterID returns the stored cluster ID, or zero if there is none.
func (d *Directory) GetClusterID() uint64 { return d.GetOwnership().Owner.ClusterID }

// SetClusterID durably stores clusterID. It may be repeated with the same ID, and refuses any other.
func (d *Directory) SetClusterID(clusterID uint64) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	next := d.identity
	switch {
	case clusterID == 0:
		return fmt.Errorf("data directory %s: cluster ID 0 is invalid", d.path)
	case clusterID == next.ClusterID:
		return nil
	case next.ClusterID != 0:
		return fmt.Errorf("data directory %s: belongs to cluster %d, not to cluster %d", d.path, next.ClusterID, clusterID)
	}
	next.ClusterID, next.DeploymentID = clusterID, cmp.Or(next.DeploymentID, clusterID)
	return d.saveIdentity(next)
}

// FinishMigration ends the acceptance of format 1. The caller has opened the log and the store, which migrates them.
func (d *Directory) FinishMigration() error {
	if err := errors.Join(d.addChecksum(configurationFileName), d.addChecksum(settingsFileName)); err != nil || !d.GetOwnership().AcceptsFormat1 {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	next := d.identity
	next.IsMigrating = false
	return d.saveIdentity(next)
}

// ForbidDowngrade durably makes the releases before version refuse the directory.
func (d *Directory) ForbidDowngrade(version topology.ClusterVersion) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	next := d.identity
	next.FormatVersion = max(next.FormatVersion, int(version)-clusterVersionOffset)
	if next == d.identity {
		return nil
	}
	return d.saveIdentity(next)
}

// GetShardCount returns the number of the node's engines.
func (d *Directory) GetShardCount() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return max(d.identity.ShardCount, 1)
}

// SetShardCount durably stores shardCount. The next Open discards it unless the directory has a cluster ID.
func (d *Directory) SetShardCount(shardCount int) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	next := d.identity
	if next.ShardCount = shardCount; next == d.identity {
		return nil
	}
	return d.saveIdentity(next)
}
