package resp

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

func TestResubmittedWriteHasTheAgeOfItsFirstArrival(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	site.holdRequests()
	client, value := site.dialServer(t, 0), strings.Repeat("v", minBulkSize/2)
	client.sendCommands("SET a 1 NX", "SET b "+value, "SET c "+value)
	held := site.takeRequests(t, 3)
	assert.Zero(t, held[0].request.Age)
	held[0].done(command.EncodeTryAgain("overloaded"), false)
	held[0] = site.takeRequests(t, 1)[0]
	assert.GreaterOrEqual(t, held[0].request.Age, retryDelay)
	site.completeRequests(held...)
	client.expectReplies("+OK", "+OK", "+OK")
}

func TestWriteThatWaitedInItsPipelineHasTheAgeOfItsArrival(t *testing.T) {
	const delay = 50 * time.Millisecond
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	site.holdRequests()
	site.dialServer(t, 0).sendCommands("SET a 1", "DBSIZE", "PERSIST a")
	held := site.takeRequests(t, 1)
	time.Sleep(delay)
	site.completeRequests(held...)
	held = site.takeRequests(t, 1)
	assert.GreaterOrEqual(knownissue.ExpectFailure(t, "renewal-waits-in-pipeline"), held[0].request.Age, delay)
	site.completeRequests(held...)
}
