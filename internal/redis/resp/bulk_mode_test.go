package resp

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/testing/stalltest"
)

func (b *fakeBackend) answerHeldRequests(answer func(submission)) {
	var held []submission
	b.update(func() { held, b.held = b.held, nil })
	for _, s := range held {
		answer(s)
	}
}

func (s *testSite) dialInBulkMode(t testing.TB) *testClient {
	client := s.dialServer(t, 0)
	client.runScript("CLIENT PRIORITY => +NORMAL\nCLIENT PRIORITY LOW => +OK\nCLIENT PRIORITY => +LOW")
	return client
}

func TestBulkAttributeSelectsBulkModeUnlessTheClientOverridesIt(t *testing.T) {
	loader := newUserEntry("loader", security.RoleReadWrite, "*")
	loader.Attributes = []security.Attribute{security.AttributeBulk}
	users, err := security.NewUsers([]security.UserEntry{loader})
	require.NoError(t, err)
	site := startSite(t, Options{Users: users, AnswerTimeout: testTimeout})
	site.holdRequests()
	client := site.dialServer(t, 0)
	client.sendCommands("AUTH loader loader-password", "CLIENT PRIORITY", "SET a 1", "CLIENT PRIORITY NORMAL", "CLIENT PRIORITY", "SET b 1")
	for _, isBulkMode := range []bool{true, false} {
		write := site.takeRequests(t, 1)[0]
		site.completeRequests(write)
		require.Equal(t, isBulkMode, write.request.Deadline > testElapsedTime.Add(testTimeout))
	}
	client.expectReplies("+OK", "+LOW", "+OK", "+OK", "+NORMAL", "+OK")
}

func TestBulkModeRunsRepeatedKeysInOrderDespiteRefusals(t *testing.T) {
	formats := []string{"INCR {a}%d", "SET {a}%d 7", "GET {a}%d", "EXPIRE {a}%d 60", "TTL {a}%d", "DEL {a}%d b", "INCR b%d", "MGET {a}0 {a}%d b", "SET b %d"}
	for testIndex := range uint64(16) {
		// Before cluster version 10, a node refuses each write by itself.
		seed, refusesSuccessors := testIndex/2, testIndex%2 == 0
		t.Run(fmt.Sprint(seed, refusesSuccessors), func(t *testing.T) {
			t.Parallel()
			stalltest.Run(t, func(t testing.TB) { // After a stall of seconds, a write may count as abandoned.
				random := rand.New(rand.NewPCG(seed, 0))
				reference := startSite(t, Options{}).dialServer(t, 0)
				var commands, expectedReplies []string
				for index := range 1000 {
					text := fmt.Sprintf(formats[random.IntN(len(formats))], random.IntN(5))
					if random.IntN(100) == 0 {
						text = fmt.Sprintf("ONCE {a}id%d 60 INCR {a}0", index)
					}
					commands, expectedReplies = append(commands, text), append(expectedReplies, reference.runCommand("%s", text))
				}
				site := startSite(t, Options{AnswerTimeout: testTimeout, MaxPipelineDepth: 200})
				if site.holdRequests(); !refusesSuccessors {
					site.laterCluster.Store(site.cluster.WithClusterVersion(topology.ClusterVersion9))
				}
				go func() {
					isRefused := map[uint64]bool{} // By sequence.
					for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
						site.answerHeldRequests(func(s submission) {
							if id := s.request.Position.ID; !s.request.IsReadOnly && (isRefused[id] || random.IntN(3) == 0) {
								isRefused[id] = refusesSuccessors
								s.done(command.EncodeTryAgain("overloaded"), false)
							} else {
								site.completeRequests(s)
							}
						})
					}
				}()
				client := site.dialInBulkMode(t)
				client.sendCommands(commands...)
				client.expectReplies(expectedReplies...)
			})
		})
	}
}

// sendBehindHeldWrite returns once the server has read commands, which wait for the result.
func (s *testSite) sendBehindHeldWrite(t *testing.T, client *testClient, commands ...string) submission {
	s.holdRequests()
	client.sendCommands(append(commands, "SET last 1")...)
	held := s.takeRequests(t, 2)
	s.completeRequests(held[1])
	return held[0]
}

func TestBulkWritesOfOneKeyShareOneTransaction(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	client := site.dialInBulkMode(t)
	site.completeRequests(site.sendBehindHeldWrite(t, client, append(slices.Repeat([]string{"INCR a"}, 500), "GET a")...))
	site.refuseRequests(t, 1, command.EncodeUncertain("test"))
	client.expectReplies(slices.Concat([]string{":1"}, slices.Repeat([]string{"-UNCERTAIN test"}, 499), []string{"-TRYAGAIN..."})...)
}

func TestCombinedBulkWritesAreSplitAtTheReplyLimit(t *testing.T) {
	const readCount = 2*command.MaxReplySize/command.MaxValueSize + 1
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	client, value := site.dialInBulkMode(t), strings.Repeat("v", command.MaxValueSize)
	client.runScript(fmt.Sprint("CLIENT DEADLINE ", maxDeadlineMilliseconds, " => [...")) // The BulkWindow would start with fewer commands.
	first := site.sendBehindHeldWrite(t, client, append([]string{"SET a " + value}, slices.Repeat([]string{"GETEX a EX 60"}, readCount)...)...)
	site.releaseRequests()
	site.completeRequests(first)
	client.expectReplies(append([]string{"+OK"}, slices.Repeat([]string{value}, readCount)...)...)
}

func TestBulkTransactionsOfOneKeyGetBackpressure(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	client := site.dialInBulkMode(t)
	site.holdRequests()
	client.sendCommands(formatCommands("ONCE {a}%d 60 INCR a", 20)...)
	site.waitUntilPaused(t, 1)
	for count := 1; count <= 20; count++ {
		site.completeRequests(site.takeRequests(t, 1)...)
		require.Equal(t, fmt.Sprint(":", count), client.readReply())
	}
}

// After a split, a transaction has the deadline of its first command.
func TestBulkWriteSharesNoTransactionWithALaterClientDeadline(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	client, deadline := site.dialInBulkMode(t), testElapsedTime.Add(time.Second)
	setDeadline := fmt.Sprint("CLIENT DEADLINE ", time.Duration(deadline).Milliseconds())
	site.completeRequests(site.sendBehindHeldWrite(t, client, "SET a 0", setDeadline, "SET a 1", "SET a 2", "CLIENT DEADLINE 0", "SET a 3", setDeadline, "MSET a 4 {a}b 4"))
	site.refuseRequests(t, 1, []byte("-ERR limit\r\n"))
	var last *command.Request
	waitUntil(t, func() bool {
		site.answerHeldRequests(func(write submission) {
			if site.completeRequests(write); slices.ContainsFunc(write.request.Keys, func(key []byte) bool { return string(key) == "{a}b" }) {
				last = write.request
			}
		})
		return last != nil
	})
	require.LessOrEqual(t, last.Deadline, deadline)
}
