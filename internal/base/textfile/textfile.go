// Package textfile reads the files that people edit.
package textfile

import (
	"bytes"
	"fmt"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var lineEndingReplacer = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// Read returns the text at path without a byte order mark, with "\n" as the line ending. It converts UTF-16 to
// UTF-8. It keeps invalid UTF-8, which only the parser of the format can ignore or refuse.
func Read(path string) ([]byte, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	decoded, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), encoded)
	if err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	content := []byte(lineEndingReplacer.Replace(string(decoded)))
	if offset := bytes.IndexByte(content, 0); offset >= 0 {
		return nil, fmt.Errorf("%s: line %d has a NUL byte; save the file as UTF-8 text", path, GetLineNumber(content, offset))
	}
	return content, nil
}

// GetLineNumber returns the line, counted from 1, of the byte of content at offset.
func GetLineNumber(content []byte, offset int) int {
	return 1 + bytes.Count(content[:min(max(offset, 0), len(content))], []byte("\n"))
}
