package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

// RunCommand runs one command. Its error is also in the Result.
func (c *Client) RunCommand(ctx context.Context, command Command) (Result, error) {
	var startedAt time.Time
	if command.kind == kindUnresolved { // resolveCommand may wait for a node.
		startedAt = time.Now()
	}
	command, err := c.resolveCommand(ctx, command)
	if err != nil {
		return Result{Err: err}, err
	}
	results, err := c.runBatch(ctx, []Command{command}, startedAt)
	if err != nil {
		return Result{Err: err}, err
	}
	return results[0], results[0].Err
}

// Get returns the value of key, or nil if it is absent.
func (c *Client) Get(ctx context.Context, key string) ([]byte, error) {
	result, err := c.RunCommand(ctx, NewGet(key))
	return result.Value, err
}

// GetMany returns the value of each key, or nil for one that is absent. It reads the keys of one hash tag atomically.
func (c *Client) GetMany(ctx context.Context, keys ...string) ([][]byte, error) {
	keyspace, err := c.locateKeys(keys)
	if err != nil {
		return nil, err
	}
	if len(keys) > maxFastKeyCount || !isOneSlot(keys) || slices.ContainsFunc(keys, func(key string) bool { return len(key) > protocol.MaxKeySize }) {
		return c.getBySlot(ctx, keys)
	}
	call := c.acquireReadCall(routing.NewSlot(keyspace, hashSlot(keys[0])), 1, false)
	defer c.releaseReadCall(call)
	call.Commands = protocol.AppendBulk(protocol.AppendHeader(call.Commands, protocol.KindArray, 1+len(keys)), "MGET")
	for _, key := range keys {
		call.Commands = protocol.AppendBulk(call.Commands, key)
	}
	if err := c.runReadCall(ctx, call); err != nil {
		return nil, err
	}
	if err := call.decodeNextReply(); err != nil {
		return nil, err
	}
	if call.decoded.Kind == protocol.KindError {
		return nil, convertReply(&call.decoded).Err
	}
	values := make([][]byte, len(call.decoded.Elements))
	for index := range values {
		values[index] = call.decoded.Elements[index].Data
	}
	return values, nil
}

// splitBySlot returns one command for each slot of keys.
func splitBySlot(kind commandKind, name string, keys []string) (commands []Command) {
	keysBySlot := make(map[topology.Slot][]string)
	for _, key := range keys {
		keysBySlot[hashSlot(key)] = append(keysBySlot[hashSlot(key)], key)
	}
	for _, slotKeys := range keysBySlot {
		commands = append(commands, newKeysCommand(kind, name, slotKeys))
	}
	return commands
}

func (c *Client) getBySlot(ctx context.Context, keys []string) ([][]byte, error) {
	commands := splitBySlot(kindRead, "MGET", keys)
	results, _ := c.RunPipeline(ctx, commands...) // The results have the errors.
	valuesByKey := make(map[string][]byte, len(keys))
	for commandIndex, result := range results {
		if result.Err != nil {
			return nil, result.Err
		}
		for index, element := range result.Elements {
			valuesByKey[commands[commandIndex].keys[index]] = element.Value
		}
	}
	values := make([][]byte, len(keys))
	for index, key := range keys {
		values[index] = valuesByKey[key]
	}
	return values, nil
}

// GetExpiry returns the time at which key expires, which is zero if it has no expiry.
func (c *Client) GetExpiry(ctx context.Context, key string) (expiresAt time.Time, exists bool, err error) {
	result, err := c.RunCommand(ctx, newKeyCommand(kindRead, "PEXPIRETIME", key))
	if err != nil || result.Integer < 0 {
		return time.Time{}, result.Integer == -1, err
	}
	return time.UnixMilli(result.Integer), true, nil
}

// Set stores value. Once it returns nil, every read at every site sees it. A timeToLive of 0 means no expiry.
func (c *Client) Set(ctx context.Context, key string, value []byte, timeToLive time.Duration) error {
	_, err := c.RunCommand(ctx, NewSet(key, value, timeToLive))
	return err
}

// SetIfAbsent is Set unless key exists.
func (c *Client) SetIfAbsent(ctx context.Context, key string, value []byte, timeToLive time.Duration) (isSet bool, err error) {
	result, err := c.RunCommand(ctx, NewSetIfAbsent(key, value, timeToLive))
	return err == nil && !result.IsNull, err
}

// CompareAndSet is Set if key has the value expected.
func (c *Client) CompareAndSet(ctx context.Context, key string, expected, value []byte, timeToLive time.Duration) (isSet bool, err error) {
	result, err := c.RunCommand(ctx, NewCompareAndSet(key, expected, value, timeToLive))
	return err == nil && !result.IsNull, err
}

// CompareAndDelete deletes key if it has the value expected.
func (c *Client) CompareAndDelete(ctx context.Context, key string, expected []byte) (isDeleted bool, err error) {
	result, err := c.RunCommand(ctx, newKeyCommand(kindWrite, "DELIFEQ", key, string(expected)))
	return result.Integer == 1, err
}

// Delete deletes keys, and returns how many existed. It is atomic, and is resent, only if they have one hash tag.
func (c *Client) Delete(ctx context.Context, keys ...string) (deletedCount int, err error) {
	if c.requiresOnce.Load() && len(keys) > 0 && !isOneSlot(keys) {
		return c.deleteBySlot(ctx, keys)
	}
	result, err := c.RunCommand(ctx, NewDelete(keys...))
	if cause, _ := errors.AsType[ServerError](err); strings.Contains(string(cause), "require_once") && !isOneSlot(keys) {
		return c.deleteBySlot(ctx, keys)
	}
	return int(result.Integer), err
}

// deleteBySlot sends commands that can be deduplicated.
func (c *Client) deleteBySlot(ctx context.Context, keys []string) (deletedCount int, err error) {
	results, err := c.RunPipeline(ctx, splitBySlot(kindWrite, "DEL", keys)...)
	mayHaveEffect := false
	for _, result := range results {
		deletedCount, mayHaveEffect = deletedCount+int(result.Integer), mayHaveEffect || !errors.Is(result.Err, ErrRefused)
	}
	if !mayHaveEffect {
		return 0, results[0].Err
	} else if err != nil {
		return deletedCount, fmt.Errorf("%w: %w", ErrUncertain, err)
	}
	return deletedCount, nil
}

// Increment adds amount to the decimal integer in key, which starts at 0.
func (c *Client) Increment(ctx context.Context, key string, amount int64) (total int64, err error) {
	result, err := c.RunCommand(ctx, NewIncrement(key, amount))
	return result.Integer, err
}

// IncrementUpTo is Increment unless the total would exceed limit. A timeToLive other than 0 applies if key has no expiry yet.
func (c *Client) IncrementUpTo(ctx context.Context, key string, amount, limit int64, timeToLive time.Duration) (total int64, isAdded bool, err error) {
	result, err := c.RunCommand(ctx, NewIncrementUpTo(key, amount, limit, timeToLive))
	if err != nil {
		return 0, false, err
	}
	return result.Elements[0].Integer, result.Elements[1].Integer == amount, nil
}

// SetExpiry makes key expire at expiresAt, or never if that is zero.
func (c *Client) SetExpiry(ctx context.Context, key string, expiresAt time.Time) (isChanged bool, err error) {
	command := newKeyCommand(kindWrite, "PERSIST", key)
	if !expiresAt.IsZero() {
		command = newKeyCommand(kindWrite, "PEXPIREAT", key, fmt.Sprint(expiresAt.UnixMilli()))
	}
	result, err := c.RunCommand(ctx, command)
	return result.Integer == 1, err
}

// ScanKeys yields each key that matches a Redis glob pattern and exists throughout the iteration. An error ends it.
func (c *Client) ScanKeys(ctx context.Context, pattern string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for cursor := "0"; ; {
			page, err := c.RunCommand(ctx, Command{arguments: []string{"SCAN", cursor, "COUNT", "1000", "MATCH", pattern}, kind: kindSlowRead})
			if err != nil {
				yield("", err)
				return
			}
			for _, element := range page.Elements[1].Elements {
				if key := string(element.Value); !isIDKey(key) && !yield(key, nil) {
					return
				}
			}
			if cursor = string(page.Elements[0].Value); cursor == "0" {
				return
			}
		}
	}
}
