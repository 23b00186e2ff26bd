// Package datadir manages a node's data directory: its lock, its identity and the stored cluster configuration.
package datadir

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"

	"github.com/zeebo/xxh3"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore"
	"github.com/leasekv/leasekv/internal/storage/wal"
)

// The names in a data directory.
const (
	LogName               = "log"
	StoreName             = "store"
	ChangesName           = "changes"
	ReserveName           = "reserve"
	lockFileName          = "lock"
	configurationFileName = "configuration"
	settingsFileName      = "settings"
)

// The configuration and settings files have configurationMagic, the owner and the content. Format 1 has only the content.
// The owner's InstanceID is a checksum of the content. Earlier releases ignore it, and write zero.
const configurationMagic = "leasekvC"

// Options names the node that opens a data directory.
type Options struct {
	NodeID   topology.NodeID
	NodeName string
	// DeploymentID is zero if the configuration has no deployment_id.
	DeploymentID     uint64
	RuntimeDirectory string
	// FileSystem is disk.OS if nil. The creation of the directory and its lock do not use it.
	FileSystem disk.FileSystem
}

// Directory is an open data directory, locked against every other Open. It is safe for concurrent use.
type Directory struct {
	path     string
	options  Options
	lockFile *os.File

	mutex    sync.Mutex // Guards identity and its file.
	identity identity
}

// Open creates or opens the data directory at path. It refuses a directory that is in use, has a newer format or has
// any file of another owner, and then modifies only the lock. For format 1 it starts what FinishMigration ends.
func Open(path string, options Options) (*Directory, error) {
	options.FileSystem = cmp.Or[disk.FileSystem](options.FileSystem, disk.OS{})
	directory := &Directory{path: path, options: options}
	if err := directory.acquireLock(); err != nil {
		return nil, fmt.Errorf("data directory %s: %w", path, err)
	}
	err := directory.syncFiles()
	if err == nil {
		err = directory.loadIdentity()
	}
	if err != nil {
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
		// It overwrites the file's block, because a full disk has no other.
		processID := strconv.Itoa(os.Getpid())
		if _, err = file.WriteString(processID); err == nil {
			err = file.Truncate(int64(len(processID)))
		}
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	d.lockFile = file
	return nil
}

// checkFiles verifies the owner of every file. It leaves damage to the caller, which opens the log and the store.
func (d *Directory) checkFiles() error {
	for _, name := range []string{configurationFileName, settingsFileName} {
		if _, err := d.loadOwnedFile(name); err != nil {
			return err
		}
	}
	fileSystem, ownership := d.options.FileSystem, d.GetOwnership()
	err := logstore.CheckOwner(d.GetPath(StoreName), logstore.Options{FileSystem: fileSystem, Ownership: ownership})
	if err != nil && !errors.Is(err, storage.ErrCorrupt) {
		return err
	}
	return wal.CheckOwner(d.GetPath(LogName), d.options.RuntimeDirectory, wal.Options{FileSystem: fileSystem, Ownership: ownership})
}

// LoadConfiguration returns the last saved configuration, or nil if there is none.
func (d *Directory) LoadConfiguration() ([]byte, error) {
	return d.loadOwnedFile(configurationFileName)
}

// LoadSettings returns the last saved cluster-wide settings, or nil if there are none.
func (d *Directory) LoadSettings() ([]byte, error) { return d.loadOwnedFile(settingsFileName) }

func (d *Directory) loadOwnedFile(name string) ([]byte, error) {
	path, ownership := d.GetPath(name), d.GetOwnership()
	content, err := disk.ReadFile(d.options.FileSystem, path)
	content, hasOwner := bytes.CutPrefix(content, []byte(configurationMagic))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case len(content) < storage.OwnerBytes:
		return nil, fmt.Errorf("%w: %s is truncated", storage.ErrCorrupt, path)
	case hasOwner:
		owner, content := storage.DecodeOwner(content), content[storage.OwnerBytes:]
		if owner.InstanceID != 0 && owner.InstanceID != xxh3.Hash(content) {
			return nil, fmt.Errorf("%w: checksum mismatch in %s", storage.ErrCorrupt, path)
		}
		return content, ownership.CheckFile(path, owner)
	case !ownership.AcceptsFormat1:
		return nil, ownership.NewFormat1Error(path)
	}
	return content, nil
}

// SaveConfiguration replaces the configuration atomically and durably.
func (d *Directory) SaveConfiguration(content []byte) error {
	return d.saveOwnedFile(configurationFileName, content)
}

// SaveSettings replaces the cluster-wide settings atomically and durably.
func (d *Directory) SaveSettings(content []byte) error {
	return d.saveOwnedFile(settingsFileName, content)
}

func (d *Directory) saveOwnedFile(name string, content []byte) error {
	owner := d.GetOwnership().Owner
	owner.InstanceID = xxh3.Hash(content)
	return d.replaceFile(name, append(owner.AppendTo([]byte(configurationMagic)), content...))
}

// addChecksum rewrites the file name if an earlier release has written it.
func (d *Directory) addChecksum(name string) error {
	content, err := d.loadOwnedFile(name)
	if err != nil || content == nil {
		return err
	}
	header, err := disk.ReadPrefix(d.options.FileSystem, d.GetPath(name), int64(len(configurationMagic)+storage.OwnerBytes))
	if owner, hasOwner := bytes.CutPrefix(header, []byte(configurationMagic)); err != nil || hasOwner && storage.DecodeOwner(owner).InstanceID != 0 {
		return err
	}
	return d.saveOwnedFile(name, content)
}

func (d *Directory) replaceFile(name string, content []byte) error {
	return disk.ReplaceFile(d.options.FileSystem, d.GetPath(name), content, disk.PrivateFileMode)
}

// GetPath returns the path of the file or subdirectory name.
func (d *Directory) GetPath(name string) string { return filepath.Join(d.path, name) }

// Close releases the lock.
func (d *Directory) Close() error { return d.lockFile.Close() }
