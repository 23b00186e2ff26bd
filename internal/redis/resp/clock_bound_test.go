package resp

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

func (*fakeBackend) SampleClock() clock.Sample {
	return clock.Sample{Elapsed: testElapsedTime, ResumedAt: clock.Instant(time.Second)}
}

var clockSampleReply = fmt.Sprintf("[:%d :3600000000 :1000000]", clockIncarnation)

func formatClockBound(incarnation int64, lead time.Duration) string {
	return fmt.Sprintf("CLIENT CLOCK %d %d", incarnation, time.Duration(testElapsedTime.Add(lead)).Microseconds())
}

func TestUnreachedClockBoundEndsTheLocalReadsOfItsConnection(t *testing.T) {
	site := startSite(t, Options{})
	site.holdRequests()
	client, other := site.dialServer(t, 0), site.dialServer(t, 0)
	client.sendCommands(formatClockBound(clockIncarnation, time.Hour), "CLIENT CLOCK", "DBSIZE", "GET a", "MULTI", "GET b", "EXEC")
	held := site.takeRequests(t, 2)
	for _, read := range held {
		require.Equal(t, testElapsedTime.Add(time.Hour), read.request.ClockBound)
	}
	other.sendCommands("GET a")
	other.expectReplies("nil")
	site.completeRequests(held...)
	client.expectReplies(clockSampleReply, clockSampleReply, "-"+string(errClockBehind), "nil", "+OK", "+QUEUED", "[nil]")
}

func TestClockBoundEnds(t *testing.T) {
	site := startSite(t, Options{})
	site.holdRequests()
	client := site.dialServer(t, 0)
	for text, reply := range map[string]string{
		formatClockBound(clockIncarnation, 0): clockSampleReply, formatClockBound(clockIncarnation-1, time.Hour): clockSampleReply, "RESET": "+RESET",
	} {
		client.sendCommands(formatClockBound(clockIncarnation, time.Hour), text, "GET a")
		client.expectReplies(clockSampleReply, reply, "nil")
	}
}

func TestMalformedClockBoundIsRefused(t *testing.T) {
	client := startSite(t, Options{}).dialServer(t, 0)
	client.sendCommands("CLIENT CLOCK 1", "CLIENT CLOCK x 1", "CLIENT CLOCK 1 -1", "CLIENT CLOCK 1 9223372036854775807")
	client.expectReplies("-ERR wrong number of arguments...", "-ERR incarnation is 'x'...", "-ERR bound is '-1'...", "-ERR bound is '9223372036854775807'...")
}

func TestUndetectedPauseIsReportedAfterTheRecoveryDuration(t *testing.T) {
	const second = clock.Instant(time.Second)
	var lag clockLag
	for _, step := range []struct{ elapsed, bound, expected clock.Instant }{
		{100, 103, 0}, {109, 112, 0}, {111, 114, 100},
		{112, 120, 0}, {123, 131, 112}, // A second pause.
		{124, 124, 0}, {140, 141, 0}, // The client has taken a new sample, and a third pause follows.
	} {
		sample := clock.Sample{Elapsed: step.elapsed * second, RecoveryDuration: 10 * time.Second}
		require.Equal(t, step.expected*second, lag.recordBound(step.bound*second, sample), "at %d s", step.elapsed)
	}
}

func TestNoWaitRefusesOnlyTheReadsThatMustWait(t *testing.T) {
	client := startSite(t, Options{}).dialServer(t, 0)
	refusal := "-" + string(protocol.ErrReadMustWait)
	client.sendCommands("CLIENT NO-WAIT 1", "CLIENT NO-WAIT ON", "GET a", "GET "+uncachedKey, formatClockBound(clockIncarnation, time.Hour), "GET a", "MGET a b", "MULTI", "GET a", "EXEC")
	client.expectReplies("-ERR mode is '1'...", "+OK", "nil", refusal, clockSampleReply, refusal, refusal, "+OK", "+QUEUED", refusal)
	client.sendCommands("SET b 1", "CLIENT NO-WAIT OFF", "GET a")
	client.expectReplies("+OK", "+OK", "nil")
}
