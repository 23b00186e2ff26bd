package bulk

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/routing/routingtest"
)

const (
	closeConnection = routingtest.CloseConnection
	omitReply       = routingtest.OmitReply
	// A fake node replaces deadlinePlaceholder in a value by the deadline, in milliseconds since fakeClockOrigin.
	deadlinePlaceholder = "<deadline>"
)

var fakeClockOrigin = time.Now().Add(-time.Hour)

// writeHandler returns the encoded reply to a SET, closeConnection or omitReply. Its calls do not overlap.
type writeHandler func(site, key, value string) string

// startFakeSites starts the sites a and b, with one node each.
func startFakeSites(t testing.TB, handleWrite writeHandler) (changestream.Options, map[string]net.Listener) {
	var mutex sync.Mutex
	cluster := routingtest.StartCluster(t, func(request routingtest.Request) string {
		assert.True(t, request.IsLowPriority)
		mutex.Lock()
		defer mutex.Unlock()
		deadline := fmt.Sprint(request.Deadline.Sub(fakeClockOrigin).Milliseconds())
		return handleWrite(request.Node.Site, request.Arguments[1], strings.ReplaceAll(request.Arguments[2], deadlinePlaceholder, deadline))
	}, "a-0", "b-0")
	listeners := map[string]net.Listener{"a": cluster.Nodes["a-0"].Listener, "b": cluster.Nodes["b-0"].Listener}
	return changestream.Options{Config: &config.Config{Cluster: cluster.Topology}, Site: "a"}, listeners
}

type testOperation struct {
	key, value string
	reply      string
	mayHaveRun bool
}

func (o *testOperation) AppendCommand(buffer []byte, _ bool) []byte {
	return protocol.AppendCommand(buffer, "SET", o.key, o.value)
}

func (o *testOperation) HandleReply(reply *protocol.Reply, mayHaveRun bool) bool {
	o.reply, o.mayHaveRun = o.reply+string(reply.Data), mayHaveRun
	return true
}

func runOperations(t *testing.T, options changestream.Options, stallTimeout time.Duration, operations ...*testOperation) error {
	options.UnavailableTimeout = stallTimeout
	writer, err := connectWriter(t.Context(), options, 0, 200*time.Millisecond)
	if err != nil {
		return err
	}
	defer writer.Close()
	for _, operation := range operations {
		if err := writer.Submit(changestream.Record{Key: []byte(operation.key)}, operation); err != nil {
			return err
		}
	}
	return writer.Flush()
}

func TestWritesOfOneKeyKeepTheirOrderThroughRetries(t *testing.T) {
	random, versions := rand.New(rand.NewPCG(1, 1)), make(map[string]int)
	options, _ := startFakeSites(t, func(_, key, value string) string {
		version, _ := strconv.Atoi(value)
		assert.Contains(t, []int{versions[key], versions[key] + 1}, version, key)
		replies := []string{"-TRYAGAIN x\r\n", "-CLUSTERDOWN x\r\n", "-LOADING x\r\n", "-UNCERTAIN x\r\n", "+OK\r\n"}
		index := min(random.IntN(20), len(replies)-1)
		if index >= 3 {
			versions[key] = version
		}
		return replies[index]
	})
	var operations []*testOperation
	for index := range 500 {
		operations = append(operations, &testOperation{key: fmt.Sprint(index / 5), value: fmt.Sprint(index%5 + 1)})
	}
	require.NoError(t, runOperations(t, options, time.Minute, operations...))
	for _, operation := range operations {
		require.Equal(t, "OK", operation.reply)
	}
}

func TestOperationLearnsOfUnknownOutcome(t *testing.T) {
	for firstReply, expected := range map[string]bool{"-TRYAGAIN x\r\n": false, "-UNCERTAIN x\r\n": true, closeConnection: true} {
		replies := []string{firstReply, "-TRYAGAIN x\r\n", "+OK\r\n"}
		options, _ := startFakeSites(t, func(_, _, _ string) (reply string) {
			reply, replies = replies[0], replies[1:]
			return reply
		})
		operation := &testOperation{key: "k"}
		require.NoError(t, runOperations(t, options, time.Minute, operation))
		require.Equal(t, expected, operation.mayHaveRun, firstReply)
	}
}

func TestWriterFailsOverToAnotherSite(t *testing.T) {
	failingListener := make(chan net.Listener, 1)
	options, listeners := startFakeSites(t, func(site, _, _ string) string {
		if site == "a" {
			assert.NoError(t, (<-failingListener).Close())
			return closeConnection
		}
		return "+b\r\n"
	})
	failingListener <- listeners["a"]
	operation := &testOperation{key: "k"}
	require.NoError(t, runOperations(t, options, time.Minute, operation))
	require.Equal(t, &testOperation{key: "k", reply: "b", mayHaveRun: true}, operation)
}

func TestWriterUsesSeveralSitesUnlessOneIsNamed(t *testing.T) {
	options, _ := startFakeSites(t, func(site, _, _ string) string { return "+" + site + "\r\n" })
	for site, expected := range map[string]map[string]bool{"": {"a": true, "b": true}, "b": {"b": true}} {
		var operations []*testOperation
		for index := range 50 {
			operations = append(operations, &testOperation{key: fmt.Sprint(index)})
		}
		options.Site = site
		require.NoError(t, runOperations(t, options, time.Minute, operations...))
		isUsed := make(map[string]bool)
		for _, operation := range operations {
			isUsed[operation.reply] = true
		}
		require.Equal(t, expected, isUsed)
	}
}

func TestWriterStopsWithCause(t *testing.T) {
	for reply, stallTimeout := range map[string]time.Duration{
		"OOM the disks are full": time.Hour, "NOAUTH x": time.Hour, "NOPERM User reader has no permissions": time.Hour, "CLUSTERDOWN x": 2 * time.Second,
	} {
		options, _ := startFakeSites(t, func(_, _, _ string) string { return "-" + reply + "\r\n" })
		require.ErrorContains(t, runOperations(t, options, stallTimeout, &testOperation{key: "k"}), reply)
	}
}

func TestConnectNamesCause(t *testing.T) {
	options, listeners := startFakeSites(t, nil)
	options.Access = security.ClientAccess{UserName: "app"}
	require.NoError(t, listeners["a"].Close())
	require.ErrorContains(t, runOperations(t, options, time.Minute), `log in as user "app": WRONGPASS`)
	require.NoError(t, listeners["b"].Close())
	require.ErrorContains(t, runOperations(t, options, time.Minute), "no node of the cluster answers")
	options.Site = "c"
	require.ErrorContains(t, runOperations(t, options, time.Minute), `site "c"`)
}

func TestMaxRateDelaysSubmissions(t *testing.T) {
	options, _ := startFakeSites(t, func(_, _, _ string) string { return omitReply })
	writer, err := connectWriter(t.Context(), options, 50, time.Second)
	require.NoError(t, err)
	defer writer.Close()
	startTime := time.Now()
	for range 12 {
		require.NoError(t, writer.Submit(changestream.Record{}, new(testOperation)))
	}
	require.Greater(t, time.Since(startTime), 200*time.Millisecond)
}

func TestSubmitBlocksWhenWindowIsFull(t *testing.T) {
	const valueSize = 1 << 20
	var receivedCount atomic.Int64
	options, _ := startFakeSites(t, func(_, _, _ string) string {
		receivedCount.Add(1)
		return omitReply
	})
	options.UnavailableTimeout = 300 * time.Millisecond
	writer, err := connectWriter(t.Context(), options, 0, time.Second)
	require.NoError(t, err)
	defer writer.Close()
	value := make([]byte, valueSize)
	for index := 0; index <= maxPendingSize/valueSize && err == nil; index++ {
		err = writer.Submit(changestream.Record{Key: fmt.Append(nil, index), Value: value}, new(testOperation))
	}
	require.ErrorContains(t, err, "accepted no write")
	require.LessOrEqual(t, receivedCount.Load(), int64(maxPendingSize/valueSize))
}

func TestSuccessorAndFlushFollowTheDeadlineOfAnAbandonedWrite(t *testing.T) {
	var deadlines, arrivalTimes []time.Time
	var mutex sync.Mutex
	options, _ := startFakeSites(t, func(_, _, value string) string {
		mutex.Lock()
		defer mutex.Unlock()
		milliseconds, _ := strconv.Atoi(value)
		deadlines, arrivalTimes = append(deadlines, fakeClockOrigin.Add(time.Duration(milliseconds)*time.Millisecond)), append(arrivalTimes, time.Now())
		return []string{"+OK\r\n", closeConnection}[len(deadlines)%2]
	})
	writer, err := connectWriter(t.Context(), options, 0, time.Second)
	require.NoError(t, err)
	defer writer.Close()
	startTime := time.Now()
	for range 2 {
		require.NoError(t, writer.Submit(changestream.Record{Key: []byte("k")}, &testOperation{key: "k", value: deadlinePlaceholder}))
	}
	require.NoError(t, writer.Flush())
	mutex.Lock()
	defer mutex.Unlock()
	require.WithinRange(t, deadlines[0], startTime.Add(-time.Minute), arrivalTimes[2])
	require.WithinRange(t, deadlines[2], startTime.Add(-time.Minute), time.Now())
}

func TestMaxRateDelaysRetries(t *testing.T) {
	const maxRate, attemptCount = 100, 100
	var receivedCount atomic.Int64
	options, _ := startFakeSites(t, func(_, _, _ string) string {
		receivedCount.Add(1)
		return "-TRYAGAIN x\r\n"
	})
	startTime := time.Now()
	writer, err := Connect(t.Context(), options, maxRate)
	require.NoError(t, err)
	defer writer.Close()
	for index := range attemptCount / 2 {
		require.NoError(t, writer.Submit(changestream.Record{Key: fmt.Append(nil, index)}, new(testOperation)))
	}
	require.Eventually(t, func() bool { return receivedCount.Load() >= attemptCount }, time.Minute, time.Millisecond)
	require.Greater(t, time.Since(startTime), 900*time.Millisecond)
}

func TestCloseFollowsTheDeadlineOfAnUnansweredWrite(t *testing.T) {
	values := make(chan string, 1)
	options, _ := startFakeSites(t, func(_, _, value string) string {
		values <- value
		return omitReply
	})
	writer, err := connectWriter(t.Context(), options, 0, time.Second)
	require.NoError(t, err)
	require.NoError(t, writer.Submit(changestream.Record{}, &testOperation{value: deadlinePlaceholder}))
	milliseconds, _ := strconv.ParseInt(<-values, 10, 64)
	writer.Close()
	require.GreaterOrEqual(t, time.Since(fakeClockOrigin).Milliseconds(), milliseconds)
}
