package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/client"
	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const (
	cardCount, valueSize = 3000, 2048
	// Among unusedKeyCount keys none is written twice, so their freezes are unscheduled.
	unusedKeyCount = 1 << 40
	// Each disturbance is reported in two parts: the settlingTime, and the rest.
	warmUpTime, steadyTime, settlingTime = 7 * time.Second, 4 * time.Second, 3 * time.Second
)

// run is the cluster and the load of one scenario or cell.
type run struct {
	flags
	ctx     context.Context
	group   errgroup.Group
	cluster *devcluster.Cluster
	voters  []*devcluster.Node
	edge    *devcluster.Node
	// origins are the client addresses of the nodes other than edge and the first voter, and nonVoterOrigins a part of them.
	origins, nonVoterOrigins []string
	edgeClient               *client.Client
	streams                  []*stream
	writes                   *stream
	steadyCores              map[string]float64
	wrongReplyCount          atomic.Int64
}

func runOnNewCluster(ctx context.Context, parsed flags, measure func(*run) error) (err error) {
	r := &run{flags: parsed}
	if r.cluster, err = devcluster.Start(ctx, devcluster.Options{Executable: parsed.Executable, Topology: parsed.Topology, ProcessorCount: parsed.ProcessorCount}); err != nil {
		return err
	}
	var cancel context.CancelFunc
	r.ctx, cancel = context.WithCancel(ctx)
	defer func() {
		cancel()
		err = errors.Join(err, r.group.Wait(), r.cluster.Stop())
	}()
	r.assignRoles()
	if err := r.pinNodes(); err != nil {
		return err
	}
	if err := measure(r); err != nil {
		return err
	}
	if count := r.wrongReplyCount.Load(); count > 0 {
		return fmt.Errorf("%d replies were wrong", count)
	}
	return nil
}

func (s scenario) measure(r *run) error {
	if len(r.nonVoterOrigins) == 0 {
		return fmt.Errorf("topology %s has fewer than two sites that do not vote", r.Topology)
	}
	if err := r.startSteadyLoad(s); err != nil {
		return err
	}
	time.Sleep(warmUpTime)
	steadyAt := time.Now()
	if err := r.measureSteadyCores(); err != nil {
		return err
	}
	time.Sleep(time.Second) // The disturbance must delay no steady request.
	disturbedAt := time.Now()
	for _, disturb := range s.disturbances {
		if err := disturb(r.ctx, r); err != nil {
			return err
		}
	}
	for elapsed := time.Second; elapsed <= r.Duration+protocol.AnswerTimeout; elapsed += time.Second {
		if err := retry.Sleep(r.ctx, time.Until(disturbedAt.Add(elapsed))); err != nil {
			return err
		}
		if r.IsTraced {
			r.printStatuses(elapsed)
		}
	}
	r.printReport(s.name, steadyAt, disturbedAt)
	return nil
}

func (r *run) pinNodes() error {
	if len(r.CPUs) != len(r.cluster.Nodes) {
		return fmt.Errorf("--cpus has %d elements, expected %d", len(r.CPUs), len(r.cluster.Nodes))
	}
	manifest, err := devcluster.LoadManifest(r.cluster.Directory)
	for index := 0; err == nil && index < len(r.CPUs); index++ {
		err = runCommand("taskset -apc %d %d", r.CPUs[index], manifest.Nodes[index].PID)
	}
	return err
}

func (r *run) assignRoles() {
	for index := range r.cluster.Nodes {
		switch node := &r.cluster.Nodes[index]; {
		case node.IsVoter:
			if r.voters = append(r.voters, node); len(r.voters) > 1 {
				r.origins = append(r.origins, node.ClientAddress)
			}
		case r.edge == nil:
			r.edge = node
		default:
			r.origins, r.nonVoterOrigins = append(r.origins, node.ClientAddress), append(r.nonVoterOrigins, node.ClientAddress)
		}
	}
}

// connectEdgeClient also stores the cards that the checks read.
func (r *run) connectEdgeClient() (err error) {
	if r.edgeClient, err = client.Connect(r.ctx, client.Options{ConfigPath: r.cluster.GetConfigPath(), Site: r.edge.Site}); err != nil {
		return err
	}
	context.AfterFunc(r.ctx, r.edgeClient.Close)
	return r.loadCards()
}

func (r *run) startSteadyLoad(s scenario) error {
	if err := r.connectEdgeClient(); err != nil {
		return err
	}
	if err := r.startWrites(r.ctx, "writes", r.Capacity*s.writePercent/100, r.origins, 512, "{card:%d}:limit"); err != nil {
		return err
	}
	r.writes = r.streams[0]
	freezes, freezeErr := r.openConnections(r.origins, 64)
	checks, checkErr := r.openConnections(r.nonVoterOrigins, 256)
	if err := errors.Join(freezeErr, checkErr); err != nil {
		return err
	}
	r.startStream(r.ctx, "freezes", 40, freezes.newWriter("{unused:%d}:freeze", unusedKeyCount, 1))
	r.startStream(r.ctx, "scheduled freezes", 40, freezes.newWriter("{card:%d}:freeze", 4, 1))
	r.startStream(r.ctx, "checks", 500, checks.sendCheck)
	if s.hasSlowSite {
		r.startStream(r.ctx, "client", 100, r.sendClientCheck)
		checks, err := r.openConnections([]string{r.edge.ClientAddress}, 512)
		if err != nil {
			return err
		}
		r.startStream(r.ctx, "node's port", 100, checks.sendCheck)
		address, _, err := r.startProxy()
		if err == nil {
			checks, err = r.openConnections([]string{address}, 256)
		}
		if err != nil {
			return err
		}
		r.startStream(r.ctx, "proxy", 100, checks.sendCheck)
	}
	return nil
}

func (r *run) loadCards() error {
	var loaders errgroup.Group
	for card := range cardCount {
		loaders.Go(func() error {
			key := fmt.Sprintf("{card:%d}:limit", card)
			return r.edgeClient.Set(r.ctx, key, []byte(drawValue(key, 64)), 0)
		})
	}
	return loaders.Wait()
}

func (r *run) addStream(name string) *stream {
	s := &stream{name: name, errorCounts: map[string]int{}}
	r.streams = append(r.streams, s)
	return s
}

func (r *run) startStream(ctx context.Context, name string, rate int, send sender) *stream {
	s := r.addStream(name)
	s.rate.Store(int64(rate))
	go s.sendRequests(ctx, send)
	return s
}

func (r *run) startWrites(ctx context.Context, name string, rate int, addresses []string, connectionCount int, keyFormat string, greetings ...string) error {
	c, err := r.openConnections(addresses, connectionCount, greetings...)
	if err == nil {
		r.startStream(ctx, name, rate, c.newWriter(keyFormat, cardCount, valueSize))
	}
	return err
}

func (r *run) sendClientCheck(finish func(error)) {
	go func() {
		keys := drawCardKeys()
		values, err := r.edgeClient.GetMany(r.ctx, keys...)
		if err == nil && !bytes.HasPrefix(values[1], []byte(keys[1])) {
			r.wrongReplyCount.Add(1)
		}
		finish(err)
	}()
}

// startProxy starts a proxy at the site of edge.
func (r *run) startProxy() (address string, processID int, err error) {
	proxy := exec.CommandContext(r.ctx, r.Executable, "proxy", "--config", r.cluster.GetConfigPath(), "--site", r.edge.Site, "--listen", "127.0.0.1:0")
	output, _ := proxy.StdoutPipe() // Start fails without it.
	if err := proxy.Start(); err != nil {
		return "", 0, err
	}
	r.group.Go(func() error {
		_ = proxy.Wait() // The end of the run kills it.
		return nil
	})
	line, err := bufio.NewReader(output).ReadString('\n')
	if err != nil {
		return "", 0, fmt.Errorf("the proxy has printed no address: %w", err)
	}
	words := strings.Fields(line)
	return words[len(words)-1], proxy.Process.Pid, nil
}

func (r *run) measureSteadyCores() error {
	r.steadyCores = map[string]float64{}
	for _, sign := range []float64{-1, 1} {
		if sign > 0 {
			time.Sleep(steadyTime)
		}
		for index, node := range r.cluster.Nodes {
			document, err := r.cluster.GetNodeStatus(r.ctx, &r.cluster.Nodes[index])
			if err != nil {
				return err
			}
			r.steadyCores[node.Name] += sign * document.CPUSeconds / steadyTime.Seconds()
		}
	}
	return nil
}

// printReport prints p50/p99/failures of each stream: under the steady load, in the settlingTime, and afterwards.
func (r *run) printReport(name string, steadyAt, disturbedAt time.Time) {
	fmt.Printf("%s (%.2f cores)\n", name, r.steadyCores[r.voters[0].Name])
	for _, s := range r.streams {
		steady, settled := s.summarizeInterval(steadyAt, steadyTime), s.summarizeInterval(disturbedAt.Add(settlingTime), r.Duration-settlingTime)
		fmt.Printf(" %s %v %v %v", s.name, steady, s.summarizeInterval(disturbedAt, settlingTime), settled)
		if s == r.writes || len(steady.latencies) == 0 {
			fmt.Printf(" %.0f/s", float64(len(settled.latencies))/(r.Duration-settlingTime).Seconds())
		}
		if fmt.Println(); r.IsTraced {
			var seconds []summary
			for offset := time.Duration(0); offset < r.Duration; offset += time.Second {
				seconds = append(seconds, s.summarizeInterval(disturbedAt.Add(offset), time.Second))
			}
			s.mutex.Lock()
			fmt.Println(" ", seconds, s.errorCounts)
			s.mutex.Unlock()
		}
	}
}

// printStatuses prints lead/utilization/rate limit of each node that answers, with * if it is congested and its exclusion cause.
func (r *run) printStatuses(elapsed time.Duration) {
	fmt.Printf("  %v:", elapsed)
	for index := range r.cluster.Nodes {
		if document, err := r.cluster.GetNodeStatus(r.ctx, &r.cluster.Nodes[index]); err == nil {
			fmt.Printf(" %.0f/%.2f/%.0f%s%s", document.LeadMs, document.Utilization, document.WriteRateLimit, map[bool]string{true: "*"}[document.IsCongested], document.ExclusionCause)
		}
	}
	fmt.Println()
}
