// Command overload measures what a slow site, a load step or excess writes cost the other clients. Each scenario starts
// world8 with one CPU for each node, measures a steady load, and then disturbs it.
//
// It needs Linux, taskset and ten CPUs. The bandwidth scenarios also need tc and a private network namespace:
//
//	unshare -n sh -c 'ip link set lo up && TMPDIR=/dev/shm go run ./scripts/overload leasekv --capacity 10000'
//
// With --matrix it runs the cells of matrix.go instead. Each measures the capacity for one kind of request, and then
// applies stalls at 70% of it, and three times as much. Three nodes and the generator fit on four CPUs:
//
//	TMPDIR=/dev/shm taskset -c 3 go run ./scripts/overload leasekv --matrix --topology scripts/overload/world3.json --cpus 0,1,2 --gomaxprocs 1
package main

import (
	"context"
	"os"
	"os/signal"
	"regexp"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

type flags struct {
	Executable      string         `arg:"" type:"existingfile" help:"The leasekv binary."`
	Match           *regexp.Regexp `default:"." help:"Run only the scenarios whose name matches. A cell is named KIND/PATH/KEYS, such as scripts/proxy/one."`
	Topology        string         `default:"world8" help:"The sites. The scenarios need two that do not vote."`
	CPUs            []int          `name:"cpus" default:"0,1,2,3,4,5,6,7" help:"The CPU of each node. Run this command on others."`
	ProcessorCount  int            `name:"gomaxprocs" default:"2" help:"GOMAXPROCS of each node. A machine with one CPU has 1."`
	Capacity        int            `help:"Writes a second that the cluster carries. The scenario 'flood' prints the accepted rate. A cell measures it by default."`
	IsMatrix        bool           `name:"matrix" help:"Run the cells of the matrix instead of the scenarios."`
	ConnectionCount int            `name:"connections" default:"512" help:"Connections of a cell's load to each port or proxy."`
	Phases          []string       `default:"client,node,voter,voters,overload" enum:"client,node,voter,voters,leader-restart,overload" help:"What a cell stalls or restarts, and whether it ends with an overload. The path all-ports does not reconnect after a restart."`
	Duration        time.Duration  `default:"12s" help:"Length of each disturbance."`
	IsTraced        bool           `name:"trace" help:"Also print the latencies and the nodes' state in each second."`
}

func main() {
	var parsed flags
	parser := kong.Parse(&parsed)
	if !parsed.IsMatrix && parsed.Capacity < 100 || parsed.Duration <= settlingTime {
		parser.Fatalf("expected a --capacity of at least 100 and a --duration above %v", settlingTime)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	debug.SetGCPercent(400) // The generator must outpace the nodes.
	runIfSelected := func(name string, isCell bool, measure func(*run) error) {
		if isCell == parsed.IsMatrix && parsed.Match.MatchString(name) {
			parser.FatalIfErrorf(runOnNewCluster(ctx, parsed, measure), "%s", name)
		}
	}
	for _, s := range listScenarios() {
		runIfSelected(s.name, false, s.measure)
	}
	for _, c := range listCells() {
		runIfSelected(c.name, true, c.measure)
	}
}
