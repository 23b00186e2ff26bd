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
	"leasekv/internal/objectstore"
)

type restoreCommand struct {
	Location   string    `name:"from" required:"" placeholder:"LOCATION" help:"Directory or s3://BUCKET/PREFIX of the backup."`
	Time       time.Time `placeholder:"RFC3339" help:"Time to restore, such as 2030-01-02T15:04:05Z (default: the latest)."`
	Match      string    `default:"*" placeholder:"GLOB" help:"Restore only the keys that match this pattern."`
	Overwrites bool      `name:"overwrite" help:"Replace the matching keys that differ, and delete those that did not exist at that time."`
	IsDryRun   bool      `name:"dry-run" help:"List what --overwrite would change, and write nothing."`
	dataAccessFlags
	resultFlags
}

func (c *restoreCommand) Run(ctx context.Context, output io.Writer) error {
	if c.Match == "" { // As from an unset variable of a script.
		return errors.New("--match is empty; omit it to restore all keys")
	}
	store, err := objectstore.Open(c.Location)
	if err != nil {
		return err
	}
	options, err := c.loadOptions()
	if err != nil {
		return err
	}
	client, err := changestream.Connect(ctx, options)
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
		ConnectWriter: func(ctx context.Context) (bulk.Submitter, error) { return bulk.Connect(ctx, options) },
		ReportStart: func() {
			fmt.Fprintln(os.Stderr, "the restore has begun: keys that are written from now on keep their values")
		},
		ReportOutcome: func(outcome backup.KeyOutcome) error {
			_, err := fmt.Fprintln(outcomeOutput, outcome)
			return err
		},
	}
	report, err := runWithProgress(job.Progress.String, func() (*backup.RestoreReport, error) { return job.Run(ctx) })
	switch {
	case report == nil || err != nil && c.IsDryRun:
		return fmt.Errorf("nothing was written: %w", err)
	case err != nil:
		err = fmt.Errorf("the restore is incomplete; to finish it, run it again with --overwrite --time %s: %w", report.Time.Format(time.RFC3339Nano), err)
	case report.Rejected > 0:
		err = fmt.Errorf("the cluster rejected %d keys", report.Rejected)
	}
	return errors.Join(err, c.printResult(output, report))
}
