package resp

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/redis/command"
)

const testElapsedTime = clock.Instant(time.Hour)

func (*fakeBackend) ReadElapsedTime() clock.Instant { return testElapsedTime }

func TestWriteDeadlinePrecedesTheAnswerTimeoutAndTheClientDeadline(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: time.Hour})
	site.holdRequests()
	client := site.dialServer(t, 0)
	client.sendCommands("CLIENT DEADLINE -1", "SET a 1", "CLIENT DEADLINE 3600500", "SET b 1", "CLIENT DEADLINE 0", "SET c 1")
	held := site.takeRequests(t, 3)
	require.Equal(t, testElapsedTime.Add(500*time.Millisecond), held[1].request.Deadline)
	for _, write := range []submission{held[0], held[2]} {
		require.Less(t, write.request.Deadline, testElapsedTime.Add(time.Hour))
		require.Greater(t, write.request.Deadline, testElapsedTime.Add(time.Hour-testTimeout))
	}
	site.completeRequests(held...)
	client.expectReplies("-ERR deadline is '-1'...", "+OK", "[:3600000 :1]", "+OK", "[:3600000 :1]", "+OK")
}

func TestBulkWriteIsNotResubmittedAfterItsClientDeadline(t *testing.T) {
	site := startSite(t, Options{})
	site.holdRequests()
	client := site.dialServer(t, 0)
	client.sendCommands("CLIENT PRIORITY LOW", "CLIENT DEADLINE 1", "SET a 1")
	site.takeRequests(t, 1)[0].done(command.EncodeTryAgain("expired"), false)
	site.releaseRequests()
	client.expectReplies("+OK", "[:3600000 :1]", "-TRYAGAIN expired")
}
