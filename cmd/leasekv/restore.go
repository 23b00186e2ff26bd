package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"leasekv/internal/backup"
	"leasekv/internal/bulk"
	"leasekv/internal/changestream"
)

type restoreCommand struct {
	Location       string    `name:"from" required:"" placeholder:"LOCATION" help:"Directory or s3://BUCKET/PREFIX of the backup."`
	Time           time.Time `placeholder:"RFC3339" help:"Time to restore, such as 2030-01-02T15:04:05Z (default: the latest)."`
	Match          string    `default:"*" placeholder:"GLOB" help:"Restore only the keys that match this pattern."`
	Overwrites     bool      `name:"overwrite" help:"Replace the matching keys that differ, and delete those that did not exist at that time."`
	IsDryRun       bool      `name:"dry-run" help:"List what --overwrite would change, and write nothing."`
	CheckpointPath string    `name:"checkpoint-file" placeholder:"FILE" help:"Record the start here, so that a second run keeps the writes made since the first began. A complete restore deletes it."`
	bulkWriteFlags
	resultFlags
}

func (c *restoreCommand) Run(ctx context.Context, output io.Writer) error {
	if c.Match == "" { // As from an unset variable of a script.
		return errors.New("--match is empty; omit it to restore all keys")
	}
	store, options, client, err := c.openBackupAndCluster(ctx, c.Location)
	if err != nil {
		return err
	}
	outcomeOutput := output
	if c.IsJSON {
		outcomeOutput = os.Stderr
	}
	job := &backup.RestoreJob{
		Cluster: client, Store: store, Time: c.Time, Match: c.Match, Overwrites: c.Overwrites, IsDryRun: c.IsDryRun,
		NodeCount:     len(options.Config.Cluster.GetSiteNodes(client.GetSite())),
		ConnectWriter: func(ctx context.Context) (bulk.Submitter, error) { return bulk.Connect(ctx, options, c.MaxRate) },
		ReportStart:   c.reportStart,
		ReportOutcome: func(outcome backup.KeyOutcome) error {
			_, err := fmt.Fprintln(outcomeOutput, outcome)
			return err
		},
	}
	if c.CheckpointPath != "" {
		if job.Start, err = loadCursor(c.CheckpointPath); err != nil {
			return fmt.Errorf("--checkpoint-file %s: %w", c.CheckpointPath, err)
		}
	}
	report, err := runWithProgress(job.Progress.String, func() (*backup.RestoreReport, error) { return job.Run(ctx) })
	switch {
	case report == nil || err != nil && c.IsDryRun:
		return fmt.Errorf("nothing was written: %w", err)
	case err != nil:
		err = fmt.Errorf("the restore is incomplete; to finish it, run it again with --overwrite --time %s: %w", report.Time.Format(time.RFC3339Nano), err)
	case report.Rejected > 0:
		err = fmt.Errorf("the cluster rejected %d keys", report.Rejected)
	case c.CheckpointPath != "" && !c.IsDryRun:
		err = os.Remove(c.CheckpointPath)
	}
	return errors.Join(err, c.printResult(output, report))
}

func (c *restoreCommand) reportStart(start *changestream.Cursor) error {
	if c.IsDryRun {
		return nil
	}
	if c.CheckpointPath != "" {
		if err := writeCursorFile(c.CheckpointPath, start); err != nil {
			return err
		}
	}
	fmt.Fprintf(os.Stderr, "the restore began at %v: keys that are written later keep their values\n", start.GetCompleteTime())
	return nil
}
