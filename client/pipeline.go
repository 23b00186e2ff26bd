package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/base/fanout"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

const (
	// These keep a batch, with its ID keys, within the limits of a transaction.
	maxBatchKeyCount = 256
	maxBatchSize     = 512 << 10
	// maxBatchScriptCount scripts share the step limit of a transaction.
	maxBatchScriptCount = 32
	// maxConcurrentGroupCount carries 16,000 writes a second at a latency of 500 ms. In bulk mode, the nodes set the rate.
	maxConcurrentGroupCount = 8192
)

// RunPipeline runs commands on any keys, and returns one Result for each. The commands of one slot run in order, and are
// sent together, so one that a node refuses can make it refuse the others too. Different slots run concurrently.
//
// The error is that of the first failed command, and wraps neither ErrRefused nor ErrUncertain: each Result has its own.
func (c *Client) RunPipeline(ctx context.Context, commands ...Command) ([]Result, error) {
	return c.runPipeline(ctx, time.Now(), commands)
}

func (c *Client) runPipeline(ctx context.Context, startedAt time.Time, commands []Command) ([]Result, error) {
	p := &pipeline{client: c, commands: slices.Clone(commands), results: make([]Result, len(commands)), indexesBySlot: make(map[routing.Slot][]int)}
	for index := range commands {
		p.commands[index], p.results[index].Err = c.resolveKeys(ctx, commands[index])
	}
	p.assignKeyspaces()
	expiry, stopWatch := c.watchExpiries(ctx, startedAt, p.commands)
	defer stopWatch()
	p.expiry = expiry
	for index := range commands {
		if p.results[index].Err != nil {
			continue
		}
		if command := p.commands[index]; isOneSlot(command.keys) {
			p.indexesBySlot[command.getSlot()] = append(p.indexesBySlot[command.getSlot()], index)
		} else { // It must keep its order with the commands of every slot.
			p.runQueuedSlots(ctx)
			p.runInOrder(ctx, []int{index})
		}
	}
	p.runQueuedSlots(ctx)
	return p.results, summarizeFailures(p.results)
}

type pipeline struct {
	client          *Client
	commands        []Command
	results         []Result
	expiry          pipelineExpiry
	keyspaceVersion routing.KeyspaceVersion // That of commands.
	indexesBySlot   map[routing.Slot][]int  // Of the queued commands.
}

// assignKeyspaces locates all commands under one version, so that those of a key share their slot, and so their order.
func (p *pipeline) assignKeyspaces() {
	for isCurrent := false; !isCurrent; isCurrent = p.keyspaceVersion == p.client.router.GetKeyspaceVersion() {
		p.keyspaceVersion = p.client.router.GetKeyspaceVersion()
		for index, command := range p.commands {
			if p.results[index].Err == nil {
				p.commands[index], p.results[index].Err = p.client.assignKeyspace(command)
			}
		}
	}
}

// relocateBatch returns the prefix of batch that is in one keyspace now, or its first command and that command's refusal.
func (p *pipeline) relocateBatch(batch []Command) ([]Command, error) {
	if p.keyspaceVersion == p.client.router.GetKeyspaceVersion() {
		return batch, nil
	}
	for index := range batch {
		var err error
		if batch[index], err = p.client.assignKeyspace(batch[index]); err != nil && index == 0 {
			return batch[:1], err
		} else if err != nil || batch[index].keyspace != batch[0].keyspace {
			return batch[:index], nil
		}
	}
	return batch, nil
}

// runQueuedSlots combines the slots without a write that have the same holders.
func (p *pipeline) runQueuedSlots(ctx context.Context) {
	var groups errgroup.Group
	if !p.client.identity.IsLowPriority {
		groups.SetLimit(maxConcurrentGroupCount)
	}
	readIndexesByInterval := make(map[routing.Slot][]int)
	for slot, indexes := range p.indexesBySlot {
		if slices.ContainsFunc(indexes, func(index int) bool { return p.commands[index].isWrite() }) {
			fanout.StartTask(&groups, func() error { p.runInOrder(ctx, indexes); return nil })
		} else {
			firstSlot := p.client.router.GetFirstSlot(slot)
			readIndexesByInterval[firstSlot] = append(readIndexesByInterval[firstSlot], indexes...)
		}
	}
	for _, indexes := range readIndexesByInterval {
		fanout.StartTask(&groups, func() error { p.runInOrder(ctx, indexes); return nil })
	}
	_ = groups.Wait() // The results have the errors.
	clear(p.indexesBySlot)
}

func (p *pipeline) runInOrder(ctx context.Context, indexes []int) {
	for maxLength, hasRecords := len(indexes), true; len(indexes) > 0; {
		batch, err := p.relocateBatch(p.selectBatch(indexes[:min(len(indexes), maxLength)]))
		if !hasRecords {
			batch = batch[:findRepeatedWrite(batch)]
		}
		var results []Result
		if err == nil {
			results, err = p.client.runBatch(ctx, batch, p.expiry.startBatch(batch, indexes[:len(batch)]))
		}
		if errors.Is(err, errRecordUnavailable) {
			hasRecords = false
			continue
		}
		if len(batch) > 1 && exceedsLimit(err) { // The client cannot know the sizes of the stored values.
			maxLength = len(batch) / 2
			continue
		}
		if err != nil {
			results = slices.Repeat([]Result{{Err: err}}, len(batch))
		}
		for offset, result := range results {
			p.results[indexes[offset]] = result
		}
		indexes = indexes[len(batch):]
	}
}

// exceedsLimit reports whether a node has refused a whole batch for its size or its work.
func exceedsLimit(err error) bool {
	cause, _ := errors.AsType[ServerError](err)
	return errors.Is(err, ErrRefused) && strings.Contains(string(cause), " the limit of ")
}

// selectBatch returns the commands of a prefix of indexes that is not empty.
func (p *pipeline) selectBatch(indexes []int) (batch []Command) {
	keyCount, size, scriptCount := 0, 0, 0
	for _, index := range indexes {
		command := p.commands[index]
		if keyCount, size = keyCount+len(command.keys), size+command.getSize(); len(batch) > 0 && (keyCount > maxBatchKeyCount || size > maxBatchSize) {
			break
		}
		if command.isScript() {
			if scriptCount++; scriptCount > maxBatchScriptCount {
				break
			}
		}
		batch = append(batch, command)
	}
	return batch
}

// findRepeatedWrite returns the index of the first command that may write a key of an earlier write, or else len(commands).
func findRepeatedWrite(commands []Command) int {
	writtenKeys := make(map[string]bool)
	for index, command := range commands {
		if !command.isWrite() {
			continue
		}
		if slices.ContainsFunc(command.keys, func(key string) bool { return writtenKeys[key] }) {
			return index
		}
		for _, key := range command.keys {
			writtenKeys[key] = true
		}
	}
	return len(commands)
}

// runBatch sends several commands with a write as a transaction. They then have one outcome, so that a repeated attempt
// cannot change their order.
func (c *Client) runBatch(ctx context.Context, commands []Command, startedAt time.Time) ([]Result, error) {
	switch {
	case !slices.ContainsFunc(commands, Command.isWrite):
		return c.runReads(ctx, getSharedSlot(commands), commands)
	case len(commands) > 1 && !c.identity.IsLowPriority && findRepeatedWrite(commands) < len(commands):
		return c.runWriteTransaction(ctx, commands, repeatingCommands, nil, startedAt)
	case len(commands) > 1:
		return c.runWriteTransaction(ctx, commands, pipelinedCommands, nil, startedAt)
	default:
		result, err := c.runWrite(ctx, commands, singleCommand, nil, startedAt)
		return []Result{result}, err
	}
}
