// Command keyset fills a Redis-protocol server with test keys, and computes a checksum of all keys of one.
// It uses only standard commands, and shares no code with import, backup or export.
package main

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/alecthomas/kong"
	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
)

const (
	pipelineLength = 500
	pipelineCount  = 6
	valueSize      = 2000
)

type fillCommand struct {
	Address  string `arg:"" help:"HOST:PORT of a standalone server."`
	KeyCount int    `arg:""`
}

// buildValue returns text that compresses to about half.
func buildValue() []byte {
	value, field := make([]byte, 0, 2*valueSize), make([]byte, 24)
	for len(value) < valueSize {
		rand.Read(field)
		value = fmt.Appendf(value, `"token":"%x",`, field)
	}
	return value[:valueSize]
}

// Run gives every tenth key an expiry time.
func (c *fillCommand) Run() error {
	client := redis.NewClient(&redis.Options{Addr: c.Address, ReadTimeout: time.Minute})
	defer client.Close()
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(pipelineCount)
	for firstIndex := 0; firstIndex < c.KeyCount && ctx.Err() == nil; firstIndex += pipelineLength {
		group.Go(func() error {
			pipeline := client.Pipeline()
			for index := firstIndex; index < min(firstIndex+pipelineLength, c.KeyCount); index++ {
				var timeToLive time.Duration
				if index%10 == 0 {
					timeToLive = 30 * 24 * time.Hour
				}
				pipeline.Set(ctx, fmt.Sprintf("{card:%d}:%s", index/3, []string{"freeze", "limit", "token"}[index%3]), buildValue(), timeToLive)
			}
			_, err := pipeline.Exec(ctx)
			return err
		})
	}
	return group.Wait()
}

type checksumCommand struct {
	Address    string `xor:"server" required:"" help:"HOST:PORT of a standalone server."`
	ConfigPath string `name:"config" xor:"server" required:"" help:"cluster.toml of a leasekv cluster."`
}

func (c *checksumCommand) connectToServer() (*redis.Client, error) {
	options := &redis.Options{Addr: c.Address, ReadTimeout: time.Minute}
	if c.ConfigPath != "" {
		configuration, err := config.Load(c.ConfigPath)
		if err != nil {
			return nil, err
		}
		access, err := security.LoadClientAccess(configuration.CredentialsDirectory, security.ApplicationUserName)
		if err != nil {
			return nil, err
		}
		options.Addr, options.TLSConfig, options.Username, options.Password = configuration.Cluster.Nodes[0].ClientAddress, access.TLSConfig, access.UserName, access.Password
	}
	return redis.NewClient(options), nil
}

// Run prints the key count, and the sum of a hash of each key, value and expiry time.
func (c *checksumCommand) Run() error {
	client, err := c.connectToServer()
	if err != nil {
		return err
	}
	defer client.Close()
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(1 + pipelineCount)
	var keyCount int
	var checksum atomic.Uint64
	group.Go(func() error {
		for cursor := uint64(0); ; {
			keys, nextCursor, err := client.Scan(ctx, cursor, "", pipelineLength).Result()
			keyCount += len(keys)
			group.Go(func() error {
				sum, err := computeSum(ctx, client, keys)
				for attemptCount := 1; redis.HasErrorPrefix(err, "TRYAGAIN") && attemptCount < 10; attemptCount++ {
					sum, err = computeSum(ctx, client, keys)
				}
				checksum.Add(sum)
				return err
			})
			if cursor = nextCursor; cursor == 0 || err != nil {
				return err
			}
		}
	})
	if err := group.Wait(); err != nil {
		return err
	}
	_, err = fmt.Printf("%d keys, checksum %016x\n", keyCount, checksum.Load())
	return err
}

func computeSum(ctx context.Context, client *redis.Client, keys []string) (sum uint64, _ error) {
	pipeline := client.Pipeline()
	for _, key := range keys {
		pipeline.Get(ctx, key)
		pipeline.Do(ctx, "PEXPIRETIME", key)
	}
	replies, err := pipeline.Exec(ctx)
	if err != nil {
		return 0, err
	}
	for index, key := range keys {
		hash := sha256.Sum256(fmt.Appendf(nil, "%q %v %s", key, replies[2*index+1].(*redis.Cmd).Val(), replies[2*index].(*redis.StringCmd).Val()))
		sum += binary.LittleEndian.Uint64(hash[:])
	}
	return sum, nil
}

func main() {
	parsed := kong.Parse(new(struct {
		Fill     fillCommand     `cmd:"" help:"Write keys with 2 KB values."`
		Checksum checksumCommand `cmd:"" help:"Print the count and the checksum of all keys."`
	}))
	parsed.FatalIfErrorf(parsed.Run())
}
