package resp

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

func TestDiskReadLeavesTheLoopAndKeepsTheReplyOrder(t *testing.T) {
	t.Parallel()
	for _, start := range siteStarters {
		site := start(t, Options{})
		client := site.dialServer(t, 0)
		client.sendCommands("ECHO 1", "GET "+uncachedKey, "ECHO 2")
		<-site.diskReads
		require.False(t, site.servers[0].listConnections()[0].socket.IsOnLoop())
		site.dialServer(t, 0).runScript("GET card => nil")
		<-site.diskReads
		client.expectReplies("1", "nil", "2")
	}
}

// blockCard makes reads of the key card wait for the clock, for the time that getDelay returns.
func blockCard(t *testing.T, site *testSite, getDelay func() time.Duration) *testClient {
	site.dialServer(t, 1).runScript("SET card active => +OK")
	site.update(func() { site.blockedKey = "card" })
	site.getClockDelay.Store(&getDelay)
	return site.dialServer(t, 0)
}

func TestReadThatWaitsForTheClockIsRepeatedWithoutARequest(t *testing.T) {
	t.Parallel()
	const delay = 2 * time.Millisecond
	for _, start := range siteStarters {
		latencies := make(chan time.Duration, 1)
		site := start(t, Options{SlowReadThreshold: delay, RecordDelayedRead: func(latency time.Duration) { latencies <- latency }})
		client := blockCard(t, site, func() time.Duration {
			site.update(func() { site.unblockAt = cmp.Or(site.unblockAt, time.Now().Add(delay)) }) // A stale event can wake the read early.
			return delay
		})
		site.holdRequests()
		client.runScript("ECHO 1 => 1\nMGET other card => [nil active]")
		require.GreaterOrEqual(t, <-latencies, delay)
		client.runScript("SLOWLOG LEN => :1")
		require.EqualValues(t, 1, site.servers[0].GetLocalReadCount())
	}
}

func TestReadThatStaysBlockedIsSubmittedBeforeLaterCommands(t *testing.T) {
	t.Parallel()
	for _, start := range siteStarters {
		site := start(t, Options{})
		var delayCount atomic.Int32
		client := blockCard(t, site, func() time.Duration { delayCount.Add(1); return 5 * time.Millisecond })
		client.sendCommands("GET card")
		waitUntil(t, func() bool { return delayCount.Load() > 0 })
		client.sendCommands("SET card frozen")
		require.NoError(t, client.socket.CloseWrite())
		client.expectReplies("active", "+OK")
		client.expectEOF()
		require.EqualValues(t, maxDelayCount, delayCount.Load())
	}
}

// Many busy connections yield the loop between a command and its reply.
func TestShutdownAnswersEveryExecutedRead(t *testing.T) {
	t.Parallel()
	site := startSite(t, Options{})
	var replyCount atomic.Uint64
	var clients sync.WaitGroup
	for range 48 {
		client := site.dialServer(t, 0)
		clients.Go(func() {
			defer client.socket.Close()
			for reply := new(protocol.Reply); ; replyCount.Add(1) {
				if _, err := client.socket.Write(protocol.EncodePipeline("GET card")); err != nil || client.reader.ReadReply(reply) != nil {
					return
				}
			}
		})
	}
	waitUntil(t, func() bool { return replyCount.Load() > 2000 })
	require.NoError(t, site.servers[0].Shutdown(context.Background()))
	clients.Wait()
	require.Equal(t, site.servers[0].GetLocalReadCount(), replyCount.Load())
}

func TestShutdownAnswersADelayedRead(t *testing.T) {
	t.Parallel()
	for _, start := range siteStarters {
		site := start(t, Options{})
		var isDelayed atomic.Bool
		client := blockCard(t, site, func() time.Duration { isDelayed.Store(true); return time.Hour })
		client.sendCommands("GET card")
		waitUntil(t, isDelayed.Load)
		require.NoError(t, site.servers[0].Shutdown(context.Background()))
		client.expectReplies("active")
		client.expectEOF()
	}
}
