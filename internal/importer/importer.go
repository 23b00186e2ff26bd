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

	"leasekv/internal/bulk"
	"leasekv/internal/changestream"
	"leasekv/internal/command"
	"leasekv/internal/respclient"
)

const (
	// A batch ends at either limit.
	maxBatchLength = 1000
	maxBatchSize   = 4 << 20

	maxListedRejectionCount = 1000
	checkpointInterval      = time.Second
)

// item is one record of a source. One that does not exist was deleted while the source was read.
type item struct {
	changestream.Record
	line int64 // Zero unless the source is a file.
	err  error // The cause of its rejection.
}

// batch is a part of a source. position, if not empty, resumes the source after it.
type batch struct {
	items    []item
	position string
}

// Source is the input of an import.
type Source interface {
	// readBatches delivers the records that follow position, or all if it is empty.
	readBatches(ctx context.Context, position string, addBatch func(batch) error) error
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
	Line  int64  `json:"line,omitempty"`
	Key   string `json:"key,omitempty"`
	Cause string `json:"cause"`
}

func (r Rejection) String() string {
	if r.Line == 0 {
		return fmt.Sprintf("key %.200q: %s", r.Key, r.Cause)
	}
	return fmt.Sprintf("line %d: %s", r.Line, r.Cause)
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
	// Checkpoint is optional.
	Checkpoint *Checkpoint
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
func (j *Job) Run(ctx context.Context) (Report, error) {
	if j.Checkpoint == nil {
		j.Checkpoint = new(Checkpoint)
	}
	j.mutex.Lock()
	j.report.Counts = j.Checkpoint.Counts
	j.mutex.Unlock()
	var progress *batchProgress
	saveTime := time.Now()
	err := j.Source.readBatches(ctx, j.Checkpoint.Position, func(next batch) error {
		if progress == nil || progress.position != "" {
			progress = new(batchProgress)
			j.batches = append(j.batches, progress)
		}
		progress.itemCount, progress.position = progress.itemCount+int64(len(next.items)), next.position
		for _, nextItem := range next.items {
			if err := j.submitItem(nextItem, progress); err != nil {
				return err
			}
		}
		if time.Since(saveTime) < checkpointInterval {
			return nil
		}
		saveTime = time.Now()
		return j.advanceCheckpoint()
	})
	// Even after a failure of the source, the outcome of the submitted records is counted.
	if flushErr := j.Writer.Flush(); flushErr != nil {
		err = flushErr
	}
	if j.Writer.Close(); err != nil {
		return j.report, errors.Join(err, j.advanceCheckpoint())
	}
	return j.report, j.Checkpoint.removeFile()
}

func (j *Job) advanceCheckpoint() error {
	j.mutex.Lock()
	for ; len(j.batches) > 0 && j.batches[0].position != "" && j.batches[0].counts.Total == j.batches[0].itemCount; j.batches = j.batches[1:] {
		j.Checkpoint.Position = j.batches[0].position
		j.Checkpoint.Counts.addCounts(j.batches[0].counts)
	}
	j.mutex.Unlock()
	return j.Checkpoint.saveFile()
}

func (j *Job) submitItem(next item, progress *batchProgress) error {
	switch operation := (&setOperation{next, j, progress}); {
	case next.err != nil:
		operation.rejectItem(next.err)
	case len(next.Key) > command.MaxKeySize:
		operation.rejectItem(newSizeError("key", len(next.Key), command.MaxKeySize))
	case len(next.Value) > command.MaxValueSize:
		operation.rejectItem(newSizeError("value", len(next.Value), command.MaxValueSize))
	case !next.Exists || next.ExpiresAt != 0 && int64(next.ExpiresAt) <= time.Now().UnixMilli():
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
}

func (o *setOperation) AppendCommand(buffer []byte, mayHaveRun bool) []byte {
	options := make([]string, 0, 4)
	if o.ExpiresAt != 0 {
		options = append(options, "PXAT", strconv.FormatInt(int64(o.ExpiresAt), 10))
	}
	if !o.job.Overwrites {
		if options = append(options, "NX"); mayHaveRun { // The old value shows whether the earlier attempt created the key.
			options = append(options, "GET")
		}
	}
	buffer = respclient.AppendBulk(respclient.AppendHeader(buffer, respclient.Array, 3+len(options)), "SET")
	buffer = respclient.AppendBulk(respclient.AppendBulk(buffer, o.Key), o.Value)
	for _, option := range options {
		buffer = respclient.AppendBulk(buffer, option)
	}
	return buffer
}

func (o *setOperation) HandleReply(reply *respclient.Reply, mayHaveRun bool) bool {
	switch {
	case reply.Kind == respclient.Error:
		o.rejectItem(respclient.ReplyError(reply.Data))
	case reply.Kind == respclient.Status, mayHaveRun && (reply.Kind == respclient.Null || bytes.Equal(reply.Data, o.Value)):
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
	rejection := Rejection{Line: o.line, Key: string(o.Key[:min(len(o.Key), command.MaxKeySize)]), Cause: cause.Error()}
	o.job.mutex.Lock()
	defer o.job.mutex.Unlock()
	if len(o.job.report.Rejections) < maxListedRejectionCount {
		o.job.report.Rejections = append(o.job.report.Rejections, rejection)
	}
	o.job.ReportRejection(rejection)
}
