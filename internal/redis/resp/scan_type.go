package resp

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// filterKeysByType keeps the keys for which TYPE answers typeName. It reads the keys of other nodes concurrently.
func (c *connection) filterKeysByType(ctx context.Context, keys [][]byte, typeName string) ([][]byte, error) {
	replies := make([]chan []byte, len(keys))
	for index, key := range keys {
		request, err := command.Parse(c.protocol, [][]byte{[]byte("type"), key})
		if err != nil {
			return nil, err
		}
		replies[index] = make(chan []byte, 1)
		if reply := c.evaluateLocally(request); reply != nil {
			replies[index] <- reply
		} else {
			c.server.backend.Submit(request, func(reply []byte, _ bool) { replies[index] <- reply })
		}
	}
	var selected [][]byte
	for index, key := range keys {
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("read the types of the keys: %w", ctx.Err())
		case reply := <-replies[index]:
			if text := string(bytes.TrimSpace(reply[1:])); protocol.IsErrorReply(reply) {
				return nil, fmt.Errorf("read the type of a key: %s", text)
			} else if text != "none" && strings.EqualFold(text, typeName) {
				selected = append(selected, key)
			}
		}
	}
	return selected, nil
}
