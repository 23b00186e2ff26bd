package importer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

type serverError string

func (e serverError) Error() string { return string(e) }
func (serverError) RedisError()     {}

// stubServer answers every command without a connection. Each key has a PTTL of 5,000.
type stubServer struct{ probeError serverError }

func (stubServer) DialHook(next redis.DialHook) redis.DialHook { return next }

func (s stubServer) ProcessHook(redis.ProcessHook) redis.ProcessHook {
	return func(_ context.Context, request redis.Cmder) error {
		if request.Name() == "pexpiretime" {
			return s.probeError
		}
		return nil
	}
}

func (stubServer) ProcessPipelineHook(redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(_ context.Context, requests []redis.Cmder) error {
		for _, request := range requests {
			if request.Name() == "pttl" {
				request.(*redis.Cmd).SetVal(int64(5000))
			}
		}
		return nil
	}
}

func newStubScanner(t *testing.T, probeError serverError) *keyScanner {
	client := redis.NewClient(&redis.Options{Network: "unix", Addr: t.TempDir()})
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	client.AddHook(stubServer{probeError})
	scanner, err := newKeyScanner(t.Context(), client, nil)
	require.NoError(t, err)
	return scanner
}

func TestKeyPatternsDoNotHideAbsoluteExpiry(t *testing.T) {
	for reply, expected := range map[serverError]bool{
		"NOPERM No permissions to access a key":                               true,
		"NOPERM User key has no permissions to run the 'pexpiretime' command": false,
		"ERR unknown command `pexpiretime`":                                   false,
	} {
		require.Equal(t, expected, newStubScanner(t, reply).hasAbsoluteExpiry, reply)
	}
}

func TestQueueDelayDoesNotExtendTimeToLive(t *testing.T) {
	scanner := newStubScanner(t, "ERR unknown command")
	synctest.Test(t, func(t *testing.T) {
		items, err := scanner.fetchItems(t.Context(), []string{"token"}, []*redis.IntCmd{redis.NewIntResult(1, nil)})
		require.NoError(t, err)
		operation := setOperation{item: items[0], job: new(Job)}
		time.Sleep(2 * time.Second)
		require.Contains(t, string(operation.AppendCommand(nil, false)), "PX\r\n$4\r\n3000\r\n")
		time.Sleep(3 * time.Second)
		require.Contains(t, string(operation.AppendCommand(nil, true)), "PXAT\r\n$1\r\n1\r\n")
	})
}

// slowServer evaluates a pipeline at once, and takes a second to transfer each value. Every key expires at deadline.
type slowServer struct {
	stubServer
	deadline time.Time
}

func (s slowServer) ProcessPipelineHook(redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(_ context.Context, requests []redis.Cmder) error {
		remaining := time.Until(s.deadline).Milliseconds()
		for _, request := range requests {
			if request.Name() == "pttl" {
				request.(*redis.Cmd).SetVal(remaining)
			} else if request.Name() == "get" {
				time.Sleep(time.Second)
			}
		}
		return nil
	}
}

func TestTransferOfValuesDoesNotExtendTimeToLive(t *testing.T) {
	client := redis.NewClient(&redis.Options{Network: "unix", Addr: t.TempDir()})
	defer client.Close()
	synctest.Test(t, func(t *testing.T) {
		client.AddHook(slowServer{deadline: time.Now().Add(5 * time.Second)})
		length := redis.NewIntResult(1, nil)
		items, err := (&keyScanner{client: client}).fetchItems(t.Context(), []string{"a", "b"}, []*redis.IntCmd{length, length})
		require.NoError(t, err)
		operation := setOperation{item: items[0], job: new(Job)}
		require.Contains(t, string(operation.AppendCommand(nil, false)), "PX\r\n$4\r\n3000\r\n")
	})
}

// rewrittenServer answers PTTL with replyBesideValue in a pipeline that has the GET, and with laterReply in any other.
type rewrittenServer struct {
	stubServer
	replyBesideValue, laterReply int64
}

func (s rewrittenServer) ProcessPipelineHook(redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(_ context.Context, requests []redis.Cmder) error {
		reply := s.laterReply
		for _, request := range requests {
			if request.Name() == "get" {
				reply = s.replyBesideValue
			} else if request.Name() == "pttl" {
				request.(*redis.Cmd).SetVal(reply)
			}
		}
		return nil
	}
}

func TestValueDoesNotGetLongerTimeToLiveOfLaterWrite(t *testing.T) {
	for server, expected := range map[rewrittenServer]int64{
		{replyBesideValue: 5000, laterReply: replyNoExpiry}: 5000,
		{replyBesideValue: 5000, laterReply: 60000}:         5000,
		{replyBesideValue: replyNoExpiry, laterReply: 5000}: 0,
	} {
		client := redis.NewClient(&redis.Options{Network: "unix", Addr: t.TempDir()})
		client.AddHook(server)
		synctest.Test(t, func(t *testing.T) {
			items, err := (&keyScanner{client: client}).fetchItems(t.Context(), []string{"a"}, []*redis.IntCmd{redis.NewIntResult(1, nil)})
			require.NoError(t, err)
			require.True(t, items[0].Exists)
			require.Equal(t, expected, items[0].ttlMilliseconds, "%+v", server)
		})
		require.NoError(t, client.Close())
	}
}
