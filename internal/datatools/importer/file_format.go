package importer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/leasekv/leasekv/internal/redis/hashvalue"
)

func hasReplacementCharacter(content []byte) bool {
	return bytes.Contains(content, []byte(string(utf8.RuneError))) && utf8.Valid(content) // Other content was Base64.
}

func (i *item) hasUndecodedText() bool {
	if !i.IsHash() {
		return hasReplacementCharacter(i.Key) || hasReplacementCharacter(i.Value)
	}
	for name, value := range hashvalue.Hash(i.Value).IterateFields {
		if hasReplacementCharacter(name) || hasReplacementCharacter(value) {
			return true
		}
	}
	return hasReplacementCharacter(i.Key)
}

// decodeText also reports whether a decoder applies, which turns invalid input into U+FFFD.
func decodeText(content io.Reader, defaultEncoding encoding.Encoding) (_ *bufio.Reader, isDecoded bool) {
	var decoder transform.Transformer = transform.Nop
	if isDecoded = defaultEncoding != nil && defaultEncoding != unicode.UTF8; isDecoded {
		decoder = defaultEncoding.NewDecoder()
	}
	input := bufio.NewReader(content)
	mark, _ := input.Peek(2) // The next read fails again.
	text := bufio.NewReaderSize(transform.NewReader(input, unicode.BOMOverride(decoder)), readBufferSize)
	return text, isDecoded || string(mark) == "\xff\xfe" || string(mark) == "\xfe\xff"
}

// fileFormat is what the start of a file shows.
type fileFormat struct {
	isEmpty bool
	// header is nil for JSON Lines, which needs none of the later fields.
	header           *csvHeader
	headerLineNumber int64
	// titleLines precede the header.
	titleLines     []string
	firstRowOffset int
	terminators    string
}

// detectFormat selects the format by the first line that is a JSON object or a CSV header. It consumes no text.
func detectFormat(text *bufio.Reader) (fileFormat, error) {
	prefix, err := text.Peek(readBufferSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return fileFormat{}, err
	}
	if err := checkSignature(prefix); err != nil {
		return fileFormat{}, err
	}
	format := fileFormat{terminators: "\n"}
	if index := bytes.IndexAny(prefix, "\r\n"); index >= 0 && isBareCarriageReturn(prefix[index:]) {
		format.terminators = "\r\n"
	}
	for line := range strings.SplitAfterSeq(string(prefix), format.terminators[:1]) {
		format.headerLineNumber, format.firstRowOffset = format.headerLineNumber+1, format.firstRowOffset+len(line)
		if format.header = parseHeader(strings.TrimRight(line, "\r\n")); format.header != nil || jsonObjectPattern.MatchString(line) {
			return format, nil
		}
		format.titleLines = append(format.titleLines, strings.TrimRight(line, "\r\n"))
	}
	const expected = "expected a JSON object on each line, or CSV with a header that has the columns key and value"
	switch content := bytes.TrimSpace(prefix); {
	case len(content) == 0:
		return fileFormat{isEmpty: err != nil}, nil
	case !bytes.ContainsAny(content, ",;\t|"): // It may be a password file, so the error does not quote it.
		return format, errors.New("the input has no delimiter, " + expected)
	default:
		return format, fmt.Errorf("the input starts with %.60q, %s", prefix, expected)
	}
}

// openReader takes the text from its start.
func (f fileFormat) openReader(text *bufio.Reader, options FileOptions) (itemReader, error) {
	if f.header == nil {
		if f.isEmpty {
			options.ReportWarning("the input is empty")
		}
		return (&jsonLinesReader{text: text, reportWarning: options.ReportWarning, ignoredNames: map[string]bool{}}).readItems, nil
	}
	lines := newLineReader(text, f.terminators)
	reader := &csvReader{FileOptions: options, headerLineNumber: f.headerLineNumber, lines: lines, fields: newFieldReader(lines, f.header.delimiter, false)}
	if err := reader.setHeader(f.header, f.headerLineNumber); err != nil {
		return nil, err
	}
	if index := f.header.findRowAmongTitles(f.titleLines); index >= 0 && options.ExtraHeaders != ReadAsHeader {
		reader.titleError = fmt.Errorf("line %d: %.64q is either a row or a title above the header in line %d; move the header to the first line, "+
			"or pass --extra-headers header to ignore the lines above it", index+1, f.titleLines[index], f.headerLineNumber)
	}
	if f.headerLineNumber > 1 {
		options.ReportWarning(fmt.Sprintf("the text above the header in line %d is ignored", f.headerLineNumber))
	}
	_, err := text.Discard(f.firstRowOffset)
	return reader.readItems, err
}

func isBareCarriageReturn(text []byte) bool {
	rest := bytes.TrimLeft(text, "\r")
	return len(rest) > 0 && rest[0] != '\n'
}
