// Command breadth times every command, a bulk load, a restart and the catch-up of an empty node, each at a usual size
// and at ten times that. It starts a voter site and a non-voter site of two nodes each, 20 ms apart, and sends
// everything to one non-voter. It prints a Markdown table.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

const siteTopology = `{"rtt_ms": [[0, 20], [20, 0]], "sites": [
	{"name": "london", "region": "europe", "voter": true}, {"name": "madrid", "region": "europe"}]}`

type flags struct {
	Executable string         `arg:"" type:"existingfile" help:"The leasekv binary."`
	Match      *regexp.Regexp `default:"." help:"Run only the cases whose label matches. The label of the bulk load and what follows it is 'dataset'."`
	KeyCount   int            `name:"keys" default:"10000" help:"Usual size of the dataset, in keys of 2 KiB."`
}

func main() {
	var parsed flags
	parser := kong.Parse(&parsed)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parser.FatalIfErrorf(runBenchmarks(ctx, parsed))
}

func runBenchmarks(ctx context.Context, parsed flags) error {
	fmt.Println("| Case | Usual size | Ten times | Multiplied |\n|---|---|---|---|")
	err := runOnNewCluster(ctx, parsed, func(r *runner) error {
		for _, c := range listCases() {
			if c.dimension != datasetDimension && parsed.Match.MatchString(c.getLabel()) {
				if err := r.printCase(ctx, c); err != nil {
					return fmt.Errorf("%s: %w", c.getLabel(), err)
				}
			}
		}
		return nil
	})
	if err != nil || !parsed.Match.MatchString("dataset") {
		return err
	}
	var columns [2][]measurement
	for index, keyCount := range []int{parsed.KeyCount, 10 * parsed.KeyCount} {
		if err := runOnNewCluster(ctx, parsed, func(r *runner) (err error) {
			columns[index], err = r.measureDataset(ctx, keyCount)
			return err
		}); err != nil {
			return fmt.Errorf("dataset of %d keys: %w", keyCount, err)
		}
	}
	for index, usual := range columns[0] {
		fmt.Printf("| %s | %s | %s | %d keys |\n", usual.label, usual.result, columns[1][index].result, parsed.KeyCount)
	}
	return nil
}

func runOnNewCluster(ctx context.Context, parsed flags, run func(*runner) error) (err error) {
	directory, err := os.MkdirTemp("", "breadth")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	topologyPath := filepath.Join(directory, "topology.json")
	if err := os.WriteFile(topologyPath, []byte(siteTopology), 0o600); err != nil {
		return err
	}
	cluster, err := devcluster.Start(ctx, devcluster.Options{Executable: parsed.Executable, Topology: topologyPath, NodesPerSite: 2})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	r, err := newRunner(ctx, cluster)
	if err != nil {
		return err
	}
	defer r.client.Close()
	return run(r)
}
