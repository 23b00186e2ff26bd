package importer

import (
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

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/datatools/jsonlines"
)

var (
	columnNames   = []string{"key", "key_base64", "value", "value_base64", "expires_at"}
	titleReplacer = strings.NewReplacer(" ", "_", "-", "_")
	// roundedNumberPattern matches what a spreadsheet makes of a card number.
	roundedNumberPattern = regexp.MustCompile(`^\d([.,]\d+)?[Ee]\+\d{2,3}$`)
)

type csvHeader struct {
	delimiter rune
	// hasSpaceAfterDelimiter makes the spaces after a delimiter a part of it, in the rows too.
	hasSpaceAfterDelimiter bool
	titles                 []string
	columnIndexes          map[string]int
	ignoredTitles          []string
	err                    error
}

func newFieldReader(text io.Reader, delimiter rune, trimsLeadingSpace bool) *csv.Reader {
	reader := csv.NewReader(text)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = delimiter, -1, true
	reader.TrimLeadingSpace = trimsLeadingSpace && delimiter != '\t' // It would consume the tab after an empty field.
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
		header := &csvHeader{delimiter: delimiter, titles: titles, columnIndexes: make(map[string]int)}
		for index, part := range strings.Split(line, `"`) { // The even parts are outside quotes.
			header.hasSpaceAfterDelimiter = header.hasSpaceAfterDelimiter || index%2 == 0 && delimiter != '\t' && strings.Contains(part, string(delimiter)+" ")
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
		return record, fmt.Errorf("key %.64q starts or ends with white space; pass --padding trim, or use key_base64", plainKey)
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

// findRowAmongTitles returns the index of a line that would be a valid row below the header, or -1. No content tells it from a title.
func (h *csvHeader) findRowAmongTitles(lines []string) int {
	return slices.IndexFunc(lines, func(line string) bool {
		fields, err := newFieldReader(strings.NewReader(line), h.delimiter, h.hasSpaceAfterDelimiter).Read()
		if err != nil {
			return false
		}
		_, err = h.parseRow(fields)
		return err == nil && !separatorLinePattern.MatchString(line)
	})
}

func isBlank(field string) bool { return strings.TrimSpace(field) == "" }
