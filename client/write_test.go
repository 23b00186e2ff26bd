package client

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/routing"
	"github.com/leasekv/leasekv/internal/redis/routing/routingtest"
)

// fakeNode collects the commands of each attempt, and passes them to a test.
type fakeNode struct {
	*routingtest.Node
	cluster  *routingtest.Cluster
	client   *Client
	attempts chan string
	// lastStart is the CLIENT START of the last write.
	lastStart atomic.Pointer[time.Time]
}

// startFakeNode calls getReply with the number of an attempt, from 1, and its commands on separate lines.
func startFakeNode(t *testing.T, options Options, isEarlierRelease bool, getReply func(number int, attempt string) string) *fakeNode {
	n := &fakeNode{attempts: make(chan string, 100)}
	var pendingByAddress sync.Map
	var attemptCount atomic.Int64
	cluster := routingtest.StartCluster(t, func(request routingtest.Request) string {
		stored, _ := pendingByAddress.LoadAndDelete(request.ClientAddress)
		attempt, _ := stored.(string)
		if attempt += strings.Join(request.Arguments, " ") + "\n"; strings.HasPrefix(attempt, "MULTI") && request.Arguments[0] != "EXEC" {
			pendingByAddress.Store(request.ClientAddress, attempt)
			return "+OK\r\n"
		}
		if request.Arguments[0] != "PTTL" {
			n.lastStart.Store(&request.Start)
		}
		n.attempts <- attempt
		return getReply(int(attemptCount.Add(1)), attempt)
	}, "a-0")
	n.Node, n.cluster = cluster.Nodes["a-0"], cluster
	n.IsEarlierRelease.Store(isEarlierRelease)
	options.Addresses = []string{n.GetAddress()}
	var err error
	n.client, err = Connect(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(n.client.Close)
	n.setAttemptLifetime(200 * time.Millisecond)
	for support := &n.client.recordSupport; !support.isPresent.Load() && !support.isAbsent.Load(); {
		n.client.refreshRecordSupport(t.Context(), 0)
	}
	return n
}

func (n *fakeNode) setAttemptLifetime(lifetime time.Duration) {
	n.client.writer.Close()
	n.client.writer = routing.NewWriter(n.client.router, routing.WriterOptions{AttemptLifetime: lifetime})
}

func TestLostReplyIsFollowedOnlyByTheSameDeduplicatedAttempt(t *testing.T) {
	set, increment := NewSet("{k}2", nil, 0), NewIncrement("k", 1)
	newWrite := func(arguments ...string) Command { return newKeyCommand(kindWrite, arguments...) }
	for name, test := range map[string]struct {
		commands                                                 []Command
		resendsAllWrites, isResentWithIDKeys, isResentWithRecord bool
	}{
		"plain write":               {[]Command{set}, false, false, false},
		"ResendsAllWrites":          {[]Command{set}, true, true, true},
		"increment":                 {[]Command{increment}, false, true, true},
		"ID":                        {[]Command{set.WithID("{k}id", time.Hour)}, false, true, true},
		"ID that expires soon":      {[]Command{increment.WithID("{k}id", time.Second)}, false, false, true},
		"several slots":             {[]Command{NewDelete("a", "b")}, true, false, false},
		"transaction":               {[]Command{set, increment}, false, true, true},
		"transaction with a read":   {[]Command{NewGet("k"), increment}, true, false, true},
		"transaction with GETDEL":   {[]Command{newWrite("GETDEL", "k"), set}, false, false, true},
		"transaction with SET GET":  {[]Command{newWrite("SET", "k", "v", "get"), set}, true, false, true},
		"transaction with a script": {[]Command{NewScript("").NewCall([]string{"k"}), set}, false, false, true},
	} {
		for isEarlierRelease, isResent := range map[bool]bool{true: test.isResentWithIDKeys, false: test.isResentWithRecord} {
			t.Run(fmt.Sprintf("%s, earlier release %t", name, isEarlierRelease), func(t *testing.T) {
				t.Parallel()
				n := startFakeNode(t, Options{ResendsAllWrites: test.resendsAllWrites}, isEarlierRelease, func(number int, _ string) string {
					if number == 1 {
						return routingtest.CloseConnection
					}
					return "*2\r\n+OK\r\n:1\r\n"
				})
				results, err := n.client.RunPipeline(t.Context(), test.commands...)
				if !isResent {
					require.ErrorIs(t, results[0].Err, ErrUncertain)
					require.Len(t, n.attempts, 1)
					return
				}
				require.NoError(t, err)
				first := <-n.attempts
				require.Equal(t, first, <-n.attempts)
				if isEarlierRelease {
					require.Equal(t, len(test.commands), strings.Count(first, "ONCE "), first)
				} else {
					require.Regexp(t, "^MULTI\nCLIENT CALL ", first)
					require.NotContains(t, first, protocol.AutomaticIDKeyMarker)
				}
			})
		}
	}
}

func TestPipelineWithoutRecordRepeatsNoKeyInATransaction(t *testing.T) {
	for _, refusal := range []string{protocol.ReplyNeedsVersion10, protocol.ReplyNoSpaceForRecord} {
		n := startFakeNode(t, Options{}, false, func(_ int, attempt string) string {
			if strings.Contains(attempt, "CLIENT CALL") {
				return refusal
			}
			return "+OK\r\n"
		})
		_, err := n.client.RunPipeline(t.Context(), NewSet("k", []byte("1"), 0), NewSet("k", []byte("2"), 0))
		require.NoError(t, err)
		require.Regexp(t, "CLIENT CALL .* PIPELINE", <-n.attempts)
		require.Equal(t, []string{"SET k 1\n", "SET k 2\n"}, []string{<-n.attempts, <-n.attempts})
	}
}

func TestLateBatchReportsAgeOfPipelineOnlyForExpiringKey(t *testing.T) {
	for timeToLive, isExpected := range map[string]bool{":1000": true, ":-2": false, "-NOPERM": true, ":-1": false, ":60000": false} {
		n := startFakeNode(t, Options{}, false, func(_ int, attempt string) string {
			if strings.HasPrefix(attempt, "PTTL") {
				return timeToLive + "\r\n"
			}
			return "*1\r\n:1\r\n"
		})
		persist, longAgo := newKeyCommand(kindWrite, "PERSIST", "k"), time.Now().Add(-100*time.Second)
		expiry, stop := n.client.watchExpiries(t.Context(), time.Now().Add(-renewalMargin), []Command{persist})
		expiry.getExpiries()
		stop()
		expiry.startedAt = longAgo
		require.Equal(t, isExpected, expiry.startBatch([]Command{persist}, []int{0}).Equal(longAgo), timeToLive)

		receiveWrite := func() (attempt string) {
			for attempt = <-n.attempts; strings.HasPrefix(attempt, "PTTL"); {
				attempt = <-n.attempts
			}
			return attempt
		}
		_, err := n.client.RunCommand(t.Context(), persist)
		require.NoError(t, err)
		sessionID := strings.Fields(receiveWrite())[3]
		_, err = n.client.runPipeline(t.Context(), longAgo, []Command{persist})
		require.NoError(t, err)
		require.NotContains(t, receiveWrite(), sessionID, "a late read of %s proves nothing", timeToLive)
		require.WithinRange(t, *n.lastStart.Load(), longAgo.Add(-time.Hour), longAgo, timeToLive)
	}
}

func TestRefusalChangesDeduplicationOnlyBeforeAnAttemptMayHaveRun(t *testing.T) {
	for name, test := range map[string]struct {
		isEarlierRelease         bool
		refusal, expectedPattern string
	}{
		"cluster version 9":    {false, protocol.ReplyNeedsVersion10, "^ONCE "},
		"other keyspace":       {false, fmt.Sprintf(protocol.OtherKeyspaceFormat, 3), "CLIENT CALL .* 3\n"},
		"cloned process":       {false, protocol.ReplySessionReused, "CLIENT CALL "},
		"full index":           {false, protocol.ReplyNoSpaceForRecord, "^DEL "},
		"full disk":            {true, "-OOM deletes are accepted\r\n", "^DEL "},
		"ID key in a keyspace": {true, "-CROSSSLOT keys of two keyspaces\r\n", "^DEL "},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, replies := range [][]string{{test.refusal, ":1\r\n"}, {routingtest.CloseConnection, test.refusal}} {
				n := startFakeNode(t, Options{}, test.isEarlierRelease, func(number int, _ string) string { return replies[min(number-1, 1)] })
				_, err := n.client.Delete(t.Context(), "k")
				require.Len(t, n.attempts, 2)
				if first, second := <-n.attempts, <-n.attempts; replies[0] == test.refusal {
					require.NoError(t, err)
					require.NotEqual(t, first, second)
					require.Regexp(t, test.expectedPattern, second)
				} else {
					require.ErrorIs(t, err, ErrUncertain)
				}
			}
		})
	}
}

func TestSequentialCallsShareOneSession(t *testing.T) {
	n := startFakeNode(t, Options{}, false, func(int, string) string { return "*1\r\n:5\r\n" })
	var calls [2][]string
	for index := range calls {
		total, err := n.client.Increment(t.Context(), "k", 1)
		require.NoError(t, err)
		require.EqualValues(t, 5, total)
		calls[index] = strings.Fields(<-n.attempts)[3:6]
	}
	require.Equal(t, []string{calls[0][0], "1", "2"}, []string{calls[1][0], calls[0][1], calls[1][1]})
	require.NotEqual(t, calls[0][2], calls[1][2])
}

func TestRunningClientAdoptsRecordsAfterUpgrade(t *testing.T) {
	n := startFakeNode(t, Options{}, true, func(int, string) string { return "*1\r\n:1\r\n" })
	n.IsEarlierRelease.Store(false)
	require.Eventually(t, func() bool {
		_, err := n.client.Increment(t.Context(), "k", 1)
		return err == nil && strings.Contains(<-n.attempts, "CLIENT CALL")
	}, time.Minute, 50*time.Millisecond)
}

func TestResendOfLargeReplyIsUncertainAtOnce(t *testing.T) {
	n := startFakeNode(t, Options{}, false, func(number int, _ string) string {
		return []string{routingtest.CloseConnection, protocol.ReplyNotRetained}[min(number-1, 1)]
	})
	_, err := n.client.Increment(t.Context(), "k", 1)
	require.ErrorIs(t, err, ErrUncertain)
	require.ErrorContains(t, err, "has taken effect")
	require.Len(t, n.attempts, 2)
}

func TestWatchedTransactionIsNotDeduplicated(t *testing.T) {
	n := startFakeNode(t, Options{ResendsAllWrites: true}, true, func(int, string) string { return "*1\r\n:1\r\n" })
	_, err := n.client.RunWatchedTransaction(t.Context(), []string{"k"}, func() ([]Command, error) { return []Command{NewIncrement("k", 1)}, nil })
	require.NoError(t, err)
	require.Equal(t, []string{"WATCH k\n", "MULTI\nINCRBY k 1\nEXEC\n"}, []string{<-n.attempts, <-n.attempts})
}

func TestWatchLeavesAPausedNode(t *testing.T) {
	var isFirstWatch atomic.Bool
	isFirstWatch.Store(true)
	cluster := routingtest.StartCluster(t, func(request routingtest.Request) string {
		switch {
		case request.Arguments[0] == "WATCH" && isFirstWatch.Swap(false):
			request.Node.Pause.Lock()
			t.Cleanup(request.Node.Pause.Unlock)
			return routingtest.OmitReply
		case request.Arguments[0] == "EXEC":
			return "*1\r\n:1\r\n"
		default:
			return "+OK\r\n"
		}
	}, "a-0", "a-1")
	c, err := Connect(t.Context(), Options{Addresses: []string{cluster.Nodes["a-0"].GetAddress()}})
	require.NoError(t, err)
	defer c.Close()
	_, err = c.RunWatchedTransaction(t.Context(), []string{"k"}, func() ([]Command, error) { return []Command{NewIncrement("k", 1)}, nil })
	require.NoError(t, err)
}

func TestOnlyAPipelineWaivesAtomicity(t *testing.T) {
	for _, form := range []writeForm{singleCommand, atomicCommands, pipelinedCommands} {
		call := &writeCall{commands: []Command{NewDelete("a")}, form: form, session: newSession().startCall()}
		encoded, _ := call.AppendAttempt(nil, false)
		require.Equal(t, form == pipelinedCommands, bytes.Contains(encoded, []byte("\r\nPIPELINE\r\n")), "form %d", form)
	}
}

func TestResendStatesTheStartOfItsCall(t *testing.T) {
	for _, write := range []Command{NewDelete("a"), NewDelete("a", "b"), NewSet("a", nil, 0)} {
		var refusedAt time.Time
		n := startFakeNode(t, Options{}, false, func(number int, _ string) string {
			if number == 1 {
				refusedAt = time.Now()
				return "-TRYAGAIN the leader is overloaded\r\n"
			}
			return "*1\r\n:1\r\n"
		})
		_, err := n.client.RunCommand(t.Context(), write)
		require.NoError(t, err)
		start := n.lastStart.Load()
		require.Equal(t, write.mayRenewKey(), !start.IsZero(), "%v", write.arguments)
		require.True(t, start.Before(refusedAt))
	}
}

func TestStartOfACallPrecedesTheQueryOfItsCommand(t *testing.T) {
	persist := NewCommand("PERSIST", "k")
	for name, runCall := range map[string]func(*Client) error{
		"command":     func(c *Client) error { _, err := c.RunCommand(t.Context(), persist); return err },
		"transaction": func(c *Client) error { _, err := c.RunTransaction(t.Context(), persist); return err },
	} {
		var queriedAt atomic.Pointer[time.Time]
		n := startFakeNode(t, Options{}, false, func(_ int, attempt string) string {
			if !strings.HasPrefix(attempt, "COMMAND") {
				return "*1\r\n:1\r\n"
			}
			queriedAt.CompareAndSwap(nil, new(time.Now()))
			time.Sleep(2 * protocol.MinReportedWait)
			return "*1\r\n*6\r\n+persist\r\n:2\r\n*1\r\n+write\r\n:1\r\n:1\r\n:1\r\n"
		})
		require.NoError(t, runCall(n.client), name)
		require.WithinRange(t, *n.lastStart.Load(), queriedAt.Load().Add(-time.Hour), *queriedAt.Load(), name)
	}
}

func TestCallAvoidsSessionThatHasRunDuringItsWait(t *testing.T) {
	var pool sessionPool
	earlier, later, now := newSession(), newSession(), time.Now()
	pool.releaseSession(0, earlier)
	pool.releaseSession(0, later)
	earlier.releasedAt = now.Add(-time.Minute)
	require.Same(t, earlier, pool.acquireSession(0, now.Add(-renewalMargin)))
	require.NotSame(t, later, pool.acquireSession(0, now.Add(-renewalMargin)))
	require.Same(t, later, pool.acquireSession(0, time.Time{}))
}

func TestUnsentCallTakesNoSession(t *testing.T) {
	n := startFakeNode(t, Options{}, false, nil)
	n.client.writer.Close()
	_, err := n.client.Increment(t.Context(), "k", 1)
	require.ErrorIs(t, err, ErrClosed)
	require.Empty(t, n.client.sessions.idleByGroup)
}

func TestPipelineKeepsTheOrderOfAKeyWhileItLearnsOfItsKeyspace(t *testing.T) {
	var started atomic.Pointer[fakeNode]
	n := startFakeNode(t, Options{}, false, func(_ int, attempt string) string {
		if !strings.HasPrefix(attempt, "COMMAND") {
			return "*2\r\n+OK\r\n:1\r\n"
		}
		started.Load().learnKeyspace()
		return "*1\r\n*6\r\n+persist\r\n:2\r\n*1\r\n+write\r\n:1\r\n:1\r\n:1\r\n"
	})
	started.Store(n)
	n.setAttemptLifetime(time.Minute) // The reply waits for a refresh of the routes.
	_, err := n.client.RunPipeline(t.Context(), NewSet("eu:k", []byte("1"), 0), NewCommand("PERSIST", "eu:k"))
	require.NoError(t, err)
	attempt := <-n.attempts
	for strings.HasPrefix(attempt, "COMMAND") || strings.HasPrefix(attempt, "PTTL") {
		attempt = <-n.attempts
	}
	require.Contains(t, attempt, " 1 PIPELINE\nSET eu:k 1\nPERSIST eu:k\n")
}

func TestLaterBatchOfAPipelineUsesANewKeyspace(t *testing.T) {
	var started atomic.Pointer[fakeNode]
	n := startFakeNode(t, Options{}, false, func(int, string) string {
		started.Load().learnKeyspace()
		return "+OK\r\n"
	})
	started.Store(n)
	n.setAttemptLifetime(time.Minute) // The reply waits for a refresh of the routes.
	_, err := n.client.RunPipeline(t.Context(), NewSet("{k}", make([]byte, maxBatchSize), 0), NewSet("eu:{k}", nil, 0), NewSet("{k}", nil, 0))
	require.NoError(t, err)
	<-n.attempts
	require.Equal(t, "SET eu:{k} \n", <-n.attempts)
	require.Equal(t, "SET {k} \n", <-n.attempts)
}

// learnKeyspace returns once the client knows of the keyspace "eu".
func (n *fakeNode) learnKeyspace() {
	for n.cluster.SetKeyspace(1, "a"); n.client.router.GetKeyspaceVersion() == 0; {
		time.Sleep(time.Millisecond)
	}
}
