package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/dev/devcluster"
	"github.com/leasekv/leasekv/internal/dev/diskfault"
)

// A disturbance lasts until ctx ends. It returns once it has begun.
type disturbance func(ctx context.Context, r *run) error

type scenario struct {
	name string
	// writePercent is the steady rate of ordinary writes, as a share of the capacity.
	writePercent int
	// hasSlowSite adds checks at run.edge, through the Go client, the proxy and the node's own port.
	hasSlowSite  bool
	disturbances []disturbance
}

func listScenarios() (scenarios []scenario) {
	for _, slow := range []struct {
		name string
		disturbance
	}{{"cpu", starveEdge}, {"bandwidth", limitEdgeLink}, {"disk", stallEdgeDisk}, {"distance", delayEdge}} {
		scenarios = append(scenarios,
			scenario{"slow-" + slow.name, 20, true, []disturbance{slow.disturbance}},
			scenario{"slow-" + slow.name + "-tripled", 20, true, []disturbance{slow.disturbance, raiseWrites(60)}})
	}
	return append(scenarios,
		scenario{"tripled", 20, true, []disturbance{raiseWrites(60)}},
		scenario{"read-overload", 20, true, []disturbance{starveEdge, floodEdgeWithReads}},
		scenario{"step", 1, false, []disturbance{raiseWrites(70)}},
		scenario{"restart", 70, false, []disturbance{restartVoter}},
		scenario{"bulk", 20, false, []disturbance{startBulkLoad}},
		scenario{"flood", 20, false, []disturbance{startFlood}},
		scenario{"hot-tag", 20, false, []disturbance{startHotTag}},
		scenario{"starved-voters", 10, false, []disturbance{starveVoters}})
}

func raiseWrites(percent int) disturbance {
	return func(_ context.Context, r *run) error {
		r.writes.rate.Store(int64(r.Capacity * percent / 100))
		return nil
	}
}

func starveEdge(ctx context.Context, r *run) error {
	r.starveNode(ctx, r.edge)
	return nil
}

func starveVoters(ctx context.Context, r *run) error {
	for _, voter := range r.voters {
		r.starveNode(ctx, voter)
	}
	return nil
}

// starveNode leaves node 60% of the CPU time that it used under the steady load, as a quota with a period of 100 ms would.
func (r *run) starveNode(ctx context.Context, node *devcluster.Node) {
	const period = 100 * time.Millisecond
	runDuration := time.Duration(0.6 * r.steadyCores[node.Name] * float64(period))
	r.group.Go(func() error { return r.cluster.RepeatPauses(ctx, node.Name, period-runDuration, runDuration) })
}

// limitEdgeLink gives the edge node a downlink for 70% of the steady writes, with a queue of 50 ms.
func limitEdgeLink(ctx context.Context, r *run) error {
	if interfaces, err := net.Interfaces(); err != nil || len(interfaces) > 1 {
		return errors.Join(err, errors.New("the scenario needs a private network namespace; run it under unshare -n"))
	}
	bytesPerSecond := r.writes.rate.Load() * valueSize * 7 / 10
	_, port, _ := net.SplitHostPort(r.edge.PeerAddress) // The node listens on it.
	r.group.Go(func() error {
		<-ctx.Done()
		return runCommand("tc qdisc del dev lo root")
	})
	return errors.Join(runCommand("tc qdisc replace dev lo root handle 1: htb"),
		runCommand("tc class add dev lo parent 1: classid 1:1 htb rate %dbps burst 128k cburst 128k quantum 60000", bytesPerSecond),
		runCommand("tc qdisc add dev lo parent 1:1 bfifo limit %d", max(bytesPerSecond/20, 70_000)),
		runCommand("tc filter add dev lo parent 1: protocol ip u32 match ip dport %s 0xffff flowid 1:1", port))
}

func runCommand(format string, arguments ...any) error {
	words := strings.Fields(fmt.Sprintf(format, arguments...))
	if output, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(words, " "), err, output)
	}
	return nil
}

func stallEdgeDisk(ctx context.Context, r *run) error {
	r.group.Go(func() error {
		<-ctx.Done()
		return r.cluster.SetDiskFault(context.WithoutCancel(ctx), r.edge.Name, diskfault.None)
	})
	return r.cluster.SetDiskFault(ctx, r.edge.Name, diskfault.Hung)
}

func delayEdge(ctx context.Context, r *run) error { return r.cluster.SlowSite(ctx, r.edge.Site, 400) }

// floodEdgeWithReads reads in a closed loop, as a scan of all keys does.
func floodEdgeWithReads(ctx context.Context, r *run) error {
	excess := r.addStream("excess checks")
	for range 1024 {
		go excess.repeatRequests(ctx, r.sendClientCheck)
	}
	return nil
}

func restartVoter(ctx context.Context, r *run) error { return r.restartNode(ctx, r.voters[0]) }

func (r *run) restartNode(ctx context.Context, node *devcluster.Node) error {
	if err := errors.Join(r.cluster.KillNode(ctx, node.Name), r.cluster.StartNode(ctx, node.Name)); err != nil {
		return err
	}
	return r.pinNodes()
}

func startBulkLoad(ctx context.Context, r *run) error {
	return r.startWrites(ctx, "bulk writes", 2*r.Capacity, r.origins[:1], 4, "{bulk:%d}", "CLIENT PRIORITY LOW")
}

func startFlood(ctx context.Context, r *run) error {
	return r.startWrites(ctx, "excess writes", 3*r.Capacity-int(r.writes.rate.Load()), r.origins, 256, "{excess:%d}")
}

func startHotTag(ctx context.Context, r *run) error {
	freezes, err := r.openConnections(r.origins, 16)
	if err != nil {
		return err
	}
	r.startStream(ctx, "freezes in the tag", 20, freezes.newWriter("{hot}:%d:freeze", unusedKeyCount, 1))
	return r.startWrites(ctx, "hot writes", 20_000, r.origins, 16, "{hot}:%d")
}
