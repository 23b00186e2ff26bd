package workload

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/leasekv/leasekv/internal/dev/history"
)

const resultFormat = "leasekv bench result 2"

// Result is what one process measured, in a form that can be merged. Read it through Merge.
type Result struct {
	Format          string
	RunID           uint64
	NodeName        string // Empty if one process generated the whole load.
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
}

func (g *generator) newResult() *Result {
	result := &Result{Format: resultFormat, RunID: g.runID, Profile: g.options.Profile, MinSuccessRatio: g.options.MinSuccessRatio}
	if g.options.Share != nil {
		result.NodeName = g.options.Share.NodeName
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
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	if err := errors.Join(gob.NewEncoder(writer).Encode(r), writer.Close()); err != nil {
		return fmt.Errorf("encode result: %w", err)
	}
	return os.WriteFile(path, buffer.Bytes(), 0o644)
}

// ReadResult reads a file that Result.WriteFile wrote.
func ReadResult(path string) (*Result, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var result Result
	reader, err := gzip.NewReader(bytes.NewReader(content))
	if err == nil {
		content, err = io.ReadAll(reader) // Only the end of the stream verifies the checksum.
	}
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(content)).Decode(&result)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a bench result: %w", path, err)
	}
	if result.Format != resultFormat || !result.Sample.isValid() {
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
		RunID: first.RunID, NodeName: first.NodeName, Profile: first.Profile, MinSuccessRatio: first.MinSuccessRatio,
		StartTime: first.StartTime, Sites: make([]siteResult, len(first.Sites)),
	}
	var operations []history.Operation
	isMerged := map[string]bool{}
	for _, result := range results {
		if result.RunID != first.RunID || result.Profile != first.Profile || len(result.Sites) != len(first.Sites) {
			return nil, fmt.Errorf("the results of nodes %q and %q differ in start time, workload or sites", first.NodeName, result.NodeName)
		}
		if isMerged[result.NodeName] {
			return nil, fmt.Errorf("node %q has two results", result.NodeName)
		}
		isMerged[result.NodeName] = true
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
