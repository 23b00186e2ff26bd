package resp

import (
	"testing"
	"time"

	"github.com/leasekv/leasekv/internal/redis/command"
)

// Its client may have timed out during the stall, and written the key elsewhere.
func TestBulkWriteIsNotResubmittedAfterAStall(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	site.holdRequests()
	client := site.dialServer(t, 0)
	client.sendCommands("CLIENT PRIORITY LOW", "SET card active")
	held := site.takeRequests(t, 1)
	stalls := &site.servers[0].stalls
	stalls.mutex.Lock()
	stalls.state.Store(&stallState{ranAt: time.Now().Add(-2 * minStallDuration)})
	stalls.mutex.Unlock()
	site.releaseRequests()
	held[0].done(command.EncodeTryAgain("expired"), false)
	client.expectReplies("+OK", "-TRYAGAIN expired")
}
