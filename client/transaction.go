package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/redis/routing"
)

// RunTransaction runs commands atomically, in one write latency, or locally if all are reads. Their keys need one hash tag.
//
// The results are nil if the transaction as a whole was refused or is uncertain. As in Redis, a command that fails when it
// runs, such as an increment of text, does not undo the others. The error then wraps neither ErrRefused nor ErrUncertain.
func (c *Client) RunTransaction(ctx context.Context, commands ...Command) ([]Result, error) {
	return c.runTransaction(ctx, commands, Command{}, nil, time.Now())
}

// RunWatchedTransaction calls prepare, which typically reads keys. It then runs the commands that prepare returns as a
// transaction, unless one of keys was written since before that call. The error then wraps ErrConflict, and the caller may
// start again. An error of prepare is returned unchanged. prepare may be called twice.
func (c *Client) RunWatchedTransaction(ctx context.Context, keys []string, prepare func() ([]Command, error)) ([]Result, error) {
	requiredOnce := c.requiresOnce.Load()
	results, err := c.watchAndRun(ctx, keys, prepare)
	if errors.Is(err, ErrRefused) && c.requiresOnce.Load() != requiredOnce { // The user must use ONCE.
		return c.watchAndRun(ctx, keys, prepare)
	}
	return results, err
}

func (c *Client) watchAndRun(ctx context.Context, keys []string, prepare func() ([]Command, error)) (results []Result, err error) {
	startedAt := time.Now()
	watch, err := c.resolveCommand(ctx, newKeysCommand(kindRead, "WATCH", keys))
	if err != nil {
		return nil, err
	}
	reservation, isExecuted := new(routing.Reservation), false
	defer func() { c.writer.ReleaseReservation(reservation, isExecuted) }()
	_, err = c.runWrite(ctx, []Command{watch}, singleCommand, reservation, time.Time{})
	if errors.Is(err, routing.ErrNodeDown) { // Another node is up.
		c.writer.ReleaseReservation(reservation, false)
		reservation = new(routing.Reservation)
		_, err = c.runWrite(ctx, []Command{watch}, singleCommand, reservation, time.Time{})
	}
	if err != nil {
		return nil, err
	}
	commands, err := prepare()
	if err != nil {
		return nil, err
	}
	results, err = c.runTransaction(ctx, commands, watch, reservation, startedAt)
	isExecuted = results != nil || errors.Is(err, ErrConflict)
	return results, err
}

// runTransaction takes the WATCH that has preceded it on reservation, if that is not nil.
func (c *Client) runTransaction(ctx context.Context, commands []Command, watch Command, reservation *routing.Reservation, startedAt time.Time) (results []Result, err error) {
	commands = slices.Clone(commands)
	for index := range commands {
		if commands[index], err = c.resolveCommand(ctx, commands[index]); err != nil {
			return nil, err
		}
	}
	if _, err := c.locateCommands(append([]Command{watch}, commands...)...); err != nil {
		return nil, err
	}
	switch {
	case len(commands) == 0:
	case reservation == nil && !slices.ContainsFunc(commands, Command.isWrite):
		results, err = c.runReadTransaction(ctx, commands)
	default:
		results, err = c.runWriteTransaction(ctx, commands, atomicCommands, reservation, startedAt)
	}
	if err != nil {
		return nil, err
	}
	return results, summarizeFailures(results)
}

func (c *Client) runWriteTransaction(ctx context.Context, commands []Command, form writeForm, reservation *routing.Reservation, startedAt time.Time) ([]Result, error) {
	result, err := c.runWrite(ctx, commands, form, reservation, startedAt)
	if result.IsNull {
		return nil, newRefusal(ErrConflict)
	}
	return result.Elements, err
}
