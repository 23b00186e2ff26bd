package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding"

	"github.com/leasekv/leasekv/internal/base/wire"
)

const (
	// maxRecordTextSize holds the largest key and value with every byte escaped.
	maxRecordTextSize = 8 << 20
	readBufferSize    = 64 << 10
)

var (
	errRecordTooLong = fmt.Errorf("the record is longer than %d bytes", maxRecordTextSize)
	errChangedInput  = errors.New("the input differs from that of the checkpoint file; " + restartAdvice)
	errUndecodable   = errors.New("the text is invalid in the file's encoding, or has the replacement character U+FFFD; save the file as UTF-8")
)

// FileOptions apply to all files of an import.
type FileOptions struct {
	// Encoding applies to text without a byte order mark. Nil stands for UTF-8.
	Encoding      encoding.Encoding
	ExtraHeaders  ExtraHeaderMode
	Padding       PaddingMode
	ReportWarning func(message string)
}

// FileSource reads CSV and JSON Lines files, in the order of the calls of AddFile. The caller must close it.
type FileSource struct {
	FileOptions
	files []*inputFile
}

// AddFile returns an error if content is unusable or ambiguous. Unless name is empty, it precedes the messages about the file.
func (s *FileSource) AddFile(ctx context.Context, name string, content io.Reader) error {
	file := &inputFile{name: name, options: s.FileOptions}
	s.files = append(s.files, file)
	return file.wrapError(file.checkContent(ctx, content))
}

// Close frees the temporary files.
func (s *FileSource) Close() (err error) {
	for _, file := range s.files {
		if file.spool != nil {
			err = errors.Join(err, file.spool.Close())
		}
	}
	return err
}

// openReader returns the batches of all files. No batch spans two.
func (s *FileSource) openReader() itemReader {
	remaining := s.files
	return func() ([]item, error) {
		for len(remaining) > 0 {
			items, err := remaining[0].readItems()
			if !errors.Is(err, io.EOF) {
				return items, remaining[0].wrapError(err)
			}
			if remaining = remaining[1:]; len(items) > 0 {
				return items, nil
			}
		}
		return nil, io.EOF
	}
}

// itemReader returns the next batch of a file. The last one comes with an error, which is io.EOF at the end of the file.
type itemReader func() ([]item, error)

// A position is the count and the hash of the records before it, so a resumed run detects any change of those. It
// compares each batch that an earlier run started, before it writes a record of that batch.
func (s *FileSource) readBatches(ctx context.Context, checkpoint *Checkpoint, addBatch func(batch) error) (err error) {
	resumePosition, startedPositions := checkpoint.getPositions()
	readItems := s.openReader()
	var hash xxh3.Hasher
	var itemCount int
	var encoded []byte
	var adding errgroup.Group // Adds one batch while the next is read.
	defer func() { err = cmp.Or(adding.Wait(), err) }()
	for err == nil {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		var items []item
		// The next run would not end a batch where this one failed.
		if items, err = readItems(); len(items) == 0 || err != nil && !errors.Is(err, io.EOF) {
			break
		}
		for _, next := range items {
			encoded = wire.AppendUvarints(wire.AppendBytes(wire.AppendBytes(encoded[:0], next.Key), next.Value), uint64(next.ExpiresAt))
			if next.IsHash() { // The positions of strings stay those of earlier releases.
				encoded = append(encoded, byte(next.Encoding))
			}
			_, _ = hash.Write(encoded) // A Hasher never fails.
		}
		itemCount += len(items)
		position := fmt.Sprintf("%d:%016x", itemCount, hash.Sum64())
		if err := adding.Wait(); err != nil {
			return err
		}
		switch {
		case resumePosition != "":
			if position == resumePosition {
				resumePosition = ""
			}
			continue
		case len(startedPositions) == 0:
			if err := checkpoint.addStartedPosition(position); err != nil {
				return err
			}
		case position != startedPositions[0]:
			return errChangedInput
		default:
			startedPositions = startedPositions[1:]
		}
		adding.Go(func() error { return addBatch(batch{items, position}) })
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	if resumePosition != "" || len(startedPositions) > 0 {
		return errChangedInput
	}
	return nil
}
