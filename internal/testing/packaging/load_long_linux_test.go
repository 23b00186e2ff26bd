//go:build long

package packaging

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/client"
	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/dev/history"
)

const (
	cardCount = 8
	// requestTimeout suits an oversubscribed machine. The test logs the latencies, and asserts none.
	requestTimeout = 30 * time.Second
)

// checkedLoad reads and increments the counters of cards at several sites, through the Go client.
type checkedLoad struct {
	recorder  history.Recorder
	startTime time.Time
	cancel    context.CancelFunc
	workers   sync.WaitGroup
	store     *client.Client

	mutex        sync.Mutex
	latencies    map[history.Kind][]time.Duration // Of the operations that succeeded.
	failureCount int                              // Of the increments.
}

func startLoad(t *testing.T, operatorDirectory string, sites ...string) *checkedLoad {
	ctx, cancel := context.WithCancel(t.Context())
	load := &checkedLoad{startTime: time.Now(), cancel: cancel, latencies: map[history.Kind][]time.Duration{}}
	for _, site := range sites {
		store := connectClient(t, operatorDirectory, site)
		load.store = store
		for kind, interval := range map[history.Kind]time.Duration{history.ReadCounter: 5 * time.Millisecond, history.Increment: 50 * time.Millisecond} {
			load.workers.Go(func() {
				for index := uint64(0); retry.Sleep(ctx, interval) == nil; index++ {
					load.runOperation(t, store, kind, index%cardCount)
				}
			})
		}
	}
	t.Cleanup(load.workers.Wait)
	return load
}

func (l *checkedLoad) runOperation(t *testing.T, store *client.Client, kind history.Kind, card uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	operation, key := history.Operation{Key: card, Kind: kind, Start: time.Since(l.startTime)}, fmt.Sprintf("{card:%d}:spent", card)
	if kind == history.ReadCounter {
		values, err := store.GetMany(ctx, key, fmt.Sprintf("{card:%d}:freeze", card))
		if err == nil && values[0] != nil {
			operation.Value, err = strconv.ParseUint(string(values[0]), 10, 64)
		}
		if !assert.NoError(t, err, "check at %v", operation.Start) {
			return
		}
	} else {
		total, err := store.Increment(ctx, key, 1)
		if operation.Value = uint64(total); errors.Is(err, client.ErrRefused) {
			operation.Outcome = history.Refused
		} else if err != nil {
			operation.Outcome = history.Indeterminate
		}
	}
	operation.End = time.Since(l.startTime)
	l.recorder.Record(operation)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if operation.Outcome == history.Succeeded {
		l.latencies[kind] = append(l.latencies[kind], operation.End-operation.Start)
	} else {
		l.failureCount++
	}
}

// stopAndCheck ends with a read of every card, so that the history reveals a lost increment.
func (l *checkedLoad) stopAndCheck(t *testing.T) {
	l.cancel()
	l.workers.Wait()
	for card := range uint64(cardCount) {
		l.runOperation(t, l.store, history.ReadCounter, card)
	}
	require.Empty(t, history.Check(l.recorder.GetOperations(), history.Options{}))
	checks, increments := l.latencies[history.ReadCounter], l.latencies[history.Increment]
	require.Greater(t, len(increments), max(100, 10*l.failureCount), "too few increments succeeded for the history to be evidence")
	t.Logf("%d checks, the slowest in %v; %d increments, the slowest in %v, and %d failed ones",
		len(checks), slices.Max(checks), len(increments), slices.Max(increments), l.failureCount)
}
