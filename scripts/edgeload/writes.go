package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const (
	loadConnectionCount, loadBatchLength = 60, 100
	// Writes leave in bursts, which saves the generator's CPU.
	writeConnectionCount, writeBurstLength = 320, 4
	maxUnansweredWriteCount                = 4096
	// failureLatency counts a refusal as slower than any reply.
	failureLatency = time.Minute
)

func (g *generator) loadCards() error {
	connections, err := g.openConnections(loadConnectionCount)
	if err != nil {
		return err
	}
	batches := slices.Collect(slices.Chunk(g.cards, loadBatchLength))
	var loaders errgroup.Group
	for firstIndex, c := range connections {
		loaders.Go(func() (err error) {
			_ = c.runPipeline(protocol.EncodePipeline("CLIENT PRIORITY LOW"), 1) // Valkey and earlier releases load without it.
			for index := firstIndex; index < len(batches) && err == nil; index += len(connections) {
				var payload []byte
				for _, keys := range batches[index] {
					for _, key := range keys {
						payload = g.appendSet(payload, key)
					}
				}
				err = c.runPipeline(payload, len(batches[index])*len(card{}))
			}
			return err
		})
	}
	return loaders.Wait()
}

func (g *generator) sendWrites() error {
	connections, err := g.openConnections(writeConnectionCount)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	startedAt := time.Now()
	bursts, latencies := make([]chan time.Time, len(connections)), make([][]time.Duration, len(connections))
	var refusalCount atomic.Int64
	for index, c := range connections {
		bursts[index] = make(chan time.Time, maxUnansweredWriteCount)
		unanswered := make(chan time.Time, maxUnansweredWriteCount)
		group.Go(func() error { return g.sendBursts(c, bursts[index], unanswered) })
		group.Go(func() error {
			for scheduledAt := range unanswered {
				if err := c.reader.ReadReply(&c.reply); err != nil {
					return err
				}
				latency := time.Since(scheduledAt)
				if c.reply.Kind == protocol.KindError {
					latency = failureLatency
					refusalCount.Add(1)
				}
				if scheduledAt.Sub(startedAt) >= g.WarmUp {
					latencies[index] = append(latencies[index], latency)
				}
			}
			return nil
		})
	}
	for dueAt := startedAt; ctx.Err() == nil; dueAt = dueAt.Add(drawInterval(g.Rate / writeBurstLength)) {
		time.Sleep(time.Until(dueAt))
		select {
		case bursts[rand.IntN(len(bursts))] <- dueAt:
		case <-ctx.Done():
		}
	}
	for _, scheduledTimes := range bursts {
		close(scheduledTimes)
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if refusalCount.Load() > 0 {
		fmt.Fprintln(os.Stderr, refusalCount.Load(), "writes were refused, including the warm-up")
	}
	return printLatencies(slices.Concat(latencies...))
}

func (g *generator) sendBursts(c *connection, scheduledTimes <-chan time.Time, unanswered chan<- time.Time) error {
	defer close(unanswered)
	var payload []byte
	for scheduledAt := range scheduledTimes {
		payload = payload[:0]
		for range writeBurstLength {
			payload = g.appendSet(payload, g.drawCard()[rand.IntN(len(card{}))])
			unanswered <- scheduledAt
		}
		if _, err := c.Write(payload); err != nil {
			return err
		}
	}
	return nil
}
