package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// A renewal finds its key or fails if its call starts renewalMargin before the key expires. A late batch therefore reports the age of its
// pipeline. But with a high age, a leader refuses a write of any key that was recently deleted, because it cannot tell that from an expiry.
// So a long pipeline reads the expiration times of its keys, and only a batch that needs the protection reports the age.
const (
	renewalMargin = time.Second
	// A read that ends after maxExpiryReadAge may have missed the expiry of a key that is protected under any fault, and proves nothing.
	// An earlier one is trusted, or a large pipeline could not write its recently deleted keys.
	maxExpiryReadAge = renewalMargin + protocol.AnswerTimeout
	// maxUncheckedAge is the age below which a batch always reports it. A leader remembers for that long which keys have expired.
	maxUncheckedAge = protocol.AnswerTimeout
	// expiryReadDelay precedes the expiry of every protected key.
	expiryReadDelay = renewalMargin / 2
)

// pipelineExpiry is safe for concurrent use. The zero value protects nothing.
type pipelineExpiry struct {
	startedAt time.Time
	// getExpiries returns a lower bound of the expiration time of each key that may have had over renewalMargin to live at startedAt.
	getExpiries func() map[string]time.Time
	// isStarted has an element for each command. The keys of the commands that have started need no read.
	isStarted []atomic.Bool
}

func (c Command) mayRenewKey() bool { return c.kind == kindWrite }

// watchExpiries takes resolved commands. The caller calls stop at the end of the pipeline.
func (c *Client) watchExpiries(ctx context.Context, startedAt time.Time, commands []Command) (_ pipelineExpiry, stop func() bool) {
	if c.identity.IsLowPriority || !slices.ContainsFunc(commands, Command.mayRenewKey) {
		return pipelineExpiry{}, func() bool { return false }
	}
	isStarted := make([]atomic.Bool, len(commands))
	getExpiries := sync.OnceValue(func() map[string]time.Time { return c.readExpiries(ctx, startedAt, commands, isStarted) })
	return pipelineExpiry{startedAt, getExpiries, isStarted}, time.AfterFunc(expiryReadDelay-time.Since(startedAt), func() { getExpiries() }).Stop
}

func (c *Client) readExpiries(ctx context.Context, startedAt time.Time, commands []Command, isStarted []atomic.Bool) map[string]time.Time {
	var reads []Command
	isListed, expiries := make(map[string]bool), make(map[string]time.Time)
	for index, command := range commands {
		for _, key := range command.keys {
			if command.mayRenewKey() && !isStarted[index].Load() && !isListed[key] {
				reads, isListed[key] = append(reads, newKeyCommand(kindRead, "PTTL", key)), true
			}
		}
	}
	readAt := time.Now()
	results, _ := c.RunPipeline(ctx, reads...) // The results have the errors.
	age := time.Since(startedAt)
	for index, result := range results {
		switch key := reads[index].keys[0]; {
		case result.Err != nil || age >= maxExpiryReadAge:
			expiries[key] = startedAt
		case result.Integer >= max((renewalMargin-age).Milliseconds(), 0):
			expiries[key] = readAt.Add(time.Duration(min(result.Integer, time.Duration(1<<62).Milliseconds())) * time.Millisecond)
		}
	}
	return expiries
}

// startBatch returns the time from which the nodes protect the renewals of batch, or zero for its own start. indexes are those of its commands.
func (e pipelineExpiry) startBatch(batch []Command, indexes []int) time.Time {
	if e.startedAt.IsZero() || e.isStarted[indexes[0]].Load() { // The keys of a repeated batch may not have been read.
		return e.startedAt
	}
	startTime := e.chooseStartTime(batch)
	for _, index := range indexes {
		e.isStarted[index].Store(true)
	}
	return startTime
}

func (e pipelineExpiry) chooseStartTime(batch []Command) time.Time {
	if time.Since(e.startedAt) < maxUncheckedAge {
		return e.startedAt
	}
	isExpiring := func(key string) bool {
		expiresAt, isFound := e.getExpiries()[key]
		return isFound && time.Until(expiresAt) <= renewalMargin+maxUncheckedAge
	}
	if slices.ContainsFunc(batch, func(command Command) bool {
		return command.mayRenewKey() && slices.ContainsFunc(command.keys, isExpiring)
	}) {
		return e.startedAt
	}
	return time.Time{}
}
