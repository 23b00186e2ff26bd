// Package importer loads CSV files, JSON Lines files and Redis servers into a cluster.
package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/datatools/bulk"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const (
	// A batch ends at either limit.
	maxBatchLength = 1000
	maxBatchSize   = 4 << 20

	maxListedRejectionCount = 1000
	checkpointInterval      = time.Second
	// finalCheckpointTimeout bounds the wait of an interrupted run for the target's cursor.
	finalCheckpointTimeout = 5 * time.Second
)

// item is one record of a source. One that does not exist was deleted while the source was read.
type item struct {
	changestream.Record
	fileName string // Empty unless the source has several files.
	line     int64  // Zero unless the source is a file.
	err      error  // The cause of its rejection.
	// ttlMilliseconds replaces ExpiresAt if the source has only relative times, so that the local clock has no effect.
	ttlMilliseconds int64
	ttlReadAt       time.Time // The monotonic time from which ttlMilliseconds counts.
}

// batch is a part of a source. position, if not empty, resumes the source after it.
type batch struct {
	items    []item
	position string
}

// Source is the input of an import.
type Source interface {
	// readBatches delivers the records that follow the checkpoint's position, or all if that is empty.
	readBatches(ctx context.Context, checkpoint *Checkpoint, addBatch func(batch) error) error
}

// Counts classifies the records whose outcome is known. Total is the sum of Loaded, Skipped and Rejected.
type Counts struct {
	Total  int64 `json:"total"`
	Loaded int64 `json:"loaded"`
	// Skipped counts the keys that exist in the cluster, and those of Expired.
	Skipped  int64 `json:"skipped"`
	Expired  int64 `json:"skipped_expired"`
	Rejected int64 `json:"rejected"`
}

func (c *Counts) addCounts(other Counts) {
	c.Total += other.Loaded + other.Skipped + other.Rejected
	c.Loaded += other.Loaded
	c.Skipped += other.Skipped
	c.Expired += other.Expired
	c.Rejected += other.Rejected
}

func (c Counts) String() string {
	return fmt.Sprintf("%d records: %d loaded, %d skipped (%d existing, %d expired), %d rejected",
		c.Total, c.Loaded, c.Skipped, c.Skipped-c.Expired, c.Expired, c.Rejected)
}

// Rejection is a record that cannot be loaded.
type Rejection struct {
	File  string `json:"file,omitempty"`
	Line  int64  `json:"line,omitempty"`
	Key   string `json:"key,omitempty"`
	Cause string `json:"cause"`
}

func (r Rejection) String() string {
	if r.Line == 0 {
		return fmt.Sprintf("key %.200q: %s", r.Key, r.Cause)
	}
	return fmt.Sprintf("%sline %d: %s", formatFilePrefix(r.File), r.Line, r.Cause)
}

// Report is the state of an import. The counts include those of the runs that it resumes.
type Report struct {
	Counts
	// Rejections has the first maxListedRejectionCount of this run.
	Rejections []Rejection `json:"rejections,omitempty"`
}

// Job is one run of an import.
type Job struct {
	Source     Source
	Writer     bulk.Submitter
	Overwrites bool
	// Checkpoint is optional, and needs History.
	Checkpoint *Checkpoint
	// Start precedes the run's writes and the check of Checkpoint. If it is nil, the target gives no cursors.
	Start   *changestream.Cursor
	History History
	// ReportRejection is called for every rejection, one at a time.
	ReportRejection func(Rejection)

	mutex  sync.Mutex
	report Report
	// batches has, in source order, the batches that the checkpoint does not cover.
	batches []*batchProgress
}

type batchProgress struct {
	position  string
	itemCount int64
	counts    Counts
}

// DescribeProgress may be called at any time.
func (j *Job) DescribeProgress() string {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.report.String()
}

// Run succeeds once every record is loaded, skipped or rejected. It closes the Writer, and always returns a report.
func (j *Job) Run(parent context.Context) (Report, error) {
	if j.Checkpoint == nil {
		j.Checkpoint = new(Checkpoint)
	}
	j.mutex.Lock()
	j.report.Counts = j.Checkpoint.Counts
	j.mutex.Unlock()
	ctx, cancel := context.WithCancelCause(parent)
	var saver sync.WaitGroup
	saver.Go(func() {
		for ticks := time.Tick(checkpointInterval); ctx.Err() == nil; {
			select {
			case <-ctx.Done():
			case <-ticks:
				if err := j.advanceCheckpoint(ctx); err != nil {
					cancel(err)
				}
			}
		}
	})
	var progress *batchProgress
	err := j.Source.readBatches(ctx, j.Checkpoint, func(next batch) error {
		j.mutex.Lock()
		if progress == nil || progress.position != "" {
			progress = new(batchProgress)
			j.batches = append(j.batches, progress)
		}
		progress.itemCount, progress.position = progress.itemCount+int64(len(next.items)), next.position
		j.mutex.Unlock()
		for _, nextItem := range next.items {
			if err := j.submitItem(nextItem, progress); err != nil {
				return err
			}
		}
		return nil
	})
	// Even after a failure of the source, the outcome of the submitted records is counted.
	if flushErr := j.Writer.Flush(); flushErr != nil {
		err = flushErr
	}
	cancel(nil)
	saver.Wait()
	if j.Writer.Close(); err == nil && j.Start != nil {
		var end *changestream.Cursor
		if end, err = j.History.GetTransientCursor(parent); err == nil {
			err = end.CheckEpochs(j.Start)
		}
	}
	if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalCheckpointTimeout)
		defer cancel()
		return j.report, errors.Join(err, j.advanceCheckpoint(ctx))
	}
	return j.report, j.Checkpoint.removeFile()
}

// advanceCheckpoint leaves the checkpoint as it is if the target gives no cursor. Its calls do not overlap.
func (j *Job) advanceCheckpoint(ctx context.Context) error {
	var finished []*batchProgress
	j.mutex.Lock()
	for _, next := range j.batches {
		if next.position == "" || next.counts.Total != next.itemCount {
			break
		}
		finished = append(finished, next)
	}
	j.mutex.Unlock()
	if len(finished) > 0 && j.Checkpoint.path != "" && j.Start != nil {
		cursor, err := j.History.GetTransientCursor(ctx)
		if err != nil {
			return nil
		}
		if err := cursor.CheckEpochs(j.Start); err != nil {
			return err
		}
		if err := j.Checkpoint.addFinishedBatches(finished, cursor); err != nil {
			return err
		}
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.batches = j.batches[len(finished):]
	return nil
}

func (j *Job) submitItem(next item, progress *batchProgress) error {
	switch operation := (&setOperation{item: next, job: j, progress: progress}); {
	case next.err != nil:
		operation.rejectItem(next.err)
	case len(next.Key) > command.MaxKeySize:
		operation.rejectItem(newSizeError("key", len(next.Key), command.MaxKeySize))
	case len(next.Value) > command.MaxValueSize:
		operation.rejectItem(newSizeError("value", len(next.Value), command.MaxValueSize))
	case !next.Exists:
		operation.countOutcome(Counts{Skipped: 1, Expired: 1})
	default:
		return j.Writer.Submit(next.Record, operation)
	}
	return nil
}

func newSizeError(name string, size, limit int) error {
	return fmt.Errorf("the %s has %d bytes, above the limit of %d", name, size, limit)
}

// setOperation implements bulk.Operation.
type setOperation struct {
	item
	job      *Job
	progress *batchProgress
	// isCheckingExpiry is set after the write of a record that has expired by the local clock. The cluster's clock decides.
	isCheckingExpiry bool
}

func (o *setOperation) AppendCommand(buffer []byte, mayHaveRun bool) []byte {
	if o.isCheckingExpiry {
		return protocol.AppendBulk(protocol.AppendBulk(protocol.AppendHeader(buffer, protocol.KindArray, 2), "EXISTS"), o.Key)
	}
	options := make([]string, 0, 4)
	if o.ExpiresAt != 0 {
		options = append(options, "PXAT", strconv.FormatInt(int64(o.ExpiresAt), 10))
	} else if o.ttlMilliseconds != 0 {
		if remaining := o.ttlMilliseconds - time.Since(o.ttlReadAt).Milliseconds(); remaining > 0 {
			options = append(options, "PX", strconv.FormatInt(remaining, 10))
		} else {
			options = append(options, "PXAT", "1")
		}
	}
	if !o.job.Overwrites {
		if options = append(options, "NX"); mayHaveRun { // The old value shows whether the earlier attempt created the key.
			options = append(options, "GET")
		}
	}
	name := "SET"
	if o.IsHash() {
		name = "SETHASH"
	}
	buffer = protocol.AppendBulk(protocol.AppendHeader(buffer, protocol.KindArray, 3+len(options)), name)
	buffer = protocol.AppendBulk(protocol.AppendBulk(buffer, o.Key), o.Value)
	for _, option := range options {
		buffer = protocol.AppendBulk(buffer, option)
	}
	return buffer
}

func (o *setOperation) HandleReply(reply *protocol.Reply, mayHaveRun bool) bool {
	switch {
	case reply.HasErrorCode("WRONGTYPE"): // The option GET has found an existing key of another type.
		o.countOutcome(Counts{Skipped: 1})
	case reply.Kind == protocol.KindError:
		o.rejectItem(protocol.Error(reply.Data))
	case o.isCheckingExpiry && reply.Integer == 0:
		o.countOutcome(Counts{Skipped: 1, Expired: 1})
	case o.isCheckingExpiry:
		o.countOutcome(Counts{Loaded: 1})
	case reply.Kind == protocol.KindStatus, mayHaveRun && (reply.Kind == protocol.KindNull || bytes.Equal(reply.Data, o.Value)):
		if o.isCheckingExpiry = o.ExpiresAt != 0 && int64(o.ExpiresAt) <= time.Now().UnixMilli(); o.isCheckingExpiry {
			return false
		}
		o.countOutcome(Counts{Loaded: 1})
	default:
		o.countOutcome(Counts{Skipped: 1})
	}
	return true
}

func (o *setOperation) countOutcome(outcome Counts) {
	o.job.mutex.Lock()
	defer o.job.mutex.Unlock()
	o.job.report.addCounts(outcome)
	o.progress.counts.addCounts(outcome)
}

func (o *setOperation) rejectItem(cause error) {
	o.countOutcome(Counts{Rejected: 1})
	rejection := Rejection{File: o.fileName, Line: o.line, Key: string(o.Key[:min(len(o.Key), command.MaxKeySize)]), Cause: cause.Error()}
	o.job.mutex.Lock()
	defer o.job.mutex.Unlock()
	if len(o.job.report.Rejections) < maxListedRejectionCount {
		o.job.report.Rejections = append(o.job.report.Rejections, rejection)
	}
	o.job.ReportRejection(rejection)
}
