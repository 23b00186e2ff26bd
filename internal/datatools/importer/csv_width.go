package importer

import (
	"strings"
	"unicode/utf8"
)

// widthDetector recognizes fixed-width columns by the alignment of the rows with their header.
type widthDetector struct {
	delimiter   string
	titleWidths []int
	// hasPaddedTitle is set if a space follows any title, and hasPaddedInnerTitle if that is not the last one.
	hasPaddedTitle, hasPaddedInnerTitle bool
	hasUnalignedRow                     bool
}

func newWidthDetector(headerLine string, delimiter rune) widthDetector {
	d := widthDetector{delimiter: string(delimiter), hasPaddedInnerTitle: strings.Contains(headerLine, " "+string(delimiter))}
	d.hasPaddedTitle = d.hasPaddedInnerTitle || strings.HasSuffix(headerLine, " ")
	for title := range strings.SplitSeq(headerLine, d.delimiter) {
		d.titleWidths = append(d.titleWidths, utf8.RuneCountInString(title))
	}
	return d
}

// addRow reports whether line has fixed-width columns. Below unpadded titles, so must every earlier row, which rules out chance.
func (d *widthDetector) addRow(line string) (isFixedWidth bool) {
	isFixedWidth = (d.hasPaddedTitle || !d.hasUnalignedRow) && d.isAligned(line)
	d.hasUnalignedRow = d.hasUnalignedRow || !isFixedWidth
	return isFixedWidth
}

func (d *widthDetector) isAligned(line string) bool {
	fields := strings.SplitN(line, d.delimiter, len(d.titleWidths))
	for index, field := range fields {
		mayBeTrimmed := d.hasPaddedInnerTitle && index == len(d.titleWidths)-1 // Editors remove the spaces that end a line.
		if strings.HasPrefix(strings.TrimLeft(field, " "), `"`) || !mayBeTrimmed && utf8.RuneCountInString(field) != d.titleWidths[index] {
			return false
		}
	}
	return true
}
