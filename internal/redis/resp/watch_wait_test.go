package resp

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

func TestWaitOfAPipelinedWatchLeavesALaterWriteItsTimeout(t *testing.T) {
	const answerTimeout, wait = time.Minute, 300 * time.Millisecond
	site := startSite(t, Options{AnswerTimeout: answerTimeout})
	site.holdRequests()
	site.update(func() { site.hasNoLease = true })
	site.dialServer(t, 0).sendCommands("WATCH a", "SET b 1")
	watch := site.takeRequests(t, 1)
	time.Sleep(wait)
	site.completeRequests(watch...)
	write := site.takeRequests(t, 1)[0]
	site.completeRequests(write)
	assert.Greater(knownissue.ExpectFailure(t, "pipelined-watches-time-out"), write.request.Deadline.Sub(testElapsedTime), answerTimeout-wait)
}
