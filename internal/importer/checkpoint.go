package importer

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"leasekv/internal/storage/disk"
	"leasekv/internal/textfile"
)

// Checkpoint is the progress of an unfinished import. The zero value is not stored.
type Checkpoint struct {
	ClusterID  uint64 `json:"cluster_id,string"`
	Overwrites bool   `json:"overwrite"`
	// Counts covers exactly the records before Position.
	Position string `json:"position"`
	Counts   Counts `json:"counts"`

	path string
}

// OpenCheckpoint loads the file at path, or creates it.
func OpenCheckpoint(path string, clusterID uint64, overwrites bool) (*Checkpoint, error) {
	checkpoint := &Checkpoint{path: path}
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		checkpoint.ClusterID, checkpoint.Overwrites = clusterID, overwrites
		return checkpoint, checkpoint.saveFile()
	}
	if err == nil {
		err = textfile.DecodeJSON(content, checkpoint)
	}
	if err != nil {
		return nil, fmt.Errorf("read the checkpoint file %s: %w", path, err)
	}
	if checkpoint.ClusterID != clusterID || checkpoint.Overwrites != overwrites {
		return nil, fmt.Errorf("the checkpoint file %s is of an import into another cluster, or with another --overwrite; delete it to start again", path)
	}
	return checkpoint, nil
}

func (c *Checkpoint) saveFile() error {
	content, err := json.Marshal(c)
	if err != nil || c.path == "" {
		return err
	}
	return disk.ReplaceFile(disk.OS{}, c.path, content, disk.PrivateFileMode)
}

func (c *Checkpoint) removeFile() error {
	if c.path == "" {
		return nil
	}
	return disk.RemoveFile(disk.OS{}, c.path)
}
