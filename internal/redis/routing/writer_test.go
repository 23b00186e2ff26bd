package routing

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/routing/routingtest"
)

const testAttemptLifetime = 500 * time.Millisecond

func startWriter(t testing.TB, cluster *routingtest.Cluster, attemptLifetime time.Duration) *Writer {
	writer := NewWriter(connectRouter(t, cluster), WriterOptions{AttemptLifetime: attemptLifetime})
	t.Cleanup(writer.Close)
	return writer
}

type testWrite struct {
	Write
	rule  ResendRule
	reply string
	done  chan error
}

func startWrite(writer *Writer, rule ResendRule, template Write) *testWrite {
	write := &testWrite{Write: template, rule: rule, done: make(chan error, 1)}
	write.Operation = write
	writer.StartWrite(&write.Write)
	return write
}

func (w *testWrite) AppendAttempt(buffer []byte, _ bool) ([]byte, Encoding) {
	return protocol.AppendCommand(buffer, "SET", "k", "v"), Encoding{CommandCount: 1, ResendRule: w.rule}
}

func (w *testWrite) HandleReply(reply []byte, _ bool) bool {
	w.reply = string(reply)
	return true
}

func (w *testWrite) Finish(err error) { w.done <- err }

func TestOutcomeOfAWrite(t *testing.T) {
	for name, test := range map[string]struct {
		rule     ResendRule
		replies  string // One for each expected attempt.
		expected error
		// followsFirstDeadline is set if the first attempt could take effect until its deadline.
		followsFirstDeadline bool
	}{
		"refusals are repeated":              {ResendNever, "-TRYAGAIN -CLUSTERDOWN -LOADING +OK", nil, false},
		"an error is a reply":                {ResendNever, "-OOM", nil, false},
		"lost reply":                         {ResendNever, "close", ErrUncertain, true},
		"uncertain reply":                    {ResendNever, "-TRYAGAIN -UNCERTAIN", ErrUncertain, false},
		"ONCE is resent":                     {ResendOnce, "close -UNCERTAIN -TRYAGAIN +OK", nil, true},
		"ONCE is rejected too late":          {ResendOnce, "close -NOPERM", ErrUncertain, true},
		"recorded call is resent":            {ResendRecorded, "close -UNCERTAIN -TRYAGAIN +OK", nil, false},
		"recorded call is rejected too late": {ResendRecorded, "close -NOPERM", ErrUncertain, true},
		"idempotent write is resent":         {ResendIdempotent, "close +OK", nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replies, deadlines := strings.Fields(test.replies), make(chan time.Time, 100)
			writer := startWriter(t, routingtest.StartCluster(t, func(request routingtest.Request) string {
				deadlines <- request.Deadline
				return strings.Replace(replies[min(len(deadlines), len(replies))-1]+"\r\n", "close\r\n", routingtest.CloseConnection, 1)
			}, "a-0"), testAttemptLifetime)
			startedAt := time.Now()
			require.ErrorIs(t, <-startWrite(writer, test.rule, Write{}).done, test.expected)
			require.Len(t, deadlines, len(replies))
			if test.followsFirstDeadline {
				require.WithinRange(t, <-deadlines, startedAt.Add(-time.Minute), time.Now())
			}
		})
	}
}

func TestLateRenewalIsNotResent(t *testing.T) {
	replies := make(chan string, 2)
	replies <- protocol.ReplyLateRenewal
	replies <- ":0\r\n"
	writer := startWriter(t, routingtest.StartCluster(t, func(routingtest.Request) string { return <-replies }, "a-0"), testAttemptLifetime)
	require.ErrorIs(t, <-startWrite(writer, ResendRecorded, Write{}).done, ErrRefused)
}

func TestLateRenewalIsNotResentAfterAnUncertainAttempt(t *testing.T) {
	replies := make(chan string, 3)
	replies <- routingtest.CloseConnection
	replies <- protocol.ReplyLateRenewal
	replies <- ":1\r\n" // The leader has forgotten the expiry, and another client has created the key again.
	writer := startWriter(t, routingtest.StartCluster(t, func(routingtest.Request) string { return <-replies }, "a-0"), testAttemptLifetime)
	require.ErrorIs(t, <-startWrite(writer, ResendRecorded, Write{}).done, ErrUncertain)
}

func TestStoppedWriteEndsAfterTheDeadlineAtItsNode(t *testing.T) {
	deadlines := make(chan time.Time, 1)
	writer := startWriter(t, routingtest.StartCluster(t, func(request routingtest.Request) string {
		deadlines <- request.Deadline
		return routingtest.OmitReply
	}, "a-0"), testAttemptLifetime)
	startedAt, write := time.Now(), startWrite(writer, ResendOnce, Write{})
	deadline := <-deadlines
	writer.StopWrite(&write.Write, context.Canceled)
	err := <-write.done
	require.WithinRange(t, deadline, startedAt.Add(-time.Minute), time.Now())
	require.ErrorIs(t, err, ErrUncertain)
	require.ErrorIs(t, err, context.Canceled)
}

func TestDeadlineOfAWriteFollowsAStoppedClock(t *testing.T) {
	deadlines := make(chan time.Time, 3)
	cluster := routingtest.StartCluster(t, func(request routingtest.Request) string {
		deadlines <- request.Deadline
		return "+OK\r\n"
	}, "a-0")
	writer := startWriter(t, cluster, time.Hour)
	measureExcess := func(timeout time.Duration) time.Duration {
		deadline := time.Now().Add(timeout)
		require.NoError(t, <-startWrite(writer, ResendNever, Write{Deadline: deadline}).done)
		return (<-deadlines).Sub(deadline)
	}
	require.InDelta(t, -5, measureExcess(time.Minute).Seconds(), 5)
	cluster.Nodes["a-0"].ClockLag.Store(int64(time.Minute))
	measureExcess(2 * time.Minute) // Its reply reveals the lag.
	require.InDelta(t, -5, measureExcess(time.Minute).Seconds(), 5)
}

func TestWriteThatWasNeverSentIsRefused(t *testing.T) {
	cluster := routingtest.StartCluster(t, nil, "a-0")
	writer := startWriter(t, cluster, time.Hour)
	cluster.Nodes["a-0"].IgnoresDeadlines.Store(true)
	write := startWrite(writer, ResendNever, Write{})
	require.Eventually(t, func() bool { return writer.FindFailure() != nil }, time.Minute, time.Millisecond)
	writer.StopWrite(&write.Write, context.Canceled)
	err := <-write.done
	require.ErrorIs(t, err, ErrRefused)
	require.ErrorContains(t, err, "upgrade finish")
	require.NoError(t, cluster.Nodes["a-0"].Listener.Close())
	err = <-startWrite(writer, ResendNever, Write{Deadline: time.Now().Add(200 * time.Millisecond)}).done
	require.ErrorIs(t, err, ErrRefused)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	writer.Close()
	require.ErrorIs(t, <-startWrite(writer, ResendNever, Write{}).done, ErrClosed)
}

func TestOnlyADeduplicatedWriteLeavesAPausedNode(t *testing.T) {
	receivers := make(chan *routingtest.Node, 10)
	var replyGate sync.RWMutex
	cluster := routingtest.StartCluster(t, func(request routingtest.Request) string {
		if request.Node.Name == "a-0" {
			receivers <- request.Node
			replyGate.RLock()
			defer replyGate.RUnlock()
		}
		return replyWithNodeName(request)
	}, "a-0", "a-1")
	writer := startWriter(t, cluster, time.Hour)
	replyGate.Lock()
	plain, once := startWrite(writer, ResendNever, Write{}), startWrite(writer, ResendRecorded, Write{})
	<-receivers
	paused := <-receivers
	paused.Pause.Lock()
	err := <-once.done
	paused.Pause.Unlock()
	replyGate.Unlock()
	require.NoError(t, err)
	require.NoError(t, <-plain.done)
	require.Equal(t, []string{"+a-0\r\n", "+a-1\r\n"}, []string{plain.reply, once.reply})
}

func TestReservationNeverMovesToAnotherConnection(t *testing.T) {
	writer := startWriter(t, routingtest.StartCluster(t, func(routingtest.Request) string { return routingtest.CloseConnection }, "a-0"), time.Millisecond)
	reservation := new(Reservation)
	require.ErrorIs(t, <-startWrite(writer, ResendOnce, Write{Reservation: reservation}).done, ErrUncertain)
	require.ErrorIs(t, <-startWrite(writer, ResendOnce, Write{Reservation: reservation}).done, ErrRefused)
	writer.ReleaseReservation(reservation, false)
}

func TestOutcomeOfATransaction(t *testing.T) {
	for replies, expected := range map[string]string{
		"+OK +QUEUED *0": "*0", "+OK -LOADING -EXECABORT": "-LOADING", "+OK +QUEUED -TRYAGAIN": "-TRYAGAIN",
		"+OK +QUEUED -UNCERTAIN": "-UNCERTAIN", "-NOAUTH -NOAUTH -NOAUTH": "-NOAUTH", "-TRYAGAIN +OK -ERR": "-UNCERTAIN",
	} {
		first, rest, _ := strings.Cut(replies+" ", " ")
		reply, err := readTransactionReply(&protocol.Reader{Source: strings.NewReader(strings.ReplaceAll(rest, " ", "\r\n"))}, []byte(first+"\r\n"), 3)
		require.NoError(t, err)
		require.Equal(t, expected, strings.Fields(string(reply))[0], replies)
	}
}
