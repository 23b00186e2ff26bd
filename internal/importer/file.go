package importer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"leasekv/internal/wire"
)

const (
	// maxRecordTextSize holds the largest key and value with every byte escaped.
	maxRecordTextSize = 8 << 20
	readBufferSize    = 64 << 10
)

var errRecordTooLong = fmt.Errorf("the record is longer than %d bytes", maxRecordTextSize)

// FileSource reads CSV or JSON Lines text.
type FileSource struct {
	Input io.Reader
	// Encoding applies to text without a byte order mark. Nil stands for UTF-8.
	Encoding      encoding.Encoding
	ReportWarning func(message string)
}

// itemReader returns the next batch of a file. The last one comes with an error, which is io.EOF at the end of the file.
type itemReader func() ([]item, error)

// A position is the count and the hash of the records before it, so a resumed run detects any change of those.
func (s *FileSource) readBatches(ctx context.Context, resumePosition string, addBatch func(batch) error) error {
	readItems, err := s.openReader()
	var hash xxh3.Hasher
	var itemCount int
	var encoded []byte
	for err == nil {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		var items []item
		items, err = readItems()
		for _, next := range items {
			encoded = wire.AppendUvarints(wire.AppendBytes(wire.AppendBytes(encoded[:0], next.Key), next.Value), uint64(next.ExpiresAt))
			_, _ = hash.Write(encoded) // A Hasher never fails.
		}
		itemCount += len(items)
		var position string
		if err == nil || errors.Is(err, io.EOF) { // The next run would not end a batch where this one failed.
			position = fmt.Sprintf("%d:%016x", itemCount, hash.Sum64())
		}
		if resumePosition == "" {
			if err := addBatch(batch{items, position}); err != nil {
				return err
			}
		} else if position == resumePosition {
			resumePosition = ""
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	if resumePosition != "" {
		return errors.New("the input differs from that of the checkpoint file; delete that file to start again")
	}
	return nil
}

// openReader selects the format by the first line that is a JSON object or a CSV header.
func (s *FileSource) openReader() (itemReader, error) {
	var decoder transform.Transformer = transform.Nop
	if s.Encoding != nil && s.Encoding != unicode.UTF8 { // Its decoder would replace invalid bytes.
		decoder = s.Encoding.NewDecoder()
	}
	text := bufio.NewReaderSize(transform.NewReader(s.Input, unicode.BOMOverride(decoder)), readBufferSize)
	prefix, err := text.Peek(readBufferSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	lineEnding := []byte("\n")
	if index := bytes.IndexAny(prefix, "\r\n"); index >= 0 && isBareCarriageReturn(prefix[index:]) {
		lineEnding, text = []byte("\r"), bufio.NewReaderSize(carriageReturnReader{text}, readBufferSize)
	}
	var skippedSize int
	for index, line := range bytes.SplitAfter(prefix, lineEnding) {
		if header := parseHeader(line); header != nil {
			for _, title := range header.ignoredTitles {
				s.ReportWarning(fmt.Sprintf("line %d: column %.64q is ignored", index+1, title))
			}
			if index > 0 {
				s.ReportWarning(fmt.Sprintf("the text above the header in line %d is ignored", index+1))
			}
			_, err := text.Discard(skippedSize + len(line))
			return newCSVReader(text, header, int64(index+1)).readItems, err
		}
		if jsonObjectPattern.Match(line) {
			for _, name := range listUnknownMembers(line) {
				s.ReportWarning(fmt.Sprintf("line %d: member %.64q is ignored", index+1, name))
			}
			return (&jsonLinesReader{text: text}).readItems, nil
		}
		skippedSize += len(line)
	}
	if len(bytes.TrimSpace(prefix)) == 0 {
		if err != nil {
			s.ReportWarning("the input is empty")
		}
		return (&jsonLinesReader{text: text}).readItems, nil
	}
	return nil, fmt.Errorf("the input starts with %.60q, expected a JSON object on each line, or CSV with a header that has the columns key and value", prefix)
}

func isBareCarriageReturn(text []byte) bool {
	rest := bytes.TrimLeft(text, "\r")
	return len(rest) > 0 && rest[0] != '\n'
}

// carriageReturnReader converts the line endings of Excel's "CSV (Macintosh)".
type carriageReturnReader struct{ source io.Reader }

func (r carriageReturnReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	return copy(buffer, bytes.ReplaceAll(buffer[:count], []byte("\r"), []byte("\n"))), err
}
