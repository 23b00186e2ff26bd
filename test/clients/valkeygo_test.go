package clients

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/valkey-io/valkey-go"
)

func connectValkeyGo(t *testing.T, target endpoint, isCacheDisabled bool) valkey.Client {
	return connectValkeyGoWithOptions(t, target, isCacheDisabled, false)
}

func connectValkeyGoWithOptions(t *testing.T, target endpoint, isCacheDisabled, isRetryDisabled bool) valkey.Client {
	addresses := slices.Clone(target.Addresses)
	if !target.IsCluster {
		addresses = addresses[:1]
	}
	client, err := valkey.NewClient(valkey.ClientOption{
		InitAddress: addresses, Username: target.Username, Password: target.Password, TLSConfig: target.tlsConfig,
		ForceSingleClient: !target.IsCluster, DisableCache: isCacheDisabled, ClusterOption: valkey.ClusterOption{ShardsRefreshInterval: time.Second},
		DisableRetry: isRetryDisabled,
		DialCtxFn: func(ctx context.Context, address string, _ *net.Dialer, tlsConfig *tls.Config) (net.Conn, error) {
			return target.dialAddress(ctx, address, tlsConfig)
		},
	})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func checkValkeyGo(t *testing.T, target endpoint) {
	ctx, reader, writer := t.Context(), connectValkeyGo(t, target, true), connectValkeyGoWithOptions(t, target, true, true)
	if expectedCount := map[bool]int{false: 1, true: 3}[target.IsCluster]; len(reader.Nodes()) != expectedCount {
		t.Fatalf("the client knows %d nodes, expected %d", len(reader.Nodes()), expectedCount)
	}
	freeze, spent, builder := "{"+target.Prefix+"}:freeze", "{"+target.Prefix+"}:spent", writer.B()
	requireResult(t, "OK")(writer.Do(ctx, builder.Set().Key(freeze).Value("no").Ex(time.Hour).Build()).ToString())
	requireResult(t, "OK")(writer.Do(ctx, builder.Set().Key(freeze).Value("yes").Ifeq("no").Build()).ToString())
	requireResult(t, "[70 70]")(writer.Do(ctx, builder.Arbitrary("INCREX").Keys(spent).Args("BYINT", "70", "UBOUND", "100").Build()).AsIntSlice())
	requireResult(t, "[yes 70]")(reader.Do(ctx, builder.Mget().Key(freeze, spent).Build()).AsStrSlice())

	scriptKeys := []string{target.Prefix + ":script"}
	requireResult(t, "1")(valkey.NewLuaScript("return redis.call('INCR', KEYS[1])").Exec(ctx, writer, scriptKeys, nil).AsInt64())
	requireResult(t, "1")(valkey.NewLuaScriptReadOnly("return redis.call('GET', KEYS[1])").Exec(ctx, reader, scriptKeys, nil).ToString())

	var commands valkey.Commands
	for index := range 100 {
		key := fmt.Sprint(target.Prefix, index)
		commands = append(commands, builder.Set().Key(key).Value(fmt.Sprint(index)).Build(), builder.Get().Key(key).Build())
	}
	results := writer.DoMulti(ctx, commands...)
	for index := range 100 {
		requireResult(t, fmt.Sprint(index))(results[2*index+1].ToString())
	}
	results = writer.DoMulti(ctx, builder.Multi().Build(), builder.Incr().Key(spent).Build(), builder.Exec().Build())
	requireResult(t, "[71]")(results[2].AsIntSlice())

	// With caching disabled DoCache is a plain read. With the default settings it fails, and so is never stale.
	requireResult(t, "yes")(reader.DoCache(ctx, builder.Get().Key(freeze).Cache(), time.Hour).ToString())
	cachingReader := connectValkeyGo(t, target, false)
	for range 2 {
		if value, err := cachingReader.DoCache(ctx, builder.Get().Key(freeze).Cache(), time.Hour).ToString(); err == nil {
			t.Fatalf("DoCache returned %q, which the client may have cached", value)
		}
	}

	requireResult(t, "OK")(writer.Do(ctx, builder.Set().Key(freeze).Value(refusedValue).Build()).ToString())
	results = writer.DoMulti(ctx, builder.Get().Key(freeze).Build(), builder.Set().Key(freeze).Value("later").Build())
	require.ErrorContains(t, results[0].Error(), "TRYAGAIN_PIPELINED", "a read was resent after its successor: %v", results[0].String())

	target.isDropArmed.Store(true)
	if count, err := writer.Do(ctx, builder.Incr().Key(spent).Build()).AsInt64(); err == nil {
		t.Fatalf("INCR was resent after a connection loss, and returned %d", count)
	}
	target.isDropArmed.Store(true)
	results = writer.DoMulti(ctx, builder.Incr().Key(spent).Build(), builder.Get().Key(spent).Build())
	require.Error(t, results[0].Error(), "a pipeline was resent after a connection loss")
}
