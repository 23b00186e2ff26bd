package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// TemporarySuffix ends the name of a file that is not published yet.
const TemporarySuffix = ".tmp"

// CreateDirectory durably creates path and its missing parents.
func CreateDirectory(fileSystem FileSystem, path string) error {
	parent := filepath.Dir(filepath.Clean(path))
	err := fileSystem.MakeDirectory(path)
	if errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := CreateDirectory(fileSystem, parent); err != nil {
			return err
		}
		err = fileSystem.MakeDirectory(path)
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return fileSystem.SyncDirectory(parent)
}

// PublishFile makes file, which is open at temporaryPath, durable and then atomically and durably renames it to
// path in the same directory. The file stays open.
func PublishFile(fileSystem FileSystem, file File, temporaryPath, path string) error {
	if err := file.SyncData(); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

// ReplaceFile atomically and durably replaces the content of the file at path.
func ReplaceFile(fileSystem FileSystem, path string, content []byte) error {
	file, err := fileSystem.OpenFile(path+TemporarySuffix, os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(content, 0); err == nil {
		err = PublishFile(fileSystem, file, path+TemporarySuffix, path)
	}
	return errors.Join(err, file.Close())
}

// ReadFile returns the content of the file at path.
func ReadFile(fileSystem FileSystem, path string) ([]byte, error) {
	file, err := fileSystem.OpenFile(path, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	content := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(file, 0, size), content)
	return content, err
}
