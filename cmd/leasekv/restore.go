package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/datatools/backup"
	"github.com/leasekv/leasekv/internal/datatools/bulk"
)

type restoreCommand struct {
	Location       string    `name:"from" required:"" placeholder:"LOCATION" help:"Directory or s3://BUCKET/PREFIX of the backup."`
	Time           time.Time `placeholder:"RFC3339" help:"Time to restore, such as 2030-01-02T15:04:05Z (default: the latest)."`
	Match          string    `default:"*" placeholder:"GLOB" help:"Restore only the keys that match this pattern."`
	Overwrites     bool      `name:"overwrite" help:"Replace the matching keys that differ, and delete those that did not exist at that time."`
	IsDryRun       bool      `name:"dry-run" help:"List what --overwrite would change, and write nothing."`
	CheckpointPath string    `name:"checkpoint-file" placeholder:"FILE" help:"Record the start here, so that a second run keeps the writes made since the first began. A complete restore deletes it (default: a file in the user's cache directory)."`
	identityFlags
	bulkWriteFlags
	resultFlags
}

func (c *restoreCommand) Run(ctx context.Context, output io.Writer) error {
	if c.Match == "" { // As from an unset variable of a script.
		return errors.New("--match is empty; omit it to restore all keys")
	}
	identities, err := c.loadIdentities()
	if err != nil {
		return err
	}
	store, options, client, err := c.openBackupAndCluster(ctx, c.Location)
	if err != nil {
		return err
	}
	checkpoint, err := c.openCheckpoint(client.GetClusterID(), client.GetCoverage().GetRegionalName(), func() (backup.KeySelection, error) {
		return backup.LoadKeySelection(ctx, store)
	})
	if err != nil {
		return fmt.Errorf("nothing was written: %w", err)
	}
	defer checkpoint.releaseLock()
	outcomeOutput := output
	if c.IsJSON {
		outcomeOutput = os.Stderr
	}
	job := &backup.RestoreJob{
		Cluster: client, Store: store, Identities: identities, Time: c.Time, Match: c.Match, Overwrites: c.Overwrites, IsDryRun: c.IsDryRun, IsKeyspaceNamed: c.Keyspace != "",
		NodeCount: len(options.Config.Cluster.GetSiteNodes(client.GetSite())),
		ConnectWriter: func(ctx context.Context) (bulk.Submitter, error) {
			if err := checkpoint.takeOverFile(); err != nil {
				return nil, err
			}
			options.Keyspace = client.GetCoverage().GetName() // The fence covers no other, even one that is created later.
			return bulk.Connect(ctx, options, c.MaxRate)
		},
		Start: checkpoint.Cursor, BeganAt: checkpoint.BeganAt, ReportStart: checkpoint.recordStart, ReportSource: checkpoint.recordSource,
		ReportOutcome: func(outcome backup.KeyOutcome) error {
			_, err := fmt.Fprintln(outcomeOutput, outcome)
			return err
		},
	}
	if c.IsDryRun {
		job.ReportStart, job.ReportSource = func(*changestream.Cursor, changestream.Time) error { return nil }, checkpoint.checkSource
	}
	if checkpoint.isResumed {
		printWarning(fmt.Sprintf("continuing the unfinished restore that began at %v, which skips the keys written since; to restore those too, delete %s",
			cmp.Or(checkpoint.BeganAt, checkpoint.GetCompleteTime()), checkpoint.getCurrentPath()))
		if checkpoint.Restore.Time != 0 && !checkpoint.isAmbiguous {
			job.Time = checkpoint.Restore.Time.ConvertToTime()
		}
	}
	report, err := runWithProgress(job.Progress.String, func() (*backup.RestoreReport, error) { return job.Run(ctx) })
	switch {
	case report == nil || err != nil && c.IsDryRun:
		report, err = nil, fmt.Errorf("nothing was written: %w", err)
	case err != nil && report.FillsOnly:
		err = fmt.Errorf("the restore is incomplete; to finish it, run it again with --time %s: %w", report.Time.Format(time.RFC3339Nano), err)
	case err != nil:
		err = fmt.Errorf("the restore is incomplete; to finish it, run it again with --overwrite --time %s: %w", report.Time.Format(time.RFC3339Nano), err)
	case report.Rejected > 0:
		err = fmt.Errorf("the cluster rejected %d keys", report.Rejected)
	case checkpoint.isAmbiguous && report.Skipped > 0 && !c.IsDryRun:
		err = checkpoint.newAmbiguityError(fmt.Sprintf("%d keys were skipped, because they were written after an unfinished restore began", report.Skipped))
	}
	// The start of a refused run would make a later restore skip everything that was written in between.
	isRefused := !checkpoint.isResumed && report == nil && backup.IsRefusal(err)
	if !c.IsDryRun && (err == nil || isRefused) {
		err = errors.Join(err, checkpoint.removeFile())
	}
	if report == nil {
		return err
	}
	for _, keyspace := range report.OmittedKeyspaces {
		printWarning(fmt.Sprintf("the backup omits keyspace %v at that time, so keys with that prefix are neither restored nor deleted", keyspace))
	}
	if report.MayOmitRenewals {
		printWarning("an earlier release recorded this time; if a node or backup create then ran 15a9483, a key that was renewed just before its deadline can be missing")
	}
	return errors.Join(err, c.printResult(output, report))
}
