package resp

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"leasekv/internal/command"
	"leasekv/internal/glob"
)

const (
	keyspaceTimeout = 3 * time.Second
	// maxScanCount caps the COUNT hint, so that a reply of the largest keys stays below command.MaxReplySize.
	maxScanCount = 2000
	// maxPatternSize bounds the cost of matching, which is the product of the pattern and key sizes.
	maxPatternSize = 1024
)

// queryKeyspace blocks the connection, so it first sends the replies that are ready.
func (c *connection) queryKeyspace(query func(context.Context, Keyspace) error) error {
	if c.server.options.Keyspace == nil {
		return command.Error("ERR this node does not enumerate keys")
	}
	c.sendOutput()
	ctx, cancel := context.WithDeadline(context.Background(), c.getReceiveTime().Add(keyspaceTimeout))
	defer cancel()
	if err := query(ctx, c.server.options.Keyspace); err != nil {
		return fmt.Errorf("TRYAGAIN cannot enumerate keys: %w", err)
	}
	return nil
}

func (c *connection) handleDatabaseSize([][]byte) error {
	return c.queryKeyspace(func(ctx context.Context, keyspace Keyspace) error {
		count, err := keyspace.CountKeys(ctx)
		if err == nil {
			c.output = command.AppendInteger(c.output, count)
		}
		return err
	})
}

func (c *connection) handleScan(arguments [][]byte) error {
	cursor, err := strconv.ParseUint(string(arguments[1]), 10, 64)
	if err != nil {
		return command.Error("ERR invalid cursor")
	}
	pattern, count, isTypeMatched := []byte("*"), int64(10), true
	for options := arguments[2:]; len(options) > 0; options = options[2:] {
		if len(options) == 1 {
			return command.ErrSyntax
		}
		switch command.NormalizeOption(options[0]) {
		case "MATCH":
			pattern = options[1]
		case "TYPE":
			isTypeMatched = command.NormalizeOption(options[1]) == "STRING"
		case "COUNT":
			if count, err = command.ParseInteger(options[1]); err != nil {
				return err
			}
		default:
			return command.ErrSyntax
		}
	}
	if count < 1 {
		return command.ErrSyntax
	}
	if len(pattern) > maxPatternSize {
		return command.NewLimitError("pattern size", len(pattern), maxPatternSize)
	}
	return c.queryKeyspace(func(ctx context.Context, keyspace Keyspace) error {
		keys, next, err := keyspace.ScanKeys(ctx, cursor, int(min(count, maxScanCount)))
		if err != nil {
			return err
		}
		keys = slices.DeleteFunc(keys, func(key []byte) bool {
			return !isTypeMatched || !glob.Match(pattern, key) || c.user != nil && !c.user.IsAllowed(key, false)
		})
		c.appendArrayHeader(2)
		c.appendBulks(strconv.FormatUint(next, 10))
		c.appendArrayHeader(len(keys))
		for _, key := range keys {
			c.output = command.AppendBulk(c.output, key)
		}
		return nil
	})
}
