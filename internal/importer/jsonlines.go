package importer

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"leasekv/internal/jsonlines"
)

// parserCount goroutines parse a batch, because one is slower than a cluster.
const parserCount = 4

// jsonObjectPattern does not match a key with a hash tag.
var jsonObjectPattern = regexp.MustCompile(`^\s*\{\s*"`)

func listUnknownMembers(line []byte) []string {
	var members map[string]json.RawMessage
	_ = json.Unmarshal(line, &members) // An invalid line is rejected later.
	return slices.DeleteFunc(slices.Sorted(maps.Keys(members)), func(name string) bool { return slices.Contains(columnNames, strings.ToLower(name)) })
}

type jsonLinesReader struct {
	text       *bufio.Reader
	lineNumber int64
}

func (r *jsonLinesReader) readItems() (items []item, err error) {
	var lines [][]byte
	for size := 0; err == nil && size < maxBatchSize && len(items) < maxBatchLength; {
		var line []byte
		if line, err = r.readLine(); err != nil && !errors.Is(err, io.EOF) {
			break
		}
		if len(bytes.TrimSpace(line)) > 0 {
			items, lines, size = append(items, item{line: r.lineNumber}), append(lines, line), size+len(line)
		}
	}
	var parsers sync.WaitGroup
	for firstIndex := range parserCount {
		parsers.Go(func() {
			for index := firstIndex; index < len(items); index += parserCount {
				if len(lines[index]) > maxRecordTextSize {
					items[index].err = errRecordTooLong
				} else {
					items[index].Record, items[index].err = jsonlines.ParseRecord(lines[index])
				}
			}
		})
	}
	parsers.Wait()
	return items, err
}

// readLine consumes a whole line, but truncates it soon after maxRecordTextSize.
func (r *jsonLinesReader) readLine() (line []byte, err error) {
	r.lineNumber++
	for err = bufio.ErrBufferFull; errors.Is(err, bufio.ErrBufferFull); {
		var part []byte
		if part, err = r.text.ReadSlice('\n'); len(line) <= maxRecordTextSize {
			line = append(line, part...)
		}
	}
	return line, err
}
