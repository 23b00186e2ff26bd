package clients

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"github.com/valkey-io/valkey-go"
)

// Each client has only an address, credentials and TLS. It loses the reply to an INCR, and then that to an INCR under ONCE.
func TestDefaultClientWritesOnceOrIsRefused(t *testing.T) {
	t.Parallel()
	executable := buildExecutable(t)
	checks := map[string]func(*testing.T, endpoint){
		"go-redis": checkDefaultGoRedis, "valkey-go": checkDefaultValkeyGo,
		"ioredis": newScriptCheck("ioredis", "defaults"), "node-redis": newScriptCheck("node-redis", "defaults"),
		"redis-py": newScriptCheck("redis-py", "defaults"),
	}
	target := startCluster(t, executable, siteLayout{nodeCount: 3, copyCount: 2, rangeCount: 16, usesTLS: true})
	runChecks(t, target, checks)
	runChecksThroughProxy(t, executable, target, checks)
}

func checkDefaultGoRedis(t *testing.T, target endpoint) {
	options := &redis.UniversalOptions{
		Addrs: target.Addresses[:1], IsClusterMode: target.IsCluster, Username: target.Username, Password: target.Password, TLSConfig: target.tlsConfig,
		Dialer: func(ctx context.Context, _, address string) (net.Conn, error) {
			return target.dialAddress(ctx, address, target.tlsConfig)
		},
	}
	ctx, client, key := t.Context(), redis.NewUniversalClient(options), "{"+target.Prefix+"}"
	defer client.Close()
	target.isDropArmed.Store(true)
	require.ErrorContains(t, client.Incr(ctx, key).Err(), `ClientName: "no-resends"`)
	require.False(t, target.isDropArmed.Swap(true))
	requireResult(t, "1")(client.Do(ctx, "ONCE", key+":id", 60, "INCR", key).Result())
	require.False(t, target.isDropArmed.Load())
	_, err := client.TxPipelined(ctx, func(pipeline redis.Pipeliner) error { return pipeline.Incr(ctx, key).Err() })
	require.ErrorContains(t, err, "no-resends")
	requireResult(t, "1")(client.Get(ctx, key).Result())
}

func checkDefaultValkeyGo(t *testing.T, target endpoint) {
	client, err := valkey.NewClient(valkey.ClientOption{
		InitAddress: slices.Clone(target.Addresses[:1]), ForceSingleClient: !target.IsCluster,
		Username: target.Username, Password: target.Password, TLSConfig: target.tlsConfig,
		DialCtxFn: func(ctx context.Context, address string, _ *net.Dialer, tlsConfig *tls.Config) (net.Conn, error) {
			return target.dialAddress(ctx, address, tlsConfig)
		},
	})
	require.NoError(t, err)
	defer client.Close()
	target.isDropArmed.Store(true)
	require.ErrorIs(t, client.Do(t.Context(), client.B().Incr().Key(target.Prefix).Build()).Error(), io.EOF)
	requireResult(t, "1")(client.Do(t.Context(), client.B().Get().Key(target.Prefix).Build()).ToString())
}
