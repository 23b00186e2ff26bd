// Package faultsuite injects faults into a cluster of real processes under the purchase workload, and judges the
// cluster only by what clients send and receive. docs/fault-suite.md lists the checked guarantees.
package faultsuite

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/leasekv/leasekv/internal/dev/devcluster"
	"github.com/leasekv/leasekv/internal/dev/workload"
)

// maxRunDuration bounds the load, which otherwise ends with the last episode.
const maxRunDuration = 12 * time.Hour

// Options configures a run.
type Options struct {
	// Cluster describes the cluster to create. If Executable is empty, the binary is built from the current module.
	Cluster devcluster.Options
	// Scale multiplies the rates of the stripe workload.
	Scale    float64
	KeyCount int
	Seed     uint64
	// Values, if not empty, replaces the random values of the workload.
	Values workload.ValueSizes
	// Scenarios holds path.Match patterns of scenario names. Empty selects all.
	Scenarios []string
	// RandomDuration, if positive, replaces the scenarios by random faults for that long.
	RandomDuration time.Duration
	// FaultDuration is how long a scenario's fault is in force.
	FaultDuration time.Duration
	// OutputDirectory receives report.json, timeline.svg, outliers.txt, the nodes' logs and the histories that are not linearizable.
	OutputDirectory string
	Progress        io.Writer
}

// Report is the outcome of a run.
type Report struct {
	Rows []Row `json:"rows"`
	// Violations are wrong answers and lost writes.
	Violations []string `json:"violations"`
	// Problems are failures to recover, unexpected exits, and reasons why the run is not evidence.
	Problems      []string `json:"problems"`
	CheckCount    uint64   `json:"check_count"`
	WriteCount    uint64   `json:"write_count"`
	ReadBackCount uint64   `json:"read_back_count"`
	// ConsistencyCounts counts the answered commands of the consistency clients, by kind of key.
	ConsistencyCounts map[string]int `json:"promise_counts"`
}

// Err returns the violations, the problems, and the failures of availability. Missed timing targets are only in Rows.
func (r *Report) Err() error {
	var errs []error
	for _, violation := range r.Violations {
		errs = append(errs, errors.New("violation: "+violation))
	}
	for _, problem := range r.Problems {
		errs = append(errs, errors.New("problem: "+problem))
	}
	for _, failure := range r.listFailures() {
		errs = append(errs, errors.New("availability: "+failure))
	}
	return errors.Join(errs...)
}

// Run creates a cluster, runs the faults under load, reads the writes back and checks every history.
// The error is not nil only if the run is incomplete.
func Run(ctx context.Context, options Options) (_ *Report, err error) {
	scenarios, err := selectScenarios(options.Scenarios, options.Cluster.NodesPerSite)
	if err != nil {
		return nil, err
	}
	if options.FaultDuration <= 0 || options.RandomDuration < 0 || options.RandomDuration > maxRunDuration/2 {
		return nil, fmt.Errorf("fault duration is %v and random duration is %v, expected more than 0, and 0 to %v",
			options.FaultDuration, options.RandomDuration, maxRunDuration/2)
	}
	scratchDirectory, err := os.MkdirTemp("", "leasekv-faults-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratchDirectory)) }()
	if options.Cluster.Executable == "" {
		options.Cluster.Executable = filepath.Join(scratchDirectory, "leasekv")
		if output, err := exec.CommandContext(ctx, "go", "build", "-o", options.Cluster.Executable, "github.com/leasekv/leasekv/cmd/leasekv").CombinedOutput(); err != nil {
			return nil, fmt.Errorf("build leasekv: %w\n%s", err, output)
		}
	}
	if err := os.MkdirAll(options.OutputDirectory, 0o755); err != nil {
		return nil, err
	}
	options.Cluster.Directory = filepath.Join(scratchDirectory, "cluster")
	cluster, err := devcluster.Start(ctx, options.Cluster)
	if err != nil {
		return nil, err
	}
	defer func() {
		logDirectory := filepath.Join(options.OutputDirectory, "logs")
		err = errors.Join(err, os.RemoveAll(logDirectory), os.CopyFS(logDirectory, os.DirFS(filepath.Dir(cluster.Nodes[0].LogPath))), cluster.Remove())
	}()
	r, err := newRunner(cluster.Manifest, options, scratchDirectory)
	if err != nil {
		return nil, err
	}
	return r.runLoad(ctx, func(yield func(episode) bool) {
		if options.RandomDuration > 0 {
			random := rand.New(rand.NewPCG(options.Seed, 0))
			for start := time.Now(); time.Since(start) < options.RandomDuration && yield(r.drawEpisode(random)); {
			}
			return
		}
		for index, scenario := range scenarios {
			if !yield(r.buildEpisode(scenario, index+int(options.Seed%1000))) {
				return
			}
		}
	})
}

func newLoadOptions(manifest *devcluster.Manifest, options Options) (workload.Options, error) {
	profile, err := workload.NewProfile("stripe", options.Scale)
	if err != nil {
		return workload.Options{}, err
	}
	profile.KeyCount, profile.Seed = options.KeyCount, options.Seed
	profile.ValueSizes = cmp.Or(options.Values, profile.ValueSizes)
	profile.Duration, profile.BucketWidth = maxRunDuration, time.Minute
	load, err := workload.NewDevOptions(manifest, profile)
	load.EndsWithDuring = true
	if options.Cluster.NodesPerSite > 1 {
		// With the slot map of an earlier episode, a write would pass through an untouched node to the faulted one.
		load.SlotsRefreshInterval = settleDuration / 4
	}
	return load, err
}

func (r *runner) writeOutput(report *Report) error {
	content, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(r.options.OutputDirectory, "report.json"), content, 0o644),
		os.WriteFile(filepath.Join(r.options.OutputDirectory, "outliers.txt"), formatOutliers(r.samples, r.windows), 0o644),
		os.WriteFile(filepath.Join(r.options.OutputDirectory, "timeline.svg"), drawTimeline(r.samples, r.windows), 0o644))
}
