package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/datatools/backup"
	"github.com/leasekv/leasekv/internal/datatools/objectstore"
)

type backupCommand struct {
	Create backupCreateCommand `cmd:"" help:"Back up a running cluster, or add what has changed since the last run."`
	Verify backupVerifyCommand `cmd:"" help:"Check every checksum, and print the key count and the restorable times."`
	Prune  backupPruneCommand  `cmd:"" help:"Remove the old restorable times."`
}

// recipientFlags has a pointer, so that an empty path, as from an unset variable of a script, fails instead of selecting plaintext.
type recipientFlags struct {
	RecipientsPath *string `name:"recipients-file" placeholder:"FILE" help:"Encrypt to the age public keys in this file. Every run at a location needs the same."`
}

func (f recipientFlags) loadRecipients() (backup.Recipients, error) {
	if f.RecipientsPath == nil {
		return backup.Recipients{}, nil
	}
	return backup.LoadRecipients(*f.RecipientsPath)
}

type identityFlags struct {
	IdentityPath *string `name:"identity-file" placeholder:"FILE" help:"Decrypt the backup with an age private key in this file."`
}

func (f identityFlags) loadIdentities() (backup.Identities, error) {
	if f.IdentityPath == nil {
		return backup.Identities{}, nil
	}
	return backup.LoadIdentities(*f.IdentityPath)
}

type backupCreateCommand struct {
	Location string `name:"to" required:"" placeholder:"LOCATION" help:"Directory or s3://BUCKET/PREFIX."`
	Follows  bool   `name:"follow" help:"Keep adding changes until stopped."`
	recipientFlags
	dataAccessFlags
	resultFlags
}

func (f *dataAccessFlags) openBackupAndCluster(ctx context.Context, location string) (
	store objectstore.Store, options changestream.Options, client *changestream.Client, err error,
) {
	if store, err = objectstore.Open(location); err == nil {
		options, err = f.loadOptions()
	}
	if err == nil {
		options.ReportOmission = func(description string) { printWarning(formatOmission(description)) }
		client, err = changestream.Connect(ctx, options)
	}
	return store, options, client, err
}

func (c *backupCreateCommand) Run(ctx context.Context, output io.Writer) error {
	recipients, err := c.loadRecipients()
	if err != nil {
		return err
	}
	store, _, client, err := c.openBackupAndCluster(ctx, c.Location)
	if err != nil {
		return err
	}
	if err := client.RequestRetention(ctx); err != nil {
		printWarning(err.Error())
	}
	job := &backup.CreateJob{Cluster: client, Store: store, Recipients: recipients, Follows: c.Follows, ReportWarning: printWarning}
	summary, err := runWithProgress(job.Progress.String, func() (backup.Summary, error) { return job.Run(ctx) })
	if err != nil {
		return fmt.Errorf("the backup is not up to date: %w", err)
	}
	return c.printResult(output, summary)
}

// backupFileFlags are the flags of the commands that need no cluster.
type backupFileFlags struct {
	Location   string `name:"from" required:"" placeholder:"LOCATION" help:"Directory or s3://BUCKET/PREFIX."`
	ConfigPath string `name:"config" placeholder:"FILE" help:"Ignored: this command needs no cluster."`
	identityFlags
	resultFlags
}

func (f *backupFileFlags) runJob(output io.Writer, run func(objectstore.Store, backup.Identities, *backup.Progress) (fmt.Stringer, error)) error {
	store, err := objectstore.Open(f.Location)
	if err != nil {
		return err
	}
	identities, err := f.loadIdentities()
	if err != nil {
		return err
	}
	var progress backup.Progress
	result, err := runWithProgress(progress.String, func() (fmt.Stringer, error) { return run(store, identities, &progress) })
	if err != nil {
		return err
	}
	return f.printResult(output, result)
}

type backupVerifyCommand struct{ backupFileFlags }

func (c *backupVerifyCommand) Run(ctx context.Context, output io.Writer) error {
	return c.runJob(output, func(store objectstore.Store, identities backup.Identities, progress *backup.Progress) (fmt.Stringer, error) {
		return backup.Verify(ctx, store, identities, progress)
	})
}

type backupPruneCommand struct {
	backupFileFlags
	Cutoff    time.Time     `name:"before" xor:"cutoff" required:"" placeholder:"RFC3339" help:"Remove the times before this one. The latest always stays."`
	Retention time.Duration `name:"keep" xor:"cutoff" required:"" placeholder:"DURATION" help:"Remove the times that are older than this, such as 168h."`
	recipientFlags
}

func (c *backupPruneCommand) Run(ctx context.Context, output io.Writer) error {
	if c.Cutoff.IsZero() {
		c.Cutoff = time.Now().Add(-c.Retention)
	}
	if c.Cutoff.After(time.Now()) {
		return fmt.Errorf("the oldest time to keep, %s, is in the future", c.Cutoff.Format(time.RFC3339))
	}
	recipients, err := c.loadRecipients()
	if err != nil {
		return err
	}
	return c.runJob(output, func(store objectstore.Store, identities backup.Identities, progress *backup.Progress) (fmt.Stringer, error) {
		return backup.Prune(ctx, store, identities, recipients, c.Cutoff, progress)
	})
}
