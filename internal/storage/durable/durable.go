// Package durable provides file system operations whose effect survives a power loss once they return.
package durable

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CreateDirectory creates path and its missing parents, accessible to the owner only.
func CreateDirectory(fileSystem vfs.FS, path string) error {
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := fileSystem.PathDir(path)
	if parent != path {
		if err := CreateDirectory(fileSystem, parent); err != nil {
			return err
		}
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, parent)
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// PublishFile writes content at the start of file, which is open at temporaryPath, and then atomically renames it
// to path in the same directory. The file stays open.
func PublishFile(fileSystem vfs.FS, file vfs.File, content []byte, temporaryPath, path string) error {
	if _, err := file.WriteAt(content, 0); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, fileSystem.PathDir(path))
}

// ReplaceFile atomically replaces the content of the file at path.
func ReplaceFile(fileSystem vfs.FS, path string, content []byte) error {
	temporaryPath := path + ".tmp"
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(PublishFile(fileSystem, file, content, temporaryPath, path), file.Close())
}
