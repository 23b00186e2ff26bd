package resp

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

func requireResult[T comparable](t *testing.T, result interface{ Result() (T, error) }, expected T) {
	t.Helper()
	if value, err := result.Result(); err != nil || value != expected {
		t.Fatalf("%v: expected %v", result, expected)
	}
}

func exerciseClient(t *testing.T, client redis.UniversalClient) {
	defer func() { require.NoError(t, client.Close()) }()
	ctx := t.Context()
	if err := client.Get(ctx, "card").Err(); !errors.Is(err, redis.Nil) {
		t.Fatalf("GET of an absent key returned %v", err)
	}
	requireResult(t, client.Set(ctx, "card", "open", time.Minute), "OK")
	requireResult(t, client.TTL(ctx, "card"), time.Minute)
	requireResult(t, client.SetIFEQ(ctx, "card", "frozen", "open", 0), "OK")
	requireResult(t, client.Get(ctx, "card"), "frozen")

	pipeline := client.Pipeline()
	var reads []*redis.StringCmd
	for index := range 100 {
		pipeline.IncrBy(ctx, fmt.Sprint("key", index), int64(index))
		reads = append(reads, pipeline.Get(ctx, fmt.Sprint("key", index)))
	}
	_, err := pipeline.Exec(ctx)
	require.NoError(t, err)
	for index, read := range reads {
		requireResult(t, read, fmt.Sprint(index))
	}

	require.NoError(t, client.Watch(ctx, func(transaction *redis.Tx) error {
		_, err := transaction.TxPipelined(ctx, func(pipeline redis.Pipeliner) error { return pipeline.Incr(ctx, "key1").Err() })
		return err
	}, "key1"))
	requireResult(t, client.Get(ctx, "key1"), "2")
}

func TestGoRedis(t *testing.T) {
	for _, protocol := range []int{2, 3} {
		t.Run(fmt.Sprint("standalone", protocol), func(t *testing.T) {
			exerciseClient(t, redis.NewClient(&redis.Options{Addr: startSite(t, Options{}).addresses[0], Protocol: protocol}))
		})
		t.Run(fmt.Sprint("cluster", protocol), func(t *testing.T) {
			site := startSite(t, Options{})
			exerciseClient(t, redis.NewClusterClient(&redis.ClusterOptions{Addrs: site.addresses[:1], Protocol: protocol}))
			if site.servers[1].GetLocalReadCount() == 0 {
				t.Error("the client sent no read to the second node")
			}
		})
	}
}

func TestClusterReplies(t *testing.T) {
	site := startSite(t, Options{})
	client := redis.NewClient(&redis.Options{Addr: site.addresses[1]})
	defer func() { require.NoError(t, client.Close()) }()
	requireResult(t, client.ClusterNodes(t.Context()), fmt.Sprintf(
		"%040d %s@0 master - 0 0 1 connected 0-8191\n%040d %s@0 myself,master - 0 0 1 connected 8192-16383\n",
		1, site.addresses[0], 2, site.addresses[1]))
	site.dialServer(t, 1).runScript(fmt.Sprintf("CLUSTER SLOTS => [[:0 :8191 [%s %040d []]] [:8192 :16383 [%s %040d []]]]",
		strings.Replace(site.addresses[0], ":", " :", 1), 1, strings.Replace(site.addresses[1], ":", " :", 1), 2))
	shards, err := client.ClusterShards(t.Context()).Result()
	require.NoError(t, err)
	if len(shards) != 2 || shards[0].Slots[0].End != 8191 || !strings.HasSuffix(site.addresses[0], fmt.Sprint(":", shards[0].Nodes[0].Port)) {
		t.Errorf("CLUSTER SHARDS returned %+v", shards)
	}
}

func TestScan(t *testing.T) {
	client := redis.NewClient(&redis.Options{Addr: startSite(t, Options{}).addresses[0]})
	defer func() { require.NoError(t, client.Close()) }()
	for index := range 30 {
		requireResult(t, client.Set(t.Context(), fmt.Sprint("card/", index), 1, 0), "OK")
	}
	requireResult(t, client.DBSize(t.Context()), 30)
	var keys []string
	for cursor, isFinished := uint64(0), false; !isFinished; {
		page, next, err := client.ScanType(t.Context(), cursor, "*[12]5", 7, "string").Result()
		require.NoError(t, err)
		keys, cursor, isFinished = append(keys, page...), next, next == 0
	}
	if !slices.Equal(keys, []string{"card/15", "card/25"}) {
		t.Errorf("SCAN returned %q", keys)
	}
}
