package main

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/redis/go-redis/v9/logging"
	"golang.org/x/text/encoding/htmlindex"

	"github.com/leasekv/leasekv/internal/base/textfile"
	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/datatools/bulk"
	"github.com/leasekv/leasekv/internal/datatools/importer"
)

const startCursorTimeout = 15 * time.Second

// bulkWriteFlags are the flags of import and restore.
type bulkWriteFlags struct {
	dataAccessFlags
	MaxRate uint `placeholder:"N" help:"Write at most N keys a second (default: as many as the nodes admit)."`
}

type importCommand struct {
	Sources []string `arg:"" name:"source" sep:"none" accepts-password:"" help:"CSV or JSON Lines files, - for standard input, or one redis[s]:// or valkey[s]://[USER[:PASSWORD]@]HOST[:PORT][/DATABASE]. The password defaults to VALKEYCLI_AUTH or REDISCLI_AUTH."`
	bulkWriteFlags
	Overwrites     bool                      `name:"overwrite" help:"Replace keys that exist."`
	CheckpointPath string                    `name:"checkpoint-file" placeholder:"FILE" help:"Record the progress here, and resume from it. A complete import deletes it."`
	Encoding       string                    `placeholder:"NAME" help:"Encoding of a file without a byte order mark, such as windows-1252 (default: UTF-8)."`
	ExtraHeaders   *importer.ExtraHeaderMode `enum:"header,row" placeholder:"header|row" help:"How to read a CSV line below the first header that has the form of a header; header also ignores rows above the first (default: refuse the file)."`
	Padding        *importer.PaddingMode     `enum:"trim,keep" placeholder:"trim|keep" help:"What to do with white space around an unquoted CSV value (default: refuse the file)."`
	SourceCAPath   string                    `name:"source-ca" placeholder:"FILE" help:"CA certificates of a rediss:// source (default: the system's)."`
	resultFlags
}

func (c *importCommand) Run(ctx context.Context, output io.Writer) error {
	options, err := c.loadOptions()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	job := &importer.Job{Overwrites: c.Overwrites, ReportRejection: func(rejection importer.Rejection) {
		fmt.Fprintln(os.Stderr, "rejected", rejection)
	}}
	if slices.ContainsFunc(c.Sources, importer.IsURL) {
		job.Source, err = c.openRedisSource()
	} else {
		files := new(importer.FileSource)
		defer files.Close()
		job.Source, err = runWithProgress(func() string { return "checking the input" }, func() (importer.Source, error) { return files, c.addFiles(ctx, files) })
	}
	if err != nil {
		return fmt.Errorf("nothing was written: %w", err)
	}
	if err := c.openHistory(ctx, options, job); err != nil {
		return err
	}
	if c.CheckpointPath != "" { // The checkpoint has the cursor of one keyspace.
		options.Keyspace = cmp.Or(options.Keyspace, topology.GlobalKeyspaceName)
	}
	writer, err := bulk.Connect(ctx, options, c.MaxRate)
	if err != nil {
		return err
	}
	job.Writer = writer
	report, err := runWithProgress(job.DescribeProgress, func() (importer.Report, error) { return job.Run(ctx) })
	if errors.Is(err, bulk.ErrOtherKeyspace) {
		err = fmt.Errorf("the import is incomplete: %w", err)
	} else if err != nil {
		err = fmt.Errorf("the import is incomplete, and can be run again: %w", err)
	} else if report.Rejected > 0 {
		err = fmt.Errorf("%d of %d records were rejected", report.Rejected, report.Total)
		if len(report.Rejections) > 0 {
			err = fmt.Errorf("%w, such as %v", err, report.Rejections[0])
		}
	}
	return errors.Join(err, c.printResult(output, report))
}

// openHistory gives job its start cursor and checkpoint. An import does not need the admin ports,
// as cursors do.
func (c *importCommand) openHistory(ctx context.Context, options changestream.Options, job *importer.Job) error {
	startContext, cancel := context.WithTimeout(ctx, startCursorTimeout)
	defer cancel()
	client, err := changestream.Connect(startContext, options)
	if err == nil {
		if job.History = client; c.Keyspace == "" && c.CheckpointPath == "" && len(client.GetCoverage().Omitted) > 0 {
			printWarning("this import writes keys of every keyspace, but detects a forced recovery only in the global one; --keyspace selects one keyspace")
		}
		job.Start, err = client.GetTransientCursor(startContext)
	} else if c.CheckpointPath != "" || c.Keyspace != "" {
		return err
	}
	if err != nil {
		printWarning(fmt.Sprintf("this import cannot detect a forced recovery or advance a checkpoint, because it got no cursor: %v", err))
	}
	if c.CheckpointPath == "" {
		return nil
	}
	job.Checkpoint, err = importer.OpenCheckpoint(ctx, c.CheckpointPath, client, c.Overwrites)
	return err
}

func (c *importCommand) addFiles(ctx context.Context, source *importer.FileSource) (err error) {
	source.FileOptions = importer.FileOptions{
		ExtraHeaders: *cmp.Or(c.ExtraHeaders, new(importer.ExtraHeaderMode)), Padding: *cmp.Or(c.Padding, new(importer.PaddingMode)), ReportWarning: printWarning,
	}
	if c.Encoding != "" {
		if source.Encoding, err = htmlindex.Get(c.Encoding); err != nil {
			return fmt.Errorf("--encoding is %q, expected a name such as windows-1252", c.Encoding)
		}
	}
	if index := slices.Index(c.Sources, "-"); index >= 0 && slices.Contains(c.Sources[index+1:], "-") {
		return errors.New("the source - occurs twice, but standard input can be read only once")
	}
	for _, path := range c.Sources {
		content, err := openInput(ctx, path)
		if err != nil {
			return err
		}
		var name string
		if len(c.Sources) > 1 {
			name = path
		}
		if err := source.AddFile(ctx, name, content); err != nil {
			return err
		}
	}
	return nil
}

// openInput returns a reader that the end of ctx closes. Only that of a regular file is an io.Seeker. Any other input passes
// through an io.Pipe, because closing standard input would not interrupt a read.
func openInput(ctx context.Context, path string) (_ io.Reader, err error) {
	file := os.Stdin
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { _ = file.Close() }) // The file is read-only.
	}
	if info, err := file.Stat(); err != nil || info.Mode().IsRegular() {
		return file, err
	}
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(context.Cause(ctx)) })
	go func() {
		_, err := io.Copy(writer, file)
		writer.CloseWithError(err)
	}()
	return reader, nil
}

func (c *importCommand) openRedisSource() (importer.Source, error) {
	if len(c.Sources) > 1 {
		return nil, fmt.Errorf("there are %d sources, but a URL must be the only one", len(c.Sources))
	}
	logging.Disable() // The client returns the errors that it would log.
	var roots *x509.CertPool
	if c.SourceCAPath != "" {
		bundle, err := textfile.Read(c.SourceCAPath)
		if err != nil {
			return nil, fmt.Errorf("--source-ca: %w", err)
		}
		if roots = x509.NewCertPool(); !roots.AppendCertsFromPEM(bundle) {
			return nil, fmt.Errorf("--source-ca %s has no PEM certificate", c.SourceCAPath)
		}
	}
	return importer.NewRedisSource(c.Sources[0], cmp.Or(os.Getenv("VALKEYCLI_AUTH"), os.Getenv("REDISCLI_AUTH")), roots, printWarning)
}
