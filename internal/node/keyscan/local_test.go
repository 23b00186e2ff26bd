package keyscan

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/changestream/changelog"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/resp"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/memory"
)

const (
	steppedWallOrigin = time.Duration(1.8e18)
	steppedExpiration = 10 * time.Second
)

// steppedNode is a sole node whose time and disk work advance only in runUntil. Its key "token" expires at steppedExpiration.
type steppedNode struct {
	storage.Store
	t               *testing.T
	keys            *Scanner
	cluster         *topology.Cluster
	engine          *replica.Engine
	now, clockBound time.Duration
	tasks           []func()
	isStoreStalled  bool
	// onKeyRead follows each call that lists or counts the keys of the store.
	onKeyRead func()
}

func (*steppedNode) GetCPUTime() time.Duration                             { return 0 }
func (*steppedNode) SaveCluster(*topology.Cluster)                         {}
func (*steppedNode) SaveSettings(*settings.Settings)                       {}
func (*steppedNode) GetQueuedBytes(topology.NodeID, transport.Channel) int { return 0 }
func (*steppedNode) Send(topology.NodeID, transport.Channel, []byte)       {}
func (n *steppedNode) Fail(err error)                                      { n.t.Fatal(err) }
func (n *steppedNode) ReadFast() clock.Reading                             { return n.Read() }
func (n *steppedNode) GetCluster() *topology.Cluster                       { return n.cluster }
func (*steppedNode) GetSlotMap() *resp.SlotMap                             { return nil }

func (n *steppedNode) CreateStoreBarrier(rangeID topology.RangeID) replica.StoreBarrier {
	return replica.EngineSet{n.engine}.CreateStoreBarrier(rangeID)
}

func (n *steppedNode) Read() clock.Reading {
	wall := steppedWallOrigin + n.now
	return clock.Reading{Elapsed: clock.Instant(time.Hour + n.now), Wall: clock.Interval{Earliest: int64(wall - n.clockBound), Latest: int64(wall + n.clockBound)}}
}

func (n *steppedNode) Run(queue replica.Queue, work, done func()) {
	if queue != replica.StateQueue || !n.isStoreStalled {
		n.tasks = append(n.tasks, work, done)
	}
}

func (n *steppedNode) ScanKeys(rangeID topology.RangeID, position uint64, limit int) ([][]byte, uint64, error) {
	defer n.onKeyRead()
	return n.Store.ScanKeys(rangeID, position, limit)
}

func (n *steppedNode) CountKeys(rangeID topology.RangeID) int64 {
	defer n.onKeyRead()
	return n.Store.CountKeys(rangeID)
}

func (n *steppedNode) runUntil(end time.Duration) {
	for ; n.now < end; n.now += time.Millisecond {
		tasks := slices.Concat(n.tasks, []func(){func() { n.engine.Advance() }})
		n.tasks = nil
		for _, task := range tasks {
			task()
		}
	}
}

func (n *steppedNode) setToken(options string) {
	request, err := command.Parse(2, bytes.Fields([]byte("SET token value "+options)))
	require.NoError(n.t, err)
	var reply string
	for n.engine.Submit(request, func(data []byte, _ bool) { reply = string(data) }); reply == ""; {
		n.runUntil(n.now + time.Millisecond)
	}
	require.Equal(n.t, command.ReplyOK, reply)
}

func startSteppedNode(t *testing.T, clockBound time.Duration) *steppedNode {
	cluster, err := topology.NewCluster(1, 1, []topology.Site{{Name: "a", Region: "a", IsVoter: true}}, []topology.Node{{ID: 1, Name: "a-0", Site: "a"}})
	require.NoError(t, err)
	n := &steppedNode{Store: memory.NewStore(), t: t, clockBound: clockBound}
	engines, err := replica.NewEngineSet(replica.Options{
		NodeID: 1, Cluster: cluster, LeasePeriod: 2 * time.Second, MemoryBytes: 1 << 30, CheckpointInterval: time.Minute,
		Visibility: replica.VisibilityPolicy{Mode: replica.ScheduleAll}, Clock: n, Random: rand.New(rand.NewPCG(1, 1)), Network: n, Host: n,
		Store: n.Store, Log: memory.NewLog(), Changes: changelog.NewLog(1, make([]byte, 1<<12), nil), Logger: slog.New(slog.DiscardHandler),
	}, 1, func(*replica.Options) {})
	require.NoError(t, err)
	n.engine, n.cluster, n.keys = engines[0], cluster, &Scanner{Node: n, Store: n}
	n.engine.Bootstrap(func() {})
	n.runUntil(steppedExpiration / 2)
	n.setToken(fmt.Sprint("PXAT ", (steppedWallOrigin + steppedExpiration).Milliseconds()))
	return n
}

func TestKeyScanReadOmitsExpiredKeyThatIsDeletedMeanwhile(t *testing.T) {
	startNode := func() *steppedNode {
		n := startSteppedNode(t, time.Millisecond)
		n.runUntil(steppedExpiration + 3*time.Millisecond)
		require.EqualValues(t, 1, n.Store.CountKeys(0))
		n.onKeyRead = func() { n.runUntil(steppedExpiration + 2*time.Second) }
		return n
	}
	t.Run("SCAN", func(t *testing.T) {
		page, err := startNode().keys.scanLocalKeys(t.Context(), scanRequest{End: 1, Limit: 10})
		require.NoError(t, err)
		require.Empty(t, page.Keys)
	})
	t.Run("DBSIZE", func(t *testing.T) {
		keyCount, err := startNode().keys.countLocalKeys(t.Context(), resp.RangeInterval{End: 1})
		require.NoError(t, err)
		require.Zero(t, keyCount)
	})
}

// The key exists throughout: it is overwritten between its seal and its expiration time, after the barrier, and the store lacks that write.
func TestKeyScanReadKeepsKeyThatIsOverwrittenAfterItsBarrier(t *testing.T) {
	// With the wide bound, the expiration time may have passed at the barrier, so the read must wait for the store.
	for clockBound, isWaitExpected := range map[time.Duration]bool{time.Millisecond: false, 200 * time.Millisecond: true} {
		t.Run(clockBound.String(), func(t *testing.T) {
			n := startSteppedNode(t, clockBound)
			n.runUntil(steppedExpiration - 40*time.Millisecond)
			reader := copyReader{Scanner: n.keys, end: 1}
			reader.createBarriers(0)
			n.clockBound, n.isStoreStalled = time.Millisecond, true
			n.setToken("")
			n.runUntil(steppedExpiration + time.Second)
			timeout := 20 * time.Second
			if isWaitExpected {
				timeout = 20 * time.Millisecond
			}
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			err := reader.readRange(ctx, 0, func(_ replica.StoreBarrier, passed rangelog.Seal) error {
				expiredCount, err := n.CountExpiredKeys(0, passed.Until, passed.Index)
				require.Zero(t, expiredCount)
				return err
			})
			require.Equal(t, isWaitExpected, err != nil, err)
		})
	}
}

// A keyspace must not be added over such a record, whose later deletion would appear in the global change stream.
func TestScanOfStoredKeysListsExpiredKeyUntilItsDeletion(t *testing.T) {
	n := startSteppedNode(t, time.Millisecond)
	n.onKeyRead = func() {}
	listKeys := func(includesExpired bool) [][]byte {
		page, err := n.keys.scanLocalKeys(t.Context(), scanRequest{End: 1, Limit: 10, IncludesExpired: includesExpired})
		require.NoError(t, err)
		return page.Keys
	}
	n.runUntil(steppedExpiration + 3*time.Millisecond)
	require.Empty(t, listKeys(false))
	require.Equal(t, [][]byte{[]byte("token")}, listKeys(true))
	n.runUntil(steppedExpiration + 2*time.Second)
	require.Empty(t, listKeys(true))
}

// The key shares its deletion with the range's other expired keys, so a refusal would keep those too.
func TestExpiredKeyIsDeletedWhileItsPrefixIsReserved(t *testing.T) {
	n := startSteppedNode(t, time.Millisecond)
	reserved, err := n.cluster.ReservePrefix(topology.Keyspace{Name: "tokens", Prefix: "token", Sites: []string{"a"}}, "reservation")
	require.NoError(t, err)
	n.engine.SetCluster(reserved.StampAfter(n.cluster, time.Unix(0, int64(steppedWallOrigin))))
	n.runUntil(steppedExpiration + 2*time.Second)
	require.Zero(t, n.Store.CountKeys(0))
}
