// Package demo shows the purchase workload, a card freeze and a partition on a temporary local cluster.
package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
	"github.com/leasekv/leasekv/internal/dev/workload"
)

const (
	writerSite      = "sydney"
	readerSite      = "london"
	partitionedSite = "tokyo" // Not a voter.

	firstCardKey  = "{card:demo-1}:freeze"
	secondCardKey = "{card:demo-2}:freeze"
	activeValue   = "active"
	frozenValue   = "frozen"

	rangeCount      = 64
	commandTimeout  = 10 * time.Second
	recoveryTimeout = time.Minute
)

type demo struct {
	output   io.Writer
	manifest *devcluster.Manifest
	options  workload.Options
}

// Run starts the cluster from the running executable, and removes it before returning. It returns an error if any
// reply is wrong.
func Run(ctx context.Context, output io.Writer) (err error) {
	fmt.Fprintln(output, "1. Starting 8 sites on six continents: one process each, with emulated round trips of 68 to 300 ms.")
	startTime := time.Now()
	cluster, err := devcluster.Start(ctx, devcluster.Options{Topology: "world8", RangeCount: rangeCount})
	if err != nil {
		return err
	}
	defer func() {
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx) // The step's own error is only a consequence.
		}
		err = errors.Join(err, cluster.Stop())
	}()
	fmt.Fprintf(output, "   Ready in %.1f s.\n", time.Since(startTime).Seconds())

	// A twentieth of the small size leaves most of two cores to the eight nodes.
	profile, err := workload.NewProfile("small", 0.05)
	if err != nil {
		return err
	}
	profile.KeyCount, profile.WarmUp, profile.Duration = 3000, time.Second, 7*time.Second
	d := &demo{output: output, manifest: cluster.Manifest}
	if d.options, err = workload.NewDevOptions(d.manifest, profile); err != nil {
		return err
	}
	for _, runStep := range []func(context.Context) error{d.showWorkload, d.showFreeze, d.showPartition} {
		if err := runStep(ctx); err != nil {
			return err
		}
	}
	fmt.Fprintln(output, "\nNo read was stale and no write was lost. Removing the cluster.\n"+
		"To keep one running, use 'leasekv dev', then 'redis-cli -p 7000'.")
	return nil
}

func (d *demo) showFreeze(ctx context.Context) error {
	fmt.Fprintf(d.output, "\n3. A card is stolen. It is frozen in %s, and charged in %s as soon as the freeze is acknowledged.\n", writerSite, readerSite)
	if err := d.chargeCard(ctx, readerSite, firstCardKey, ""); err != nil {
		return err
	}
	var summary string
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return d.freezeAndCharge(groupCtx, firstCardKey) })
	group.Go(func() error {
		summary = d.timeLastOldValue(groupCtx, firstCardKey)
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Fprintf(d.output, "   -- %s\n", summary)
	return nil
}

// timeLastOldValue polls key at every site while it is being frozen, and describes the result.
func (d *demo) timeLastOldValue(ctx context.Context, key string) string {
	var siteIndexes []int
	for index := range d.options.Sites {
		siteIndexes = append(siteIndexes, index)
	}
	startTime := time.Now()
	endedAt, err := workload.WaitForLastOldValue(ctx, siteIndexes, func(siteIndex int) (bool, error) {
		value, _, err := d.runCommand(ctx, d.options.Sites[siteIndex].Name, "GET", key)
		return value != frozenValue, err
	})
	if err != nil {
		return "The time until the last old value is unknown: " + err.Error()
	}
	return fmt.Sprintf("No site returned the old value later than %d ms after the command.", endedAt.Sub(startTime).Milliseconds())
}

func (d *demo) freezeAndCharge(ctx context.Context, key string) error {
	if err := d.setFlag(ctx, writerSite, key, frozenValue); err != nil {
		return err
	}
	return d.chargeCard(ctx, readerSite, key, frozenValue)
}

func (d *demo) showWorkload(ctx context.Context) error {
	fmt.Fprintf(d.output, "\n2. Purchases at every site for %v: %.0f reads and %.0f writes a second. A check reads a card's three keys.\n",
		d.options.Duration, d.options.ReadRate, d.options.WriteRate)
	return d.runWorkload(ctx, d.options)
}

func (d *demo) showPartition(ctx context.Context) error {
	fmt.Fprintf(d.output, "\n4. The purchases resume, while %s is cut off from all other sites and another card is frozen.\n", partitionedSite)
	if err := d.setFlag(ctx, partitionedSite, secondCardKey, activeValue); err != nil {
		return err
	}
	options := d.options
	options.SkipLoad, options.WarmUp, options.During = true, 0, d.partitionAndHeal
	return d.runWorkload(ctx, options)
}

func (d *demo) partitionAndHeal(ctx context.Context) error {
	if err := d.manifest.PartitionSites(ctx, partitionedSite); err != nil {
		return err
	}
	fmt.Fprintf(d.output, "   -- %s is cut off. The next write waits until its lease has expired.\n", partitionedSite)
	if err := d.freezeAndCharge(ctx, secondCardKey); err != nil {
		return err
	}
	value, latency, err := d.runCommand(ctx, partitionedSite, "GET", secondCardKey)
	if _, isRefusal := errors.AsType[workload.ReplyError](err); !isRefusal {
		return errors.Join(err, fmt.Errorf("partitioned site %s returned %q for %s, expected a refusal", partitionedSite, value, secondCardKey))
	}
	d.printCommand(partitionedSite, "GET "+secondCardKey, "error", latency, "no stale answer: "+err.Error())
	if err := d.manifest.HealNetwork(ctx); err != nil {
		return err
	}
	healTime := time.Now()
	recoveryCtx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := retry.WaitUntil(recoveryCtx, func() error {
		value, _, err = d.runCommand(recoveryCtx, partitionedSite, "GET", secondCardKey)
		return err
	}); err != nil {
		return fmt.Errorf("%s did not recover: %w", partitionedSite, err)
	}
	if value != frozenValue {
		return fmt.Errorf("stale read: %s returned %q for %s, expected %q", partitionedSite, value, secondCardKey, frozenValue)
	}
	fmt.Fprintf(d.output, "   -- The network is restored, and %s answers again after %.1f s.\n", partitionedSite, time.Since(healTime).Seconds())
	return d.chargeCard(ctx, partitionedSite, secondCardKey, frozenValue)
}

func (d *demo) runWorkload(ctx context.Context, options workload.Options) error {
	report, err := workload.Run(ctx, options)
	if report == nil {
		return err
	}
	const rowFormat = "   %-13s %7v %8v %11v %11v %11v %14v\n"
	fmt.Fprintf(d.output, "\n"+rowFormat, "site", "checks", "refused", "check p50", "check p99", "write p50", "slowest write")
	for _, site := range report.Sites {
		fmt.Fprintf(d.output, rowFormat, site.Name, site.Checks.Count, site.Checks.FailureCount,
			formatLatency(site.Checks.P50), formatLatency(site.Checks.P99), formatLatency(site.Writes.P50), formatLatency(site.Writes.Max))
	}
	fmt.Fprintf(d.output, "   Every reply was checked for linearizability: %d violations.\n", report.Total.ViolationCount)
	return err
}

func formatLatency(latency workload.Milliseconds) string {
	if latency.IsFailure() {
		return "refused"
	}
	return latency.String() + " ms"
}

func (d *demo) setFlag(ctx context.Context, site, key, value string) error {
	reply, latency, err := d.runCommand(ctx, site, "SET", key, value)
	if err != nil {
		return fmt.Errorf("SET %s at %s: %w", key, site, err)
	}
	d.printCommand(site, "SET "+key+" "+value, reply, latency, "acknowledged")
	return nil
}

func (d *demo) chargeCard(ctx context.Context, site, key, expected string) error {
	value, latency, err := d.runCommand(ctx, site, "GET", key)
	if err != nil {
		return fmt.Errorf("GET %s at %s: %w", key, site, err)
	}
	if value != expected {
		return fmt.Errorf("stale read: %s returned %q for %s, expected %q", site, value, key, expected)
	}
	decision := "charge approved"
	if value == frozenValue {
		decision = "charge REFUSED"
	}
	d.printCommand(site, "GET "+key, cmp.Or(value, "(nil)"), latency, decision)
	return nil
}

func (d *demo) runCommand(ctx context.Context, site string, arguments ...string) (string, time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	node := d.manifest.Nodes[slices.IndexFunc(d.manifest.Nodes, func(node devcluster.Node) bool { return node.Site == site })]
	startTime := time.Now()
	reply, err := workload.Query(ctx, workload.DialTCP, node.ClientAddress, arguments...)
	return reply, time.Since(startTime), err
}

func (d *demo) printCommand(site, command, reply string, latency time.Duration, comment string) {
	fmt.Fprintf(d.output, "   %-7s %-31s -> %-6s %7.1f ms  %s\n", site, command, reply, latency.Seconds()*1000, comment)
}
