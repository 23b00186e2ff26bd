package bulk

import (
	"encoding/json"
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
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/slotmap"
)

const (
	closeConnection = "close"
	omitReply       = ""
	// A fake node replaces deadlinePlaceholder in a value by the deadline, in milliseconds since fakeClockOrigin.
	deadlinePlaceholder = "<deadline>"
)

var fakeClockOrigin = time.Now().Add(-time.Hour)

// writeHandler returns the encoded reply to a SET, closeConnection or omitReply. Its calls do not overlap.
type writeHandler func(site, key, value string) string

// startFakeSites starts the sites a and b, with one node each. That of b has a release without CLIENT DEADLINE.
func startFakeSites(t *testing.T, handleWrite writeHandler) (changestream.Options, map[string]net.Listener) {
	var mutex sync.Mutex
	var sites []topology.Site
	var nodes []topology.Node
	listeners := make(map[string]net.Listener)
	for index, site := range []string{"a", "b"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		listeners[site], sites = listener, append(sites, topology.Site{Name: site, Region: site, IsVoter: index == 0})
		nodes = append(nodes, topology.Node{ID: topology.NodeID(index + 1), Name: site + "-0", Site: site, ClientAddress: listener.Addr().String(),
			PeerAddress: fmt.Sprint("127.0.0.1:", 1+index), AdminAddress: fmt.Sprint("127.0.0.1:", 3+index)})
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				go serveFakeConnection(connection, site, func(site, key, value string) string {
					mutex.Lock()
					defer mutex.Unlock()
					return handleWrite(site, key, value)
				})
			}
		}()
	}
	cluster, err := topology.NewCluster(4, 1, sites, nodes)
	require.NoError(t, err)
	return changestream.Options{Config: &config.Config{Cluster: cluster}, Site: "a"}, listeners
}

func serveFakeConnection(connection net.Conn, site string, handleWrite writeHandler) {
	defer connection.Close()
	reader, isLowPriority := protocol.Reader{Source: connection}, false
	deadline, isSilent := int64(0), false
	for request := new(protocol.Reply); reader.ReadReply(request) == nil; {
		reply := "-ERR unexpected command\r\n"
		switch name := string(request.Elements[0].Data); {
		case name == "AUTH":
			reply = "-WRONGPASS invalid username-password pair\r\n"
		case name == "CLUSTER":
			routes, _ := json.Marshal(slotmap.Routes{Site: site, CanServe: true, Intervals: []slotmap.RouteInterval{{Addresses: []string{connection.LocalAddr().String()}}}})
			reply = string(protocol.AppendBulk(nil, routes))
		case name == "CLIENT" && string(request.Elements[1].Data) == "DEADLINE":
			if site == "a" {
				deadline, _ = strconv.ParseInt(string(request.Elements[2].Data), 10, 64)
				reply = fmt.Sprintf("*2\r\n:%d\r\n:1\r\n", time.Since(fakeClockOrigin).Milliseconds())
			}
		case name == "CLIENT":
			reply, isLowPriority = "+OK\r\n", string(request.Elements[2].Data) == "LOW"
		case isLowPriority:
			value := strings.ReplaceAll(string(request.Elements[2].Data), deadlinePlaceholder, fmt.Sprint(deadline))
			reply = handleWrite(site, string(request.Elements[1].Data), value)
		}
		if reply == closeConnection {
			return
		}
		if isSilent = isSilent || reply == omitReply; !isSilent {
			_, _ = connection.Write([]byte(reply))
		}
	}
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
	writer, err := Connect(t.Context(), options, 0)
	if err != nil {
		return err
	}
	defer writer.Close()
	writer.writeLifetime = 200 * time.Millisecond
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
	writer, err := Connect(t.Context(), options, 50)
	require.NoError(t, err)
	defer writer.Close()
	writer.writeLifetime = time.Second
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
	writer, err := Connect(t.Context(), options, 0)
	require.NoError(t, err)
	defer writer.Close()
	writer.writeLifetime = time.Second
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
	writer, err := Connect(t.Context(), options, 0)
	require.NoError(t, err)
	defer writer.Close()
	writer.writeLifetime = time.Second
	startTime := time.Now()
	for range 2 {
		require.NoError(t, writer.Submit(changestream.Record{Key: []byte("k")}, &testOperation{key: "k", value: deadlinePlaceholder}))
	}
	require.NoError(t, writer.Flush())
	require.NoError(t, writer.CheckAbandonedWrites())
	mutex.Lock()
	defer mutex.Unlock()
	require.WithinRange(t, deadlines[0], startTime.Add(-time.Minute), arrivalTimes[2])
	require.WithinRange(t, deadlines[2], startTime.Add(-time.Minute), time.Now())
}

func TestAbandonedWriteWithoutDeadlineIsReported(t *testing.T) {
	for _, firstReply := range []string{"-UNCERTAIN x\r\n", closeConnection} {
		nextReply := firstReply
		options, listeners := startFakeSites(t, func(_, _, _ string) (reply string) {
			reply, nextReply = nextReply, "+OK\r\n"
			return reply
		})
		options.Site = "b"
		writer, err := Connect(t.Context(), options, 0)
		require.NoError(t, err)
		require.NoError(t, writer.Submit(changestream.Record{}, new(testOperation)))
		require.NoError(t, writer.Flush())
		writer.Close()
		require.ErrorContains(t, writer.CheckAbandonedWrites(), listeners["b"].Addr().String())
	}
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

func TestFailedHolderIsAvoidedAfterTheRoutesAreReloaded(t *testing.T) {
	options, listeners := startFakeSites(t, func(_, _, _ string) string { return "+OK\r\n" })
	writer, err := Connect(t.Context(), options, 0)
	require.NoError(t, err)
	writer.Close()
	holder, neighbor := listeners["b"].Addr().String(), listeners["a"].Addr().String()
	(&link{writer: writer, id: linkID{address: holder}}).serveQueue() // It fails, because the Writer is closed.
	writer.routes = []*routeTable{{Routes: slotmap.Routes{Intervals: []slotmap.RouteInterval{{Addresses: []string{holder}}}}, sourceAddress: neighbor}}
	require.Equal(t, neighbor, writer.selectLink(0).address)
}

func TestCloseFollowsTheDeadlineOfAnUnansweredWrite(t *testing.T) {
	values := make(chan string, 1)
	options, _ := startFakeSites(t, func(_, _, value string) string {
		values <- value
		return omitReply
	})
	writer, err := Connect(t.Context(), options, 0)
	require.NoError(t, err)
	writer.writeLifetime = time.Second
	require.NoError(t, writer.Submit(changestream.Record{}, &testOperation{value: deadlinePlaceholder}))
	milliseconds, _ := strconv.ParseInt(<-values, 10, 64)
	writer.Close()
	require.GreaterOrEqual(t, time.Since(fakeClockOrigin).Milliseconds(), milliseconds)
}
