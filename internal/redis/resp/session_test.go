package resp

import (
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/testing/stalltest"
)

func TestExecFailsAfterWatchThatCachingRefused(t *testing.T) {
	startSite(t, Options{}).dialServer(t, 0).runScript(`CLIENT CACHING YES => -ERR...
		WATCH card => -ERR...
		MULTI => +OK
		SET card unfrozen => +QUEUED
		EXEC => nil`)
}

func TestExecWithArgumentDiscardsTransaction(t *testing.T) {
	startSite(t, Options{}).dialServer(t, 0).runScript(`MULTI => +OK
		EXEC x => -EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' command
		EXEC x => -EXECABORT...
		GET card => nil`)
}

func TestOnlySingleStarMatchesEmptyKey(t *testing.T) {
	client := startSite(t, Options{}).dialClusterPort(t, 0)
	client.sendText(encodeCommand("SET", "", "1"))
	client.expectReplies("+OK")
	for pattern, expectedCount := range map[string]int{"*": 1, "**": 0} {
		client.sendCommands("SCAN 0 MATCH " + pattern)
		var reply protocol.Reply
		require.NoError(t, client.reader.ReadReply(&reply))
		require.Len(t, reply.Elements[1].Elements, expectedCount)
	}
}

func TestPipelinedScanWaitsForEarlierWrites(t *testing.T) {
	for query, expected := range map[string]string{"DBSIZE": ":1", "SCAN 0": "[0 [bar]]"} {
		site := startSite(t, Options{})
		site.holdRequests()
		client := site.dialClusterPort(t, 0)
		client.sendCommands("SET bar 1", query)
		write := site.takeRequests(t, 1)
		time.Sleep(20 * time.Millisecond) // A query that does not wait runs meanwhile.
		site.completeRequests(write...)
		client.expectReplies("+OK", expected)
	}
}

func TestWaitOfScanDoesNotCountTowardLaterCommands(t *testing.T) {
	site := startSite(t, Options{})
	site.holdRequests()
	site.dialServer(t, 0).sendCommands("SET a 1", "DBSIZE", "SET b 1")
	first := site.takeRequests(t, 1)
	waitingStack, stacks := regexp.MustCompile(`Cond\)\.Wait(.+\n)+.*queryKeyScanner`), make([]byte, 1<<20)
	waitUntil(t, func() bool { return waitingStack.Match(stacks[:runtime.Stack(stacks, true)]) })
	answeredAt := time.Now()
	site.completeRequests(first...)
	defer site.completeRequests(site.takeRequests(t, 1)...)
	p := &site.servers[0].listConnections()[0].pipeline
	p.applyChange(func() { require.GreaterOrEqual(t, p.tail.receivedAt, answeredAt) })
}

func TestScanDoesNotWaitForClientToReadEarlierReplies(t *testing.T) {
	site := startSite(t, Options{})
	client := site.dialClusterPort(t, 0)
	client.runScript("SET bar " + strings.Repeat("v", command.MaxValueSize) + " => +OK")
	client.sendCommands(append(slices.Repeat([]string{"GET bar"}, 24), "SET bar 1", "SCAN 0")...)
	waitUntil(t, func() bool { return site.scannedKeyCount.Load() == 1 })
}

func TestOpenConnectionLosesEveryPermissionWithItsUser(t *testing.T) {
	buildEntries := func(name, pattern string) []security.UserEntry {
		return []security.UserEntry{{
			Name: name, Role: security.RoleReadWrite, KeyPatterns: []string{pattern}, PasswordHashes: []security.PasswordHash{security.HashPassword("secret")},
		}}
	}
	users, err := security.NewUsers(buildEntries("app", "*"))
	require.NoError(t, err)
	var isUnconfirmed atomic.Bool
	site := startSite(t, Options{Users: users, CheckUsersConfirmed: func(topology.KeyspaceID, time.Time) error {
		if isUnconfirmed.Load() {
			return command.Error("LOADING cause")
		}
		return nil
	}})
	client := site.dialClusterPort(t, 0)
	client.runScript("HELLO => -NOAUTH...\nAUTH app secret => +OK\nWATCH card => +OK")
	require.EqualValues(t, 1, site.servers[0].GetStatistics().DeniedCommandCount)

	isUnconfirmed.Store(true)
	client.runScript(`SET card 1 => -LOADING_PIPELINED cause
		MULTI => +OK
		SET card 2 => -EXECABORT Transaction discarded because of: LOADING cause
		EXEC => -EXECABORT...
		HOTKEYS GET => -LOADING_PIPELINED cause
		SLOWLOG GET => -LOADING_PIPELINED cause`)
	isUnconfirmed.Store(false)

	client.runScript("WATCH card => +OK")
	require.NoError(t, users.Replace(buildEntries("app", "other")))
	client.runScript("MULTI => +OK\nEXEC => -NOPERM...")
	require.NoError(t, users.Replace(buildEntries("successor", "*")))
	client.runScript("HELLO => -NOAUTH...")
	client.expectEOF()
}

func TestLastRepeatOfExpiryOptionCounts(t *testing.T) {
	startSite(t, Options{}).dialServer(t, 0).runScript(`SET key value => +OK
		GETEX key EX 5 ex 7 => value
		TTL key => :7
		GETEX key EX 5 PX 7 => -ERR syntax error
		GETEX key EX 5 EX => -ERR syntax error
		GETEX key PERSIST PERSIST => value
		TTL key => :-1`)
}

// After an error, redis-py would return the connection to its pool without EXEC or UNWATCH.
func TestFailedWatchDoesNotFailLaterTransaction(t *testing.T) {
	site := startSite(t, Options{})
	site.update(func() { site.hasNoLease = true })
	client := site.dialServer(t, 0)
	startedAt := time.Now()
	for _, script := range []string{"UNWATCH => +OK", "MULTI => +OK\nSET card 1 => +QUEUED\nEXEC => nil"} {
		site.holdRequests()
		client.sendCommands("WATCH card")
		site.refuseRequests(t, 1, command.EncodeClusterDown("cause"))
		client.expectReplies("+OK")
		site.releaseRequests()
		client.runScript(script)
		client.runScript("MULTI => +OK\nSET other 1 => +QUEUED\nGET other => +QUEUED\nEXEC => [+OK 1]\nGET card => nil")
	}
	assert.GreaterOrEqual(t, time.Since(startedAt), FailedWatchDelay)
}

func TestWaitForUsersCountsTowardCommandsThatArriveMeanwhile(t *testing.T) {
	users, err := security.NewUsers([]security.UserEntry{
		{Name: "app", Role: security.RoleReadWrite, KeyPatterns: []string{"*"}, PasswordHashes: []security.PasswordHash{security.HashPassword("secret")}},
	})
	require.NoError(t, err)
	deadlines := make(chan time.Time)
	client := startSite(t, Options{Users: users, CheckUsersConfirmed: func(_ topology.KeyspaceID, deadline time.Time) error {
		if !deadline.IsZero() {
			deadlines <- deadline
			time.Sleep(2 * maxWakeDelay)
		}
		return command.Error("LOADING cause")
	}}).dialServer(t, 0)
	client.sendCommands("AUTH app secret", "GET card")
	<-deadlines
	client.sendCommands("WATCH card")
	sentAt := time.Now()
	require.Less(t, <-deadlines, sentAt.Add(maxWakeDelay+maxConfirmationWait))
	client.expectReplies("+OK", "-LOADING cause", "+OK")
	client.runScript("MULTI => +OK\nEXEC => nil")
}

func TestWaitForUsersCountsTowardTheTimeoutOfReads(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		const waitTime = time.Second
		waitStarted, inputSent := make(chan struct{}), make(chan struct{})
		var isConfirmed atomic.Bool
		site := startSite(t, Options{Users: createWriter(t), AnswerTimeout: testTimeout, CheckUsersConfirmed: func(_ topology.KeyspaceID, deadline time.Time) error {
			if !deadline.IsZero() {
				close(waitStarted)
				<-inputSent
				time.Sleep(waitTime + maxWakeDelay)
				isConfirmed.Store(true)
			}
			if !isConfirmed.Load() {
				return command.Error("LOADING cause")
			}
			return nil
		}})
		site.update(func() { site.isHolding, site.hasNoLease = true, true })
		client := site.dialServer(t, 0)
		client.sendCommands("AUTH default-password", "GET a")
		<-waitStarted
		client.sendCommands("GET b")
		expectedBefore := time.Now().Add(testTimeout + waitTime)
		close(inputSent)
		defer site.completeRequests(site.takeRequests(t, 2)...)
		p := &site.servers[0].listConnections()[0].pipeline
		p.applyChange(func() {
			assert.Less(t, p.head.deadline.answerAt, expectedBefore)
			assert.Less(t, p.tail.deadline.answerAt, expectedBefore)
		})
	})
}

// Valkey on x86-64 compares signed bytes, so the range is from -1 to 'm'.
func TestRangeWithByteOver127MatchesAsInValkey(t *testing.T) {
	startSite(t, Options{}).dialServer(t, 0).runScript("MSET {b}a 1 {b}z 1 => +OK\nSCAN 0 MATCH {b}[m-\xff] => [67108864 [{b}a]]")
}

func TestUnconfirmedNodeLetsAdminDiagnoseButNotAct(t *testing.T) {
	users, err := security.NewUsers([]security.UserEntry{
		{Name: "former", Role: security.RoleAdmin, PasswordHashes: []security.PasswordHash{security.HashPassword("secret")}},
	})
	require.NoError(t, err)
	site := startSite(t, Options{Users: users, CheckUsersConfirmed: func(topology.KeyspaceID, time.Time) error { return command.Error("CLUSTERDOWN cause") }})
	site.dialClusterPort(t, 0).runUnpipelinedScript(`AUTH former secret => +OK
		CLIENT kill USER app => -CLUSTERDOWN cause
		SLOWLOG RESET => -CLUSTERDOWN cause
		SLOWLOG LEN => :0
		CLIENT SETNAME kill => +OK`)
}

func TestLoadingNodeCallsNoPasswordWrong(t *testing.T) {
	users, err := security.NewUsers([]security.UserEntry{newUserEntry("operator", security.RoleAdmin)})
	require.NoError(t, err)
	for state, expected := range map[command.Error]string{"LOADING cause": "-LOADING cause", "CLUSTERDOWN cause": "-CLUSTERDOWN cause"} {
		site := startSite(t, Options{Users: users, CheckUsersConfirmed: func(topology.KeyspaceID, time.Time) error { return state }})
		site.dialClusterPort(t, 0).runUnpipelinedScript("AUTH added secret => " + expected + "\nHELLO 3 AUTH added secret => " + expected + "\nGET card => -NOAUTH...")
		require.EqualValues(t, 2, site.servers[0].GetStatistics().FailedLoginCount)
	}
}
