package importer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/base/textfile"
	"github.com/leasekv/leasekv/internal/changestream"
)

// restartAdvice ends the error of a checkpoint that does not apply.
const restartAdvice = "delete that file to start again, with --overwrite if keys that are already loaded have changed"

// History is the part of changestream.Client that identifies the target's history.
type History interface {
	GetClusterID() uint64
	GetTransientCursor(context.Context) (*changestream.Cursor, error)
	VerifyCursor(context.Context, *changestream.Cursor) error
}

// Checkpoint is the progress of an unfinished import. The zero value is not stored.
type Checkpoint struct {
	ClusterID  uint64 `json:"cluster_id,string"`
	Overwrites bool   `json:"overwrite"`
	// Counts covers exactly the records before Position, and Cursor follows their writes.
	Position string               `json:"position"`
	Counts   Counts               `json:"counts"`
	Cursor   *changestream.Cursor `json:"cursor,omitempty"`
	// StartedPositions end the later batches of a file of which records may have been written. For a server, it has
	// the position before the first page.
	StartedPositions []string `json:"started_positions,omitempty"`

	path  string
	mutex sync.Mutex
}

// OpenCheckpoint loads the file at path, or creates it.
func OpenCheckpoint(ctx context.Context, path string, history History, overwrites bool) (*Checkpoint, error) {
	checkpoint := &Checkpoint{path: path}
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		checkpoint.ClusterID, checkpoint.Overwrites = history.GetClusterID(), overwrites
		return checkpoint, checkpoint.saveFile()
	}
	if err == nil {
		err = textfile.DecodeJSON(content, checkpoint)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("read the checkpoint file %s: %w", path, err)
	case checkpoint.ClusterID != history.GetClusterID() || checkpoint.Overwrites != overwrites:
		return nil, fmt.Errorf("the checkpoint file %s is of an import into another cluster, or with another --overwrite; delete it to start again", path)
	case checkpoint.Cursor != nil:
		err = history.VerifyCursor(ctx, checkpoint.Cursor)
	case checkpoint.Position != "":
		err = errors.New("an earlier release wrote it, without a cursor")
	}
	if err != nil {
		return nil, fmt.Errorf("the cluster may lack records that the checkpoint file %s counts as loaded (%w); delete it to start again", path, err)
	}
	return checkpoint, nil
}

func (c *Checkpoint) getPositions() (position string, startedPositions []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.Position, slices.Clone(c.StartedPositions)
}

// addStartedPosition must precede the batch's first write, so that it also holds after a kill.
func (c *Checkpoint) addStartedPosition(position string) error {
	if c.path == "" {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.StartedPositions = append(c.StartedPositions, position)
	return c.saveFile()
}

// addFinishedBatches takes a cursor that was requested after the batches had finished.
func (c *Checkpoint) addFinishedBatches(batches []*batchProgress, cursor *changestream.Cursor) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, finished := range batches {
		c.Position = finished.position
		c.Counts.addCounts(finished.counts)
	}
	c.Cursor, c.StartedPositions = cursor, c.StartedPositions[slices.Index(c.StartedPositions, c.Position)+1:]
	return c.saveFile()
}

func (c *Checkpoint) saveFile() error {
	content, err := json.Marshal(c)
	if err != nil {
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
