package importer

import (
	"context"
	"errors"
	"slices"

	"github.com/redis/go-redis/v9"

	"github.com/leasekv/leasekv/internal/redis/hashvalue"
)

// maxSourceHashMemory exceeds the memory that a source needs for any hash within hashvalue.MaxSize.
const maxSourceHashMemory = 32 * hashvalue.MaxSize

// measureHashes replaces the failed STRLEN of each hash in lengths by its MEMORY USAGE.
func (s *keyScanner) measureHashes(ctx context.Context, keys []string, lengths []*redis.IntCmd) error {
	pipeline, types := s.client.Pipeline(), map[int]*redis.StatusCmd{}
	for index, key := range keys {
		if redis.HasErrorPrefix(lengths[index].Err(), "WRONGTYPE") {
			types[index] = pipeline.Type(ctx, key)
		}
	}
	if err := executePipeline(ctx, pipeline); err != nil {
		return err
	}
	for index, dataType := range types {
		if dataType.Val() == "hash" {
			lengths[index] = pipeline.MemoryUsage(ctx, keys[index], hashvalue.MaxFieldCount)
		}
	}
	return executePipeline(ctx, pipeline)
}

func isHashLength(length *redis.IntCmd) bool { return length.Name() == "memory" }

// requestHash adds the read of a hash to pipeline. Its result is redis.Nil for an absent key, as that of GET is.
func requestHash(ctx context.Context, pipeline redis.Pipeliner, key string) (getResult func() ([]byte, error)) {
	reply := pipeline.HGetAll(ctx, key)
	return func() ([]byte, error) {
		var fields []hashvalue.Field
		for name, value := range reply.Val() {
			fields = append(fields, hashvalue.Field{Name: []byte(name), Value: []byte(value)})
		}
		if reply.Err() == nil && len(fields) == 0 {
			return nil, redis.Nil
		}
		return hashvalue.Build(fields), reply.Err()
	}
}

// rejectExpiringFields rejects each hash that has a field with its own expiry, which would be permanent in the cluster.
func (s *keyScanner) rejectExpiringFields(ctx context.Context, items []item) error {
	pipeline, replies := s.client.Pipeline(), make(map[*item]*redis.IntSliceCmd)
	for index := range items {
		if next := &items[index]; !s.lacksFieldExpiry && next.IsHash() && next.Exists && next.err == nil {
			var names []string
			for name := range hashvalue.Hash(next.Value).IterateFields {
				names = append(names, string(name))
			}
			replies[next] = pipeline.HPTTL(ctx, string(next.Key), names...)
		}
	}
	if err := executePipeline(ctx, pipeline); redis.HasErrorPrefix(err, "unknown command") {
		s.lacksFieldExpiry = true
		return nil
	} else if err != nil {
		return err
	}
	for next, reply := range replies {
		switch remainingTimes, err := reply.Result(); {
		case err != nil && !errors.Is(err, redis.Nil):
			next.err = err
		case !slices.ContainsFunc(remainingTimes, func(remaining int64) bool { return remaining != replyNoKey }):
			next.Exists = false
		case slices.ContainsFunc(remainingTimes, func(remaining int64) bool { return remaining != replyNoExpiry }):
			next.err = errors.New("a field of the hash has its own expiry, which is not supported, or was deleted during the import")
		}
	}
	return nil
}
