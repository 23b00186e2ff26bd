package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/hashvalue"
	"github.com/leasekv/leasekv/internal/storage"
)

// The replies of PTTL and PEXPIRETIME that are not times.
const (
	replyNoExpiry = -1
	replyNoKey    = -2
)

// keyScanner reads the keys of one server.
type keyScanner struct {
	client *redis.Client
	// hasAbsoluteExpiry is set if the server has PEXPIRETIME, as Redis does from version 7.
	hasAbsoluteExpiry bool
	// lacksFieldExpiry is set once the server has not known HPTTL.
	lacksFieldExpiry bool
}

func newKeyScanner(ctx context.Context, client *redis.Client, reportWarning func(message string)) (*keyScanner, error) {
	info, err := client.InfoMap(ctx, "keyspace").Result()
	if err != nil {
		return nil, err
	}
	for database, statistics := range info["Keyspace"] {
		if database != fmt.Sprint("db", client.Options().DB) {
			reportWarning(fmt.Sprintf("database %q of %s is not imported (%q); a URL that ends in its number selects it", database, client.Options().Addr, statistics))
		}
	}
	err = client.PExpireTime(ctx, "").Err()
	// A server checks the command before the key, so a denial of the key shows that the user may run the command.
	isKeyDenied := redis.HasErrorPrefix(err, "NOPERM") && strings.Contains(err.Error(), "permissions to access")
	return &keyScanner{client: client, hasAbsoluteExpiry: err == nil || isKeyDenied || redis.HasErrorPrefix(err, "MOVED")}, nil
}

// loadDataVersion returns a text that every write changes, or the empty string if the server has no such counter. A
// save resets the counter, and therefore changes the text too.
func (s *keyScanner) loadDataVersion(ctx context.Context) (string, error) {
	info, err := s.client.InfoMap(ctx).Result()
	fields := info["Persistence"]
	if fields["rdb_changes_since_last_save"] == "" {
		return "", err
	}
	version := fields["rdb_last_save_time"] + ":" + fields["rdb_saves"] + ":" + fields["rdb_changes_since_last_save"]
	if info["Replication"]["role"] != "slave" {
		return version, nil
	}
	// A full synchronization counts no change. It is the only input of a replica that does not advance its offset equally.
	receivedByteCount, countErr := strconv.ParseInt(info["Stats"]["total_net_repl_input_bytes"], 10, 64)
	offset, offsetErr := strconv.ParseInt(info["Replication"]["slave_repl_offset"], 10, 64)
	if hasCounters := countErr == nil && offsetErr == nil; !hasCounters {
		return "", nil
	}
	return fmt.Sprint(version, ":", receivedByteCount-offset), nil
}

// scanPage passes the keys of one SCAN call to addBatch. It reads the sizes of the values first, to bound its memory.
func (s *keyScanner) scanPage(ctx context.Context, cursor uint64, addBatch func(batch) error) (nextCursor uint64, err error) {
	keys, nextCursor, err := s.client.Scan(ctx, cursor, "", maxBatchLength).Result()
	if err != nil {
		return 0, err
	}
	pipeline, lengths := s.client.Pipeline(), make([]*redis.IntCmd, len(keys))
	for index, key := range keys {
		lengths[index] = pipeline.StrLen(ctx, key)
	}
	if err := executePipeline(ctx, pipeline); err != nil {
		return 0, err
	}
	if err := s.measureHashes(ctx, keys, lengths); err != nil {
		return 0, err
	}
	for len(keys) > 0 {
		var count int
		for size := int64(0); count < len(keys) && size < maxBatchSize; count++ {
			size += lengths[count].Val()
		}
		items, err := s.fetchItems(ctx, keys[:count], lengths[:count])
		if err == nil {
			err = addBatch(batch{items: items})
		}
		if err != nil {
			return 0, err
		}
		keys, lengths = keys[count:], lengths[count:]
	}
	return nextCursor, nil
}

func (s *keyScanner) fetchItems(ctx context.Context, keys []string, lengths []*redis.IntCmd) ([]item, error) {
	type keyReplies struct {
		dataType *redis.StatusCmd
		getValue func() ([]byte, error)
		expiry   *redis.Cmd
	}
	expiryCommand := "PTTL"
	if s.hasAbsoluteExpiry {
		expiryCommand = "PEXPIRETIME"
	}
	pipeline, items, replies := s.client.Pipeline(), make([]item, len(keys)), make([]keyReplies, len(keys))
	for index, key := range keys {
		items[index].Key = []byte(key)
		switch length, err := lengths[index].Result(); {
		case redis.HasErrorPrefix(err, "WRONGTYPE"):
			replies[index].dataType = pipeline.Type(ctx, key)
		case errors.Is(err, redis.Nil): // The hash has expired.
		case err != nil:
			items[index].err = err
		case isHashLength(lengths[index]) && length > maxSourceHashMemory:
			items[index].err = newSizeError("hash", int(length), hashvalue.MaxSize)
		case isHashLength(lengths[index]):
			items[index].Encoding = storage.PlainHash
			replies[index].getValue, replies[index].expiry = requestHash(ctx, pipeline, key), pipeline.Do(ctx, expiryCommand, key)
		case length > command.MaxValueSize:
			items[index].err = newSizeError("value", int(length), command.MaxValueSize)
		default:
			replies[index].getValue, replies[index].expiry = pipeline.Get(ctx, key).Bytes, pipeline.Do(ctx, expiryCommand, key)
		}
	}
	if err := executePipeline(ctx, pipeline); err != nil {
		return nil, err
	}
	for index, reply := range replies {
		if next := &items[index]; reply.dataType != nil && reply.dataType.Val() != "none" {
			next.err = fmt.Errorf("the type is %q, and only strings and hashes can be imported", reply.dataType.Val())
		} else if reply.getValue != nil {
			value, valueErr := reply.getValue()
			if errors.Is(valueErr, redis.Nil) {
				continue
			}
			expiry, expiryErr := reply.expiry.Int64()
			next.Value, next.Exists, next.err = value, expiry != replyNoKey, cmp.Or(valueErr, expiryErr)
			if expiry >= 0 && s.hasAbsoluteExpiry {
				next.ExpiresAt = changestream.Time(expiry)
			} else if expiry >= 0 {
				next.ttlMilliseconds, next.ttlReadAt = max(expiry, 1), time.Now()
			}
		}
	}
	if err := s.rejectExpiringFields(ctx, items); err != nil {
		return nil, err
	}
	return items, s.refreshTimesToLive(ctx, items)
}

// refreshTimesToLive asks again, because a PTTL reply that waited behind values is late by their transfer time. It only
// shortens a time, since the second reply may be of a later value.
func (s *keyScanner) refreshTimesToLive(ctx context.Context, items []item) error {
	pipeline, replies := s.client.Pipeline(), make(map[*item]*redis.Cmd)
	for index := range items {
		if next := &items[index]; next.ttlMilliseconds != 0 {
			replies[next] = pipeline.Do(ctx, "PTTL", string(next.Key))
		}
	}
	if err := executePipeline(ctx, pipeline); err != nil {
		return err
	}
	now := time.Now()
	for next, reply := range replies {
		switch remaining, err := reply.Int64(); {
		case err != nil:
			next.err = err
		case remaining == replyNoKey:
			next.Exists = false
		case remaining >= 0 && remaining < next.ttlMilliseconds-now.Sub(next.ttlReadAt).Milliseconds():
			next.ttlMilliseconds, next.ttlReadAt = max(remaining, 1), now
		}
	}
	return nil
}

// executePipeline returns the first error that does not concern a single key.
func executePipeline(ctx context.Context, pipeline redis.Pipeliner) error {
	commands, err := pipeline.Exec(ctx)
	for index := 0; !isServerFailure(err); index++ {
		if index == len(commands) {
			return nil
		}
		err = commands[index].Err()
	}
	return err
}

func isServerFailure(err error) bool {
	return err != nil && !errors.Is(err, redis.Nil) && !redis.HasErrorPrefix(err, "WRONGTYPE") && !redis.HasErrorPrefix(err, "NOPERM")
}
