package changestream

import (
	"context"
	"fmt"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// GetTransientCursor is GetCurrentCursor for VerifyCursor: no node retains changes for the result.
func (c *Client) GetTransientCursor(ctx context.Context) (*Cursor, error) {
	return c.readCursor(ctx, ReadOptions{isTransient: true})
}

// VerifyCursor returns ErrHistoryReplaced if the cluster has lost writes that precede cursor. It needs no retained changes.
func (c *Client) VerifyCursor(ctx context.Context, cursor *Cursor) error {
	cursor = cursor.Clone()
	for index := range cursor.Ranges {
		cursor.Ranges[index].CompleteTime = 0
	}
	_, err := c.readCursor(ctx, ReadOptions{Cursor: cursor, isTransient: true})
	return err
}

// CheckEpochs returns an error if a forced recovery lies between start and c.
func (c *Cursor) CheckEpochs(start *Cursor) error {
	for rangeID, cursor := range c.Ranges {
		if !topology.HaveSameEpoch(cursor.Term, start.Ranges[rangeID].Term) {
			return fmt.Errorf("range %d has had a forced recovery, which may have discarded keys that this run wrote", rangeID)
		}
	}
	return nil
}

// verifySnapshots ends the ranges of snapshots, whose cursors a node has compared with its lineage. The lineage has only
// the latest terms, so a position that it does not confirm must at least be of the current epoch.
func (r *reader) verifySnapshots(snapshots []OpenedSnapshot) error {
	for _, opened := range snapshots {
		if !opened.IsIncremental && !topology.HaveSameEpoch(opened.Cursor.Term, r.cursor.Ranges[opened.Range].Term) {
			return fmt.Errorf("%w: range %d has had a forced recovery", ErrHistoryReplaced, opened.Range)
		}
		r.advanceCursor(opened.Range, opened.Cursor)
	}
	return nil
}
