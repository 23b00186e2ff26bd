package client

import (
	"context"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

const (
	// A read of more than maxFastKeyCount keys would always be late by the latency of ordinary reads.
	maxFastKeyCount = 16
	// maxRetainedSize bounds the bytes of the commands and replies of a readCall that is reused.
	maxRetainedSize = 64 << 10
	// maxReadTimeout keeps the arithmetic on a deadline from overflowing.
	maxReadTimeout = 100 * 365 * 24 * time.Hour
)

// readCall is the reusable memory of one read.
type readCall struct {
	routing.Read
	done    chan error
	replies []byte
	decoded protocol.Reply
}

func newReadCall() *readCall {
	call := &readCall{done: make(chan error, 1)}
	call.HandleResult = func(replies []byte, err error) {
		call.replies = replies
		call.done <- err
	}
	return call
}

// acquireReadCall returns a call to whose Commands the caller appends. releaseReadCall must follow.
func (c *Client) acquireReadCall(slot routing.Slot, commandCount int, isSlow bool) *readCall {
	call := c.readCalls.Get().(*readCall)
	call.Identity, call.Slot, call.Commands, call.CommandCount, call.IsSlow = c.identity, slot, call.Commands[:0], commandCount, isSlow
	return call
}

func (c *Client) releaseReadCall(call *readCall) {
	if cap(call.Commands)+len(call.replies) <= maxRetainedSize {
		c.readCalls.Put(call)
	}
}

func (c *Client) runReadCall(ctx context.Context, call *readCall) error {
	if err := ctx.Err(); err != nil {
		return newRefusal(err)
	}
	now, timeout := time.Now(), protocol.AnswerTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(deadline.Sub(now), maxReadTimeout)
	}
	call.Deadline = now.Add(timeout) // It is monotonic, even if the deadline of ctx is not.
	c.reader.StartRead(&call.Read)
	select {
	case err := <-call.done:
		c.refusalDelay.delayIfExcess(ctx, err)
		return err
	case <-ctx.Done():
		if time.Now().Before(call.Deadline) { // Otherwise the Reader's timer ends it, together with the others that are due.
			c.reader.CancelRead(&call.Read, ctx.Err())
		}
		return <-call.done
	}
}

// decodeNextReply moves the first of call.replies to call.decoded.
func (call *readCall) decodeNextReply() (err error) {
	if call.replies, err = call.decoded.DecodeFirst(call.replies); err != nil {
		return newRefusal(err)
	}
	return nil
}

// runReads sends resolved commands to the nodes of slot, and returns one result for each.
func (c *Client) runReads(ctx context.Context, slot routing.Slot, commands []Command) ([]Result, error) {
	keyCount := 0
	for _, command := range commands {
		keyCount += len(command.keys)
	}
	call := c.acquireReadCall(slot, len(commands), keyCount > maxFastKeyCount || commands[0].kind == kindSlowRead)
	defer c.releaseReadCall(call)
	for _, command := range commands {
		call.Commands = protocol.AppendCommand(call.Commands, command.arguments...)
	}
	if err := c.runReadCall(ctx, call); err != nil {
		return nil, err
	}
	results := make([]Result, len(commands))
	for index := range results {
		if err := call.decodeNextReply(); err != nil {
			return nil, err
		}
		results[index] = convertReply(&call.decoded)
	}
	if repeated := includeMissingScripts(commands, results); repeated != nil {
		return c.runReads(ctx, slot, repeated)
	}
	return results, nil
}

func (c *Client) runReadTransaction(ctx context.Context, commands []Command) ([]Result, error) {
	results, err := c.runReads(ctx, getSharedSlot(commands), slices.Concat([]Command{NewCommand("MULTI")}, includeScriptSources(commands), []Command{NewCommand("EXEC")}))
	if err != nil {
		return nil, err
	}
	for _, result := range results {
		if result.Err != nil {
			return nil, result.Err
		}
	}
	return results[len(results)-1].Elements, nil
}
