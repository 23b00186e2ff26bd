package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
	"github.com/leasekv/leasekv/internal/engine/runner"
)

const (
	// The rate grows by rampFactor each second until requests queue or fail.
	rampFactor = 1.2
	// A stall must be over, in failures and latency, recoveryTime after its end.
	stallTime, recoveryTime, measuredTime = 3 * time.Second, 5 * time.Second, 3 * time.Second
	// replyTime is waited for before a request without a reply counts as failed. maxDrainTime exceeds the Go client's timeout.
	replyTime, maxDrainTime = 2 * time.Second, 11 * time.Second
)

var numberPattern = regexp.MustCompile(`\d[\d.:]*`)

// cellRun is the load of a cell at edge, which is the first voter unless a site does not vote, and the probes of other keys.
type cellRun struct {
	*run
	sendLoad sender
	// The probes take the path of the load, but the remote ones use the port of the last voter.
	sendProbes map[string]sender
	// clientProcessID is the proxy if the load uses it, and otherwise this process.
	clientProcessID int
}

func (c cell) measure(base *run) error {
	r := &cellRun{run: base, clientProcessID: os.Getpid()}
	if err := r.connect(c); err != nil {
		return err
	}
	capacity := r.Capacity
	if capacity == 0 {
		capacity = r.measureCapacity(c.kind.startRate)
	}
	fmt.Printf("%s: capacity %d/s\n", c.name, capacity)
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	r.streams = nil
	load, startedAt := r.startStream(ctx, "load", capacity*7/10, r.sendLoad), time.Now()
	for _, name := range slices.Sorted(maps.Keys(r.sendProbes)) {
		r.startStream(ctx, name, 40, r.sendProbes[name])
	}
	r.waitUntil(startedAt.Add(2*measuredTime + replyTime))
	r.printInterval("step", startedAt, measuredTime)
	r.printInterval("steady", startedAt.Add(measuredTime), measuredTime)
	for _, phase := range r.Phases {
		if phase == "overload" {
			continue
		}
		faultStartedAt := time.Now()
		if err := r.injectFault(phase); err != nil {
			return err
		}
		recoveredAt := time.Now().Add(recoveryTime)
		r.waitUntil(recoveredAt.Add(measuredTime + replyTime))
		if phase == "leader-restart" || r.IsTraced {
			r.printInterval("during "+phase, faultStartedAt, recoveredAt.Sub(faultStartedAt))
		}
		r.printInterval("after "+phase, recoveredAt, measuredTime)
	}
	if slices.Contains(r.Phases, "overload") {
		r.measureOverload(load, capacity, cancel)
	}
	return r.ctx.Err()
}

func (r *cellRun) connect(c cell) (err error) {
	if r.edge == nil {
		r.edge = r.voters[0]
	}
	if err := r.connectEdgeClient(); err != nil {
		return err
	}
	var addresses []string
	switch c.path {
	case "port":
		addresses = []string{r.edge.ClientAddress}
	case "all-ports":
		for _, node := range r.cluster.Nodes {
			addresses = append(addresses, node.ClientAddress)
		}
	case "proxy":
		addresses = []string{""}
		if addresses[0], r.clientProcessID, err = r.startProxy(); err != nil {
			return err
		}
	}
	r.sendProbes = map[string]sender{}
	for prefix, addresses := range map[string][]string{"": addresses, "remote-": {r.voters[len(r.voters)-1].ClientAddress}} {
		for name, draw := range map[string]func() [][]string{"checks": drawCheck, "freezes": drawFreeze} {
			if r.sendProbes[prefix+name], err = r.newSender(addresses, 128, 1, draw); err != nil {
				return err
			}
		}
	}
	r.sendLoad, err = r.newSender(addresses, r.ConnectionCount, max(c.kind.startRate/500, 1), c.prepareRequests())
	return err
}

// measureCapacity returns the highest goodput of a measuredTime.
func (r *cellRun) measureCapacity(startRate int) int {
	ctx, cancel := context.WithCancel(r.ctx)
	ramp := r.startStream(ctx, "ramp", startRate, r.sendLoad)
	var capacity float64
	for shortfallCount := 0; shortfallCount < 3 && r.ctx.Err() == nil; {
		r.waitUntil(time.Now().Add(time.Second))
		goodput := ramp.getGoodput(time.Now().Add(-measuredTime), measuredTime)
		if shortfallCount++; goodput > 1.05*capacity {
			shortfallCount = 0
			ramp.rate.Store(int64(rampFactor * float64(ramp.rate.Load())))
		}
		capacity = max(capacity, goodput)
	}
	cancel()
	r.waitForReplies()
	time.Sleep(recoveryTime)
	return int(capacity)
}

func (r *cellRun) injectFault(phase string) error {
	switch phase {
	case "client":
		return exec.Command("sh", "-c", `kill -STOP $0; sleep $1; kill -CONT $0`, strconv.Itoa(r.clientProcessID), fmt.Sprint(stallTime.Seconds())).Run()
	case "node":
		return r.stallNodes(r.edge)
	case "voter":
		return r.stallNodes(r.voters[1])
	case "voters":
		return r.stallNodes(r.voters[1], r.voters[2])
	default:
		return r.restartNode(r.ctx, r.voters[1])
	}
}

func (r *cellRun) stallNodes(nodes ...*devcluster.Node) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, r.cluster.PauseNode(r.ctx, node.Name))
	}
	time.Sleep(stallTime)
	for _, node := range nodes {
		err = errors.Join(err, r.cluster.ResumeNode(r.ctx, node.Name))
	}
	return err
}

// measureOverload prints the goodput of each second as a percentage of capacity. The offered load is below 300% if the generator is saturated.
func (r *cellRun) measureOverload(load *stream, capacity int, stopStreams func()) {
	startedAt, startCPUTime := time.Now(), runner.GetCPUTime()
	load.rate.Store(int64(3 * capacity))
	r.waitUntil(startedAt.Add(r.Duration))
	stopStreams()
	cores := (runner.GetCPUTime() - startCPUTime).Seconds() / r.Duration.Seconds()
	r.waitForReplies()
	var percentages []int
	for offset := time.Duration(0); offset < r.Duration; offset += time.Second {
		percentages = append(percentages, int(100*load.getGoodput(startedAt.Add(offset), time.Second))/capacity)
	}
	offered := load.summarizeInterval(startedAt, r.Duration)
	fmt.Printf(" goodput %.0f%% %v, offered %.0f%%, generator %.2f cores\n", 100*load.getGoodput(startedAt.Add(time.Second), r.Duration-time.Second)/float64(capacity),
		percentages, float64(100*(len(offered.latencies)+offered.failureCount))/r.Duration.Seconds()/float64(capacity), cores)
	r.printInterval("overload", startedAt, r.Duration)
}

// printInterval prints p50/p99/failures of each stream's requests from start on, and the errors since the last call.
func (r *cellRun) printInterval(name string, start time.Time, duration time.Duration) {
	fmt.Printf(" %s:", name)
	var errorLines string
	for _, s := range r.streams {
		fmt.Printf(" %s %v", s.name, s.summarizeInterval(start, duration))
		s.mutex.Lock()
		counts := map[string]int{}
		for text, count := range s.errorCounts {
			counts[numberPattern.ReplaceAllString(text, "N")] += count
		}
		clear(s.errorCounts)
		s.mutex.Unlock()
		for _, text := range slices.Sorted(maps.Keys(counts)) {
			errorLines += fmt.Sprintf("   %s: %d of %.150s\n", s.name, counts[text], text)
		}
	}
	fmt.Print("\n", errorLines)
}

func (r *cellRun) waitUntil(end time.Time) {
	for time.Now().Before(end) && retry.Sleep(r.ctx, min(time.Until(end), time.Second)) == nil {
		if r.IsTraced {
			r.printStatuses(time.Until(end).Round(time.Second))
		}
	}
}

func (r *cellRun) waitForReplies() {
	deadline := time.Now().Add(maxDrainTime)
	for slices.ContainsFunc(r.streams, (*stream).hasUnansweredRequests) && time.Now().Before(deadline) {
		time.Sleep(100 * time.Millisecond)
	}
}
