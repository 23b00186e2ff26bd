package routing

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/routing/routingtest"
	"github.com/leasekv/leasekv/internal/redis/slotmap"
)

func startReader(t testing.TB, cluster *routingtest.Cluster) *Reader {
	reader, err := NewReader(connectRouter(t, cluster))
	require.NoError(t, err)
	t.Cleanup(reader.Close)
	return reader
}

type readResult struct {
	replies string
	err     error
}

// newRead returns a read of slot 0.
func newRead(commands ...string) (*Read, <-chan readResult) {
	result := make(chan readResult, 1)
	return &Read{
		Commands: protocol.EncodePipeline(commands...), CommandCount: len(commands), Deadline: time.Now().Add(time.Minute),
		HandleResult: func(replies []byte, err error) { result <- readResult{string(replies), err} },
	}, result
}

func startRead(reader *Reader, commands ...string) <-chan readResult {
	read, result := newRead(commands...)
	reader.StartRead(read)
	return result
}

func replyWithNodeName(request routingtest.Request) string { return "+" + request.Node.Name + "\r\n" }

func pauseNodes(t *testing.T, cluster *routingtest.Cluster, names ...string) {
	for _, name := range names {
		cluster.Nodes[name].Pause.Lock()
		t.Cleanup(cluster.Nodes[name].Pause.Unlock)
	}
}

func TestReadAvoidsPausedCopyAndThenPausedSite(t *testing.T) {
	for _, isEarlierRelease := range []bool{false, true} {
		cluster := routingtest.StartCluster(t, replyWithNodeName, "a-0", "a-1", "b-0")
		cluster.Nodes["a-1"].IsEarlierRelease.Store(isEarlierRelease)
		reader := startReader(t, cluster)
		pauseNodes(t, cluster, "a-0")
		cluster.Nodes["b-0"].Pause.Lock()
		result := <-startRead(reader, "GET k", "GET k")
		cluster.Nodes["b-0"].Pause.Unlock()
		require.Equal(t, readResult{replies: "+a-1\r\n+a-1\r\n"}, result)
		pauseNodes(t, cluster, "a-1")
		require.Equal(t, readResult{replies: "+b-0\r\n"}, <-startRead(reader, "GET k"))
		require.EqualValues(t, 1, reader.GetStatistics().FallbackCount)
	}
}

func TestReadContinuesAfterRefusalsAndFailures(t *testing.T) {
	replies := []string{"-TRYAGAIN x\r\n", routingtest.CloseConnection, "-LOADING x\r\n", "-CLUSTERDOWN x\r\n", "-NOPERM x\r\n"}
	var requestCount atomic.Int64
	reader := startReader(t, routingtest.StartCluster(t, func(routingtest.Request) string {
		return replies[min(int(requestCount.Add(1)), len(replies))-1]
	}, "a-0", "a-1"))
	require.Equal(t, readResult{replies: "-NOPERM x\r\n"}, <-startRead(reader, "GET k"))
}

func TestWaitingReadsDelayNoOtherReadAndShareLinks(t *testing.T) {
	release := make(chan struct{})
	cluster := routingtest.StartCluster(t, func(request routingtest.Request) string {
		if strings.HasPrefix(request.Arguments[1], "written") {
			<-release
		}
		return "+" + request.Arguments[1] + "\r\n"
	}, "a-0")
	reader := startReader(t, cluster)
	var results []<-chan readResult
	for index := range 2 * maxReadLinkCount {
		results = append(results, startRead(reader, fmt.Sprint("GET written", index%10)))
		require.Equal(t, readResult{replies: "+other\r\n"}, <-startRead(reader, "GET other"))
	}
	close(release)
	for index, result := range results {
		require.Equal(t, readResult{replies: fmt.Sprintf("+written%d\r\n", index%10)}, <-result)
	}
	require.Less(t, cluster.Nodes["a-0"].ConnectionCount.Load(), int64(60))
}

func TestMoreReadsThanLinksGetTheirOwnReplies(t *testing.T) {
	release := make(chan struct{})
	var requestCount atomic.Int64
	reader := startReader(t, routingtest.StartCluster(t, func(request routingtest.Request) string {
		if request.RefusesWaitingReads {
			return protocol.ReplyReadMustWait
		}
		if requestCount.Add(1) == maxReadLinkCount {
			close(release)
		}
		<-release
		return "+" + request.Arguments[1] + "\r\n"
	}, "a-0"))
	var results []<-chan readResult
	for index := range 4 * maxReadLinkCount {
		results = append(results, startRead(reader, fmt.Sprint("GET ", index, " ", strings.Repeat("x", index*8))))
	}
	for index, result := range results {
		require.Equal(t, readResult{replies: fmt.Sprintf("+%d\r\n", index)}, <-result)
	}
}

func TestRestartedReadGetsNoReplyOfItsEarlierUseOrOfAnotherUser(t *testing.T) {
	var requestCount atomic.Int64
	reader := startReader(t, routingtest.StartCluster(t, func(request routingtest.Request) string {
		if count := requestCount.Add(1); count%97 == 0 {
			return routingtest.CloseConnection
		} else if count%7 == 0 {
			time.Sleep(2 * time.Millisecond)
		}
		return "+" + request.UserName + request.Arguments[1] + "\r\n"
	}, "a-0", "a-1"))
	var users sync.WaitGroup
	for _, userName := range []string{"app", "app", "fraud", "fraud"} {
		users.Go(func() {
			read, result := newRead("")
			for index := range 300 {
				read.Identity, read.Commands = Identity{UserName: userName, Password: "password"}, protocol.AppendCommand(read.Commands[:0], "GET", fmt.Sprint(index))
				reader.StartRead(read)
				assert.Equal(t, readResult{replies: fmt.Sprintf("+%s%d\r\n", userName, index)}, <-result)
			}
		})
	}
	users.Wait()
}

func TestReadEndsWithItsCause(t *testing.T) {
	reader := startReader(t, routingtest.StartCluster(t, func(routingtest.Request) string { return routingtest.OmitReply }, "a-0"))
	read, result := newRead("GET k")
	reader.StartRead(read)
	reader.CancelRead(read, context.Canceled)
	require.ErrorIs(t, (<-result).err, context.Canceled)
	read.Identity.UserName = "app"
	reader.StartRead(read)
	require.ErrorContains(t, (<-result).err, "WRONGPASS")
	read.Identity, read.Deadline = Identity{}, time.Now().Add(20*time.Millisecond)
	reader.StartRead(read)
	require.ErrorIs(t, (<-result).err, context.DeadlineExceeded)
	result = startRead(reader, "GET k")
	reader.Close()
	require.ErrorIs(t, (<-result).err, ErrClosed)
	require.ErrorIs(t, (<-startRead(reader, "GET k")).err, ErrRefused)
}

func TestClockBoundRevealsMachinePauseOnANewConnection(t *testing.T) {
	var closesConnection atomic.Bool
	cluster := routingtest.StartCluster(t, func(request routingtest.Request) string {
		if closesConnection.Load() {
			return routingtest.CloseConnection
		}
		return fmt.Sprintf("+is behind: %t\r\n", request.ClockBound.After(time.Now()))
	}, "a-0")
	reader, target := startReader(t, cluster), cluster.Nodes["a-0"]
	require.Equal(t, readResult{replies: "+is behind: false\r\n"}, <-startRead(reader, "GET k"))
	target.ClockLag.Store(int64(time.Minute))
	closesConnection.Store(true)
	connectionCount, result := target.ConnectionCount.Load(), startRead(reader, "GET k")
	require.Eventually(t, func() bool { return target.ConnectionCount.Load() > connectionCount+1 }, time.Minute, time.Millisecond)
	closesConnection.Store(false)
	require.Equal(t, readResult{replies: "+is behind: true\r\n"}, <-result)
}

func TestBurstOfReadsStartsOneHandshakeAtANearNode(t *testing.T) {
	cluster := routingtest.StartCluster(t, replyWithNodeName, "a-0")
	reader := startReader(t, cluster)
	pauseNodes(t, cluster, "a-0")
	reader.router.recordAnswer(slotmap.Routes{Site: "a"}, 100*time.Microsecond)
	for index := range 100 {
		startRead(reader, fmt.Sprint("GET ", index))
	}
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	require.Equal(t, 1, reader.getPool(poolKey{node: reader.router.selectNode(0, nil)}).dialCount)
}

func TestReadReturnsToARefusingCopyWhileTheOtherIsSilent(t *testing.T) {
	var hasRefused atomic.Bool
	reader := startReader(t, routingtest.StartCluster(t, func(request routingtest.Request) string {
		if request.Node.Name == "a-0" {
			return routingtest.OmitReply
		} else if !hasRefused.Swap(true) {
			return "-TRYAGAIN x\r\n"
		}
		return "+OK\r\n"
	}, "a-0", "a-1"))
	read, result := newRead("GET k")
	read.Deadline = time.Now().Add(protocol.AnswerTimeout)
	reader.StartRead(read)
	require.Equal(t, readResult{replies: "+OK\r\n"}, <-result)
}
