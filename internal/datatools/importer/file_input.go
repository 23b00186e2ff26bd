package importer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/leasekv/leasekv/internal/datatools/spill"
)

// inputFile is one file of a FileSource.
type inputFile struct {
	name      string
	options   FileOptions
	format    fileFormat
	text      *bufio.Reader
	isDecoded bool
	// spool holds the decoded text of CSV that cannot be read twice.
	spool     *spill.File
	readBatch itemReader
}

// checkContent leaves text at the start of the file. It reads all of a CSV file, because a line can show that the rows
// before it are a title. JSON Lines has no such dependency, so it is loaded while it arrives.
func (f *inputFile) checkContent(ctx context.Context, content io.Reader) (err error) {
	var startOffset int64
	seeker, isSeekable := content.(io.Seeker)
	if isSeekable {
		if startOffset, err = seeker.Seek(0, io.SeekCurrent); err != nil {
			return err
		}
	}
	f.text, f.isDecoded = decodeText(content, f.options.Encoding)
	if f.format, err = detectFormat(f.text); err != nil || f.format.header == nil {
		return err
	}
	if !isSeekable {
		return f.checkAndSpoolRows(ctx)
	}
	if err := f.checkRows(ctx, f.text); err != nil {
		return err
	}
	if _, err := seeker.Seek(startOffset, io.SeekStart); err != nil {
		return err
	}
	f.text, _ = decodeText(content, f.options.Encoding)
	return nil
}

func (f *inputFile) checkAndSpoolRows(ctx context.Context) (err error) {
	if f.spool, err = spill.CreateFile(); err != nil {
		return err
	}
	if err := f.checkRows(ctx, bufio.NewReaderSize(io.TeeReader(f.text, io.NewOffsetWriter(f.spool, 0)), readBufferSize)); err != nil {
		return err
	}
	f.text.Reset(io.NewSectionReader(f.spool, 0, math.MaxInt64))
	return nil
}

func (f *inputFile) checkRows(ctx context.Context, text *bufio.Reader) error {
	options := f.options
	options.ReportWarning = func(string) {} // The second pass reports them.
	readBatch, err := f.format.openReader(text, options)
	for err == nil {
		if err = context.Cause(ctx); err == nil {
			_, err = readBatch()
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// readItems is an itemReader.
func (f *inputFile) readItems() (items []item, err error) {
	if f.readBatch == nil {
		options := f.options
		options.ReportWarning = func(message string) { f.options.ReportWarning(formatFilePrefix(f.name) + message) }
		if f.readBatch, err = f.format.openReader(f.text, options); err != nil {
			return nil, err
		}
	}
	items, err = f.readBatch()
	for index := range items {
		next := &items[index]
		if next.fileName = f.name; f.isDecoded && next.hasUndecodedText() {
			next.err = errUndecodable
		}
	}
	return items, err
}

func (f *inputFile) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s%w", formatFilePrefix(f.name), err)
}

func formatFilePrefix(name string) string {
	if name == "" {
		return ""
	}
	return fmt.Sprintf("%q: ", name)
}
