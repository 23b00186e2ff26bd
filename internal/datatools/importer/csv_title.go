package importer

import (
	"bytes"
	"cmp"
	"regexp"
	"unicode"
	"unicode/utf8"
)

// maxTitleRowCount bounds the nonempty rows of a title that the first header does not have.
const maxTitleRowCount = 5

// capitalizedWordPattern matches "Limits", "Limits:" and "Sheet2".
var capitalizedWordPattern = regexp.MustCompile(`^(\p{Lu}\p{Ll}+:?|(Sheet|Table)\d+)$`)

// mixedCasePattern matches most random tokens that lack digits.
var mixedCasePattern = regexp.MustCompile(`[a-z][A-Z]|[A-Z]{2}[a-z]`)

// keyStyle is a class of spellings, or a bit set of such classes.
type keyStyle uint8

const (
	identifierStyle keyStyle = 1 << iota
	wordStyle
	capitalizedStyle
	phraseStyle
)

func classifyKey(key []byte) keyStyle {
	firstWord, _, hasSpace := bytes.Cut(key, []byte(" "))
	switch first, _ := utf8.DecodeRune(key); {
	case !utf8.Valid(key), bytes.ContainsRune(bytes.TrimSuffix(firstWord, []byte(":")), ':'):
		return identifierStyle
	case hasSpace:
		return phraseStyle
	case unicode.IsUpper(first) && capitalizedWordPattern.Match(key):
		return capitalizedStyle
	case bytes.ContainsAny(bytes.TrimSuffix(key, []byte(":")), "0123456789:@/"), mixedCasePattern.Match(key):
		return identifierStyle
	}
	return wordStyle
}

// titleDetector finds the title of a concatenated file without the example of a first title. An empty value is valid data,
// so a row is a candidate only if its key is also no identifier, and has a style that no earlier key has.
type titleDetector struct {
	seenStyles keyStyle
	// titleLine is the candidate if a header follows now, or zero. rowCount counts it and the later rows.
	titleLine, rowCount int64
}

// addRow takes each valid row of the input.
func (d *titleDetector) addRow(row item) {
	style := classifyKey(row.Key)
	if d.rowCount++; style == identifierStyle || d.rowCount > maxTitleRowCount {
		d.titleLine = 0
	}
	switch {
	case !hasTitleForm(row.Record):
	case style != identifierStyle && d.seenStyles != 0 && d.seenStyles&style == 0:
		d.titleLine, d.rowCount = cmp.Or(d.titleLine, row.line), 1
	default: // The data has empty values, and a random token may lack digits.
		d.seenStyles |= wordStyle
	}
	d.seenStyles |= style
}
