package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/dev/devcluster"

	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/testing/stalltest"
)

func TestRunAcceptsCorrectCluster(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t, 2, 2)
	options := cluster.newOptions()
	options.ValueSizes = MixedValues
	// After a stall of the process, no command may lie between a node's two samples. Each sample therefore counts as one.
	getStatus, lastSampleTime := options.GetStatus, time.Time{}
	options.GetStatus = func(ctx context.Context, node Node) (*status.Node, error) {
		cluster.mutex.Lock()
		cluster.commandCount++
		lastSampleTime = time.Now()
		cluster.mutex.Unlock()
		return getStatus(ctx, node)
	}
	for range 2 {
		startTime := time.Now()
		report, err := Run(t.Context(), options)
		if err != nil {
			t.Fatal(err)
		}
		if elapsed := lastSampleTime.Sub(startTime); elapsed < options.Duration {
			t.Fatalf("the last sample was taken after %v, expected at least %v", elapsed, options.Duration)
		}
		total := report.Total
		if total.Checks.Count < 300 || total.Checks.Count > 500 || total.Writes.Count < 500 || total.Writes.Count > 700 ||
			total.Checks.FailureCount+total.Writes.FailureCount > 0 || total.HotChecks.Count == 0 || total.AbsentChecks.Count == 0 ||
			len(total.Timeline) != 4 || report.ProbeReads.Count == 0 || report.ReadBackCount < 180 || *total.LocalReadShare != 0.75 {
			t.Fatalf("expected about 400 checks and 600 writes without failures, got:\n%s%s", report.FormatText(), report.FormatTimeline())
		}
		options.SkipLoad, options.IsMultiplexed, options.IsHotCounter = true, true, true
	}
}

func TestRunRejectsIncorrectCluster(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name, command, expectedMessage string
		corrupt                        func(c *fakeCluster, arguments []string) string
	}{
		{"stale read", "GET", "stale read", func(c *fakeCluster, arguments []string) string {
			if strings.Contains(arguments[1], "spent") {
				return ""
			}
			return c.executeCommand(c.firstValues, arguments)
		}},
		{"stale freeze probe", "GET", "freeze probe", func(c *fakeCluster, arguments []string) string {
			if card := firstProbeCard; strings.HasPrefix(arguments[1], string(card.appendPrefix(nil))) {
				return string(protocol.AppendBulk(nil, appendRandomValue(nil, valueVersion{1, 1}, card.getKey(freezeField), 64)))
			}
			return ""
		}},
		{"lost write", "SET", "lost", func(*fakeCluster, []string) string { return "+OK\r\n" }},
		{"refused write takes effect", "SET", "no effect", func(c *fakeCluster, arguments []string) string {
			c.executeCommand(c.values, arguments)
			return "-TRYAGAIN overloaded\r\n"
		}},
		{"duplicated increment", "INCRBY", "duplicated increment", func(c *fakeCluster, arguments []string) string {
			c.executeCommand(c.values, arguments)
			return ""
		}},
		{"corrupt value", "SET", "checksum", func(_ *fakeCluster, arguments []string) string {
			arguments[2] = "x" + arguments[2]
			return ""
		}},
		{"value of another key", "MGET", "belongs to", func(_ *fakeCluster, arguments []string) string {
			arguments[1] = arguments[2]
			return ""
		}},
		{"unexpected error", "MGET", "ERR internal", func(*fakeCluster, []string) string { return "-ERR internal\r\n" }},
		{"too many refusals", "MGET", "NOT EVIDENCE only 0", func(*fakeCluster, []string) string { return "-CLUSTERDOWN\r\n" }},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			cluster := startFakeCluster(t, 2, 1)
			options := cluster.newOptions()
			if err := Load(t.Context(), options); err != nil {
				t.Fatal(err)
			}
			cluster.setIntercept(func(_ string, arguments []string) string {
				if arguments[0] != test.command {
					return ""
				}
				return test.corrupt(cluster, arguments)
			})
			options.SkipLoad = true
			report, err := Run(t.Context(), options)
			if report == nil {
				t.Fatal(err)
			}
			if text := report.FormatText(); err == nil || !strings.Contains(text, test.expectedMessage) {
				t.Fatalf("error = %v, expected a report with %q:\n%s", err, test.expectedMessage, text)
			}
		})
	}
}

func TestRunAcceptsRefusalsAndUnknownOutcomes(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t, 2, 1)
	cluster.setIntercept(func(_ string, arguments []string) string {
		switch cluster.commandCount % 13 {
		case 0:
			return "-TRYAGAIN overloaded\r\n"
		case 1:
			cluster.executeCommand(cluster.values, arguments)
			return "-UNCERTAIN timeout\r\n"
		case 2:
			return "-UNCERTAIN timeout\r\n"
		}
		return ""
	})
	report, err := Run(t.Context(), cluster.newOptions())
	if err != nil {
		t.Fatal(err)
	}
	content, err := json.Marshal(report)
	var decoded Report
	if err := errors.Join(err, json.Unmarshal(content, &decoded)); err != nil {
		t.Fatal(err)
	}
	if total := decoded.Total; total.RefusedCheckCount == 0 || total.UnknownWriteCount == 0 || !total.Checks.P99.IsFailure() {
		t.Fatalf("expected refusals, unknown outcomes and an infinite p99:\n%s", decoded.FormatText())
	}
}

func TestRunAvoidsFailedNode(t *testing.T) {
	t.Parallel()
	for _, isSilent := range []bool{false, true} {
		stalltest.Run(t, func(t testing.TB) {
			cluster := startFakeCluster(t, 1, 2)
			failedNode := cluster.sites[0].Nodes[0]
			options := cluster.newOptions()
			options.ReadRate, options.WriteRate, options.HotWriteRate, options.MinSuccessRatio = 600, 100, 0, 0.01
			if err := Load(t.Context(), options); err != nil {
				t.Fatal(err)
			}
			options.SkipLoad, options.RequestTimeout = true, time.Second
			var hasRefusedDial atomic.Bool
			options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				if !isSilent && address == failedNode.ClientAddress {
					hasRefusedDial.Store(true)
					return nil, errors.New("connection refused")
				}
				return DialTCP(ctx, address)
			}
			cluster.setIntercept(func(nodeName string, _ []string) string {
				if nodeName == failedNode.Name {
					return noReply
				}
				return ""
			})
			// The read-back succeeds only if the other node gets the requests.
			report, err := Run(t.Context(), options)
			if err != nil || !hasRefusedDial.Load() && report.Total.Checks.FailureCount+report.Total.Writes.FailureCount+report.ProbeWrites.FailureCount == 0 {
				t.Fatalf("isSilent = %t: error = %v, expected a refused dial or failed requests, and no error", isSilent, err)
			}
		})
	}
}

func TestRunEndsOnCancellation(t *testing.T) {
	t.Parallel()
	options := startFakeCluster(t, 1, 1).newOptions()
	ctx, cancel := context.WithCancel(t.Context())
	options.Duration = time.Hour
	options.During = func(context.Context) error {
		cancel()
		return nil
	}
	if _, err := Run(ctx, options); !errors.Is(err, context.Canceled) {
		t.Fatalf("error = %v, expected context.Canceled", err)
	}
}

// measureShares runs one process's work for each node, and passes the results through files.
func measureShares(t testing.TB, cluster *fakeCluster, options Options) []*Result {
	var shares []Options
	for index, site := range cluster.sites {
		// An outgoing connection could take an ephemeral port before Measure listens on it.
		port, err := devcluster.FindFreeBasePort(1)
		if err != nil {
			t.Fatal(err)
		}
		options.Sites[index].ProbeAddress = fmt.Sprint("127.0.0.1:", port)
		for _, node := range site.Nodes {
			options.Share = &Share{NodeName: node.Name}
			if err := Load(t.Context(), options); err != nil {
				t.Fatal(err)
			}
			shares = append(shares, options)
		}
	}
	return measureSharesSoon(t, shares)
}

func measureSharesSoon(t testing.TB, shares []Options) []*Result {
	for delay := 250 * time.Millisecond; ; delay *= 2 {
		results, err := measureSharesAt(t, shares, time.Now().Add(delay))
		if err == nil {
			return results
		}
		if !errors.Is(err, errLateStart) {
			t.Fatal(err)
		}
	}
}

func measureSharesAt(t testing.TB, shares []Options, startAt time.Time) ([]*Result, error) {
	results, directory := make([]*Result, len(shares)), t.TempDir()
	var group errgroup.Group
	for index, options := range shares {
		options.SkipLoad, options.Share.StartAt = true, startAt
		group.Go(func() error {
			path := filepath.Join(directory, fmt.Sprint(index))
			result, err := Measure(t.Context(), options)
			if err == nil {
				err = result.WriteFile(path)
			}
			if err == nil {
				results[index], err = ReadResult(path)
			}
			return err
		})
	}
	return results, group.Wait()
}

func TestMergeShares(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		cluster := startFakeCluster(t, 2, 2)
		options := cluster.newOptions()
		options.WarmUp = 100 * time.Millisecond
		results := measureShares(t, cluster, options)
		report, err := Merge(results, time.Millisecond)
		if err != nil {
			t.Fatal(err)
		}
		if count := report.Total.Checks.Count; report.Err() != nil || count < 300 || count > 500 || len(report.Nodes) != 4 ||
			report.ProbeReads.Count == report.ProbeReads.FailureCount {
			t.Fatalf("expected about 400 checks, 4 nodes, probe reads and no violation:\n%s", report.FormatText())
		}
		if _, err := Merge(append(results, results[0]), 0); err == nil {
			t.Error("a duplicate result was accepted")
		}
		if report, err := Merge(results[1:], time.Millisecond); err != nil || report.Err() != nil || report.MissingResultCount != 1 {
			t.Errorf("error = %v, expected a valid report with one missing result", err)
		}
	})
}

func TestMergeFindsDivergentSites(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t, 2, 1)
	options := cluster.newOptions()
	// Each site is linearizable by itself, but after the preload the second no longer shares the cards' keys.
	isLoaded := false
	isolatedValues := map[string]string{}
	cluster.setIntercept(func(nodeName string, arguments []string) string {
		if arguments[0] == "MGET" {
			isLoaded = true
		}
		if isCard := len(arguments[1]) < len(keyPrefix)+20; isCard && (!isLoaded || nodeName == "site1-0") {
			if response := cluster.executeCommand(isolatedValues, arguments); isLoaded {
				return response
			}
		}
		return ""
	})
	options.WarmUp = 100 * time.Millisecond
	report, err := Merge(measureShares(t, cluster, options), time.Millisecond)
	if err != nil || report.Err() == nil || !strings.Contains(report.FormatText(), "stale read") {
		t.Fatalf("error = %v, expected a report with a stale read", err)
	}
}

func TestStalledNodeGetsPipelinedRequestsInsteadOfConnections(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t, 1, 1)
	options := cluster.newOptions()
	var dialCount atomic.Int64
	options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		dialCount.Add(1)
		return DialTCP(ctx, address)
	}
	var stallDialCount int64
	var stallDuration time.Duration
	options.During = func(ctx context.Context) error {
		cluster.mutex.Lock()
		defer cluster.mutex.Unlock()
		firstCount, start := dialCount.Load(), time.Now()
		_ = retry.Sleep(ctx, options.Duration)
		stallDialCount, stallDuration = dialCount.Load()-firstCount, time.Since(start)
		return nil
	}
	report, err := Run(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	// The read pool, the write pool and the health check each dial.
	if maxCount := 3 * (int64(stallDuration/minDialInterval) + 2); stallDialCount > maxCount {
		t.Errorf("%d dials during a stall of %v, expected at most %d", stallDialCount, stallDuration, maxCount)
	}
	if checks := report.Total.Checks; checks.Count < 300 || checks.FailureCount > 0 {
		t.Errorf("expected about 400 checks without failures, got %+v", checks)
	}
}
