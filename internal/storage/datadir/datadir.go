// Package datadir manages a node's data directory: its lock, its identity and the stored cluster configuration.
package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"

	"leasekv/internal/storage"
	"leasekv/internal/storage/disk"
	"leasekv/internal/topology"
)

const (
	formatVersion         = 1
	lockFileName          = "lock"
	identityFileName      = "identity.json"
	configurationFileName = "configuration"
)

type identity struct {
	FormatVersion int             `json:"format_version"`
	NodeID        topology.NodeID `json:"node_id"`
	NodeName      string          `json:"node_name"`
	ClusterID     uint64          `json:"cluster_id,string"`
}

// Directory is an open data directory, locked against every other Open. It is safe for concurrent use.
type Directory struct {
	path     string
	lockFile *os.File

	mutex    sync.Mutex // Guards identity, and serializes file replacement.
	identity identity
}

// Open creates or opens the data directory at path.
// It refuses a directory that is in use, belongs to another node or has a newer format.
func Open(path string, nodeID topology.NodeID, nodeName string) (*Directory, error) {
	directory := &Directory{path: path}
	if err := directory.acquireLock(); err != nil {
		return nil, fmt.Errorf("data directory %s: %w", path, err)
	}
	if err := directory.loadIdentity(nodeID, nodeName); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", path, err), directory.Close())
	}
	return directory, nil
}

func (d *Directory) acquireLock() error {
	if err := disk.CreateDirectory(disk.OS{}, d.path, disk.PrivateDirectoryMode); err != nil {
		return err
	}
	lockPath := d.GetPath(lockFileName)
	file, err := os.OpenFile(lockPath, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		ownerID, readErr := os.ReadFile(lockPath)
		err = errors.Join(fmt.Errorf("in use by process %s (this is process %d)", ownerID, os.Getpid()), readErr)
	} else if err == nil {
		err = os.WriteFile(lockPath, []byte(strconv.Itoa(os.Getpid())), 0o600)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	d.lockFile = file
	return nil
}

func (d *Directory) loadIdentity(nodeID topology.NodeID, nodeName string) error {
	content, err := os.ReadFile(d.GetPath(identityFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return d.saveIdentity(identity{FormatVersion: formatVersion, NodeID: nodeID, NodeName: nodeName})
	} else if err != nil {
		return err
	}
	stored := &d.identity
	err = json.Unmarshal(content, stored)
	switch {
	case stored.FormatVersion > formatVersion: // Checked first: a newer format may have changed the field types.
		return fmt.Errorf("format version is %d, but this program supports at most %d", stored.FormatVersion, formatVersion)
	case err != nil:
		return fmt.Errorf("%w: %s: %w", storage.ErrCorrupt, identityFileName, err)
	case stored.FormatVersion < 1:
		return fmt.Errorf("%w: %s has format version %d", storage.ErrCorrupt, identityFileName, stored.FormatVersion)
	case stored.NodeID != nodeID || stored.NodeName != nodeName:
		return fmt.Errorf("belongs to node %q (ID %d), not to node %q (ID %d)", stored.NodeName, stored.NodeID, nodeName, nodeID)
	}
	return nil
}

func (d *Directory) saveIdentity(next identity) error {
	content, err := json.MarshalIndent(next, "", "  ")
	if err != nil {
		return err
	}
	if err := disk.ReplaceFile(disk.OS{}, d.GetPath(identityFileName), append(content, '\n'), disk.PrivateFileMode); err != nil {
		return err
	}
	d.identity = next
	return nil
}

// GetClusterID returns the stored cluster ID, or zero if there is none.
func (d *Directory) GetClusterID() uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.identity.ClusterID
}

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
	next.ClusterID = clusterID
	return d.saveIdentity(next)
}

// LoadConfiguration returns the last saved configuration, or nil if there is none.
func (d *Directory) LoadConfiguration() ([]byte, error) {
	content, err := os.ReadFile(d.GetPath(configurationFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

// SaveConfiguration replaces the configuration atomically and durably.
func (d *Directory) SaveConfiguration(content []byte) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return disk.ReplaceFile(disk.OS{}, d.GetPath(configurationFileName), content, disk.PrivateFileMode)
}

// GetPath returns the path of the file or subdirectory name.
func (d *Directory) GetPath(name string) string { return filepath.Join(d.path, name) }

// Close releases the lock.
func (d *Directory) Close() error { return d.lockFile.Close() }
