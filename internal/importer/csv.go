package importer

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"leasekv/internal/changestream"
	"leasekv/internal/jsonlines"
)

var (
	columnNames   = []string{"key", "key_base64", "value", "value_base64", "expires_at"}
	titleReplacer = strings.NewReplacer(" ", "_", "-", "_")
	// roundedNumberPattern matches what a spreadsheet makes of a card number.
	roundedNumberPattern = regexp.MustCompile(`^\d([.,]\d+)?E\+\d\d$`)
)

type csvHeader struct {
	delimiter rune
	// isPadded is set if spaces surround the titles, and therefore the fields.
	isPadded      bool
	titles        []string
	columnIndexes map[string]int
	ignoredTitles []string
	err           error
}

func newFieldReader(text io.Reader, delimiter rune, isPadded bool) *csv.Reader {
	reader := csv.NewReader(text)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = delimiter, -1, true
	reader.TrimLeadingSpace = isPadded && delimiter != '\t' // It would consume the tab after an empty field.
	return reader
}

// parseHeader returns nil unless line names a key column and a value column.
func parseHeader(line []byte) *csvHeader {
	for _, delimiter := range ",;\t|" {
		titles, err := newFieldReader(bytes.NewReader(line), delimiter, true).Read()
		if err != nil {
			continue
		}
		header := &csvHeader{delimiter: delimiter, titles: titles, columnIndexes: make(map[string]int)}
		header.isPadded = bytes.Contains(line, []byte(string(delimiter)+" "))
		for index, title := range titles {
			name := titleReplacer.Replace(strings.ToLower(strings.TrimSpace(title)))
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

func isBlank(field string) bool { return strings.TrimSpace(field) == "" }

type csvReader struct {
	header           *csvHeader
	headerLineNumber int64
	// text ends a record that an unclosed quote would extend over the rest of the file.
	text   *io.LimitedReader
	fields *csv.Reader
}

func newCSVReader(text io.Reader, header *csvHeader, headerLineNumber int64) *csvReader {
	limited := &io.LimitedReader{R: text}
	return &csvReader{header, headerLineNumber, limited, newFieldReader(limited, header.delimiter, header.isPadded)}
}

func (r *csvReader) readItems() (items []item, err error) {
	if r.header.err != nil {
		return nil, fmt.Errorf("line %d: %w", r.headerLineNumber, r.header.err)
	}
	for startOffset := r.fields.InputOffset(); r.fields.InputOffset()-startOffset < maxBatchSize && len(items) < maxBatchLength; {
		r.text.N = maxRecordTextSize
		fields, err := r.fields.Read()
		var next item
		if invalid, isInvalid := errors.AsType[*csv.ParseError](err); isInvalid {
			next = item{line: r.headerLineNumber + int64(invalid.StartLine), err: invalid.Err}
			if invalid.Line > invalid.StartLine {
				next.err = fmt.Errorf("%w, which extends to line %d", invalid.Err, r.headerLineNumber+int64(invalid.Line))
			}
		} else if err != nil {
			return items, err
		} else {
			line, _ := r.fields.FieldPos(0)
			next.line = r.headerLineNumber + int64(line)
			next.Record, next.err = r.header.parseRow(fields)
		}
		if r.text.N == 0 {
			return items, fmt.Errorf("line %d: %w; check its quotes", next.line, errRecordTooLong)
		}
		hasData := slices.ContainsFunc(fields, func(field string) bool { return !isBlank(field) })
		if err != nil || hasData && !slices.Equal(fields, r.header.titles) { // Concatenated files repeat the header.
			items = append(items, next)
		}
	}
	return items, nil
}
