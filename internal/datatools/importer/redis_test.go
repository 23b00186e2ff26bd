package importer

import (
	"context"
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

// scriptedServer sets the result of each command without a connection.
type scriptedServer struct {
	stubServer
	setResult func(redis.Cmder)
}

func (s scriptedServer) ProcessHook(redis.ProcessHook) redis.ProcessHook {
	return func(_ context.Context, request redis.Cmder) error {
		s.setResult(request)
		return request.Err()
	}
}

func (s scriptedServer) ProcessPipelineHook(redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(_ context.Context, requests []redis.Cmder) error {
		for _, request := range requests {
			s.setResult(request)
		}
		return nil
	}
}

func newScriptedScanner(t *testing.T, setResult func(redis.Cmder)) *keyScanner {
	client := redis.NewClient(&redis.Options{Network: "unix", Addr: t.TempDir()})
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	client.AddHook(scriptedServer{setResult: setResult})
	return &keyScanner{client: client, hasAbsoluteExpiry: true}
}

func TestHashThatExpiresDuringItsScanIsAbsent(t *testing.T) {
	for _, firstAbsentCommand := range []string{"type", "memory", "hgetall", "pexpiretime", "HPTTL"} {
		isAbsent := false
		scanner := newScriptedScanner(t, func(request redis.Cmder) {
			isAbsent = isAbsent || request.Args()[0] == firstAbsentCommand || request.Args()[0] == "PEXPIRETIME" && firstAbsentCommand == "pexpiretime"
			switch typed := request.(type) {
			case *redis.ScanCmd:
				typed.SetVal([]string{"card"}, 0)
			case *redis.StatusCmd:
				typed.SetVal(map[bool]string{false: "hash", true: "none"}[isAbsent])
			case *redis.IntCmd:
				if typed.Name() == "strlen" {
					typed.SetErr(serverError("WRONGTYPE"))
				} else if isAbsent {
					typed.SetErr(redis.Nil)
				}
			case *redis.MapStringStringCmd:
				typed.SetVal(map[bool]map[string]string{false: {"limit": "1"}}[isAbsent])
			case *redis.Cmd:
				typed.SetVal(map[bool]int64{false: 4102444800000, true: replyNoKey}[isAbsent])
			case *redis.IntSliceCmd:
				typed.SetVal([]int64{replyNoKey})
			}
		})
		var items []item
		_, err := scanner.scanPage(t.Context(), 0, func(added batch) error { items = added.items; return nil })
		require.NoError(t, err)
		require.True(t, isAbsent, firstAbsentCommand)
		require.NoError(t, items[0].err, firstAbsentCommand)
		require.False(t, items[0].Exists, firstAbsentCommand)
	}
}

func TestFullSynchronizationChangesTheDataVersionOfAReplica(t *testing.T) {
	loadVersion := func(receivedByteCount, offset int) string {
		version, err := newScriptedScanner(t, func(request redis.Cmder) {
			request.(*redis.InfoCmd).SetVal(map[string]map[string]string{
				"Persistence": {"rdb_changes_since_last_save": "0"},
				"Stats":       {"total_net_repl_input_bytes": fmt.Sprint(receivedByteCount)},
				"Replication": {"role": "slave", "slave_repl_offset": fmt.Sprint(offset)},
			})
		}).loadDataVersion(t.Context())
		require.NoError(t, err)
		return version
	}
	require.Equal(t, loadVersion(5000, 100), loadVersion(5014, 114), "after a PING of the primary")
	require.NotEqual(t, loadVersion(5000, 100), loadVersion(10_000, 900))
}
