package resp

import (
	"strings"
	"testing"

	"github.com/leasekv/leasekv/internal/redis/command"
)

func TestExpiryRefusalOfABulkPipelineIsNotResubmitted(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	site.holdRequests()
	client, value := site.dialServer(t, 0), strings.Repeat("v", minBulkSize/2)
	client.sendCommands("PERSIST a", "SET b "+value, "SET c "+value)
	held := site.takeRequests(t, 3)
	held[0].done([]byte(command.ExpiryRefusal), false)
	site.completeRequests(held[1:]...)
	site.releaseRequests()
	client.expectReplies(strings.TrimSpace(command.ExpiryRefusal), "+OK", "+OK")
}

func TestFirstWriteOfABulkPipelineIsResubmitted(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	site.holdRequests()
	client, value := site.dialServer(t, 0), strings.Repeat("v", minBulkSize/2)
	client.sendCommands("SET a 1", "SET b "+value, "SET c "+value)
	held := site.takeRequests(t, 3)
	held[0].done(command.EncodeTryAgain("overloaded"), false)
	site.completeRequests(held[1:]...)
	site.releaseRequests()
	client.expectReplies("+OK", "+OK", "+OK")
}
