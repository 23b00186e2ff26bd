package backup

import (
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// recorder turns the events of a change stream into segments, and commits them in the background.
type recorder struct {
	job      *CreateJob
	uploader *uploader

	snapshots map[topology.RangeID]*segmentBuilder
	changes   *segmentBuilder
	// segments are finished, and in the order of the stream.
	segments     []segment
	commitTime   time.Time
	commitCount  int
	isCommitting atomic.Bool
}

func newRecorder(job *CreateJob, uploader *uploader) *recorder {
	return &recorder{job: job, uploader: uploader, snapshots: make(map[topology.RangeID]*segmentBuilder), commitTime: time.Now()}
}

func (r *recorder) beginSnapshot(snapshot changestream.Snapshot) error {
	kind := kindSnapshot
	if snapshot.IsIncremental {
		kind = kindIncrement
	}
	r.snapshots[snapshot.Range] = &segmentBuilder{segment: segment{Kind: kind, Range: snapshot.Range, LastTime: snapshot.Time}, uploader: r.uploader}
	return nil
}

func (r *recorder) addRecords(rangeID topology.RangeID, records []changestream.Record) error {
	builder := r.snapshots[rangeID]
	for _, record := range records {
		builder.addRecord(storedRecord{Record: record})
	}
	r.job.Progress.addRecords(len(records))
	return nil
}

// endSnapshot omits an empty increment, which proves that no change was skipped.
func (r *recorder) endSnapshot(snapshot changestream.Snapshot) error {
	if finished := r.snapshots[snapshot.Range].finishSegment(); finished.Kind == kindSnapshot || len(finished.Files) > 0 {
		r.finishChanges()
		r.segments = append(r.segments, finished)
	}
	delete(r.snapshots, snapshot.Range)
	return nil
}

func (r *recorder) addChanges(changes []changestream.Change) error {
	for _, change := range changes {
		if r.changes == nil {
			r.changes = &segmentBuilder{segment: segment{Kind: kindChanges, FirstTime: change.Time}, uploader: r.uploader}
		}
		r.changes.FirstTime, r.changes.LastTime = min(r.changes.FirstTime, change.GetCutTime()), max(r.changes.LastTime, change.Time)
		r.changes.addRecord(storedRecord{change.Record, change.Time})
		if change.GetCutTime() < change.Time {
			r.changes.addRecord(newRenewalMarker(change))
		}
	}
	r.job.Progress.addRecords(len(changes))
	return nil
}

func (r *recorder) finishChanges() {
	if r.changes != nil {
		r.segments, r.changes = append(r.segments, r.changes.finishSegment()), nil
	}
}

func (r *recorder) startCommit(cursor *changestream.Cursor) error {
	hasReachedTarget := int64(cursor.GetSettledTime()) >= r.job.targetTime.Load()
	if !hasReachedTarget && time.Since(r.commitTime) < r.job.commitInterval || r.isCommitting.Swap(true) {
		return nil
	}
	r.finishChanges()
	segments, cursor, commitCount := r.segments, cursor.Clone(), r.commitCount+1
	r.segments, r.commitTime, r.commitCount = nil, time.Now(), commitCount
	r.uploader.group.Go(func() error {
		err := r.commitSegments(segments, cursor, commitCount, hasReachedTarget)
		r.isCommitting.Store(err != nil) // A commit after a failed one would leave a gap.
		return err
	})
	return nil
}

func (r *recorder) commitSegments(segments []segment, cursor *changestream.Cursor, commitCount int, hasReachedTarget bool) error {
	u := r.uploader
	if err := u.waitForFiles(segments); err != nil {
		return err
	}
	m, err := updateManifest(u.ctx, u.store, func(m *manifest) error {
		if m.Creator != u.runID {
			return errFenced
		}
		if m.CommitCount != commitCount {
			m.appendSegments(segments, cursor)
			m.addOmittedKeyspaces(r.job.Cluster.GetCoverage())
			m.CommitCount, m.IsFinished = commitCount, hasReachedTarget && m.SnapshotTime == 0
		}
		if !m.hasFullPage() {
			return nil
		}
		return m.flushSegments(u.ctx, u.objectWriter)
	})
	if err != nil {
		return err
	}
	if m.IsFinished {
		return errFinished
	}
	if latest, err := m.findPoint(time.Time{}); err == nil {
		r.job.Progress.setRestorableTime(latest.time)
	}
	return nil
}
