package resp

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"leasekv/internal/command"
	"leasekv/internal/storage"
)

func TestRenewedWatchOutlivesTombstones(t *testing.T) {
	// An absent record has the index of a local read, or the leader's tombstone or tombstone floor.
	answerAtVersion := func(s submission, version uint64) { answerWithRecord(s, storage.Record{Version: version}) }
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

func TestOnlyProvenConflictOfOldWatchReturnsNil(t *testing.T) {
	const maxWatchAge = 500 * time.Millisecond
	const aborted = "-EXECABORT Transaction discarded because of: the watch of an absent key was not renewed..."
	for name, test := range map[string]struct {
		watched  storage.Record
		atExec   storage.Record
		expected string
	}{
		"unchanged":             {storage.Record{Version: 10}, storage.Record{Version: 10}, "[+OK]"},
		"tombstone floor rises": {storage.Record{Version: 10}, storage.Record{Version: 11}, aborted},
		"existing key changes":  {storage.Record{Version: 10, Exists: true}, storage.Record{Version: 11}, "nil"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := startSite(t, Options{WatchRenewalInterval: time.Hour, MaxWatchAge: maxWatchAge})
			site.update(func() { site.isHolding, site.hasNoLease = true, true })
			client := site.dialServer(t, 0)
			client.sendCommands("WATCH card")
			answerWithRecord(site.takeRequests(t, 1)[0], test.watched)
			client.expectReplies("+OK")
			time.Sleep(maxWatchAge)
			client.sendCommands("MULTI", "SET card 1", "EXEC")
			answerWithRecord(site.takeRequests(t, 1)[0], test.atExec)
			client.expectReplies("+OK", "+QUEUED", test.expected)
		})
	}
}

func answerWithRecord(s submission, record storage.Record) {
	s.done(s.request.Evaluate([]storage.Record{record}, testTime).Reply, false)
}

// scriptedBackend answers for an absent key with the result of getVersion, and refuses the request if that is negative.
type scriptedBackend struct {
	Backend
	getVersion func(isCheck bool) int
}

func (b scriptedBackend) Submit(request *command.Request, done func([]byte, bool)) {
	if version := b.getVersion(!request.IsReadOnly); version < 0 {
		done(command.EncodeTryAgain("cause"), false)
	} else {
		answerWithRecord(submission{request: request, done: done}, storage.Record{Version: uint64(version)})
	}
}

func TestRenewalsDecideWhetherNilProvesAConflict(t *testing.T) {
	const refused, unchanged, deleted = -1, 10, 11
	for name, test := range map[string]struct {
		// checkVersions are for the first minute and for the rest.
		checkVersions [2]int
		isProven      bool
	}{
		"renewals succeed":             {[2]int{unchanged, unchanged}, true},
		"renewal finds a deletion":     {[2]int{deleted, deleted}, true},
		"outage continues":             {[2]int{unchanged, refused}, false},
		"outage ends without a change": {[2]int{refused, unchanged}, true},
		"outage ends after a purge":    {[2]int{refused, deleted}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			renewer := &watchRenewer{server: NewServer(scriptedBackend{new(fakeBackend), func(isCheck bool) int {
				if !isCheck {
					return unchanged
				}
				return test.checkVersions[min(time.Since(startedAt)/time.Minute, 1)]
			}}, Options{})}
			renewer.addWatch(command.Watch{Key: []byte("card"), Version: unchanged}, startedAt)
			time.Sleep(3*time.Minute + time.Second)
			require.Equal(t, test.isProven, renewer.server.isWatchRecent(renewer.getVerificationTime()), name)
			renewer.stopRenewals()
		})
	}
}
