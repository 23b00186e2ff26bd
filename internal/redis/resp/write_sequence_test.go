package resp

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// startBatch returns a client whose writes have BulkPriority until the end of the test.
func (s *testSite) startBatch(t *testing.T) (client *testClient, finishBatch func()) {
	s.holdRequests()
	client, largeWrite := s.dialServer(t, 0), "SET filler "+strings.Repeat("v", minBatchSize/2)
	client.sendCommands(largeWrite, largeWrite)
	fillers := s.takeRequests(t, 2)
	return client, func() {
		s.completeRequests(fillers...)
		client.expectReplies("+OK", "+OK")
	}
}

func listFirstKeys(submissions []submission) (keys []string) {
	for _, next := range submissions {
		keys = append(keys, string(next.request.Keys[0]))
	}
	return keys
}

func TestRefusedWriteNeverFollowsALaterWriteOfItsSlot(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	client, finishBatch := site.startBatch(t)
	client.sendCommands("SET {a}1 1", "SET {a}2 2")
	writes := site.takeRequests(t, 2)
	writes[0].done(command.EncodeTryAgain("test"), false)
	site.releaseRequests()
	site.completeRequests(writes[1])
	finishBatch()
	client.expectReplies("-TRYAGAIN test...", "+OK")
	client.runScript("EXISTS {a}1 => :0")
}

func TestRefusedWritesOfASlotAreSubmittedAgainInOrder(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	client, finishBatch := site.startBatch(t)
	client.sendCommands("SET {a}1 1", "SET {a}2 2", "SET {a}3 3")
	refused := site.takeRequests(t, 3)
	for _, index := range []int{1, 0, 2} {
		refused[index].done(command.EncodeTryAgain("test"), false)
	}
	writes := site.takeRequests(t, 3)
	site.completeRequests(writes...)
	finishBatch()
	require.Equal(t, listFirstKeys(refused), listFirstKeys(writes))
	require.NotEqual(t, refused[0].request.Position.ID, writes[0].request.Position.ID)
	require.Equal(t, command.SequencePosition{ID: writes[0].request.Position.ID, Index: 3}, writes[2].request.Position)
	require.Equal(t, refused[0].request.ArrivedAt, writes[0].request.ArrivedAt)
	client.expectReplies("+OK", "+OK", "+OK")
}

// A node can miss the refusal of an earlier write of a sequence. The connection alone must then keep the order.
func TestBulkModeKeepsTheOrderOfASlotDespiteIndependentRefusals(t *testing.T) {
	const writeCount = 300
	site := startSite(t, Options{AnswerTimeout: testTimeout, MaxPipelineDepth: 50})
	site.holdRequests()
	random, appliedKeys := rand.New(rand.NewPCG(1, 0)), make(chan string, 2*writeCount)
	var commands []string
	for index := range writeCount {
		if commands = append(commands, fmt.Sprintf("SET {a}%03d 1", index)); random.IntN(3) == 0 {
			commands = append(commands, "SET b 1") // It ends the batch.
		}
	}
	go func() {
		replies := [][]byte{command.EncodeTryAgain("test"), []byte("-OOM test\r\n"), []byte("-ERR test\r\n")}
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			site.answerHeldRequests(func(s submission) {
				isTested := s.request.Keys[0][0] == '{'
				if choice := random.IntN(2 * len(replies)); isTested && choice < len(replies) {
					s.done(replies[choice], false)
					return
				}
				for index := 0; isTested && index < len(s.request.Keys); index++ {
					appliedKeys <- string(s.request.Keys[index])
				}
				site.completeRequests(s)
			})
		}
	}()
	client := site.dialInBulkMode(t)
	client.sendCommands(commands...)
	var expectedKeys, keys []string
	for _, text := range commands {
		if key := strings.Fields(text)[1]; client.readReply() == "+OK" && key != "b" {
			expectedKeys, keys = append(expectedKeys, key), append(keys, <-appliedKeys)
		}
	}
	require.NotEmpty(t, keys)
	require.Equal(t, expectedKeys, keys)
	require.Empty(t, appliedKeys)
}

func TestLateRenewalIsNotSubmittedAgain(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	client, finishBatch := site.startBatch(t)
	client.sendCommands("PERSIST a")
	renewal := site.takeRequests(t, 1)[0]
	site.releaseRequests()
	renewal.done([]byte(protocol.ReplyLateRenewal), false)
	finishBatch()
	client.expectReplies("-TRYAGAIN the key expired...")
}

func TestArrivalOfAWritePrecedesItsWaitInTheConnection(t *testing.T) {
	const waitTime = 100 * time.Millisecond
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	site.holdRequests()
	site.dialServer(t, 0).sendCommands("SET a 1", "DBSIZE", "PERSIST b")
	earlier := site.takeRequests(t, 1)
	time.Sleep(waitTime)
	site.completeRequests(earlier...)
	renewal := site.takeRequests(t, 1)
	site.completeRequests(renewal...)
	require.Positive(t, renewal[0].request.ArrivedAt)
	require.LessOrEqual(t, renewal[0].request.ArrivedAt, testElapsedTime.Add(-waitTime))
}

// A leader of an earlier release would accept the second write after it has refused the first.
func TestBulkModeHasOneWriteOfASlotInProgressBeforeVersion10(t *testing.T) {
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	site.laterCluster.Store(site.cluster.WithClusterVersion(topology.ClusterVersion9))
	client := site.dialInBulkMode(t)
	site.sendBehindHeldWrite(t, client, "SET {a}1 1", "PING", "SET {a}2 2", "PING", "SET {a}3 3").done(command.EncodeTryAgain("test"), false)
	site.requireKeyCounts(t, 1)
	site.requireKeyCounts(t, 2)
	client.expectReplies("+OK", "+PONG", "+OK", "+PONG", "+OK", "+OK")
}

func TestClientStartPrecedesArrivalOfWrites(t *testing.T) {
	const call = "CLIENT CALL 0123456789abcdef 1 1 0 "
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	client := site.dialServer(t, 0)
	client.runScript("CLIENT DEADLINE 7200000 => [:3600000 :1]")
	client.sendCommands("MULTI", call+"ATOMIC", "DISCARD", "CLIENT START now", "CLIENT START -9000000000000")
	client.expectReplies("+OK", "-ERR option is 'ATOMIC'...", "+OK", "-ERR start is 'now'...", "-ERR start is '-9000000000000'...")
	site.holdRequests()
	takeArrival := func(commands ...string) time.Duration {
		client.sendCommands(commands...)
		renewal := site.takeRequests(t, 1)[0]
		renewal.done([]byte(protocol.ReplyLateRenewal), false)
		require.True(t, renewal.request.CanRenewKey())
		return time.Duration(renewal.request.ArrivedAt)
	}
	require.Equal(t, time.Second, takeArrival("CLIENT START 1000", "MULTI", call+"PIPELINE", "PERSIST {a}1", "PERSIST {a}2", "EXEC"))
	require.Equal(t, time.Second, takeArrival("PERSIST b"))
	require.Equal(t, -time.Second, takeArrival("CLIENT START -1000", "PERSIST c"))
	require.Greater(t, takeArrival("RESET", "PERSIST d"), time.Second)
	require.LessOrEqual(t, takeArrival("CLIENT START 7200000", "PERSIST e"), time.Duration(testElapsedTime))
}
