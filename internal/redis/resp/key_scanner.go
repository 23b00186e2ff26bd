package resp

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/residency"
)

const (
	keyScanTimeout = protocol.AnswerTimeout * 3 / 4
	// maxScanCount caps the COUNT hint, so that a reply of the largest keys stays below command.MaxReplySize.
	maxScanCount = 2000
)

// queryKeyScanner blocks the connection, so it first sends the replies that are ready. It follows the connection's writes.
func (c *connection) queryKeyScanner(query func(context.Context, KeyScanner) error) error {
	if c.server.options.KeyScanner == nil {
		return command.Error("ERR this node does not enumerate keys")
	}
	if c.pipeline.getUnreachedClockBound() != 0 {
		return errClockBehind
	}
	c.sendOutput()
	hasNoRequest := func() bool { return len(c.pipeline.order.usages) == 0 }
	if c.pipeline.isBulkMode && c.pipeline.waitUntil(hasNoRequest) { // Its writes can outlast keyScanTimeout.
		c.receivedAt = time.Time{}
	}
	ctx, cancel := context.WithDeadline(context.Background(), c.getReceiveTime().Add(keyScanTimeout))
	defer cancel()
	hasWaited := c.pipeline.waitUntil(hasNoRequest)
	if err := query(ctx, c.server.options.KeyScanner); err != nil {
		return fmt.Errorf("TRYAGAIN cannot enumerate keys: %w", err)
	}
	if hasWaited {
		c.receivedAt = time.Time{}
	}
	return nil
}

func (c *connection) handleDatabaseSize([][]byte) error {
	keyspaces, err := c.awaitScannedKeyspaces(nil)
	if err != nil {
		return err
	}
	scopes := c.server.scopes.updateScopes(c.server.getTime())
	selected := scopes.site
	if c.clientKind == ClusterClient {
		selected = scopes.served
	}
	return c.queryKeyScanner(func(ctx context.Context, keyScanner KeyScanner) error {
		count, err := keyScanner.CountKeys(ctx, c.server.expandIntervals(selected.intervals, keyspaces))
		if err = cmp.Or(err, c.server.checkScannedKeyspaces(nil, keyspaces)); err == nil {
			c.output = command.AppendInteger(c.output, count)
		}
		return err
	})
}

// selectScanScope returns the scope of a new iteration, or the one in which cursor was created.
func (c *connection) selectScanScope(scopes *scopeSet, cursor uint64, keyspaces []topology.KeyspaceID) (scope, cursorFormat, error) {
	if c.clientKind == ClusterClient {
		candidates := []scope{scopes.whole, scopes.everOwned, scopes.configured} // A cursor may be from before a restart.
		if hasSeenAllMaps := c.server.options.HasSeenAllSlotMaps; cursor == 0 && hasSeenAllMaps != nil && hasSeenAllMaps() {
			candidates = candidates[1:]
		}
		for _, candidate := range candidates {
			if cursor == 0 || cursor>>bucketBitCount == candidate.tag {
				return candidate, newTaggedCursorFormat(candidate.tag), nil
			}
		}
		return scope{}, cursorFormat{}, command.ErrInvalidCursor + ": it is from another node, or the slot map has changed; restart the scan at every node"
	}
	format, err := cursorFormat{}, command.ErrInvalidCursor
	if cluster := c.server.getKeyspaceCluster(); cluster != nil {
		format = newSiteCursorFormat(keyspaces, cluster.RangeCount)
		err += ": it may be from a site that serves other keyspaces, or for another MATCH; restart the scan"
	}
	if _, isValid := format.decodeCursor(cursor); !isValid {
		return scope{}, cursorFormat{}, err
	}
	return scopes.site, format, nil
}

func (c *connection) handleScan(arguments [][]byte) error {
	cursor, err := command.ParseCursor(arguments[1])
	if err != nil {
		return err
	}
	pattern, count, typeName := []byte("*"), int64(10), ""
	for options := arguments[2:]; len(options) > 0; options = options[2:] {
		if len(options) == 1 {
			return command.ErrSyntax
		}
		switch command.NormalizeOption(options[0]) {
		case "MATCH":
			pattern = options[1]
		case "TYPE":
			typeName = cmp.Or(string(options[1]), "none")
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
	if len(pattern) > command.MaxPatternSize {
		return protocol.NewLimitError("pattern size", len(pattern), command.MaxPatternSize)
	}
	return c.appendScanPage(cursor, int(min(count, maxScanCount)), pattern, typeName)
}

// appendScanPage lists keys of all types if typeName is empty.
func (c *connection) appendScanPage(cursor uint64, limit int, pattern []byte, typeName string) error {
	prefix := residency.GetLiteralPrefix(pattern)
	keyspaces, err := c.awaitScannedKeyspaces(prefix)
	if err != nil {
		return err
	}
	scopes := c.server.scopes.updateScopes(c.server.getTime())
	selected, format, err := c.selectScanScope(scopes, cursor, keyspaces)
	if err != nil {
		return err
	}
	selected.intervals = c.server.expandIntervals(selected.intervals, keyspaces)
	return c.queryKeyScanner(func(ctx context.Context, keyScanner KeyScanner) error {
		scanner := pageScanner{keyScanner: keyScanner, cluster: c.server.backend.GetCluster(), format: format, limit: limit}
		if c.user != nil && !c.user.HasAllKeys() {
			scanner.isReadable = func(key []byte) bool { return c.user.IsAllowed(key, false) }
			if !c.user.GetRole().HasKeys() {
				selected = scope{}
			}
		}
		bucket, _ := format.decodeCursor(cursor)
		nextCursor, err := scanner.scanPage(ctx, selected, bucket)
		if err = cmp.Or(err, c.server.checkScannedKeyspaces(prefix, keyspaces)); err != nil {
			return err
		}
		if tag := nextCursor >> bucketBitCount; tag != 0 && c.clientKind == ClusterClient {
			c.server.saveCursorTag(tag)
		}
		keys := slices.DeleteFunc(scanner.keys, func(key []byte) bool { return !command.MatchScanPattern(pattern, key) })
		if typeName != "" {
			if keys, err = c.filterKeysByType(ctx, keys, typeName); err != nil {
				return err
			}
		}
		c.appendArrayHeader(2)
		c.appendBulks(strconv.FormatUint(nextCursor, 10))
		c.appendArrayHeader(len(keys))
		for _, key := range keys {
			c.output = command.AppendBulk(c.output, key)
		}
		return nil
	})
}
