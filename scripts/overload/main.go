// Command overload measures what a slow site, a load step or excess writes cost the other clients. Each scenario starts
// world8 with one CPU for each node, measures a steady load, and then disturbs it.
//
// It needs Linux, taskset and ten CPUs. The bandwidth scenarios also need tc and a private network namespace:
//
//	unshare -n sh -c 'ip link set lo up && TMPDIR=/dev/shm go run ./scripts/overload leasekv'
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

type flags struct {
	Executable string         `arg:"" type:"existingfile" help:"The leasekv binary."`
	Match      *regexp.Regexp `default:"." help:"Run only the scenarios whose name matches."`
	CPUs       []int          `name:"cpus" default:"0,1,2,3,4,5,6,7" help:"The CPU of each of the eight nodes. Run this command on others."`
	Capacity   int            `required:"" help:"Writes a second that the cluster carries. The scenario 'flood' prints the accepted rate."`
	Duration   time.Duration  `default:"12s" help:"Length of each disturbance."`
	IsTraced   bool           `name:"trace" help:"Also print the latencies and the nodes' state in each second."`
}

func main() {
	var parsed flags
	parser := kong.Parse(&parsed)
	if len(parsed.CPUs) != nodeCount || parsed.Capacity < 100 || parsed.Duration <= settlingTime {
		parser.Fatalf("expected %d --cpus, a --capacity of at least 100 and a --duration above %v", nodeCount, settlingTime)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	for _, s := range listScenarios() {
		if parsed.Match.MatchString(s.name) {
			if err := runScenario(ctx, parsed, s); err != nil {
				parser.FatalIfErrorf(fmt.Errorf("%s: %w", s.name, err))
			}
		}
	}
}
