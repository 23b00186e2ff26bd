package importer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"runtime"
	"sync"

	"github.com/leasekv/leasekv/internal/datatools/jsonlines"
)

// jsonObjectPattern does not match a key with a hash tag.
var jsonObjectPattern = regexp.MustCompile(`^\s*\{\s*"`)

// maxIgnoredNameCount bounds the warnings about unknown members.
const maxIgnoredNameCount = 1000

type jsonLinesReader struct {
	text          *bufio.Reader
	lineNumber    int64
	reportWarning func(message string)
	ignoredNames  map[string]bool
}

func (r *jsonLinesReader) readItems() (items []item, err error) {
	var lines [][]byte
	for size := 0; err == nil && size < maxBatchSize && len(items) < maxBatchLength; {
		var line []byte
		if line, err = r.readLine(); err != nil && !errors.Is(err, io.EOF) {
			break
		}
		if line = bytes.TrimPrefix(line, []byte(byteOrderMark)); len(bytes.TrimSpace(line)) > 0 {
			items, lines, size = append(items, item{line: r.lineNumber}), append(lines, line), size+len(line)
		}
	}
	unknownNames := make([][]string, len(items))
	var parsers sync.WaitGroup
	parserCount := runtime.GOMAXPROCS(0) // One parser is slower than a cluster.
	for firstIndex := range parserCount {
		parsers.Go(func() {
			for index := firstIndex; index < len(items); index += parserCount {
				if len(lines[index]) > maxRecordTextSize {
					items[index].err = errRecordTooLong
				} else {
					items[index].Record, unknownNames[index], items[index].err = jsonlines.ParseObject(lines[index])
				}
			}
		})
	}
	parsers.Wait()
	for index, names := range unknownNames {
		for _, name := range names {
			if name = fmt.Sprintf("%.64q", name); !r.ignoredNames[name] && len(r.ignoredNames) < maxIgnoredNameCount {
				r.ignoredNames[name] = true
				r.reportWarning(fmt.Sprintf("line %d: member %s is ignored", items[index].line, name))
			}
		}
	}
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
