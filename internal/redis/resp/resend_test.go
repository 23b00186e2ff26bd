package resp

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/redis/command"
)

func (s *testSite) refuseRequests(t *testing.T, count int, reply []byte) {
	t.Helper()
	for _, held := range s.takeRequests(t, count) {
		held.done(reply, false)
	}
}

func TestRefusalInPipelineWithWriteHasCodeThatNoLibraryResends(t *testing.T) {
	for _, start := range siteStarters {
		site := start(t, Options{})
		site.holdRequests()
		for _, encode := range []func(string) []byte{command.EncodeTryAgain, command.EncodeClusterDown, command.EncodeLoading} {
			refusal := encode("cause")
			code, _, _ := strings.Cut(string(refusal), " ")
			resendable, final := code+" cause", code+"_PIPELINED cause"
			client := site.dialClusterPort(t, 0)

			for range 20 {
				client.sendCommands("MULTI", "SET card alone", "EXEC")
				site.refuseRequests(t, 1, refusal)
				client.expectReplies("+OK", "+QUEUED", resendable)
			}

			client.sendCommands("SET card unfrozen")
			first := site.takeRequests(t, 1)[0]
			client.sendCommands("SET card frozen")
			site.completeRequests(site.takeRequests(t, 1)...)
			first.done(refusal, false)
			client.expectReplies(final, "+OK")

			// The successor of this write may be in the network.
			client.sendCommands("SET card unfrozen")
			site.refuseRequests(t, 1, refusal)
			client.expectReplies(final)

			client = site.dialServer(t, 0)
			client.sendText(encodeCommand("CLIENT", "SETINFO", "LIB-NAME", "library") + encodeCommand("SET", "card", "unfrozen") + "*3\r\n$3\r\nSE")
			site.refuseRequests(t, 1, refusal)
			client.expectReplies("+OK", final)

			proxy := site.dialServer(t, 0)
			proxy.sendCommands("SET card unfrozen", "SET card frozen")
			site.refuseRequests(t, 2, refusal)
			proxy.expectReplies(resendable, resendable)
		}
	}
}

// The library would repeat the whole pipeline, with the write that the connection has not parsed yet.
func TestRefusalOfReadBeforeUnparsedInputIsNotResendable(t *testing.T) {
	for _, start := range siteStarters {
		site := start(t, Options{})
		site.update(func() { site.isHolding, site.hasNoLease = true, true })
		client := site.dialClusterPort(t, 0)
		client.sendText(encodeCommand("GET", "card") + "*2\r\n$4\r\nIN")
		site.refuseRequests(t, 1, command.EncodeTryAgain("cause"))
		client.expectReplies("-TRYAGAIN_PIPELINED cause")

		client.sendText("FO\r\n$4\r\nnone\r\n")
		client.readReply()
		client.sendCommands("GET card")
		site.refuseRequests(t, 1, command.EncodeTryAgain("cause"))
		client.expectReplies("-TRYAGAIN cause")
	}
}

func TestRefusalsOfPipelinedReadsStayResendable(t *testing.T) {
	site := startSite(t, Options{})
	site.update(func() { site.isHolding, site.hasNoLease = true, true })
	client := site.dialClusterPort(t, 0)
	client.sendCommands("GET first", "GET second")
	site.refuseRequests(t, 2, command.EncodeTryAgain("cause"))
	client.expectReplies("-TRYAGAIN cause", "-TRYAGAIN cause")
}

func TestDefaultGoRedisDoesNotRepeatPipelineAfterRefusal(t *testing.T) {
	site := startSite(t, Options{})
	client := redis.NewClient(&redis.Options{Addr: site.addresses[0], ReadTimeout: testTimeout})
	defer func() { require.NoError(t, client.Close()) }()
	site.holdRequests()
	pipeline, result := client.Pipeline(), make(chan error)
	pipeline.IncrBy(t.Context(), "refused", 70)
	pipeline.IncrBy(t.Context(), "spent", 70)
	go func() { _, err := pipeline.Exec(t.Context()); result <- err }()
	held := site.takeRequests(t, 2)
	site.releaseRequests()
	held[0].done(command.EncodeTryAgain("overload"), false)
	site.completeRequests(held[1])
	err := <-result
	requireResult(t, client.Get(t.Context(), "spent"), "70")
	require.ErrorContains(t, err, "TRYAGAIN_PIPELINED")
}

// A library would resend MULTI to EXEC, without the WATCH.
func TestRefusalOfWatchedTransactionAbortsIt(t *testing.T) {
	site := startSite(t, Options{})
	site.holdRequests()
	client := site.dialServer(t, 0)
	client.runScript("WATCH card => +OK")
	client.sendCommands("MULTI", "SET card unfrozen", "EXEC")
	site.refuseRequests(t, 1, command.EncodeClusterDown("cause"))
	client.expectReplies("+OK", "+QUEUED", "-EXECABORT Transaction discarded because of: CLUSTERDOWN cause")
}

// The library may learn the new slot map first, and send a later write of the key to the new node.
// So at any age of the connection's load and of the map, the write runs here or is refused, unless it is confirmed.
func TestNoRedirectionWaitsBehindWrite(t *testing.T) {
	for _, servingNodes := range []nodeIDs{{2}, {1, 2}} {
		for _, age := range []time.Duration{-time.Hour, 0, minBusyDuration, busyRedirectInterval, redirectTurnCount * busyRedirectInterval, time.Hour} {
			t.Run(fmt.Sprint(servingNodes, age), func(t *testing.T) {
				site := startSite(t, Options{})
				site.holdRequests()
				client := site.dialClusterPort(t, 0)
				client.sendCommands("SET slow 1")
				slow := site.takeRequests(t, 1)
				site.claimRanges(servingNodes)
				startedAt := time.Now()
				client.sendCommands("SET foo 1") // The first command for a moved slot starts minBusyDuration.
				slow = append(slow, site.takeRequests(t, 1)...)
				site.advanceClock(age)
				// The last read shows an old map, but too early: the client can reload it while the writes are unanswered.
				client.sendCommands("SET card unfrozen", "GET {foo}other")
				waitUntil(t, func() bool { return site.servers[0].GetLocalReadCount() == 1 })
				site.completeRequests(slow...)
				site.releaseRequests()
				client.expectReplies("+OK", "+OK")
				reply := client.readReply()
				client.expectReplies("nil")
				if reply == "+OK" {
					site.dialServer(t, 0).runScript("GET card => unfrozen")
					return
				}
				require.Regexp(t, "^-TRYAGAIN_PIPELINED", reply)
				require.GreaterOrEqual(t, age+time.Since(startedAt), minBusyDuration, "a client that awaits its batch is served")
				site.dialServer(t, 0).runScript("GET card => nil")
			})
		}
	}
}

// closingConnection loses the reply to the first INCRBY, as a crash of the node does.
type closingConnection struct {
	net.Conn
	hasClosed *atomic.Bool
}

func (c closingConnection) Write(data []byte) (int, error) {
	size, err := c.Conn.Write(data)
	if err == nil && bytes.Contains(data, []byte("incrby")) && !c.hasClosed.Swap(true) {
		_, err = c.Read(make([]byte, 1))
		err = errors.Join(err, c.Close(), io.EOF)
	}
	return size, err
}

// The cases that debit twice are those outside the assumption on clients in docs/guarantees.md.
func TestDefaultGoRedisDebitsTwiceOnlyIfItCannotBeRefused(t *testing.T) {
	for name, test := range map[string]struct {
		attributes []security.Attribute
		hidesName  bool
		expected   string
	}{
		"new user":                      {[]security.Attribute{security.AttributeRefuseResends}, false, ""},
		"hidden name with require_once": {[]security.Attribute{security.AttributeRequireOnce}, true, ""},
		"hidden name":                   {[]security.Attribute{security.AttributeRefuseResends}, true, "140"},
		"user without attributes":       {nil, false, "140"},
	} {
		hasClosed := new(atomic.Bool)
		client := redis.NewClient(&redis.Options{
			Addr: startSite(t, Options{Users: createWriter(t, test.attributes...)}).addresses[0], Password: "default-password", DisableIdentity: test.hidesName,
			Dialer: func(ctx context.Context, network, address string) (net.Conn, error) {
				connection, err := new(net.Dialer).DialContext(ctx, network, address)
				return closingConnection{connection, hasClosed}, err
			},
		})
		err := client.IncrBy(t.Context(), "spent", 70).Err()
		require.Equal(t, test.expected == "", redis.HasErrorPrefix(err, "NOPERM"), "%s: %v", name, err)
		require.Equal(t, test.expected, client.Get(t.Context(), "spent").Val(), name)
		require.NoError(t, client.Close())
	}
}

func TestEveryImmediateRefusalBeforeAWriteForbidsAResend(t *testing.T) {
	site := startSite(t, Options{MaxTotalMemory: 512 << 10, CheckServing: func() error { return command.Error("TRYAGAIN cause") }})
	site.dialServer(t, 0).runScript("SET a " + strings.Repeat("v", 100<<10) + " => +OK")
	for _, refused := range []string{"MGET a a a a a a", "PING", "DBSIZE", "SCAN 0"} {
		client := site.dialServer(t, 0)
		client.runScript("CLIENT SETINFO LIB-NAME library => +OK")
		if refused == "DBSIZE" || refused == "SCAN 0" {
			client.sendCommands(formatClockBound(clockIncarnation, time.Hour))
			client.expectReplies(clockSampleReply)
		}
		client.runScript(refused + " => -TRYAGAIN ...")
		client.sendCommands(refused, "SET b 1")
		client.expectReplies("-TRYAGAIN_PIPELINED ...", "+OK")
	}
}
