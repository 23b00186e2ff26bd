package resp

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/eventloop"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// startSiteWithOnePermit reports every key as so large that one read takes all permits.
func startSiteWithOnePermit(t *testing.T, answerTimeout time.Duration) *testSite {
	return startSite(t, Options{
		AnswerTimeout: answerTimeout, MaxTotalMemory: 4 * maxLargeReadSize, GetStoredSize: func([][]byte) int { return maxLargeReadSize },
	})
}

func TestLargeReadsWaitForMemoryBeforeTheyLoadTheirValues(t *testing.T) {
	for _, commands := range [][]string{
		{"GET " + uncachedKey},
		{"MULTI", "GET " + uncachedKey, "EXEC"},
		{"DEL " + uncachedKey, "GET " + uncachedKey},
	} {
		t.Run(commands[0], func(t *testing.T) {
			t.Parallel()
			site := startSiteWithOnePermit(t, 200*time.Millisecond)
			require.True(t, site.servers[0].largeReadPermits.TryAcquire(1))
			client := site.dialServer(t, 0)
			client.sendCommands(commands...)
			for range commands {
				client.readReply()
			}
			select {
			case <-site.diskReads:
				t.Fatal("the value was loaded without a permit")
			default:
			}
		})
	}
}

func TestQueuedReadOfCachedRecordsWaitsForMemory(t *testing.T) {
	t.Parallel()
	site := startSiteWithOnePermit(t, testTimeout)
	permits := site.servers[0].largeReadPermits
	require.True(t, permits.TryAcquire(1))
	site.holdRequests()
	client := site.dialServer(t, 0)
	client.sendCommands("SET {a}1 1", "MGET {a}1 {a}2", "SET b 1")
	site.completeRequests(site.takeRequests(t, 2)...)
	waitUntil(t, func() bool { return !permits.TryAcquire(0) }) // It fails only behind a waiter.
	permits.Release(1)
	client.expectReplies("+OK", "[1 nil]", "+OK")
}

func TestEveryLargeReadReturnsItsPermit(t *testing.T) {
	site := startSiteWithOnePermit(t, testTimeout)
	go func() {
		for {
			select {
			case <-site.diskReads:
			case <-t.Context().Done():
				return
			}
		}
	}()
	client := site.dialServer(t, 0)
	client.runScript("SET " + uncachedKey + " " + strings.Repeat("v", command.MaxValueSize) + " => +OK")
	for _, hasNoLease := range []bool{false, true} {
		site.update(func() { site.hasNoLease = hasNoLease })
		for _, format := range []string{
			"GET KEY => v...", "STRLEN KEY => :...", "HGET KEY a => -WRONGTYPE...", "MGET KEY a KEY => [v...", "WATCH KEY => +OK\nUNWATCH => +OK",
			"MULTI => +OK\nGET KEY => +QUEUED\nEXEC => [v...", "PERSIST KEY => :0\nGET KEY => v...",
		} {
			client.runScript(strings.ReplaceAll(format, "KEY", uncachedKey))
			waitUntil(t, func() bool { return site.servers[0].largeReadPermits.TryAcquire(maxLargeReadSize) })
			site.servers[0].largeReadPermits.Release(maxLargeReadSize)
		}
	}
}

func TestConnectionKeepsLargeBuffersOnlyIfAllConnectionsCan(t *testing.T) {
	const bufferSize, maxConnectionCount = 1 << 20, 8
	server := startSite(t, Options{MaxTotalMemory: maxConnectionCount * bufferSize}).servers[0]
	c := &connection{server: server, workspace: &workspace{values: make([]byte, bufferSize)}}
	c.socket.Socket = new(eventloop.Socket)
	server.connectionCount.Store(maxConnectionCount)
	c.finishRead()
	require.NotNil(t, c.values)
	server.connectionCount.Add(1)
	c.finishRead()
	require.Nil(t, c.values)

	c.output, c.tlsRecords = make([]byte, 0, maxRetainedSize), make([]byte, 0, maxRetainedSize)
	server.connectionCount.Store(1 << 16)
	c.finishRead()
	require.Equal(t, maxRetainedSize, cap(c.output), "the buffers of a pipeline of small reads")
}
