package main

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/datatools/backup"
)

// restoreSelection is what a restore writes. A run that continues another one must have the same, because it takes the
// earlier run's writes for those of clients, and skips them.
type restoreSelection struct {
	Match    []byte `json:"match_base64"`
	IsLatest bool   `json:"latest"`
	// BackupKeys is empty until a run has opened the backup, and after a run of an earlier release.
	BackupKeys backup.KeySelection `json:"backup_keys,omitempty"`
	// Until a run has opened the backup, BackupClusterID is zero, and with IsLatest so is Time.
	Time            changestream.Time `json:"time_ms"`
	BackupClusterID uint64            `json:"backup_cluster_id,string"`
}

// restoreCheckpoint records the start and the selection of an unfinished restore.
type restoreCheckpoint struct {
	cursorFile
	// path is empty if nothing is recorded. isDefault means that --checkpoint-file did not name it.
	path                 string
	isDefault, isResumed bool
	// isAmbiguous marks a run that resumes without --checkpoint-file or --time, and so may be meant as a new restore.
	// It succeeds only if both meanings give the same result.
	isAmbiguous bool
	// hasOtherRestore is set while the default file is, or was, that of another unfinished restore, which keeps it until this run writes.
	// This run uses pendingPath meanwhile.
	hasOtherRestore bool
	pendingPath     string
	// lock is held while this run uses the common default path, whose file may not name its keys yet. It may be nil.
	lock *os.File
}

// pendingInfix is between the default path and the creation time in a pendingPath.
const pendingInfix = ".pending-"

// openCheckpoint returns the checkpoint of the run that this one continues, or else one without a cursor. The caller calls releaseLock.
func (c *restoreCommand) openCheckpoint(clusterID uint64, keyspace string, loadBackupKeys func() (backup.KeySelection, error)) (_ *restoreCheckpoint, err error) {
	requested := &restoreSelection{Match: []byte(c.Match), IsLatest: c.Time.IsZero()}
	if !requested.IsLatest {
		requested.Time = changestream.Time(c.Time.UnixMilli())
	}
	checkpoint := &restoreCheckpoint{cursorFile: cursorFile{Restore: requested}, path: c.CheckpointPath, isDefault: c.CheckpointPath == ""}
	defer func() {
		if err != nil || c.IsDryRun {
			checkpoint.releaseLock()
		}
	}()
	if checkpoint.isDefault {
		if checkpoint.path, err = createDefaultCheckpointPath(clusterID, keyspace, c.Match); err != nil {
			printWarning(fmt.Sprintf("without --checkpoint-file, a repeated run will undo the writes that this one skips: %v", err))
			return checkpoint, nil
		}
		if err = checkpoint.selectDefaultPath(loadBackupKeys); err != nil {
			return nil, err
		}
	}
	recorded, err := loadCursorFile(checkpoint.path)
	if err == nil && checkpoint.isDefault {
		recorded, err = checkpoint.selectFile(recorded)
	}
	if err == nil && recorded.Cursor != nil {
		if err = requested.checkContinuation(recorded.Restore); err == nil {
			checkpoint.Cursor, checkpoint.BeganAt, checkpoint.isResumed = recorded.Cursor, recorded.BeganAt, true
			checkpoint.isAmbiguous = checkpoint.isDefault && requested.IsLatest
			if recorded.Restore != nil && recorded.Restore.Time != 0 {
				checkpoint.Restore = recorded.Restore
			}
		} else {
			err = fmt.Errorf("%w; delete the file to begin another restore", err)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("--checkpoint-file %s: %w", checkpoint.getCurrentPath(), err)
	}
	return checkpoint, nil
}

// selectFile returns its argument, the default file, if this run continues that. Otherwise it returns the earliest such pending file, if any.
func (c *restoreCheckpoint) selectFile(selected cursorFile) (cursorFile, error) {
	var mismatch error
	if selected.Cursor != nil {
		if mismatch = c.Restore.checkContinuation(selected.Restore); mismatch == nil {
			return selected, nil
		}
		selected, c.hasOtherRestore, c.pendingPath = cursorFile{}, true, fmt.Sprint(c.path, pendingInfix, time.Now().UnixNano())
	}
	paths, err := c.listPendingPaths()
	for _, path := range paths {
		pending, err := loadCursorFile(path)
		if err != nil {
			return selected, fmt.Errorf("%s: %w", path, err)
		}
		if pending.Cursor != nil && c.Restore.checkContinuation(pending.Restore) == nil && (selected.Cursor == nil || pending.BeganAt < selected.BeganAt) {
			selected, c.hasOtherRestore, c.pendingPath = pending, true, path
		}
	}
	if selected.Cursor == nil && mismatch != nil {
		printWarning(fmt.Sprintf("this restore has a start of its own: %v", mismatch))
	}
	return selected, err
}

func (c *restoreCheckpoint) listPendingPaths() ([]string, error) {
	directory, name := filepath.Split(c.path)
	paths, err := fs.Glob(os.DirFS(directory), name+pendingInfix+"*")
	for index := range paths {
		paths[index] = directory + paths[index]
	}
	return paths, err
}

// createDefaultCheckpointPath creates only the directory. After an error, the path is empty.
func createDefaultCheckpointPath(clusterID uint64, keyspace, match string) (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	directory, matchHash := filepath.Join(cacheDirectory, "leasekv"), sha256.Sum256([]byte(match))
	if err := os.MkdirAll(directory, disk.PrivateDirectoryMode); err != nil {
		return "", err
	}
	return filepath.Join(directory, fmt.Sprintf("restore-%s%s-%x.json", keyspace, topology.FormatID(clusterID), matchHash[:8])), nil
}

// selectDefaultPath replaces the common path by one of its own for a backup whose keys may differ from those of the
// restore that has the former, as another --match has. Unless a restore is unfinished, nothing is read before the start is recorded.
func (c *restoreCheckpoint) selectDefaultPath(loadBackupKeys func() (backup.KeySelection, error)) error {
	directory, stem := filepath.Split(strings.TrimSuffix(c.path, ".json"))
	isInUse := c.acquireLock(directory + stem + ".lock")
	if names, err := fs.Glob(os.DirFS(directory), stem+"*.json"); err != nil || len(names) == 0 && !isInUse {
		return err
	}
	backupKeys, err := loadBackupKeys()
	if err != nil {
		return err
	}
	var commonKeys backup.KeySelection
	if common, _ := loadCursorFile(c.path); common.Restore != nil { // The caller reports an error of the file that it uses.
		commonKeys = common.Restore.BackupKeys
	}
	keysHash := sha256.Sum256([]byte(backupKeys))
	ownPath := fmt.Sprintf("%s%s-%x.json", directory, stem, keysHash[:8])
	if _, err := os.Stat(ownPath); err == nil || commonKeys != backupKeys && (commonKeys != "" || isInUse) {
		c.path = ownPath
		c.releaseLock()
	}
	return nil
}

// acquireLock reports whether another running restore has the lock. A file system without locks shows none.
func (c *restoreCheckpoint) acquireLock(path string) (isInUse bool) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, disk.PrivateFileMode)
	if err != nil {
		return false
	}
	isInUse = errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK)
	opened, _ := file.Stat()
	if named, _ := os.Stat(path); isInUse || !os.SameFile(opened, named) { // Its holder has just removed it.
		_ = file.Close()
		return true
	}
	c.lock = file
	return false
}

func (c *restoreCheckpoint) releaseLock() {
	if c.lock != nil {
		_, _, c.lock = os.Remove(c.lock.Name()), c.lock.Close(), nil // A remaining file has no effect.
	}
}

// checkContinuation returns an error unless s selects what an unfinished run does. recorded is nil in a file that has only a cursor.
func (s *restoreSelection) checkContinuation(recorded *restoreSelection) error {
	switch {
	case recorded == nil && s.IsLatest:
		return errors.New("the file does not record the time of the unfinished restore, so --time must name it")
	case recorded == nil:
		return nil
	case string(recorded.Match) != string(s.Match):
		return fmt.Errorf("the unfinished restore has --match %q, not %q", recorded.Match, s.Match)
	case !s.IsLatest && recorded.IsLatest && recorded.Time == 0:
		return errors.New("the unfinished restore has no --time, and failed before it had read the backup's latest time")
	case s.IsLatest && !recorded.IsLatest, !s.IsLatest && s.Time != recorded.Time:
		return fmt.Errorf("the unfinished restore has another --time, %v", recorded.Time)
	default:
		return nil
	}
}

func (c *restoreCheckpoint) recordStart(start *changestream.Cursor, currentTime changestream.Time) error {
	c.Cursor, c.BeganAt = start, cmp.Or(c.BeganAt, currentTime)
	if err := c.saveFile(); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "the restore began at %v: keys that are written later keep their values\n", c.BeganAt)
	return nil
}

// checkSource returns an error unless the backup and its time are those of the unfinished restore, if there is one.
func (c *restoreCheckpoint) checkSource(backupClusterID uint64, backupKeys backup.KeySelection, restoredTime changestream.Time) error {
	if expected := c.Restore.BackupClusterID; expected != 0 && backupClusterID != expected {
		return fmt.Errorf("the backup is of cluster %s, and that of the unfinished restore is of %s", topology.FormatID(backupClusterID), topology.FormatID(expected))
	}
	if expected := c.Restore.BackupKeys; expected != "" && backupKeys != expected {
		return fmt.Errorf("the backup has %s, and that of the unfinished restore has %s", backupKeys, expected)
	}
	if expected := c.Restore.Time; expected != 0 && restoredTime != expected {
		return c.newAmbiguityError(fmt.Sprintf("the backup's latest time is %v, but an unfinished restore has %v", restoredTime, expected))
	}
	return nil
}

func (c *restoreCheckpoint) recordSource(backupClusterID uint64, backupKeys backup.KeySelection, restoredTime changestream.Time) error {
	if err := c.checkSource(backupClusterID, backupKeys, restoredTime); err != nil {
		return err
	}
	c.Restore.BackupClusterID, c.Restore.BackupKeys, c.Restore.Time = backupClusterID, backupKeys, restoredTime
	return c.saveFile()
}

func (c *restoreCheckpoint) newAmbiguityError(cause string) error {
	return fmt.Errorf("%s; to finish that restore, pass --time %v, and to begin a new one, delete %s", cause, c.Restore.Time, c.getCurrentPath())
}

func (c *restoreCheckpoint) getCurrentPath() string {
	if c.hasOtherRestore {
		return c.pendingPath
	}
	return c.path
}

func (c *restoreCheckpoint) saveFile() error { return c.saveContent(c.getCurrentPath()) }

// takeOverFile precedes the first write. It removes the pending starts, which would take this run's writes for those of clients.
func (c *restoreCheckpoint) takeOverFile() error {
	c.hasOtherRestore = false
	if err := c.saveFile(); err != nil || !c.isDefault || c.path == "" {
		return err
	}
	paths, err := c.listPendingPaths()
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

func (c *restoreCheckpoint) removeFile() error {
	if err := os.Remove(c.getCurrentPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
