package clients

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

func connectGoRedis(target endpoint, isReader bool) redis.UniversalClient {
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		return target.dialAddress(ctx, address, target.tlsConfig)
	}
	timeout, retryCount, name := 5*time.Second, -1, "no-resends"
	if isReader {
		timeout, retryCount, name = time.Duration(target.ReadTimeoutSeconds)*time.Second, 3, ""
	}
	if target.IsCluster {
		return redis.NewClusterClient(&redis.ClusterOptions{
			Addrs: target.Addresses, Username: target.Username, Password: target.Password, TLSConfig: target.tlsConfig,
			ReadTimeout: timeout, MaxRedirects: retryCount, ClientName: name, ClusterStateReloadInterval: time.Second, Dialer: dial, RouteRandomly: isReader,
		})
	}
	return redis.NewClient(&redis.Options{
		Addr: target.Addresses[0], Username: target.Username, Password: target.Password, TLSConfig: target.tlsConfig,
		ReadTimeout: timeout, MaxRetries: retryCount, ClientName: name, Dialer: dial,
	})
}

// A client with retries resends a whole pipeline after some error codes of its first command.
func checkScriptErrorsCauseNoResend(t *testing.T, client redis.UniversalClient, keyPrefix string) {
	for _, message := range []string{"READONLY card", "MASTERDOWN card", "NOREPLICAS card", "TRYAGAIN card"} {
		key, pipeline := keyPrefix+message, client.Pipeline()
		pipeline.Eval(t.Context(), "return redis.error_reply(ARGV[1])", []string{key}, message)
		count := pipeline.Incr(t.Context(), key)
		_, err := pipeline.Exec(t.Context())
		require.ErrorContains(t, err, message)
		requireResult(t, "1")(count.Result())
	}
}

func checkGoRedis(t *testing.T, target endpoint) {
	ctx, reader, writer := t.Context(), connectGoRedis(target, true), connectGoRedis(target, false)
	defer reader.Close()
	defer writer.Close()
	freeze, spent := "{"+target.Prefix+"}:freeze", "{"+target.Prefix+"}:spent"
	requireResult(t, "OK")(writer.Set(ctx, freeze, "no", time.Hour).Result())
	requireResult(t, "OK")(writer.SetIFEQ(ctx, freeze, "yes", "no", 0).Result())
	requireResult(t, "[70 70]")(writer.Do(ctx, "INCREX", spent, "BYINT", 70, "UBOUND", 100).Result())
	requireResult(t, "[yes 70]")(reader.MGet(ctx, freeze, spent).Result())

	require.ErrorContains(t, writer.Del(ctx, freeze, strings.Repeat("k", 5000)).Err(), "key size")
	require.NoError(t, reader.Get(ctx, freeze).Err(), "a part of a refused DEL has taken effect")
	require.ErrorContains(t, writer.MSet(ctx, freeze, "no", "other", "no").Err(), "CROSSSLOT")

	increment, read := redis.NewScript("return redis.call('INCR', KEYS[1])"), redis.NewScript("return redis.call('GET', KEYS[1])")
	for index := range 4 {
		keys := []string{fmt.Sprint(target.Prefix, ":script:", index)}
		requireResult(t, "1")(increment.Run(ctx, writer, keys).Result())
		requireResult(t, "1")(read.RunRO(ctx, reader, keys).Result())
	}

	if target.Username == "" { // The fixture's user has refuse_resends.
		checkScriptErrorsCauseNoResend(t, reader, target.Prefix)
	}

	pipeline := writer.Pipeline()
	for index := range 100 {
		pipeline.Set(ctx, fmt.Sprint(target.Prefix, index), index, 0)
	}
	_, err := pipeline.Exec(ctx)
	require.NoError(t, err)
	for index := range 100 {
		requireResult(t, fmt.Sprint(index))(reader.Get(ctx, fmt.Sprint(target.Prefix, index)).Result())
	}

	err = writer.Watch(ctx, func(transaction *redis.Tx) error {
		requireResult(t, "71")(writer.Incr(ctx, spent).Result())
		_, err := transaction.TxPipelined(ctx, func(pipeline redis.Pipeliner) error { return pipeline.Incr(ctx, spent).Err() })
		return err
	}, spent)
	if !errors.Is(err, redis.TxFailedErr) {
		t.Fatalf("a transaction on a modified key returned %v", err)
	}

	target.isDropArmed.Store(true)
	if count, err := writer.Incr(ctx, spent).Result(); err == nil {
		t.Fatalf("INCR was resent after a connection loss, and returned %d", count)
	}
	target.isDropArmed.Store(true)
	pipeline.Incr(ctx, spent)
	pipeline.Incr(ctx, spent)
	_, err = pipeline.Exec(ctx)
	require.Error(t, err, "a pipeline was resent after a connection loss")
}
