package resp

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/storage"
)

// testTimeout only ends a test that has already failed.
const testTimeout = time.Minute

type submission struct {
	request *command.Request
	done    func([]byte, bool)
}

// fakeBackend executes requests at once or, while isHolding is set, when the test completes them.
type fakeBackend struct {
	cluster         *topology.Cluster
	laterCluster    atomic.Pointer[topology.Cluster] // If it is set, it replaces cluster.
	slotMap         atomic.Pointer[SlotMap]
	scannedKeyCount atomic.Int64
	clockOffset     atomic.Int64 // Of Server.getTime, in nanoseconds.
	// stoppedTime, if it is set, replaces time.Now in Server.getTime.
	stoppedTime atomic.Pointer[time.Time]
	// If heldTimers is set, it receives each timer of Server.startTimer, which then does not fire by itself.
	heldTimers atomic.Pointer[chan heldTimer]
	// If getClockDelay is set, every read that is not local waits only for the clock.
	getClockDelay atomic.Pointer[func() time.Duration]
	diskReads     chan struct{}

	mutex      sync.RWMutex
	records    map[string]storage.Record
	version    uint64
	isHolding  bool
	isQueueing bool // Held requests wait for admission.
	hasNoLease bool
	blockedKey string    // A read that starts with it is not local.
	unblockAt  time.Time // If set, blockedKey is local from then on.
	held       []submission
}

var testTime = clock.Interval{Earliest: 1.8e18, Latest: 1.8e18}

func (b *fakeBackend) GetClockWait(topology.Slot, [][]byte) (time.Duration, bool) {
	if getDelay := b.getClockDelay.Load(); getDelay != nil {
		return (*getDelay)(), true
	}
	return 0, false
}

func (b *fakeBackend) ReadCached(slot topology.Slot, keys [][]byte, records []storage.Record, buffer *[]byte) (now clock.Interval, isServed, needsDisk bool) {
	if string(keys[0]) == uncachedKey {
		return testTime, false, true
	}
	now, isServed = b.ReadLocal(slot, keys, records, buffer)
	return now, isServed, false
}

// uncachedKey makes ReadLocal send to diskReads twice, so that a test can observe the start and decide the end.
const uncachedKey = "uncached"

func (b *fakeBackend) ReadLocal(slot topology.Slot, keys [][]byte, records []storage.Record, _ *[]byte) (clock.Interval, bool) {
	if string(keys[0]) == uncachedKey {
		b.diskReads <- struct{}{}
		b.diskReads <- struct{}{}
	}
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	for index, key := range keys {
		if topology.HashSlot(key) != slot {
			panic(fmt.Sprintf("key %q is not in slot %d", key, slot))
		}
		records[index] = b.records[string(key)]
	}
	return testTime, !b.hasNoLease && (b.blockedKey == "" || string(keys[0]) != b.blockedKey || !b.unblockAt.IsZero() && time.Now().After(b.unblockAt))
}

func (b *fakeBackend) Submit(request *command.Request, done func([]byte, bool)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isQueueing {
		request.ReportQueued(1)
	}
	if b.isHolding {
		b.held = append(b.held, submission{request, done})
	} else {
		b.execute(submission{request, done})
	}
}

func (b *fakeBackend) execute(s submission) {
	records := make([]storage.Record, len(s.request.Keys))
	for index, key := range s.request.Keys {
		records[index] = b.records[string(key)]
	}
	outcome := s.request.Evaluate(records, testTime)
	b.version++
	for _, write := range outcome.Writes {
		write.Version = b.version
		b.records[string(write.Key)] = write.Record
	}
	s.done(outcome.Reply, s.request.IsReadOnly)
}

func (b *fakeBackend) GetCluster() *topology.Cluster { return cmp.Or(b.laterCluster.Load(), b.cluster) }
func (b *fakeBackend) IsReady() bool                 { return true }

func (b *fakeBackend) GetSlotMap() *SlotMap { return b.slotMap.Load() }

// indexKeys returns the existing keys from position up to the range end, by position.
func (b *fakeBackend) indexKeys(position uint64, end topology.RangeID) map[uint64][]byte {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	keys := map[uint64][]byte{}
	for name, record := range b.records {
		key := []byte(name)
		rangeID := topology.HashSlot(key).GetRange(len(b.GetSlotMap().Primaries))
		if cluster := b.GetCluster(); cluster.HasKeyspaceRules() {
			rangeID = cluster.LocateKey(key)
		}
		keyPosition := uint64(rangeID)<<storage.ScanPositionBitCount | storage.GetScanPosition(key)
		if record.Exists && keyPosition >= position && rangeID < end {
			keys[keyPosition] = key
		}
	}
	return keys
}

func (b *fakeBackend) CountKeys(_ context.Context, intervals []RangeInterval) (keyCount int64, _ error) {
	for _, interval := range intervals {
		keyCount += int64(len(b.indexKeys(uint64(interval.Start)<<storage.ScanPositionBitCount, interval.End)))
	}
	return keyCount, nil
}

func (b *fakeBackend) ScanKeys(_ context.Context, position uint64, end topology.RangeID, limit int) (keys [][]byte, next uint64, err error) {
	keysByPosition := b.indexKeys(position, end)
	for _, next := range slices.Sorted(maps.Keys(keysByPosition)) {
		if len(keys) == limit {
			return keys, next, nil
		}
		keys = append(keys, keysByPosition[next])
		b.scannedKeyCount.Add(1)
	}
	return keys, uint64(end) << storage.ScanPositionBitCount, nil
}

func (b *fakeBackend) update(change func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	change()
}

func (b *fakeBackend) holdRequests() { b.update(func() { b.isHolding = true }) }

// releaseRequests executes the held requests in order, and holds no more.
func (b *fakeBackend) releaseRequests() {
	b.update(func() {
		for _, s := range b.held {
			b.execute(s)
		}
		b.isHolding, b.held = false, nil
	})
}

// takeRequests waits for count held requests, and fails if there are more.
func (b *fakeBackend) takeRequests(t testing.TB, count int) (taken []submission) {
	t.Helper()
	waitUntil(t, func() bool {
		b.update(func() { taken, b.held = append(taken, b.held...), nil })
		return len(taken) >= count
	})
	if len(taken) != count {
		t.Fatalf("%d requests were submitted, expected %d", len(taken), count)
	}
	return taken
}

func (b *fakeBackend) completeRequests(submissions ...submission) {
	for _, s := range submissions {
		b.update(func() { b.execute(s) })
	}
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(200 * time.Microsecond) {
		if time.Now().After(deadline) {
			t.Fatal("timeout while waiting for a condition")
		}
	}
}

// testSite is two servers on one backend.
type testSite struct {
	*fakeBackend
	servers                []*Server
	addresses              []string
	clusterClientAddresses []string
	clientTLS              *tls.Config // Nil without TLS.
}

// siteStarters lets a test run without and with TLS.
var siteStarters = []func(testing.TB, Options) *testSite{startSite, startTLSSite}

func startTLSSite(t testing.TB, options Options) *testSite {
	directory := filepath.Join(t.TempDir(), "credentials")
	const address = "127.0.0.1:1"
	require.NoError(t, security.CreateDirectory(directory,
		[]topology.Node{{Name: "london", ClientAddress: address, PeerAddress: address, AdminAddress: address}}))
	credentials, err := security.LoadCredentials(directory, "london")
	require.NoError(t, err)
	bundle, err := os.ReadFile(security.GetBundlePath(directory))
	require.NoError(t, err)
	options.TLSConfig = credentials.GetClientListenerConfig()
	site := startSite(t, options)
	site.clientTLS = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	site.clientTLS.RootCAs.AppendCertsFromPEM(bundle)
	return site
}

func startSite(t testing.TB, options Options) *testSite {
	site := &testSite{fakeBackend: &fakeBackend{records: map[string]storage.Record{}, diskReads: make(chan struct{})}}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.AnswerTimeout = cmp.Or(options.AnswerTimeout, testTimeout)
	if options.HasSeenAllSlotMaps == nil {
		options.HasSeenAllSlotMaps = func() bool { return true }
	}
	var listeners []net.Listener
	var nodes []topology.Node
	for index := range 2 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners, site.addresses = append(listeners, listener), append(site.addresses, listener.Addr().String())
		nodes = append(nodes, topology.Node{
			ID: topology.NodeID(index + 1), Name: fmt.Sprint("london-", index), Site: "london", ClientAddress: site.addresses[index],
			PeerAddress: fmt.Sprint("127.0.0.1:", index+1), AdminAddress: fmt.Sprint("127.0.0.1:", index+3),
		})
	}
	var err error
	site.cluster, err = topology.NewCluster(16, 1, []topology.Site{{Name: "london", Region: "europe", IsVoter: true}}, nodes)
	require.NoError(t, err)
	site.slotMap.Store(newSlotMap(16, nodeIDs{1, 2}, nodeIDs{1, 2}))
	for index, listener := range listeners {
		clusterListener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		site.clusterClientAddresses = append(site.clusterClientAddresses, clusterListener.Addr().String())
		options.NodeID, options.KeyScanner = nodes[index].ID, site.fakeBackend
		options.PrefetchKeys = func([]topology.Slot, [][]byte, [][]byte) {}
		server, err := NewServer(site.fakeBackend, options)
		require.NoError(t, err)
		server.getTime = func() time.Time {
			return cmp.Or(site.stoppedTime.Load(), new(time.Now())).Add(time.Duration(site.clockOffset.Load()))
		}
		server.startTimer = site.startTimer
		site.servers = append(site.servers, server)
		served := make(chan error, 2)
		go func() { served <- server.Serve(listener, StandaloneClient) }()
		go func() { served <- server.Serve(clusterListener, ClusterClient) }()
		t.Cleanup(func() {
			site.releaseRequests()
			ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
			defer cancel()
			require.NoError(t, server.Shutdown(ctx))
			require.NoError(t, errors.Join(<-served, <-served))
			if used := server.memory.used.Load(); used != 0 {
				t.Errorf("%d bytes are still accounted after shutdown", used)
			}
		})
	}
	return site
}

type testClient struct {
	t      testing.TB
	socket interface {
		net.Conn
		CloseWrite() error
	}
	reader protocol.Reader
}

func (s *testSite) dialServer(t testing.TB, serverIndex int) *testClient {
	return s.dialAddress(t, s.addresses[serverIndex])
}

func (s *testSite) dialClusterPort(t testing.TB, serverIndex int) *testClient {
	return s.dialAddress(t, s.clusterClientAddresses[serverIndex])
}

func (s *testSite) dialAddress(t testing.TB, address string) *testClient {
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	client := &testClient{t: t, socket: socket.(*net.TCPConn)}
	if s.clientTLS != nil {
		client.socket = tls.Client(socket, s.clientTLS)
	}
	client.reader = protocol.Reader{Source: client.socket, AcceptsRESP3: true}
	return client
}

func encodeCommand(arguments ...string) string {
	return string(protocol.AppendCommand(nil, arguments...))
}

func (c *testClient) sendText(text string) {
	c.t.Helper()
	_, err := io.WriteString(c.socket, text)
	require.NoError(c.t, err)
}

// sendCommands sends one pipeline. Spaces separate the arguments of each command.
func (c *testClient) sendCommands(commands ...string) {
	c.t.Helper()
	c.sendText(string(protocol.EncodePipeline(commands...)))
}

func (c *testClient) readReply() string {
	c.t.Helper()
	var reply protocol.Reply
	require.NoError(c.t, c.reader.ReadReply(&reply))
	return formatReply(reply)
}

// formatReply returns a bulk string as its value, a null as "nil", an aggregate as "[a b]", and a line unchanged.
func formatReply(reply protocol.Reply) string {
	switch reply.Kind {
	case protocol.KindNull:
		return "nil"
	case protocol.KindBulk, protocol.KindVerbatim:
		return string(reply.Data)
	case protocol.KindInteger:
		return fmt.Sprintf(":%d", reply.Integer)
	case protocol.KindStatus, protocol.KindError:
		return fmt.Sprintf("%c%s", reply.Kind, reply.Data)
	}
	elements := make([]string, len(reply.Elements))
	for index, element := range reply.Elements {
		elements[index] = formatReply(element)
	}
	return fmt.Sprint(elements)
}

// expectReplies compares each reply exactly, or by prefix if the expectation ends with "...".
func (c *testClient) expectReplies(expectations ...string) {
	c.t.Helper()
	for index, expected := range expectations {
		reply := c.readReply()
		if prefix, isPrefix := strings.CutSuffix(expected, "..."); reply != expected && (!isPrefix || !strings.HasPrefix(reply, prefix)) {
			c.t.Fatalf("reply %d is %.200q, expected %.200q", index, reply, expected)
		}
	}
}

// runScript sends the "command => reply" lines as one pipeline.
func (c *testClient) runScript(script string) {
	c.t.Helper()
	var commands, expectations []string
	for line := range strings.Lines(strings.TrimSpace(script)) {
		request, expected, _ := strings.Cut(strings.TrimSpace(line), " => ")
		commands, expectations = append(commands, request), append(expectations, expected)
	}
	c.sendCommands(commands...)
	c.expectReplies(expectations...)
}

// runUnpipelinedScript awaits each reply, because a library's refusal may get protocol.PipelinedSuffix if input follows it.
func (c *testClient) runUnpipelinedScript(script string) {
	c.t.Helper()
	for line := range strings.Lines(strings.TrimSpace(script)) {
		c.runScript(line)
	}
}

func (c *testClient) expectEOF() {
	c.t.Helper()
	rest, err := io.ReadAll(io.MultiReader(bytes.NewReader(c.reader.GetUnparsedBytes()), c.socket))
	if len(rest) > 0 || err != nil {
		c.t.Fatalf("read %.200q and error %v, expected the end of the stream", rest, err)
	}
}
