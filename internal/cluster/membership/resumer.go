package membership

import (
	"context"
	"time"
)

// resumeDelay is how long a step may be due before its command counts as ended. It also leaves an operator who has
// interrupted the command the time to abort the change.
const resumeDelay = 15 * time.Second

// Resumer continues a change whose command has ended. It takes the steps that a Coordinator would, with the same
// compare-and-set, so it may run beside any number of them.
type Resumer struct {
	Nodes Nodes
	// stepAt is the time from which it may write the successor of revision.
	revision uint64
	stepAt   time.Time
}

// Advance takes at most one step. Call it periodically while a change is in progress.
func (r *Resumer) Advance(ctx context.Context, now time.Time) error {
	record, err := r.Nodes.ReadRecord(ctx)
	if err != nil || record.Change == nil {
		return err
	}
	statuses := r.Nodes.CollectStatuses(ctx, record.Cluster.Nodes)
	reconciled, err := record.reconcile(ctx, r.Nodes, statuses, nil)
	if err != nil {
		return err
	}
	if reconciled != nil {
		return r.Nodes.WriteRecord(ctx, record.linkSuccessor(reconciled))
	}
	if progress := record.MeasureProgress(statuses); len(progress.WaitingFor) > 0 {
		return nil
	}
	if record.Revision != r.revision {
		r.revision, r.stepAt = record.Revision, now.Add(resumeDelay)
	}
	if now.Before(r.stepAt) {
		return nil
	}
	next, err := record.takeStep(statuses)
	if err != nil {
		return err
	}
	record.linkSuccessor(next)
	if err := r.Nodes.WriteRecord(ctx, next); err != nil {
		return err
	}
	r.revision = next.Revision // The next step needs no delay, unless a command writes first.
	return nil
}
