// Command timetable prints where the time of a run on separate machines went, as Markdown tables.
// It reads the report of scripts/cluster/merge-results.sh and the files of scripts/cluster/record-times.sh.
package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/alecthomas/kong"

	"github.com/leasekv/leasekv/internal/dev/workload"
)

type options struct {
	Report     string   `arg:"" type:"existingfile" help:"The JSON report of leasekv bench merge."`
	TimesFiles []string `arg:"" type:"existingfile" help:"The .times file of each machine. Its .pprof file is beside it."`
	ListsSites bool     `name:"sites" help:"Add a row for each site."`
}

// Run prints the tables.
func (o *options) Run() error {
	content, err := os.ReadFile(o.Report)
	if err != nil {
		return err
	}
	var report workload.Report
	if err := json.Unmarshal(content, &report); err != nil {
		return fmt.Errorf("%s is not a report of leasekv bench: %w", o.Report, err)
	}
	var machines []*machine
	for _, path := range o.TimesFiles {
		m, err := readMachine(path)
		if err != nil {
			return err
		}
		machines = append(machines, m)
	}
	printLatencies(&report)
	printMachines(machines)
	if o.ListsSites {
		printSites(&report, machines)
	}
	return nil
}

func main() {
	context := kong.Parse(&options{})
	context.FatalIfErrorf(context.Run())
}
