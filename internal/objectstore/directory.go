package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"leasekv/internal/storage/disk"
)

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
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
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
