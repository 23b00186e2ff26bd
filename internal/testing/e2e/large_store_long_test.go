//go:build long

package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/base/retry"
)

var (
	cardCount    = flag.Int("card-count", 1_100_000, "number of cards in TestLargeStoreKeepsEveryKey")
	cardSize     = flag.Int("card-size", 200, "bytes of each card's value; 2048 is the real size")
	cardDuration = flag.Duration("card-duration", 20*time.Second, "duration of the purchases, expiries and deletes")
)

const (
	cardWorkerCount = 16
	cardBatchLength = 500
	cardTTL         = 3 * time.Second
)

// cardState is the last acknowledged write of a card.
type cardState struct {
	version               int32
	isDeleted, isExpiring bool
}

// cardModel has the expected state of every card. Worker N alone accesses the batches whose index is N modulo cardWorkerCount.
type cardModel struct {
	t       *testing.T
	clients []*redis.Client
	cards   []cardState
}

func formatCardKey(index int) string { return fmt.Sprintf("{card:%016d}:profile", index) }

// formatValue returns random bytes after a header, so that compression does not shrink the store.
func (m *cardModel) formatValue(index int) string {
	var seed [32]byte
	value := make([]byte, *cardSize)
	headerSize := copy(value, fmt.Appendf(seed[:0], "%09d.%05d;", index, m.cards[index].version))
	_, _ = rand.NewChaCha8(seed).Read(value[headerSize:]) // It never fails.
	return string(value)
}

// runPipeline repeats the commands that get an error. Each is idempotent, and has its own key.
func (m *cardModel) runPipeline(client *redis.Client, commands []*redis.Cmd) error {
	ctx, cancel := context.WithTimeout(m.t.Context(), 2*time.Minute)
	defer cancel()
	return retry.WaitUntil(ctx, func() (err error) {
		pipeline := client.Pipeline()
		for _, command := range commands {
			_ = pipeline.Process(ctx, command) // It only queues the command.
		}
		_, _ = pipeline.Exec(ctx) // Each command has its error.
		var failed []*redis.Cmd
		for _, command := range commands {
			if command.Err() != nil && !errors.Is(command.Err(), redis.Nil) {
				failed, err = append(failed, command), command.Err()
			}
		}
		commands = failed
		return err
	})
}

func (m *cardModel) writeCards(client *redis.Client, indexes []int) error {
	var commands []*redis.Cmd
	for _, index := range indexes {
		arguments := []any{"SET", formatCardKey(index), m.formatValue(index)}
		if m.cards[index].isDeleted {
			arguments = []any{"DEL", formatCardKey(index)}
		} else if m.cards[index].isExpiring {
			arguments = append(arguments, "PX", cardTTL.Milliseconds())
		}
		commands = append(commands, redis.NewCmd(m.t.Context(), arguments...))
	}
	return m.runPipeline(client, commands)
}

// checkCards accepts either state of an expiring card, unless hasExpired is set.
func (m *cardModel) checkCards(client *redis.Client, indexes []int, hasExpired bool) error {
	var commands []*redis.Cmd
	for _, index := range indexes {
		commands = append(commands, redis.NewCmd(m.t.Context(), "GET", formatCardKey(index)))
	}
	if err := m.runPipeline(client, commands); err != nil {
		return err
	}
	for offset, index := range indexes {
		var expected any = m.formatValue(index)
		actual, card := commands[offset].Val(), m.cards[index]
		if card.isDeleted || card.isExpiring && (hasExpired || actual == nil) {
			expected = nil
		}
		if actual != expected {
			return fmt.Errorf("card %d at %s is %.16v, expected %.16v", index, client.Options().Addr, actual, expected)
		}
	}
	return nil
}

// visitBatches calls visit for each batch of cards, until it returns an error.
func (m *cardModel) visitBatches(seed uint64, visit func(random *rand.Rand, indexes []int) error) {
	m.t.Helper()
	var workers errgroup.Group
	for workerIndex := range cardWorkerCount {
		workers.Go(func() (err error) {
			random := rand.New(rand.NewPCG(seed, uint64(workerIndex)))
			for start := workerIndex * cardBatchLength; start < len(m.cards) && err == nil; start += cardWorkerCount * cardBatchLength {
				var indexes []int
				for index := start; index < min(start+cardBatchLength, len(m.cards)); index++ {
					indexes = append(indexes, index)
				}
				err = visit(random, indexes)
			}
			return err
		})
	}
	require.NoError(m.t, workers.Wait())
}

// changeCards overwrites, deletes or expires a tenth of the cards at one site, and reads all at once at another.
func (m *cardModel) changeCards(random *rand.Rand, indexes []int) error {
	random.Shuffle(len(indexes), func(a, b int) { indexes[a], indexes[b] = indexes[b], indexes[a] })
	changed, order := indexes[:len(indexes)/10], random.Perm(len(m.clients))
	for _, index := range changed {
		kind := random.IntN(4)
		m.cards[index] = cardState{version: m.cards[index].version + 1, isDeleted: kind == 0, isExpiring: kind == 1}
	}
	if err := m.writeCards(m.clients[order[0]], changed); err != nil {
		return err
	}
	return m.checkCards(m.clients[order[1]], indexes, false)
}

func TestLargeStoreKeepsEveryKey(t *testing.T) {
	c, startTime := &recoveryCluster{startFourSites(t), t}, time.Now()
	model, names := &cardModel{t: t, cards: make([]cardState, *cardCount)}, c.listRunningNodes()
	for _, name := range names {
		model.clients = append(model.clients, connectToNode(t, c.Cluster, name))
	}
	finishStep := func(description string) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		require.NoError(t, c.WaitUntilReady(ctx, names...), description)
		t.Logf("%.0f s: %s", time.Since(startTime).Seconds(), description)
	}
	model.visitBatches(0, func(random *rand.Rand, indexes []int) error {
		return model.writeCards(model.clients[random.IntN(len(names))], indexes)
	})
	finishStep("load")
	var batchCount atomic.Int64
	for seed, deadline := uint64(1), time.Now().Add(*cardDuration); time.Now().Before(deadline); seed++ {
		model.visitBatches(seed, func(random *rand.Rand, indexes []int) error {
			if time.Now().After(deadline) {
				return nil
			}
			batchCount.Add(1)
			return model.changeCards(random, indexes)
		})
	}
	expiry := time.After(2 * cardTTL)
	finishStep(fmt.Sprintf("%d checked reads, and a tenth as many writes", batchCount.Load()*cardBatchLength))
	for _, name := range names {
		c.applyToNodes(c.StopNode, name)
		c.applyToNodes(c.StartNode, name)
		finishStep("restart of " + name)
	}
	c.applyToNodes(c.KillNode, names...)
	c.applyToNodes(c.StartNode, names...)
	finishStep("crash of all nodes")
	c.applyToNodes(c.eraseDisk, names[0])
	c.applyToNodes(c.StartNode, names[0])
	finishStep("replaced disk")
	<-expiry
	for _, client := range model.clients {
		model.visitBatches(0, func(_ *rand.Rand, indexes []int) error { return model.checkCards(client, indexes, true) })
	}
	finishStep("every key at every site")
}
