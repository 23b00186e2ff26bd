package e2e

import (
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/client"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// startPausableCluster gives d-0 clocks that stop while it is paused, and lets it read the value "old" of the key "freeze".
func startPausableCluster(t *testing.T) *devcluster.Cluster {
	t.Helper()
	cluster, ctx := startClockCluster(t), t.Context()
	require.NoError(t, cluster.KillNode(ctx, "d-0"))
	require.NoError(t, cluster.SetPausingClock(ctx, "d-0", true))
	require.NoError(t, cluster.StartNode(ctx, "d-0"))
	waitUntil(t, func() error { return cluster.WaitUntilReady(ctx) })
	setValue(t, connectToNode(t, cluster, "d-0"), "freeze", "old")
	return cluster
}

// writeDuringPause sets "freeze" to "new" while d-0 is paused, and resumes d-0 inside a partition.
func writeDuringPause(t *testing.T, cluster *devcluster.Cluster) {
	t.Helper()
	ctx := t.Context()
	require.NoError(t, cluster.PauseNode(ctx, "d-0"))
	require.NoError(t, cluster.PartitionSites(ctx, "d")) // No voter's message reveals the pause.
	setValue(t, connectToNode(t, cluster, "a-0"), "freeze", "new")
	require.NoError(t, cluster.ResumeNode(ctx, "d-0"))
}

func TestGoClientReadsNoStaleValueAfterMachinePause(t *testing.T) {
	cluster, ctx := startPausableCluster(t), t.Context()
	reader, err := client.Connect(ctx, client.Options{ConfigPath: cluster.GetConfigPath(), Site: "d"})
	require.NoError(t, err)
	defer reader.Close()
	readFreeze := func() string {
		var value []byte
		waitUntil(t, func() (err error) {
			value, err = reader.Get(ctx, "freeze")
			return err
		})
		return string(value)
	}
	require.Equal(t, "old", readFreeze())
	writeDuringPause(t, cluster)
	require.Equal(t, "new", readFreeze())
}

func TestProxyReadsNoStaleValueAfterMachinePause(t *testing.T) {
	cluster, ctx := startPausableCluster(t), t.Context()
	application := redis.NewClient(&redis.Options{Addr: startProxy(t, cluster.GetConfigPath(), "--site=d"), MaxRetries: -1, ReadTimeout: time.Minute})
	defer application.Close()
	// A read behind WATCH stays on the connection of that WATCH, so it is refused instead of hedged.
	readAfterWatch := func() (value *redis.StringCmd) {
		_, _ = application.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
			pipeline.Do(ctx, "WATCH", "freeze")
			value = pipeline.Get(ctx, "freeze")
			return pipeline.Do(ctx, "UNWATCH").Err()
		})
		return value
	}
	requireValue(t, application, "freeze", "old")
	require.Equal(t, "old", readAfterWatch().Val())
	writeDuringPause(t, cluster)
	orderedValue := make(chan string, 1)
	go func() { orderedValue <- readAfterWatch().Val() }()
	var value string
	waitUntil(t, func() (err error) {
		value, err = application.Get(ctx, "freeze").Result()
		return err
	})
	require.Equal(t, "new", value)
	require.NotEqual(t, "old", <-orderedValue)
}

// A paused guest receives no packets, so the client's kernel delivers a write only some time after the resume.
func TestClientDeadlineDoesNotOutlastMachinePause(t *testing.T) {
	const timeout = 3 * time.Second
	cluster, ctx := startPausableCluster(t), t.Context()
	socket, err := net.Dial("tcp", connectToNode(t, cluster, "d-0").Options().Addr)
	require.NoError(t, err)
	defer func() { _ = socket.Close() }()
	_, err = io.WriteString(socket, "CLIENT DEADLINE 1\r\n")
	require.NoError(t, err)
	var sample protocol.Reply
	require.NoError(t, (&protocol.Reader{Source: socket}).ReadReply(&sample))

	require.NoError(t, cluster.PauseNode(ctx, "d-0"))
	time.Sleep(timeout)
	voter := connectToNode(t, cluster, "a-0")
	setValue(t, voter, "freeze", "new")
	require.NoError(t, cluster.ResumeNode(ctx, "d-0"))
	time.Sleep(timeout / 3)
	_, _ = fmt.Fprintf(socket, "CLIENT DEADLINE %d\r\nSET freeze late\r\n", sample.Elements[0].Integer+timeout.Milliseconds())
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(10*timeout)))
	_, err = io.ReadAll(socket)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "the node closes the connection")
	require.Equal(t, "new", voter.Get(ctx, "freeze").Val())

	writer, err := client.Connect(ctx, client.Options{ConfigPath: cluster.GetConfigPath(), Site: "d"})
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, writer.Set(ctx, "freeze", nil, 0))
}
