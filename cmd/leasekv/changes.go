package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/base/textfile"
	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/datatools/jsonlines"
)

const (
	cursorSaveInterval    = time.Second
	changesReportInterval = 10 * time.Second
)

// keyOutputFlags are the flags of the commands that print keys, and therefore report on standard error.
type keyOutputFlags struct {
	dataAccessFlags
	Match   string        `placeholder:"GLOB" help:"Only the keys that match this Redis pattern."`
	Timeout time.Duration `default:"1m" help:"Fail when no node has served one of the ranges for this long."`
	IsJSON  bool          `name:"json" help:"Report progress on standard error as JSON."`
}

func (f *keyOutputFlags) connect(ctx context.Context) (*changestream.Client, *slog.Logger, error) {
	var handler slog.Handler = slog.NewTextHandler(os.Stderr, nil)
	if f.IsJSON {
		handler = slog.NewJSONHandler(os.Stderr, nil)
	}
	if f.Timeout <= 0 {
		return nil, nil, fmt.Errorf("--timeout is %v, expected a positive duration", f.Timeout)
	}
	options, err := f.loadOptions()
	if err != nil {
		return nil, nil, err
	}
	options.UnavailableTimeout = f.Timeout
	logger := slog.New(handler)
	options.ReportOmission = func(description string) { logger.Warn(formatOmission(description)) }
	client, err := changestream.ConnectWithRetries(ctx, options, func(err error) {
		logger.Warn("waiting for a node", "timeout", f.Timeout.String(), "error", err)
	})
	return client, logger, err
}

type changesCommand struct {
	keyOutputFlags
	CursorPath string `name:"cursor-file" placeholder:"FILE" help:"Resume from this file if it exists, and keep the position in it. Otherwise start at the present."`
}

func (c *changesCommand) Run(ctx context.Context, output io.Writer) error {
	recorded, err := loadCursorFile(c.CursorPath)
	if err != nil {
		return fmt.Errorf("--cursor-file %s: %w", c.CursorPath, err)
	}
	cursor := recorded.Cursor
	client, logger, err := c.connect(ctx)
	var retentionErr error
	if err == nil && c.CursorPath != "" {
		retentionErr = client.RequestRetention(ctx)
	}
	if err == nil && cursor == nil {
		cursor, err = client.GetCurrentCursor(ctx)
	}
	if err != nil && ctx.Err() != nil { // A signal is the normal end, also before the start is fixed.
		return nil
	} else if err != nil {
		return err
	}
	printer := &changePrinter{output: output, logger: logger, cursorPath: c.CursorPath, reportedAt: time.Now()}
	printer.saved = changestream.SavedCursor{Cursor: cursor, KeyPatterns: recorded.KeyPatterns}
	patternsErr := printer.saved.AdoptKeyPatterns(client)
	if err := terminateLastLine(output); err != nil {
		return err
	}
	if err := printer.saveCursor(); err != nil {
		return err
	}
	if patternsErr != nil {
		return fmt.Errorf("%w with leasekv export", patternsErr)
	}
	logger.Info("ready", "complete_up_to", cursor.GetCompleteTime().String())
	if retentionErr != nil {
		logger.Warn("a request for retention failed", "error", retentionErr)
	}
	err = client.Read(ctx, changestream.ReadOptions{Cursor: cursor, Match: c.Match},
		changestream.Consumer{AddChanges: printer.printChanges, Checkpoint: printer.recordCheckpoint})
	if errors.Is(err, context.Cause(ctx)) {
		err = nil
	} else if errors.Is(err, changestream.ErrHistoryGone) || errors.Is(err, changestream.ErrHistoryReplaced) {
		err = fmt.Errorf("%w; start again without the cursor, and then reload the keys with leasekv export", err)
	} else if err = printer.saved.RecordReadError(err); errors.Is(err, changestream.ErrKeyPatternsChanged) {
		err = fmt.Errorf("%w with leasekv export", err)
	}
	return errors.Join(err, printer.saveCursor())
}

// cursorFile is the content of --cursor-file and of a restore's --checkpoint-file.
type cursorFile struct {
	changestream.SavedCursor
	FormerKeyPatterns string            `json:"key_patterns,omitempty"` // Only read.
	Restore           *restoreSelection `json:"restore,omitempty"`
	// BeganAt is the time that a restore has printed as its start.
	BeganAt changestream.Time `json:"began_at_ms,omitempty"`
}

// loadCursorFile returns a nil Cursor if there is no file at path.
func loadCursorFile(path string) (file cursorFile, _ error) {
	content, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return file, nil
	} else if err != nil {
		return file, err
	}
	file.Cursor = new(changestream.Cursor)
	if err := textfile.DecodeJSON(content, &file); err != nil {
		return file, err
	}
	file.KeyPatterns = cmp.Or(file.KeyPatterns, file.FormerKeyPatterns)
	return file, file.Validate()
}

// changePrinter saves a cursor only after the output has every change before it.
type changePrinter struct {
	output              io.Writer
	logger              *slog.Logger
	cursorPath          string // May be empty.
	saved               changestream.SavedCursor
	lines               []byte
	changeCount         int
	savedAt, reportedAt time.Time
}

func (p *changePrinter) printChanges(changes []changestream.Change) error {
	p.lines, p.changeCount = p.lines[:0], p.changeCount+len(changes)
	for _, change := range changes {
		user := []byte("null")
		if change.User != "" {
			user, _ = json.Marshal(change.User) // A string always has an encoding.
		}
		p.lines = fmt.Appendf(jsonlines.AppendFields(append(p.lines, '{'), change.Record),
			`,"time":"%v","user":%s,"range":%d,"index":%d`, change.Time, user, change.Range, change.Index)
		if change.IsTimeInexact {
			p.lines = append(p.lines, `,"time_is_lower_bound":true`...)
		}
		p.lines = append(p.lines, "}\n"...)
	}
	_, err := p.output.Write(p.lines)
	return err
}

func (p *changePrinter) recordCheckpoint(cursor *changestream.Cursor) error {
	if p.saved.Cursor = cursor.Clone(); time.Since(p.reportedAt) > changesReportInterval {
		p.reportedAt = time.Now()
		p.logger.Info("following", "change_count", p.changeCount, "complete_up_to", cursor.GetCompleteTime().String())
	}
	if time.Since(p.savedAt) < cursorSaveInterval {
		return nil
	}
	return p.saveCursor()
}

func (p *changePrinter) saveCursor() error {
	if p.savedAt = time.Now(); p.cursorPath == "" {
		return nil
	}
	if err := syncOutput(p.output); err != nil {
		return err
	}
	return cursorFile{SavedCursor: p.saved}.saveContent(p.cursorPath)
}

// saveContent does nothing if path is empty.
func (f cursorFile) saveContent(path string) error {
	if path == "" {
		return nil
	}
	content, err := json.Marshal(f)
	if err != nil {
		return err
	}
	return disk.ReplaceFile(disk.OS{}, path, content, disk.PrivateFileMode)
}

// syncOutput makes output durable if it is a regular file.
func syncOutput(output io.Writer) error {
	file, isFile := output.(*os.File)
	if !isFile {
		return nil
	}
	if information, err := file.Stat(); err != nil || !information.Mode().IsRegular() {
		return err
	}
	return file.Sync()
}

// terminateLastLine adds a newline to a regular file that an earlier run has left without one, so that this run's first line is whole.
func terminateLastLine(output io.Writer) error {
	file, isFile := output.(*os.File)
	if !isFile {
		return nil
	}
	information, err := file.Stat()
	if err != nil || !information.Mode().IsRegular() || information.Size() == 0 {
		return err
	}
	// A shell opens the output for writing only. If it cannot be read, an empty line is better than a lost one.
	var lastByte [1]byte
	if reader, err := os.Open(fmt.Sprint("/dev/fd/", file.Fd())); err == nil {
		defer reader.Close()
		if _, err := reader.ReadAt(lastByte[:], information.Size()-1); err == nil && lastByte[0] == '\n' {
			return nil
		}
	}
	_, err = file.WriteString("\n")
	return err
}
