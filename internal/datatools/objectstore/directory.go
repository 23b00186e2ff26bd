package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/base/retry"
)

const lockTimeout, lockPollInterval = 30 * time.Second, 5 * time.Millisecond

// directory is the path of a Store that only its owner can read. The first UpdateObject creates it.
type directory string

func (d directory) getPath(name string) string { return filepath.Join(string(d), filepath.Base(name)) }

func (d directory) GetObject(_ context.Context, name string) ([]byte, error) {
	return os.ReadFile(d.getPath(name))
}

func (d directory) PutObject(_ context.Context, name string, content []byte) error {
	return disk.ReplaceFile(disk.OS{}, d.getPath(name), content, disk.PrivateFileMode)
}

func (d directory) UpdateObject(ctx context.Context, name string, update func([]byte) ([]byte, error)) error {
	if err := disk.CreateDirectory(disk.OS{}, string(d), disk.PrivateDirectoryMode); err != nil {
		return err
	}
	lock, err := os.Open(string(d))
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := acquireLock(ctx, lock); err != nil {
		return fmt.Errorf("lock %s: %w", d, err)
	}
	content, err := d.GetObject(ctx, name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if content, err = update(content); err != nil {
		return err
	}
	return d.PutObject(ctx, name, content)
}

// acquireLock polls, because no signal or timeout ends a blocking flock. It cannot take the lock from a paused process,
// which would overwrite the object when it resumes.
func acquireLock(ctx context.Context, file *os.File) error {
	ctx, cancel := context.WithTimeoutCause(ctx, lockTimeout, fmt.Errorf("another process has held the lock for %v; resume or kill it", lockTimeout))
	defer cancel()
	for {
		if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
			return err
		}
		if err := retry.Sleep(ctx, lockPollInterval); err != nil {
			return err
		}
	}
}

func (d directory) DeleteObject(_ context.Context, name string) error {
	return disk.RemoveFile(disk.OS{}, d.getPath(name))
}

func (d directory) ListObjects(context.Context) (names []string, _ error) {
	entries, err := os.ReadDir(string(d))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}
