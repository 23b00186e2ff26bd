package importer

import (
	"fmt"
	"regexp"

	"golang.org/x/text/encoding/charmap"
)

// signatureSize covers the white space at the start of an indented JSON array.
const signatureSize = 256

// unsupportedFormats has patterns for the start of a file, in which each code point stands for one byte.
var unsupportedFormats = []struct {
	signature   *regexp.Regexp
	description string
}{
	{regexp.MustCompile(`^\x1f\x8b`), "compressed with gzip; pipe it through gzip -dc"},
	{regexp.MustCompile(`^\x28\xb5\x2f\xfd`), "compressed with zstd; pipe it through zstd -dc"},
	{regexp.MustCompile(`^\xfd7zXZ\x00`), "compressed with xz; pipe it through xz -dc"},
	{regexp.MustCompile(`^PK\x03\x04`), "a ZIP archive or a spreadsheet; extract it, or save it as CSV"},
	{regexp.MustCompile(`^(REDIS\d{4}|VALKEY\d{3})[\xf0-\xff]`), "an RDB file; load it into Redis or Valkey, and import from that server's URL"},
	{regexp.MustCompile(`^\*\d+\r\n\$\d+\r\n`), "RESP commands, such as an append-only file; load it into Redis or Valkey, and import from that server's URL"},
	{regexp.MustCompile(`^\x00?([^\x00]\x00){4}`), "UTF-16 without a byte order mark; pass --encoding utf-16le or --encoding utf-16be"},
	{regexp.MustCompile(`^\s*\[\s*\{\s*"`), "a JSON array; convert it to JSON Lines, with one object on each line"},
}

// checkSignature returns an error that names the format of a file that starts with prefix, if it is a known unsupported one.
func checkSignature(prefix []byte) error {
	text, _ := charmap.ISO8859_1.NewDecoder().Bytes(prefix[:min(len(prefix), signatureSize)]) // Every byte is valid.
	for _, format := range unsupportedFormats {
		if format.signature.Match(text) {
			return fmt.Errorf("the input is %s", format.description)
		}
	}
	return nil
}
