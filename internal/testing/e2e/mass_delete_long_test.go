//go:build long

package e2e

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/datatools/backup"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

// accountWrite is one acknowledged write, and the values of all keys of the account after it.
type accountWrite struct {
	startTime, endTime time.Time
	values             []any
}

// accountHistory records the sequential writes of one client to two cards. A consistent cut is a prefix of them.
type accountHistory struct {
	keys   []string
	writes []accountWrite
}

func newAccountHistory(accountIndex int) *accountHistory {
	h := &accountHistory{writes: []accountWrite{{values: make([]any, 4)}}}
	for _, card := range []int{2 * accountIndex, 2*accountIndex + 1} {
		h.keys = append(h.keys, fmt.Sprintf("{card:%d}:freeze", card), fmt.Sprintf("{card:%d}:limit", card))
	}
	return h
}

// addRandomWrite resends a write under ONCE, at random sites, until it is acknowledged.
func (h *accountHistory) addRandomWrite(ctx context.Context, clients []*redis.Client) error {
	keyIndex, sequence := rand.IntN(len(h.keys)), fmt.Sprint(len(h.writes))
	write := accountWrite{startTime: time.Now(), values: slices.Clone(h.writes[len(h.writes)-1].values)}
	arguments := []any{"ONCE", "request:" + h.keys[keyIndex] + sequence, 600, "SET", h.keys[keyIndex], sequence}
	if write.values[keyIndex] = sequence; rand.IntN(5) == 0 {
		write.values[keyIndex], arguments = nil, append(arguments[:3], "DEL", h.keys[keyIndex])
	}
	err := resendCommand(ctx, clients, arguments...)
	write.endTime = time.Now()
	h.writes = append(h.writes, write)
	return err
}

func resendCommand(ctx context.Context, clients []*redis.Client, arguments ...any) error {
	return retry.WaitUntil(ctx, func() error { return clients[rand.IntN(len(clients))].Do(ctx, arguments...).Err() })
}

// listStatesAt returns the states with every write that ended before cutTime, and none that began after it.
func (h *accountHistory) listStatesAt(cutTime time.Time) (states [][]any) {
	const timeError = 3 * time.Millisecond // Twice the clock bound, and the resolution of a timestamp.
	for index, write := range h.writes {
		isSuperseded := index+1 < len(h.writes) && h.writes[index+1].endTime.Before(cutTime.Add(-timeError))
		if !isSuperseded && write.startTime.Before(cutTime.Add(timeError)) {
			states = append(states, write.values)
		}
	}
	return states
}

// injectRandomFaults crashes, pauses or partitions one site at a time, until stopContext ends.
func injectRandomFaults(stopContext context.Context, t *testing.T, cluster *devcluster.Cluster) (err error) {
	type siteAction func(context.Context, string) error
	faults := []struct {
		name, targetSuffix string
		begin, end         siteAction
	}{
		{"crash", "-0", cluster.KillNode, cluster.StartNode},
		{"pause", "-0", cluster.PauseNode, cluster.ResumeNode},
		{"partition", "", func(ctx context.Context, site string) error { return cluster.PartitionSites(ctx, site) },
			func(ctx context.Context, _ string) error { return cluster.HealNetwork(ctx) }},
	}
	for err == nil && stopContext.Err() == nil {
		fault := faults[rand.IntN(len(faults))]
		target, duration := cluster.Nodes[rand.IntN(len(cluster.Nodes))].Site+fault.targetSuffix, rand.N(2500*time.Millisecond)
		t.Log(time.Now().UTC().Format(time.StampMilli), fault.name, target, duration)
		if err = fault.begin(t.Context(), target); err == nil {
			time.Sleep(duration)
			err = fault.end(t.Context(), target)
			time.Sleep(time.Second)
		}
	}
	return err
}

// startPurchases returns once the workload runs, because its setup needs every node. The result fails the test after a wrong reply.
func startPurchases(t *testing.T, cluster *devcluster.Cluster) (finishPurchases func()) {
	bench := buildDataCommand(t, cluster, "bench", "--direct", "--control=0", "--keys=3000", "--reads=3000", "--writes=100", "--warm-up=0s", "--duration=15s", "--min-success=0.1")
	pipe, err := bench.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, bench.Start())
	progress := bufio.NewReader(pipe)
	for text := ""; !strings.Contains(text, "warm-up"); {
		line, err := progress.ReadString('\n')
		require.NoError(t, err, text)
		text += line
	}
	return func() {
		text, _ := io.ReadAll(progress)
		require.NoError(t, bench.Wait(), "%s", text)
	}
}

func TestMassDeleteIsUndoneUnderLoadAndFaults(t *testing.T) {
	cluster, location := startFourSites(t), t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	logging.Disable() // The client logs every refused connection.
	var clients []*redis.Client
	for _, node := range cluster.Nodes {
		client := redis.NewClient(&redis.Options{Addr: node.ClientAddress, MaxRetries: -1, DialerRetries: 1, ReadTimeout: 500 * time.Millisecond, PoolSize: 100})
		defer client.Close()
		clients = append(clients, client)
	}
	var histories []*accountHistory
	for index := range 50 {
		histories = append(histories, newAccountHistory(index))
	}
	runForAccounts := func(duration time.Duration, action func(*accountHistory) error) {
		var group errgroup.Group
		for _, history := range histories {
			group.Go(func() error {
				for deadline := time.Now().Add(duration); ; time.Sleep(50 * time.Millisecond) {
					if err := action(history); err != nil || time.Now().After(deadline) {
						return err
					}
				}
			})
		}
		require.NoError(t, group.Wait())
	}
	addWrite := func(history *accountHistory) error { return history.addRandomWrite(ctx, clients) }
	runForAccounts(300*time.Millisecond, addWrite)
	runDataCommand(t, cluster, "backup", "create", "--to", location)

	follower := startDataCommand(t, cluster, "", "backup", "create", "--to", location, "--follow")
	finishPurchases := startPurchases(t, cluster)
	faultContext, stopFaults := context.WithCancel(ctx)
	var faults errgroup.Group
	faults.Go(func() error { return injectRandomFaults(faultContext, t, cluster) })
	defer func() {
		stopFaults()
		require.NoError(t, faults.Wait())
	}()
	runForAccounts(8*time.Second, addWrite)
	cutTime := time.Now().Add(-time.Second)
	runForAccounts(0, func(history *accountHistory) (err error) {
		for index := 0; index < len(history.keys) && err == nil; index++ {
			err = resendCommand(ctx, clients, "ONCE", "request:"+history.keys[index], 600, "DEL", history.keys[index])
		}
		return err
	})
	waitUntil(t, func() error {
		if intervals := runJSONCommand[backup.Verification](t, cluster, "backup", "verify", "--from", location).Intervals; intervals[len(intervals)-1].To.Before(cutTime) {
			return fmt.Errorf("the backup covers %v, expected %v", intervals, cutTime)
		}
		return nil
	})
	report := runJSONCommand[backup.RestoreReport](t, cluster, "restore", "--from", location, "--time", cutTime.Format(time.RFC3339Nano), "--match", "{card:*")
	require.Greater(t, report.Created, int64(len(histories)))
	require.Zero(t, report.Skipped)

	for _, history := range histories {
		var values []any
		waitUntil(t, func() (err error) {
			values, err = clients[rand.IntN(len(clients))].MGet(ctx, history.keys...).Result()
			return err
		})
		require.Contains(t, history.listStatesAt(cutTime), values, "keys %v at %v", history.keys, cutTime)
	}
	finishPurchases()
	stopFaults()
	require.NoError(t, faults.Wait())
	require.NoError(t, follower.Process.Signal(syscall.SIGTERM))
	follower.requireSuccess(t)
	require.Len(t, runJSONCommand[backup.Verification](t, cluster, "backup", "verify", "--from", location).Intervals, 1, "a fault left a gap")
}
