package resp

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

func TestLongWaitCountsTowardTheTimeoutOfALaterWrite(t *testing.T) {
	const answerTimeout, wait = 4 * time.Second, 900 * time.Millisecond
	var reads []string
	for index := range maxWaitingReadCount {
		reads = append(reads, fmt.Sprint("GET ", index))
	}
	for name, test := range map[string]struct {
		options      Options
		commands     []string
		requestCount int
	}{
		"reads":  {Options{}, reads, len(reads)},
		"DBSIZE": {Options{}, []string{"SET a 1", "DBSIZE"}, 1},
		"depth":  {Options{MaxPipelineDepth: 2}, []string{"DEL a b"}, 2},
		"memory": {Options{MaxConnectionMemory: 2 * partOverhead}, []string{"DEL a b"}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test.options.AnswerTimeout = answerTimeout
			site := startSite(t, test.options)
			site.holdRequests()
			site.update(func() { site.hasNoLease = true })
			site.dialServer(t, 0).sendCommands(slices.Concat(test.commands, []string{"SET card 1"})...)
			earlier := site.takeRequests(t, test.requestCount)
			time.Sleep(wait + 100*time.Millisecond)
			site.completeRequests(earlier...)
			write := site.takeRequests(t, 1)[0]
			site.completeRequests(write)
			assert.Less(t, write.request.Deadline.Sub(testElapsedTime), answerTimeout-wait)
		})
	}
}

func TestInputDelayOmitsHealthyWaitsAndEndsWithItsPipeline(t *testing.T) {
	var delay InputDelay
	for name, recordCause := range map[string]func(){
		"bulk load":   delay.ExemptWait,
		"transfer":    func() { delay.RecordReply(minTransferSize) },
		"slow client": func() { delay.RecordSend(time.Now().Add(-time.Second)) },
	} {
		recordCause()
		delay.FinishWait(time.Second, time.Second)
		assert.Zero(t, delay.GetTotal(), name)
	}
	for range minTransferSize {
		delay.RecordReply(len(replyTimeout))
	}
	delay.FinishWait(time.Second, time.Second)
	delay.FinishWait(time.Second/2, time.Second)
	delay.FinishWait(time.Second, time.Second)
	delay.lastWaitEnd = time.Now().Add(time.Hour)
	delay.StartInput(true)
	assert.Equal(t, 2*time.Second, delay.GetTotal())
	delay.StartInput(false)
	assert.Zero(t, delay.GetTotal(), "a new pipeline")
	delay.total, delay.lastWaitEnd = time.Second, time.Now().Add(-2*backlogPeriod)
	delay.StartInput(true)
	assert.Zero(t, delay.GetTotal(), "a connection that is never idle")
}

func TestWriteBehindShortWaitsEndsWithinItsPipelinesTimeout(t *testing.T) {
	const answerTimeout, pairCount = 4 * time.Second, 20
	site := startSite(t, Options{AnswerTimeout: answerTimeout})
	site.holdRequests()
	sentAt := time.Now()
	site.dialServer(t, 0).sendCommands(strings.Split(strings.Repeat("SET a 1,DBSIZE,", pairCount)+"SET card 1", ",")...)
	for range pairCount {
		earlier := site.takeRequests(t, 1)
		time.Sleep(answerTimeout / 40)
		site.completeRequests(earlier...)
	}
	write := site.takeRequests(t, 1)[0]
	lifetime := time.Since(sentAt) + write.request.Deadline.Sub(testElapsedTime)
	site.completeRequests(write)
	assert.Less(knownissue.ExpectFailure(t, "write-outlives-its-pipeline"), lifetime, 5*time.Second)
}
