package importer

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/datatools/jsonlines"
)

var (
	columnNames   = []string{"key", "key_base64", "value", "value_base64", "expires_at"}
	titleReplacer = strings.NewReplacer(" ", "_", "-", "_")
	// roundedNumberPattern matches what a spreadsheet makes of a card number.
	roundedNumberPattern = regexp.MustCompile(`^\d([.,]\d+)?[Ee]\+\d{2,3}$`)
	// underlinePattern matches the line that sqlcmd, sqlite3 and Markdown put below the header.
	underlinePattern = regexp.MustCompile(`^[-:,;|\s]*---[:,;|\s][-:,;|\s]*---[-:,;|\s]*$`)
	// rowCountPattern matches the last line of sqlcmd and psql. It has no delimiter, so it is no valid row.
	rowCountPattern = regexp.MustCompile(`^\(\d+ rows?( affected)?\)$`)
	// separatorLinePattern matches Excel's declaration of the delimiter.
	separatorLinePattern = regexp.MustCompile(`^sep=.\s*$`)

	errAmbiguousRow = errors.New("the line is either a row or a header with other titles; remove a header, or load a row with key_base64")
)

type csvHeader struct {
	delimiter rune
	// isPadded is set if spaces surround the titles, and therefore the fields.
	isPadded      bool
	titles        []string
	columnIndexes map[string]int
	ignoredTitles []string
	line          string
	err           error
}

func newFieldReader(text io.Reader, delimiter rune, isPadded bool) *csv.Reader {
	reader := csv.NewReader(text)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = delimiter, -1, true
	reader.TrimLeadingSpace = isPadded && delimiter != '\t' // It would consume the tab after an empty field.
	return reader
}

func normalizeTitle(title string) string {
	return titleReplacer.Replace(strings.ToLower(strings.TrimSpace(title)))
}

func isKeyTitle(field string) bool {
	field = strings.TrimSpace(field)
	return len(field) <= len("key_base64") && strings.TrimSuffix(normalizeTitle(field), "_base64") == "key"
}

// parseHeader returns nil unless line names a key column and a value column.
func parseHeader(line string) *csvHeader {
	for _, delimiter := range ",;\t|" {
		titles, err := newFieldReader(strings.NewReader(line), delimiter, true).Read()
		if err != nil {
			continue
		}
		header := &csvHeader{delimiter: delimiter, titles: titles, line: line, columnIndexes: make(map[string]int)}
		for index, part := range strings.Split(line, `"`) { // The even parts are outside quotes.
			header.isPadded = header.isPadded || index%2 == 0 && delimiter != '\t' && strings.Contains(part, string(delimiter)+" ")
		}
		for index, title := range titles {
			name := normalizeTitle(title)
			if _, isRepeated := header.columnIndexes[name]; isRepeated {
				header.err = fmt.Errorf("the header has two columns named %s", name)
			} else if slices.Contains(columnNames, name) {
				header.columnIndexes[name] = index
			} else if name != "" {
				header.ignoredTitles = append(header.ignoredTitles, title)
			}
		}
		if header.hasField("key") && header.hasField("value") {
			return header
		}
	}
	return nil
}

func (h *csvHeader) hasField(name string) bool {
	_, hasPlain := h.columnIndexes[name]
	_, hasEncoded := h.columnIndexes[name+"_base64"]
	return hasPlain || hasEncoded
}

// hasSameColumns reports whether both headers select the same key, value and expiry time from a row.
func (h *csvHeader) hasSameColumns(other *csvHeader) bool {
	return h.delimiter == other.delimiter && h.isPadded == other.isPadded && maps.Equal(h.columnIndexes, other.columnIndexes)
}

func (h *csvHeader) hasTitles(titles []string) bool {
	return !slices.ContainsFunc(titles, func(title string) bool {
		return !slices.ContainsFunc(h.titles, func(known string) bool { return normalizeTitle(known) == normalizeTitle(title) })
	})
}

// getField returns the empty string for a column that the header lacks, and an error for one that only the row lacks.
func (h *csvHeader) getField(fields []string, name string) (string, error) {
	index, hasColumn := h.columnIndexes[name]
	switch {
	case !hasColumn:
		return "", nil
	case index >= len(fields):
		return "", fmt.Errorf("the row has %d fields, but %s is column %d", len(fields), name, index+1)
	case !utf8.ValidString(fields[index]):
		return "", fmt.Errorf("%s is not UTF-8; save the file as CSV UTF-8, or pass --encoding, such as windows-1252", name)
	}
	return fields[index], nil
}

func (h *csvHeader) parseBytesField(fields []string, name string) ([]byte, error) {
	plain, plainErr := h.getField(fields, name)
	encoded, encodedErr := h.getField(fields, name+"_base64")
	if err := cmp.Or(plainErr, encodedErr); err != nil || encoded == "" {
		return []byte(plain), err
	}
	if plain != "" {
		return nil, fmt.Errorf("the row has both %[1]s and %[1]s_base64", name)
	}
	content, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s_base64: %w", name, err)
	}
	return content, nil
}

func (h *csvHeader) parseRow(fields []string) (record changestream.Record, err error) {
	for index, field := range fields {
		// A column without a title before the data is a row index.
		if !isBlank(field) && (index >= len(h.titles) || index > 0 && isBlank(h.titles[index])) {
			return record, fmt.Errorf("field %d has no column in the header; quote a value that contains %q", index+1, h.delimiter)
		}
	}
	if record.Key, err = h.parseBytesField(fields, "key"); err != nil {
		return record, err
	}
	switch plainKey, _ := h.getField(fields, "key"); {
	case len(record.Key) == 0:
		return record, errors.New("key is empty")
	case strings.TrimSpace(plainKey) != plainKey:
		return record, fmt.Errorf("key %.64q starts or ends with white space; remove that, or use key_base64", plainKey)
	case roundedNumberPattern.MatchString(plainKey):
		return record, fmt.Errorf("key %q is a number that a spreadsheet has rounded; format the column as text", plainKey)
	}
	if record.Value, err = h.parseBytesField(fields, "value"); err != nil {
		return record, err
	}
	record.Exists = true
	if index, hasColumn := h.columnIndexes["expires_at"]; hasColumn && index < len(fields) {
		record.ExpiresAt, err = jsonlines.ParseExpiry(fields[index])
	}
	return record, err
}

// mayBeTitle reports whether line is a valid row that has the form of a spreadsheet's title or of a comment.
func (h *csvHeader) mayBeTitle(line string) bool {
	fields, err := newFieldReader(strings.NewReader(line), h.delimiter, h.isPadded).Read()
	if err != nil || separatorLinePattern.MatchString(line) {
		return false
	}
	record, err := h.parseRow(fields)
	return err == nil && hasTitleForm(record)
}

func hasTitleForm(record changestream.Record) bool {
	return len(record.Value) == 0 || record.Key[0] == '#'
}

func isBlank(field string) bool { return strings.TrimSpace(field) == "" }

type csvReader struct {
	header *csvHeader
	// hasRow is set once a row follows header.
	hasRow bool
	// hasUnderline is set if header has one, which suggests fixed column widths.
	hasUnderline bool
	// headerLineNumber is that of the first header, after which lines and fields count from 1.
	headerLineNumber int64
	// titleFormLine is the last row below header that passes hasTitleForm, or zero. laterRowCount rows follow it.
	titleFormLine, laterRowCount int64
	// hasTitle is set if a line above the first header passes mayBeTitle.
	hasTitle      bool
	laterTitle    titleDetector
	widths        widthDetector
	lines         *lineReader
	fields        *csv.Reader
	reportWarning func(message string)
}

func (r *csvReader) setHeader(header *csvHeader, lineNumber int64) error {
	if header.err != nil {
		return fmt.Errorf("line %d: %w", lineNumber, header.err)
	}
	if r.titleFormLine != 0 && r.laterRowCount == 0 {
		r.reportWarning(fmt.Sprintf("line %d is read as a row, although it may be the title of the next header", r.titleFormLine))
	}
	if r.header != nil {
		r.reportWarning(fmt.Sprintf("line %d is read as the header of the following rows", lineNumber))
	}
	for _, title := range header.ignoredTitles {
		r.reportWarning(fmt.Sprintf("line %d: column %.64q is ignored", lineNumber, title))
	}
	if header.isPadded {
		r.reportWarning(fmt.Sprintf("line %d: the header has a space after %q, so the spaces that start an unquoted field are ignored", lineNumber, header.delimiter))
	}
	r.header, r.fields.Comma, r.fields.TrimLeadingSpace = header, header.delimiter, header.isPadded
	r.hasRow, r.hasUnderline, r.titleFormLine = false, false, 0
	r.widths = newWidthDetector(header.line, header.delimiter)
	return nil
}

func (r *csvReader) readItems() (items []item, err error) {
	for startOffset := r.fields.InputOffset(); err == nil && r.fields.InputOffset()-startOffset < maxBatchSize && len(items) < maxBatchLength; {
		items, err = r.appendRow(items)
	}
	return items, err
}

func (r *csvReader) appendRow(items []item) ([]item, error) {
	r.lines.releaseLines()
	fields, err := r.fields.Read()
	var next item
	var line int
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
		next.Record, next.err = r.header.parseRow(fields)
	}
	next.line = r.headerLineNumber + int64(line)
	text := r.lines.getLine(line)
	if rowCountPattern.MatchString(text.content) {
		r.reportWarning(fmt.Sprintf("line %d has no data and is ignored: %.64q", next.line, text.content))
		return items, nil
	}
	if next.err != nil || slices.ContainsFunc(fields, isKeyTitle) { // Each concatenated file has a header.
		if header := parseHeader(text.content); header != nil {
			return r.appendHeaderOrRow(items, header, next, text)
		}
	}
	next.err = cmp.Or(r.checkLayout(next, text.content), next.err)
	r.hasRow, r.laterRowCount = true, r.laterRowCount+1
	if next.err == nil {
		if r.laterTitle.addRow(next); hasTitleForm(next.Record) {
			r.titleFormLine, r.laterRowCount = next.line, 0
		}
	}
	return append(items, next), nil
}

// checkLayout returns an error for a row that may be the layout of the file instead of data. line is the row's first line.
func (r *csvReader) checkLayout(row item, line string) error {
	const advice = "; remove the line, or quote its key to load it"
	_, hasPlainValue := r.header.columnIndexes["value"]
	isFixedWidth, hasSpaces := r.widths.addRow(line), row.err == nil && len(bytes.Trim(row.Value, " ")) != len(row.Value)
	switch {
	case !r.hasRow && underlinePattern.MatchString(line):
		r.hasUnderline = true
		return errors.New("the line is either a row or the underline of the header" + advice)
	case separatorLinePattern.MatchString(line):
		return errors.New("the line is either a row or Excel's declaration of the delimiter" + advice)
	case r.hasUnderline && hasSpaces:
		return fmt.Errorf("value %.64q may be padded to the width of the header's underline; export without fixed column widths", row.Value)
	case isFixedWidth && hasPlainValue && hasSpaces:
		return fmt.Errorf("value %.64q may be padded to the width of its column; export without fixed column widths, or quote the value to load it", row.Value)
	}
	return nil
}

// appendHeaderOrRow decides on a later line that has the titles key and value. row is that line under the current header.
func (r *csvReader) appendHeaderOrRow(items []item, header *csvHeader, row item, text textLine) ([]item, error) {
	hasSameColumns := r.header.hasSameColumns(header)
	switch {
	case r.hasTitle && r.titleFormLine != 0 && r.laterRowCount < r.headerLineNumber-1: // A title may have as many rows as the first.
		return items, newTitleError(r.titleFormLine, items)
	case r.laterTitle.titleLine != 0:
		return items, newTitleError(r.laterTitle.titleLine, items)
	case text.startsFile, hasSameColumns && slices.Equal(header.titles, r.header.titles),
		row.err != nil && (hasSameColumns || r.header.hasTitles(header.ignoredTitles)):
		return items, r.setHeader(header, row.line)
	case hasSameColumns: // The later rows do not depend on the decision.
		row.err, r.hasRow = errAmbiguousRow, true
		return append(items, row), nil
	default:
		return items, fmt.Errorf("line %d is either a row or a header with other columns; import concatenated files separately, "+
			"or use JSON Lines for the row %.64q", row.line, text.content)
	}
}

// newTitleError takes the current batch, which is not loaded, unlike the earlier ones.
func newTitleError(titleLine int64, items []item) error {
	var consequence string
	if len(items) == 0 || titleLine < items[0].line {
		consequence = ", and may have been loaded"
	}
	return fmt.Errorf("line %d is either a row or the title of the next header%s; import concatenated files separately, or remove the titles", titleLine, consequence)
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
