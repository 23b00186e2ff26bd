package resp

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"leasekv/internal/command"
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
	ctx, cancel := context.WithTimeout(context.Background(), keyspaceTimeout)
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
		keys = slices.DeleteFunc(keys, func(key []byte) bool { return !isTypeMatched || !matchGlob(pattern, key) })
		c.appendArrayHeader(2)
		c.appendBulks(strconv.FormatUint(next, 10))
		c.appendArrayHeader(len(keys))
		for _, key := range keys {
			c.output = command.AppendBulk(c.output, key)
		}
		return nil
	})
}

// matchGlob implements Redis patterns, which match bytes and, unlike path.Match, give '/' no meaning.
// It backtracks only to the last '*'.
func matchGlob(pattern, text []byte) bool {
	var retryPattern, retryText []byte
	hasStar := false
	for len(text) > 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			retryPattern, retryText, hasStar = pattern, text, true
		} else if rest, isMatch := matchElement(pattern, text[0]); isMatch {
			pattern, text = rest, text[1:]
		} else if hasStar {
			retryText = retryText[1:]
			pattern, text = retryPattern, retryText
		} else {
			return false
		}
	}
	return !slices.ContainsFunc(pattern, func(character byte) bool { return character != '*' })
}

// matchElement matches the first element of pattern, which is not '*', against character.
func matchElement(pattern []byte, character byte) (rest []byte, isMatch bool) {
	switch {
	case len(pattern) == 0:
		return nil, false
	case pattern[0] == '\\' && len(pattern) > 1:
		return pattern[2:], pattern[1] == character
	case pattern[0] != '[':
		return pattern[1:], pattern[0] == '?' || pattern[0] == character
	}
	class := pattern[1:]
	isNegated := len(class) > 0 && class[0] == '^'
	if isNegated {
		class = class[1:]
	}
	for len(class) > 0 && class[0] != ']' {
		low, high, size := class[0], class[0], 1
		if class[0] == '\\' && len(class) > 1 {
			low, high, size = class[1], class[1], 2
		} else if len(class) > 2 && class[1] == '-' {
			low, high, size = min(class[0], class[2]), max(class[0], class[2]), 3
		}
		isMatch = isMatch || low <= character && character <= high
		class = class[size:]
	}
	return class[min(len(class), 1):], isMatch != isNegated
}
