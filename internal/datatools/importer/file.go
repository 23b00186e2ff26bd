package importer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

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

// FileSource reads CSV or JSON Lines text.
type FileSource struct {
	Input io.Reader
	// Encoding applies to text without a byte order mark. Nil stands for UTF-8.
	Encoding      encoding.Encoding
	ReportWarning func(message string)
}

// itemReader returns the next batch of a file. The last one comes with an error, which is io.EOF at the end of the file.
type itemReader func() ([]item, error)

// A position is the count and the hash of the records before it, so a resumed run detects any change of those. It
// compares each batch that an earlier run started, before it writes a record of that batch.
func (s *FileSource) readBatches(ctx context.Context, checkpoint *Checkpoint, addBatch func(batch) error) error {
	resumePosition, startedPositions := checkpoint.getPositions()
	text, isDecoded := s.decodeInput()
	readItems, err := s.openReader(text)
	var hash xxh3.Hasher
	var itemCount int
	var encoded []byte
	for err == nil {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		var items []item
		// The next run would not end a batch where this one failed.
		if items, err = readItems(); len(items) == 0 || err != nil && !errors.Is(err, io.EOF) {
			break
		}
		for index, next := range items {
			if isDecoded && (hasReplacementCharacter(next.Key) || hasReplacementCharacter(next.Value)) {
				items[index].err = errUndecodable
			}
			encoded = wire.AppendUvarints(wire.AppendBytes(wire.AppendBytes(encoded[:0], next.Key), next.Value), uint64(next.ExpiresAt))
			_, _ = hash.Write(encoded) // A Hasher never fails.
		}
		itemCount += len(items)
		position := fmt.Sprintf("%d:%016x", itemCount, hash.Sum64())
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
		if err := addBatch(batch{items, position}); err != nil {
			return err
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	if resumePosition != "" || len(startedPositions) > 0 {
		return errChangedInput
	}
	return nil
}

func hasReplacementCharacter(content []byte) bool {
	return bytes.Contains(content, []byte(string(utf8.RuneError))) && utf8.Valid(content) // Other content was Base64.
}

// decodeInput also reports whether a decoder applies, which turns invalid input into U+FFFD.
func (s *FileSource) decodeInput() (_ *bufio.Reader, isDecoded bool) {
	var decoder transform.Transformer = transform.Nop
	if isDecoded = s.Encoding != nil && s.Encoding != unicode.UTF8; isDecoded {
		decoder = s.Encoding.NewDecoder()
	}
	input := bufio.NewReader(s.Input)
	mark, _ := input.Peek(2) // The next read fails again.
	text := bufio.NewReaderSize(transform.NewReader(input, unicode.BOMOverride(decoder)), readBufferSize)
	return text, isDecoded || string(mark) == "\xff\xfe" || string(mark) == "\xfe\xff"
}

// openReader selects the format by the first line that is a JSON object or a CSV header.
func (s *FileSource) openReader(text *bufio.Reader) (itemReader, error) {
	prefix, err := text.Peek(readBufferSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	terminators := "\n"
	if index := bytes.IndexAny(prefix, "\r\n"); index >= 0 && isBareCarriageReturn(prefix[index:]) {
		terminators = "\r\n"
	}
	jsonReader := &jsonLinesReader{text: text, reportWarning: s.ReportWarning, ignoredNames: map[string]bool{}}
	var skippedSize int
	prefixLines := strings.SplitAfter(string(prefix), terminators[:1])
	for index, line := range prefixLines {
		if header := parseHeader(strings.TrimRight(line, "\r\n")); header != nil {
			lines := newLineReader(text, terminators)
			reader := &csvReader{headerLineNumber: int64(index + 1), lines: lines, fields: newFieldReader(lines, header.delimiter, false), reportWarning: s.ReportWarning}
			reader.hasTitle = slices.ContainsFunc(prefixLines[:index], header.mayBeTitle)
			if err := reader.setHeader(header, reader.headerLineNumber); err != nil {
				return nil, err
			}
			if index > 0 {
				s.ReportWarning(fmt.Sprintf("the text above the header in line %d is ignored", index+1))
			}
			_, err := text.Discard(skippedSize + len(line))
			return reader.readItems, err
		}
		if jsonObjectPattern.MatchString(line) {
			return jsonReader.readItems, nil
		}
		skippedSize += len(line)
	}
	if len(bytes.TrimSpace(prefix)) == 0 {
		if err != nil {
			s.ReportWarning("the input is empty")
		}
		return jsonReader.readItems, nil
	}
	return nil, fmt.Errorf("the input starts with %.60q, expected a JSON object on each line, or CSV with a header that has the columns key and value", prefix)
}

func isBareCarriageReturn(text []byte) bool {
	rest := bytes.TrimLeft(text, "\r")
	return len(rest) > 0 && rest[0] != '\n'
}
