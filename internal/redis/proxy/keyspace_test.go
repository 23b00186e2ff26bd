package proxy

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/routing"
	"github.com/leasekv/leasekv/internal/redis/routing/routingtest"
	"github.com/leasekv/leasekv/internal/testing/stalltest"
)

// startRegionalProxy returns a proxy at site a, whose node is down. Its file has no keyspace, and its fallback sites are b and c.
func startRegionalProxy(t testing.TB, handler routingtest.Handler, prepareCluster func(*routingtest.Cluster)) (*testCluster, *routingtest.Cluster) {
	cluster := routingtest.StartCluster(t, handler, "a-0", "b-0", "c-0")
	require.NoError(t, cluster.Nodes["a-0"].Listener.Close())
	prepareCluster(cluster)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	p, err := New(Options{AnswerTimeout: testTimeout, Options: routing.Options{
		Cluster: cluster.Topology, Site: "a", FallbackSites: []string{"b", "c"}, ProbeTimeout: testTimeout, FallbackDelay: testTimeout,
	}})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var server sync.WaitGroup
	server.Go(func() { assert.NoError(t, p.Serve(ctx, listener)) })
	t.Cleanup(func() { cancel(); server.Wait() })
	return &testCluster{t: t, proxy: p, address: listener.Addr().String()}, cluster
}

// refuseOutsideKeyspace answers with the node's name, and fails the test if site b gets more than HELLO or a query of the priority.
func refuseOutsideKeyspace(t *testing.T) routingtest.Handler {
	return func(request routingtest.Request) string {
		assert.True(t, request.Node.Site != "b" || request.Arguments[0] == "CLIENT", "site b got %q", request.Arguments)
		return "+" + request.Node.Name + "\r\n"
	}
}

func TestFirstLoginFetchesKeyspaces(t *testing.T) {
	t.Parallel()
	c, _ := startRegionalProxy(t, refuseOutsideKeyspace(t), func(cluster *routingtest.Cluster) {
		cluster.RequiresLogin.Store(true)
		cluster.SetKeyspace(1, "a", "c")
	})
	c.proxy.router.WaitForSurvey(t.Context())
	c.connectClient("AUTH app password").expectReplies("+OK")
	slot, err := c.proxy.router.LocateKey([]byte("eu:card"))
	require.NoError(t, err)
	require.EqualValues(t, 1, slot.GetKeyspace())
}

func TestDiagnosticsStayAtSitesWithSameKeyspaces(t *testing.T) {
	t.Parallel()
	c, _ := startRegionalProxy(t, refuseOutsideKeyspace(t), func(cluster *routingtest.Cluster) { cluster.SetKeyspace(1, "b") })
	c.proxy.router.WaitForSurvey(t.Context())
	for _, text := range []string{"HOTKEYS GET", "SLOWLOG GET"} {
		require.Eventually(t, func() bool { return c.runCommand(text) == "+c-0\r\n" || t.Failed() }, testTimeout, time.Millisecond)
	}
	require.Equal(t, "*1\r\n$7\r\neu:card\r\n", c.runCommand("COMMAND GETKEYS SET eu:card 4111"))
}

func TestQueuedTransactionFollowsNewKeyspace(t *testing.T) {
	t.Parallel()
	c, cluster := startRegionalProxy(t, refuseOutsideKeyspace(t), func(*routingtest.Cluster) {})
	client := c.connectClient("MULTI", "SET eu:card 4111")
	client.expectReplies("+OK", "+QUEUED")
	cluster.SetKeyspace(1, "b", "c")
	require.Eventually(t, func() bool { return c.proxy.router.GetKeyspaceVersion() != 0 }, testTimeout, time.Millisecond)
	client.sendCommands("EXEC")
	client.expectReplies("-WRONGSITE")
}

func (c *testCluster) runCommand(text string) string {
	client := c.connectClient(text)
	defer client.connection.Close()
	reply, err := client.reader.ReadEncodedReply()
	assert.NoError(c.t, err)
	return string(reply)
}

// Paused nodes let the confirmation lapse without a failed probe, as a pause of the proxy does.
func TestCommandsAwaitLateConfirmation(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		c, cluster := startRegionalProxy(t, func(routingtest.Request) string { return "+OK\r\n" }, func(*routingtest.Cluster) {})
		router := c.proxy.router
		router.WaitForSurvey(t.Context())
		require.Eventually(t, func() bool { return c.runCommand("GET card") == "+OK\r\n" && c.runCommand("SET card 1") == "+OK\r\n" }, testTimeout, time.Millisecond)
		for _, n := range cluster.Nodes {
			n.Pause.Lock()
		}
		require.Eventually(t, func() bool {
			return router.CheckTarget(0, router.SelectOrderedNode(0, nil), 0) != nil
		}, testTimeout, time.Millisecond)
		reader, writer := c.connectClient("GET card"), c.connectClient("SET card 2")
		time.Sleep(100 * time.Millisecond) // A longer or shorter delay cannot fail the test.
		for _, n := range cluster.Nodes {
			n.Pause.Unlock()
		}
		reader.expectReplies("+OK")
		writer.expectReplies("+OK")
	})
}
