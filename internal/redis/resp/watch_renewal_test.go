package resp

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

func TestRenewedWatchOutlivesTombstones(t *testing.T) {
	// An absent record has the index of a local read, or the leader's tombstone or tombstone floor.
	answerAtVersion := func(s submission, version uint64) {
		s.done(s.request.Evaluate([]storage.Record{{Version: version}}, testTime).Reply, false)
	}
	for name, test := range map[string]struct {
		answerCheck   func(submission)
		nextReadCount int
		versionAtExec uint64
		expected      string
	}{
		"tombstone of another key is purged": {func(s submission) { answerAtVersion(s, 0) }, 1, 5, "[+OK]"},
		"deleted before the renewal":         {func(s submission) { answerAtVersion(s, 5) }, 0, 5, "nil"},
		"deleted after the renewal":          {func(s submission) { answerAtVersion(s, 0) }, 1, 11, "nil"},
		"check is refused":                   {func(s submission) { s.done(command.EncodeTryAgain("cause"), false) }, 1, 5, "nil"},
	} {
		t.Run(name, func(t *testing.T) {
			site := startSite(t, Options{WatchRenewalInterval: time.Millisecond})
			site.holdRequests()
			client := site.dialServer(t, 0)
			client.runScript("WATCH card => +OK")
			answerAtVersion(site.takeRequests(t, 1)[0], 10)
			test.answerCheck(site.takeRequests(t, 1)[0])
			nextReads := site.takeRequests(t, test.nextReadCount)
			client.sendCommands("MULTI", "SET card 1", "EXEC")
			answerAtVersion(site.takeRequests(t, 1)[0], test.versionAtExec)
			client.expectReplies("+OK", "+QUEUED", test.expected)

			client.runScript("PING => +PONG")
			site.completeRequests(nextReads...)
			time.Sleep(20 * time.Millisecond) // A renewal that outlives EXEC continues meanwhile.
			site.update(func() { require.Empty(t, site.held) })
		})
	}
}
