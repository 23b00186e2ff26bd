package devcluster

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// The kernel releases a file lock when its process exits, however it exits. Three kinds are in locks/:
//   - The supervisor lock is held by the process that called Start. Every node exits once it is released.
//   - The control lock serializes changes to cluster.json and faults.json.
//   - A node's lock is held by its process, which proves that the PID in the manifest has not been reused.
const lockDirectoryName = "locks"

func (m *Manifest) getSupervisorLockPath() string { return m.getPath(lockDirectoryName, "supervisor") }

func (m *Manifest) getNodeLockPath(node *Node) string {
	return m.getPath(lockDirectoryName, node.Name+".node")
}

// acquireLock locks path with the flock operation. Closing the file releases the lock.
func acquireLock(path string, operation int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), operation); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return file, nil
}

// releaseLock unlocks explicitly, because a concurrent fork keeps a copy of the descriptor until its exec.
func releaseLock(file *os.File) error {
	return errors.Join(syscall.Flock(int(file.Fd()), syscall.LOCK_UN), file.Close())
}

// isLocked reports whether a process holds an exclusive lock on path.
func isLocked(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}

// WaitForSupervisorExit blocks until no process holds the supervisor lock at path.
func WaitForSupervisorExit(path string) error {
	file, err := acquireLock(path, syscall.LOCK_SH)
	if err != nil {
		return err
	}
	return file.Close()
}

// runLocked calls action with the current manifest of a running cluster, under the control lock.
func (m *Manifest) runLocked(action func(current *Manifest) error) error {
	lock, err := acquireLock(m.getPath(lockDirectoryName, "control"), syscall.LOCK_EX)
	if err != nil {
		return err
	}
	defer lock.Close()
	if !isLocked(m.getSupervisorLockPath()) {
		return fmt.Errorf("the dev cluster in %s is not running", m.Directory)
	}
	current, err := LoadManifest(m.Directory)
	if err != nil {
		return err
	}
	return action(current)
}
