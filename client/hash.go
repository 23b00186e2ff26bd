package client

import (
	"context"
	"maps"
	"slices"
	"strconv"

	"github.com/leasekv/leasekv/internal/redis/hashvalue"
)

// NewGetFields returns the command of [Client.GetFields]. Its result has one of Elements for each name.
func NewGetFields(key string, names ...string) Command {
	return newKeyCommand(kindRead, append([]string{"HMGET", key}, names...)...)
}

// NewSetFields returns the command of [Client.SetFields]. Its result has Integer.
func NewSetFields(key string, fields map[string][]byte) Command {
	arguments := []string{"HSET", key}
	for _, name := range slices.Sorted(maps.Keys(fields)) { // WithID needs the same arguments for each repeat.
		arguments = append(arguments, name, string(fields[name]))
	}
	return newKeyCommand(kindWrite, arguments...)
}

// NewDeleteFields returns the command of [Client.DeleteFields]. Its result has Integer.
func NewDeleteFields(key string, names ...string) Command {
	return newKeyCommand(kindWrite, append([]string{"HDEL", key}, names...)...)
}

// NewIncrementField returns the command of [Client.IncrementField]. Its result has Integer.
func NewIncrementField(key, name string, amount int64) Command {
	return newKeyCommand(kindWrite, "HINCRBY", key, name, strconv.FormatInt(amount, 10))
}

// GetFields returns the value of each named field of the hash in key, or nil for one that is absent. It reads them atomically.
func (c *Client) GetFields(ctx context.Context, key string, names ...string) ([][]byte, error) {
	result, err := c.RunCommand(ctx, NewGetFields(key, names...))
	if err != nil {
		return nil, err
	}
	values := make([][]byte, len(result.Elements))
	for index, element := range result.Elements {
		values[index] = element.Value
	}
	return values, nil
}

// GetHash returns all fields of the hash in key, which are none if key is absent.
func (c *Client) GetHash(ctx context.Context, key string) (map[string][]byte, error) {
	result, err := c.RunCommand(ctx, newKeyCommand(kindRead, "HGETALL", key))
	if err != nil {
		return nil, err
	}
	fields := make(map[string][]byte, len(result.Elements)/2)
	for pair := range slices.Chunk(result.Elements, 2) {
		fields[string(pair[0].Value)] = pair[1].Value
	}
	return fields, nil
}

// SetFields stores fields in the hash in key, and returns how many were new. Other fields and the expiry do not change.
func (c *Client) SetFields(ctx context.Context, key string, fields map[string][]byte) (addedCount int, err error) {
	result, err := c.RunCommand(ctx, NewSetFields(key, fields))
	return int(result.Integer), err
}

// DeleteFields deletes the named fields, and returns how many existed. Deleting the last field deletes key.
func (c *Client) DeleteFields(ctx context.Context, key string, names ...string) (deletedCount int, err error) {
	result, err := c.RunCommand(ctx, NewDeleteFields(key, names...))
	return int(result.Integer), err
}

// IncrementField adds amount to the decimal integer in a field, which starts at 0.
func (c *Client) IncrementField(ctx context.Context, key, name string, amount int64) (total int64, err error) {
	result, err := c.RunCommand(ctx, NewIncrementField(key, name, amount))
	return result.Integer, err
}

// copyFields returns values that do not alias hash.
func copyFields(hash hashvalue.Hash) map[string][]byte {
	fields := make(map[string][]byte, hash.CountFields())
	for name, value := range slices.Clone(hash).IterateFields {
		fields[string(name)] = value
	}
	return fields
}
