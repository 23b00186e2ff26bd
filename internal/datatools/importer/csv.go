package importer

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

// ExtraHeaderMode says how to read a line below the first header that can be both a row and a header. The zero value refuses it.
type ExtraHeaderMode string

// The values of the flag --extra-headers.
const (
	ReadAsHeader ExtraHeaderMode = "header"
	ReadAsRow    ExtraHeaderMode = "row"
)

// PaddingMode says how to read the white space around an unquoted field. The zero value refuses a value that has any.
type PaddingMode string

// The values of the flag --padding.
const (
	TrimPadding PaddingMode = "trim"
	KeepPadding PaddingMode = "keep"
)

var (
	// underlinePattern matches the line that sqlcmd, sqlite3 and Markdown put below the header.
	underlinePattern = regexp.MustCompile(`^[-:,;|\s]*---[:,;|\s][-:,;|\s]*---[-:,;|\s]*$`)
	// rowCountPattern matches the last line of sqlcmd and psql. It has no delimiter, so it is no valid row.
	rowCountPattern = regexp.MustCompile(`^\(\d+ rows?( affected)?\)$`)
	// separatorLinePattern matches Excel's declaration of the delimiter.
	separatorLinePattern = regexp.MustCompile(`^sep=.\s*$`)
)

type csvReader struct {
	FileOptions
	header *csvHeader
	// hasRow is set once a row follows header.
	hasRow bool
	// headerLineNumber is that of the first header, after which lines and fields count from 1.
	headerLineNumber int64
	lines            *lineReader
	fields           *csv.Reader
	// titleError replaces io.EOF. It must not hide the error of a later header, whose title its flag would make a row.
	titleError error
}

func (r *csvReader) setHeader(header *csvHeader, lineNumber int64) error {
	if header.err != nil {
		return fmt.Errorf("line %d: %w", lineNumber, header.err)
	}
	if r.header != nil {
		r.ReportWarning(fmt.Sprintf("line %d is read as the header of the following rows", lineNumber))
	}
	for _, title := range header.ignoredTitles {
		r.ReportWarning(fmt.Sprintf("line %d: column %.64q is ignored", lineNumber, title))
	}
	skipsSpaces := header.hasSpaceAfterDelimiter && r.Padding == ""
	if skipsSpaces {
		r.ReportWarning(fmt.Sprintf("line %d: the header has a space after %q, so the spaces that start an unquoted field are ignored", lineNumber, header.delimiter))
	}
	r.header, r.hasRow = header, false
	r.fields.Comma, r.fields.TrimLeadingSpace = header.delimiter, skipsSpaces || r.Padding == TrimPadding && header.delimiter != '\t'
	return nil
}

func (r *csvReader) readItems() (items []item, err error) {
	for startOffset := r.fields.InputOffset(); err == nil && r.fields.InputOffset()-startOffset < maxBatchSize && len(items) < maxBatchLength; {
		items, err = r.appendRow(items)
	}
	if errors.Is(err, io.EOF) && r.titleError != nil {
		return nil, r.titleError
	}
	return items, err
}

func (r *csvReader) appendRow(items []item) ([]item, error) {
	r.lines.releaseLines()
	fields, err := r.fields.Read()
	var next item
	var line int
	var paddedValue string
	switch invalid, isInvalid := errors.AsType[*csv.ParseError](err); {
	case errors.Is(r.lines.scanner.Err(), errRecordTooLong):
		return items, fmt.Errorf("line %d: %w; check its quotes", r.headerLineNumber+int64(r.lines.releasedCount+1), errRecordTooLong)
	case isInvalid && invalid.Line > invalid.StartLine:
		r.hasRow = true
		return r.appendInvalidLines(items, invalid), nil
	case isInvalid:
		line, next.err = invalid.StartLine, invalid.Err
	case err != nil || !slices.ContainsFunc(fields, func(field string) bool { return !isBlank(field) }):
		return items, err
	default:
		line, _ = r.fields.FieldPos(0)
		r.restoreLineEndings(fields)
		paddedValue = r.handlePadding(fields)
		next.Record, next.err = r.header.parseRow(fields)
	}
	next.line = r.headerLineNumber + int64(line)
	if isLayout, err := r.handleLayoutLine(r.lines.getLine(line), next, fields); isLayout || err != nil {
		return items, err
	}
	if paddedValue != "" {
		return items, fmt.Errorf("line %d: the white space around the value %.64q is either padding or data; pass --padding trim or --padding keep", next.line, paddedValue)
	}
	// RFC 4180 allows such a row, and spreadsheets write it, so it cannot be rejected.
	if last := r.lines.getLastLine(); next.err == nil && last.ending == "" && !strings.HasSuffix(last.content, `"`) {
		r.ReportWarning(fmt.Sprintf("line %d has no line ending; if the file is truncated, the last field of that row is incomplete", next.line))
	}
	r.hasRow = true
	return append(items, next), nil
}

// handlePadding applies the PaddingMode to the current record. Without a mode, it returns the value if that has padding.
func (r *csvReader) handlePadding(fields []string) (paddedValue string) {
	for index, field := range fields {
		trimmed := strings.TrimSpace(field)
		if line, column := r.fields.FieldPos(index); len(trimmed) == len(field) || r.lines.getLine(line).content[column-1] == '"' {
			continue
		}
		if r.Padding == TrimPadding {
			fields[index] = trimmed
		} else if valueIndex, hasColumn := r.header.columnIndexes["value"]; r.Padding == "" && hasColumn && index == valueIndex {
			return field
		}
	}
	return ""
}

// handleLayoutLine reports whether text describes the file instead of a key. row and fields are text under the current header.
func (r *csvReader) handleLayoutLine(text textLine, row item, fields []string) (isLayout bool, _ error) {
	var header *csvHeader
	if row.err != nil || slices.ContainsFunc(fields, isKeyTitle) {
		header = parseHeader(text.content)
	}
	isHeaderPart := header != nil || !r.hasRow && underlinePattern.MatchString(text.content) || separatorLinePattern.MatchString(text.content)
	switch {
	case rowCountPattern.MatchString(text.content):
	case !isHeaderPart || r.ExtraHeaders == ReadAsRow:
		return false, nil
	case r.ExtraHeaders != ReadAsHeader && !text.startsFile: // Nothing precedes the first line of a file, not even a title.
		return false, fmt.Errorf("line %d: %.64q is either a row or a header line; pass concatenated files as separate arguments, "+
			"or pass --extra-headers header if no title precedes such lines, or --extra-headers row", row.line, text.content)
	case header != nil:
		return true, r.setHeader(header, row.line)
	}
	r.ReportWarning(fmt.Sprintf("line %d has no data and is ignored: %.64q", row.line, text.content))
	return true, nil
}

// appendInvalidLines rejects every line of an invalid record, because each may be a row or a part of a quoted value.
func (r *csvReader) appendInvalidLines(items []item, invalid *csv.ParseError) []item {
	err := fmt.Errorf("%w, which extends from line %d to line %d", invalid.Err, r.headerLineNumber+int64(invalid.StartLine), r.headerLineNumber+int64(invalid.Line))
	for line := invalid.StartLine; line <= invalid.Line; line++ {
		if !isBlank(r.lines.getLine(line).content) {
			items = append(items, item{line: r.headerLineNumber + int64(line), err: err})
		}
	}
	return items
}

func (r *csvReader) restoreLineEndings(fields []string) {
	for index, field := range fields {
		if strings.Contains(field, "\n") {
			firstLine, _ := r.fields.FieldPos(index)
			parts := strings.Split(field, "\n")
			for offset := range len(parts) - 1 {
				parts[offset] += r.lines.getLine(firstLine + offset).ending
			}
			fields[index] = strings.Join(parts, "")
		}
	}
}
