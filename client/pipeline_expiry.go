package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// A renewal finds its key or fails if its call starts renewalMargin before the key expires. A late batch therefore reports the age of its
// pipeline. But with a high age, a leader refuses a write of any key that was recently deleted, because it cannot tell that from an expiry.
// So a long pipeline reads the expiration times of its keys, and only a batch that needs the protection reports the age.
const (
	renewalMargin = 5 * time.Second
	// maxUncheckedAge is the age below which a batch always reports it, because the nodes then count no wait.
	maxUncheckedAge = protocol.AnswerTimeout
	expiryReadDelay = 3 * time.Second
)

// pipelineExpiry is safe for concurrent use. The zero value protects nothing.
type pipelineExpiry struct {
	startedAt time.Time
	// getExpiries returns a lower bound of the expiration time of each key that may have had over renewalMargin to live at startedAt.
	getExpiries func() map[string]time.Time
}

func (c Command) mayRenewKey() bool { return c.kind == kindWrite }

// watchExpiries takes resolved commands. The caller calls stop at the end of the pipeline.
func (c *Client) watchExpiries(ctx context.Context, startedAt time.Time, commands []Command) (_ pipelineExpiry, stop func() bool) {
	if c.identity.IsLowPriority || !slices.ContainsFunc(commands, Command.mayRenewKey) {
		return pipelineExpiry{}, func() bool { return false }
	}
	getExpiries := sync.OnceValue(func() map[string]time.Time { return c.readExpiries(ctx, startedAt, commands) })
	return pipelineExpiry{startedAt, getExpiries}, time.AfterFunc(expiryReadDelay-time.Since(startedAt), func() { getExpiries() }).Stop
}

func (c *Client) readExpiries(ctx context.Context, startedAt time.Time, commands []Command) map[string]time.Time {
	var reads []Command
	isListed, expiries := make(map[string]bool), make(map[string]time.Time)
	for _, command := range commands {
		for _, key := range command.keys {
			if command.mayRenewKey() && !isListed[key] {
				reads, isListed[key] = append(reads, newKeyCommand(kindRead, "PTTL", key)), true
			}
		}
	}
	readAt := time.Now()
	results, _ := c.RunPipeline(ctx, reads...) // The results have the errors.
	remainingMargin := renewalMargin - time.Since(startedAt)
	for index, result := range results {
		switch key := reads[index].keys[0]; {
		case result.Err != nil || result.Integer == -2 && remainingMargin <= 0:
			expiries[key] = startedAt
		case result.Integer >= max(remainingMargin.Milliseconds(), 0):
			expiries[key] = readAt.Add(time.Duration(min(result.Integer, time.Duration(1<<62).Milliseconds())) * time.Millisecond)
		}
	}
	return expiries
}

// chooseStartTime returns the time from which the nodes protect the renewals of batch, or zero for its own start.
func (e pipelineExpiry) chooseStartTime(batch []Command) time.Time {
	if e.startedAt.IsZero() || time.Since(e.startedAt) < maxUncheckedAge {
		return e.startedAt
	}
	isExpiring := func(key string) bool {
		expiresAt, isFound := e.getExpiries()[key]
		return isFound && time.Until(expiresAt) <= renewalMargin
	}
	if slices.ContainsFunc(batch, func(command Command) bool {
		return command.mayRenewKey() && slices.ContainsFunc(command.keys, isExpiring)
	}) {
		return e.startedAt
	}
	return time.Time{}
}
