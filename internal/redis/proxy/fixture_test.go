package proxy

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/eventloop"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

// testTimeout only ends a test that has already failed.
const testTimeout = time.Minute

// receivedCommand is a command that a fake node leaves for the test to answer.
type receivedCommand struct {
	text       string
	connection net.Conn
	// These are the connection's last CLIENT DEADLINE and CLIENT START, or zero.
	deadline, start time.Time
	// priority is that of the connection's handshake.
	priority          string
	followsClockBound bool
}

func (r receivedCommand) sendReplies(lines ...string) {
	_, _ = r.connection.Write(encodeLines(lines...))
}

func encodeLines(lines ...string) []byte { return []byte(strings.Join(lines, "\r\n") + "\r\n") }

// fakeNode answers the handshake, HELLO, CLIENT CLOCK, the query CLIENT PRIORITY, CLIENT DEADLINE, CLIENT START and CLUSTER ROUTES itself.
type fakeNode struct {
	t        testing.TB
	listener net.Listener
	commands chan receivedCommand
	routes   atomic.Pointer[string]
	// Without hasDeadlines, the node has an earlier release.
	hasDeadlines     atomic.Bool
	removedUser      atomic.Pointer[string]
	hasRejectedProbe atomic.Bool
	routesQueryCount atomic.Int32
	// With isLoginRefused, the node has no majority and knows no password.
	isLoginRefused atomic.Bool
	// With lacksHighPriority, the node has release b1d367f.
	lacksHighPriority atomic.Bool
}

// orderedConnection sends a fake node's own replies after the test's replies to the earlier commands.
type orderedConnection struct {
	net.Conn
	mutex sync.Mutex
	// replies has an element for each unanswered command, which is nil if the test answers it.
	replies [][]byte
}

func (c *orderedConnection) queueReply(reply []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.replies = append(c.replies, reply)
	c.flushReplies()
}

func (c *orderedConnection) flushReplies() {
	for ; len(c.replies) > 0 && c.replies[0] != nil; c.replies = c.replies[1:] {
		_, _ = c.Conn.Write(c.replies[0])
	}
}

// Write takes whole replies of the test.
func (c *orderedConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reader := newReplyReader(bytes.NewReader(data))
	for reply, err := reader.ReadEncodedReply(); err == nil; reply, err = reader.ReadEncodedReply() {
		c.replies[0] = reply
		c.flushReplies()
	}
	return len(data), nil
}

func (n *fakeNode) serveConnection(socket net.Conn) {
	connection := &orderedConnection{Conn: socket}
	defer connection.Close()
	reader, parsed := protocol.Reader{Source: connection}, protocol.Reply{}
	clockOrigin, deadline, userName := time.Now().Add(-time.Hour), time.Time{}, ""
	var start time.Time
	isInHandshake, hasClockBound, priority := true, false, ""
	for reader.ReadReply(&parsed) == nil {
		var words []string
		for _, element := range parsed.Elements {
			words = append(words, string(element.Data))
		}
		switch received, routes := (receivedCommand{strings.Join(words, " "), connection, deadline, start, priority, hasClockBound}), n.routes.Load(); {
		case n.isLoginRefused.Load() && words[0] == "AUTH":
			connection.queueReply(encodeLines("-CLUSTERDOWN a majority of the voters is unreachable"))
		case n.isLoginRefused.Load():
			connection.queueReply(encodeLines("-NOAUTH Authentication required."))
		case words[0] == "CLIENT" && (words[1] == "DEADLINE" || words[1] == "ORIGIN") && n.removedUser.Load() != nil && *n.removedUser.Load() == userName:
			connection.queueReply(encodeLines("-NOAUTH the user was removed"))
			_ = socket.(*net.TCPConn).CloseWrite()
			_, _ = io.Copy(io.Discard, socket)
			return
		case received.text == "CLIENT PRIORITY" && userName == "loader":
			connection.queueReply(encodeLines("+LOW"))
		case received.text == "CLIENT PRIORITY":
			connection.queueReply(encodeLines("+NORMAL"))
		case strings.HasPrefix(received.text, "CLIENT ORIGIN"), received.text == "CLIENT NO-WAIT ON": // As in release b1d367f.
			connection.queueReply(encodeLines("-ERR unknown subcommand"))
		case received.text == "CLIENT PRIORITY HIGH" && n.lacksHighPriority.Load():
			connection.queueReply(encodeLines("-ERR priority is 'HIGH', expected LOW or NORMAL"))
		case isInHandshake && words[0] == "AUTH":
			userName = words[1]
			connection.queueReply(encodeLines("+OK"))
		case isInHandshake && strings.HasPrefix(received.text, "CLIENT PRIORITY"):
			priority = words[2]
			connection.queueReply(encodeLines("+OK"))
		case strings.HasPrefix(received.text, "CLIENT CLOCK"):
			isInHandshake, hasClockBound = false, len(words) > 2
			connection.queueReply(encodeLines("*3", ":1", fmt.Sprint(":", time.Since(clockOrigin).Microseconds()), ":0"))
		case words[0] == "HELLO":
			if connection.queueReply(encodeLines("*0")); len(words) > 3 {
				userName = words[3]
			}
		case strings.HasPrefix(received.text, "CLIENT DEADLINE") && n.hasDeadlines.Load():
			duration, _ := time.ParseDuration(words[2] + "ms")
			deadline = clockOrigin.Add(duration)
			connection.queueReply(encodeLines("*2", fmt.Sprint(":", time.Since(clockOrigin).Milliseconds()), ":0")) // The proxy must wait for deadlines before cluster version 8 too.
		case strings.HasPrefix(received.text, "CLIENT START"):
			duration, _ := time.ParseDuration(words[2] + "ms")
			if start = clockOrigin.Add(duration); duration == 0 {
				start = time.Time{}
			}
			connection.queueReply(encodeLines("-ERR unknown subcommand")) // As in release ef148fdb.
		case strings.HasPrefix(received.text, "CLIENT DEADLINE"):
			connection.queueReply(encodeLines("-ERR unknown subcommand"))
		case words[0] == "CLUSTER" && n.removedUser.Load() != nil && (userName == "" || *n.removedUser.Load() == userName):
			connection.queueReply(encodeLines("-NOAUTH the user was removed"))
			n.hasRejectedProbe.CompareAndSwap(false, userName != "")
		case received.text == "CLUSTER MEMBERS":
			connection.queueReply(encodeLines("-ERR unknown subcommand"))
		case words[0] == "CLUSTER":
			n.routesQueryCount.Add(1)
			connection.queueReply(command.AppendBulk(nil, *routes))
		default:
			hasClockBound = false
			connection.queueReply(nil)
			n.commands <- received
		}
	}
}

// expectCommands returns the last of the next commands, which must have arrived on one connection.
func (n *fakeNode) expectCommands(expected ...string) (last receivedCommand) {
	n.t.Helper()
	for index, text := range expected {
		select {
		case received := <-n.commands:
			require.Equal(n.t, text, received.text)
			require.True(n.t, index == 0 || received.connection == last.connection, "%s used another connection", text)
			last = received
		case <-time.After(testTimeout):
			n.t.Fatalf("timeout while waiting for %s", text)
		}
	}
	return last
}

func (n *fakeNode) waitForRejectedProbe() {
	require.Eventually(n.t, func() bool { return n.hasRejectedProbe.Swap(false) }, testTimeout, time.Millisecond)
}

// testCluster has the nodes 0 and 1 in site a, each with a copy of everything, and the node 2 in site b.
// The primary of the key bar is node 0, and that of foo is node 1.
type testCluster struct {
	t       testing.TB
	nodes   []*fakeNode
	proxy   *Proxy
	address string
	stop    context.CancelFunc
}

func startProxy(t testing.TB, options Options) *testCluster {
	listen := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		return listener
	}
	c := &testCluster{t: t}
	var members []topology.Node
	for index, siteName := range []string{"a", "a", "b"} {
		n := &fakeNode{t: t, listener: listen(), commands: make(chan receivedCommand, 100)}
		n.routes.Store(new(fmt.Sprintf(`{"site":%q,"can_serve":true}`, siteName)))
		go func() {
			for connection, err := n.listener.Accept(); err == nil; connection, err = n.listener.Accept() {
				go n.serveConnection(connection)
			}
		}()
		name := fmt.Sprint("node", index)
		c.nodes, members = append(c.nodes, n), append(members, topology.Node{
			ID: topology.NodeID(index + 1), Name: name, Site: siteName, ClientAddress: n.listener.Addr().String(), PeerAddress: name + ":1", AdminAddress: name + ":2",
		})
	}
	var err error
	options.Site, options.FallbackSites, options.FallbackDelay, options.ProbeTimeout = "a", []string{"b"}, testTimeout, testTimeout
	options.DialTimeout, options.SilenceMargin = cmp.Or(options.DialTimeout, testTimeout), testTimeout
	options.Cluster, err = topology.NewCluster(2, 2, []topology.Site{{Name: "a", Region: "a"}, {Name: "b", Region: "b", IsVoter: true}}, members)
	require.NoError(t, err)
	c.proxy, err = New(options)
	require.NoError(t, err)
	c.proxy.reader.OpenConnections(t.Context(), routing.Identity{})
	ctx, cancel := context.WithCancel(context.Background())
	listener, served := listen(), make(chan error)
	c.address, c.stop = listener.Addr().String(), cancel
	go func() { served <- c.proxy.Serve(ctx, listener) }()
	t.Cleanup(func() {
		if cancel(); !t.Failed() {
			require.NoError(t, <-served)
			require.Zero(t, c.proxy.memorySize.Load())
			c.expectNoCommand()
		}
	})
	return c
}

var (
	withHedging    = newOptions(testTimeout, 0)
	withoutHedging = newOptions(testTimeout, testTimeout)
)

func newOptions(answerTimeout, hedgeDelay time.Duration) Options {
	return Options{AnswerTimeout: answerTimeout, Options: routing.Options{HedgeDelay: hedgeDelay}}
}

// discardCommands allows for commands with text that the proxy sends only if their timeout has not ended yet.
func (n *fakeNode) discardCommands(text string) {
	for time.Sleep(100 * time.Millisecond); len(n.commands) > 0; {
		n.expectCommands(text)
	}
}

func (c *testCluster) expectNoCommand() {
	c.t.Helper()
	time.Sleep(30 * time.Millisecond)
	for index, n := range c.nodes {
		if len(n.commands) > 0 {
			c.t.Fatalf("node %d received %s", index, (<-n.commands).text)
		}
	}
}

type testClient struct {
	t          testing.TB
	connection net.Conn
	reader     *protocol.Reader
}

func (c *testCluster) connectClient(commands ...string) *testClient {
	connection, err := net.Dial("tcp", c.address)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	require.NoError(c.t, connection.SetDeadline(time.Now().Add(testTimeout)))
	client := &testClient{c.t, connection, newReplyReader(connection)}
	client.sendCommands(commands...)
	return client
}

// openSocket returns a socket for a session that the test does not serve.
func (c *testCluster) openSocket() *eventloop.Socket {
	socket, err := c.proxy.poller.AdoptConnection(c.connectClient().connection.(*net.TCPConn))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = socket.Close() })
	return socket
}

// connectBulkUser returns a client whose user has the bulk attribute.
func (c *testCluster) connectBulkUser(commands ...string) *testClient {
	client := c.connectClient("HELLO 2 AUTH loader secret")
	client.expectReplies("*0")
	client.sendCommands(commands...)
	return client
}

func (c *testClient) sendCommands(commands ...string) {
	_, err := c.connection.Write(protocol.EncodePipeline(commands...))
	require.NoError(c.t, err)
}

// expectReplies compares prefixes, with spaces in place of line ends.
func (c *testClient) expectReplies(prefixes ...string) {
	c.t.Helper()
	for _, prefix := range prefixes {
		reply, err := c.reader.ReadEncodedReply()
		require.NoError(c.t, err)
		require.True(c.t, strings.HasPrefix(strings.ReplaceAll(string(reply), "\r\n", " "), prefix), "reply is %.200q, expected %q", reply, prefix)
	}
}
