package workload

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/leasekv/leasekv/internal/dev/history"
)

const resultFormat = "leasekv bench result 3"

// Result is what one process measured, in a form that can be merged. Read it through Merge.
type Result struct {
	Format          string
	RunID           uint64
	ShareName       string // Empty if one process generated the whole load.
	SiteIndex       int    // Of a share.
	PartCount       int    // Zero unless the share is a part.
	Profile         Profile
	MinSuccessRatio float64
	StartTime       time.Time
	Sites           []siteResult
	Nodes           []NodeUsage
	GeneratorCores  float64
	ReadBackCount   uint64
	Problems        []string
	Violations      []string
	// InvalidKeyCount counts the keys whose history is not linearizable.
	InvalidKeyCount uint64
	Sample          sample
}

type siteResult struct {
	Name       string
	NodeCount  int
	Statistics siteStatistics
	// firstResult is the first one of the site that Merge has added, or nil.
	firstResult *Result
}

// getProcessCount returns the number of shares of the site. One without results is assumed to be divided like the others.
func (s *siteResult) getProcessCount(othersHaveParts bool) int {
	if s.firstResult != nil {
		return cmp.Or(s.firstResult.PartCount, s.NodeCount)
	} else if othersHaveParts {
		return 1
	}
	return s.NodeCount
}

func (g *generator) newResult() *Result {
	result := &Result{Format: resultFormat, RunID: g.runID, Profile: g.options.Profile, MinSuccessRatio: g.options.MinSuccessRatio}
	if g.options.Share != nil {
		result.ShareName, result.SiteIndex, result.PartCount = g.options.Share.getName(), g.shareSiteIndex, g.options.Share.PartCount
	}
	for _, site := range g.options.Sites {
		result.Sites = append(result.Sites, siteResult{Name: site.Name, NodeCount: len(site.Nodes)})
	}
	return result
}

func (r *Result) checkHistory(operations []history.Operation, options history.Options) {
	violations := history.Check(operations, options)
	r.InvalidKeyCount += uint64(len(violations))
	for _, violation := range violations[:min(len(violations), maxViolationMessages)] {
		r.Violations = append(r.Violations, fmt.Sprintf("%s: %s", keyID(violation.Key).appendName(nil, r.RunID), violation.Message))
	}
}

// Err returns an error if the process found a violation by itself, or could not read its keys back.
func (r *Result) Err() error { return joinFindings(r.Violations, r.Problems) }

// WriteFile stores the result as compressed gob.
func (r *Result) WriteFile(path string) error {
	for index := range r.Sites {
		r.Sites[index].Statistics.exportCounts()
	}
	return writeCompressedFile(path, r)
}

func writeCompressedFile(path string, document any) error {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	if err := errors.Join(gob.NewEncoder(writer).Encode(document), writer.Close()); err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return os.WriteFile(path, buffer.Bytes(), 0o644)
}

func readCompressedFile(path, description string, document any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	reader, err := gzip.NewReader(bytes.NewReader(content))
	if err == nil {
		content, err = io.ReadAll(reader) // Only the end of the stream verifies the checksum.
	}
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(content)).Decode(document)
	}
	if err != nil {
		return fmt.Errorf("%s is not a %s of this release: %w", path, description, err)
	}
	return nil
}

// ReadResult reads a file that Result.WriteFile wrote.
func ReadResult(path string) (*Result, error) {
	var result Result
	if err := readCompressedFile(path, "bench result", &result); err != nil {
		return nil, err
	}
	if result.Format != resultFormat || !result.Sample.isValid() || uint(result.SiteIndex) >= uint(len(result.Sites)) {
		return nil, fmt.Errorf("%s has format %q or an invalid sample, expected format %q", path, result.Format, resultFormat)
	}
	return &result, nil
}

// Merge combines the results of one run, and checks their merged sample of the history. clockError is the largest
// error of any machine's wall clock.
func Merge(results []*Result, clockError time.Duration) (*Report, error) {
	if len(results) == 0 || clockError < 0 {
		return nil, fmt.Errorf("expected at least one result and a clock error of at least 0, got %d and %v", len(results), clockError)
	}
	first := results[0]
	total := &Result{
		RunID: first.RunID, ShareName: first.ShareName, PartCount: first.PartCount, Profile: first.Profile, MinSuccessRatio: first.MinSuccessRatio,
		StartTime: first.StartTime, Sites: make([]siteResult, len(first.Sites)),
	}
	var operations []history.Operation
	isMerged := map[string]bool{}
	for _, result := range results {
		if result.RunID != first.RunID || result.Profile != first.Profile || len(result.Sites) != len(first.Sites) {
			return nil, fmt.Errorf("the results of %q and %q differ in start time, workload or sites", first.ShareName, result.ShareName)
		}
		if isMerged[result.ShareName] {
			return nil, fmt.Errorf("%q has two results", result.ShareName)
		}
		isMerged[result.ShareName] = true
		site := &total.Sites[result.SiteIndex]
		if site.firstResult = cmp.Or(site.firstResult, result); site.firstResult.PartCount != result.PartCount {
			return nil, fmt.Errorf("%q and %q divide the load of their site differently", site.firstResult.ShareName, result.ShareName)
		}
		total.add(result)
		operations = result.Sample.appendOperations(operations)
	}
	total.checkHistory(operations, history.Options{ClockError: clockError, IsPartial: true})
	return newReport(total, len(results)), nil
}

func (r *Result) add(other *Result) {
	for index := range other.Sites {
		site, source := &r.Sites[index], &other.Sites[index]
		site.Name, site.NodeCount = source.Name, source.NodeCount
		site.Statistics.merge(&source.Statistics)
	}
	r.Nodes = append(r.Nodes, other.Nodes...)
	r.GeneratorCores = max(r.GeneratorCores, other.GeneratorCores)
	r.ReadBackCount += other.ReadBackCount
	r.Problems = append(r.Problems, other.Problems...)
	r.Violations = append(r.Violations, other.Violations...)
	r.InvalidKeyCount += other.InvalidKeyCount
}
