package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"strings"
)

const (
	byteOrderMark = "\ufeff"
	// endOfFileMark is Ctrl-Z, which the Windows command copy appends to a text file.
	endOfFileMark = "\x1a"
)

// textLine is a line of a CSV file. Its ending includes a following byte order mark, which starts a concatenated file.
type textLine struct {
	content, ending string
	// startsFile is set after such a byte order mark.
	startsFile bool
}

// lineReader gives a csv.Reader lines that end in "\n", one a call, and keeps those of the current record as the file has them.
type lineReader struct {
	scanner *bufio.Scanner
	// terminators has "\r" only for Excel's "CSV (Macintosh)".
	terminators string
	// lines follow the first releasedCount lines.
	lines         []textLine
	releasedCount int
	size          int
	contentSize   int // Of the scanner's token.
	unread        bytes.Buffer
	// isAtFileStart is startsFile of the next line.
	isAtFileStart bool
}

func newLineReader(text io.Reader, terminators string) *lineReader {
	r := &lineReader{scanner: bufio.NewScanner(text), terminators: terminators}
	r.scanner.Buffer(make([]byte, readBufferSize), 2*maxRecordTextSize)
	r.scanner.Split(r.splitLine)
	return r
}

func (r *lineReader) splitLine(data []byte, isEnd bool) (size int, line []byte, _ error) {
	if size = bytes.IndexAny(data, r.terminators); size < 0 {
		size = len(data)
	}
	if r.size+size > maxRecordTextSize {
		return 0, nil, errRecordTooLong
	}
	content := data[:size]
	if isEnd && size == len(data) {
		content = bytes.TrimSuffix(content, []byte(endOfFileMark))
	}
	r.contentSize = len(bytes.TrimRight(content, "\r"))
	rest := bytes.TrimPrefix(bytes.TrimPrefix(data[size:], []byte("\r")), []byte("\n"))
	// After a read error, the last line may be incomplete.
	if len(data) == 0 || len(rest) < len(byteOrderMark) && (!isEnd || r.scanner.Err() != nil) {
		return 0, nil, nil
	}
	size = len(data) - len(bytes.TrimPrefix(rest, []byte(byteOrderMark)))
	return size, data[:size], nil
}

func (r *lineReader) Read(buffer []byte) (int, error) {
	if r.unread.Len() == 0 {
		if !r.scanner.Scan() {
			return 0, cmp.Or(r.scanner.Err(), io.EOF)
		}
		line := r.scanner.Text()
		r.lines, r.size = append(r.lines, textLine{line[:r.contentSize], line[r.contentSize:], r.isAtFileStart}), r.size+len(line)
		r.isAtFileStart = strings.HasSuffix(line[r.contentSize:], byteOrderMark)
		r.unread.WriteString(line[:r.contentSize])
		r.unread.WriteByte('\n')
	}
	return r.unread.Read(buffer)
}

// getLine takes a line number of the csv.Reader.
func (r *lineReader) getLine(number int) textLine { return r.lines[number-1-r.releasedCount] }

// getLastLine requires that the csv.Reader has returned a record since releaseLines.
func (r *lineReader) getLastLine() textLine { return r.lines[len(r.lines)-1] }

func (r *lineReader) releaseLines() {
	r.releasedCount, r.lines, r.size = r.releasedCount+len(r.lines), r.lines[:0], 0
}
