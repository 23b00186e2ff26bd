package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// damagedStore has a damaged record of each key with the prefix "{a}". A wait for one repair ends all that have started.
type damagedStore struct {
	storage.Store
	isRepaired map[string]bool // False while the repair is pending.
	waitCount  int
}

func (s *damagedStore) TryGet(rangeID topology.RangeID, key, buffer []byte) (storage.Record, []byte, error) {
	if strings.HasPrefix(string(key), "{a}") && !s.isRepaired[string(key)] {
		s.isRepaired[string(key)] = false
		return storage.Record{}, buffer, storage.ErrRepairPending
	}
	return s.Store.Get(rangeID, key, buffer)
}

func (s *damagedStore) Get(rangeID topology.RangeID, key, buffer []byte) (storage.Record, []byte, error) {
	if _, _, err := s.TryGet(rangeID, key, nil); err != nil {
		s.waitCount++
		for pendingKey := range s.isRepaired {
			s.isRepaired[pendingKey] = true
		}
	}
	return s.Store.Get(rangeID, key, buffer)
}

func submitCommand(n *testNode, line string, replies *[]string) {
	var arguments [][]byte
	for _, field := range strings.Fields(line) {
		arguments = append(arguments, []byte(field))
	}
	request, err := command.Parse(2, arguments)
	n.cluster.requireNoError(err)
	n.engine.Submit(request, func(reply []byte, _ bool) { *replies = append(*replies, string(reply)) })
}

func TestLoadRepairsItsRecordsConcurrently(t *testing.T) {
	for _, name := range []string{"EXISTS", "DEL"} {
		c := newTestCluster(t)
		leader := c.findNode(consensus.Leader)
		store := &damagedStore{Store: leader.store, isRepaired: map[string]bool{}}
		leader.engine.options.Store = store
		var replies []string
		submitCommand(leader, name+" {a}1 {a}2 {a}3 {a}4", &replies)
		c.runUntil("the reply", func() bool { return len(replies) > 0 })
		require.Equal(t, []string{":0\r\n"}, replies)
		require.Equal(t, 1, store.waitCount, name)
	}
}

// blockedQueueHost never finishes a task of blockedQueue.
type blockedQueueHost struct {
	*testNode
	blockedQueue Queue
}

func (h blockedQueueHost) Run(queue Queue, work, done func()) {
	if queue != h.blockedQueue {
		h.testNode.Run(queue, work, done)
	}
}

func TestCommandWithBlockedLoadEndsWithinAnswerTime(t *testing.T) {
	for _, line := range []string{"GET card", "INCR card"} {
		c := newTestCluster(t)
		leader, startedAt := c.findNode(consensus.Leader), c.now
		leader.engine.options.Host = blockedQueueHost{leader, ReadQueue}
		var replies []string
		submitCommand(leader, line, &replies)
		c.runUntil("the reply", func() bool { return len(replies) > 0 })
		require.Less(t, c.now.Sub(startedAt), 4*time.Second, line)
		require.Regexp(t, "^-(TRYAGAIN|UNCERTAIN) ", replies[0])
	}
}

func TestPendingRepairDelaysNoLoadOfIntactKeys(t *testing.T) {
	c := newTestCluster(t)
	leader := c.findNode(consensus.Leader)
	store := &damagedStore{Store: leader.store, isRepaired: map[string]bool{}}
	leader.engine.options.Store, leader.engine.options.Host = store, blockedQueueHost{leader, RepairQueue}
	var damagedReplies, replies []string
	submitCommand(leader, "GET {a}1", &damagedReplies)
	submitCommand(leader, "EXISTS absent", &replies)
	submitCommand(leader, "INCR card", &replies)
	submitCommand(leader, "INCR {a}2", &damagedReplies)
	c.runUntil("the replies for the intact keys", func() bool { return len(replies) == 2 })
	require.Equal(t, []string{":0\r\n", ":1\r\n"}, replies)
	require.Empty(t, damagedReplies)
	require.Zero(t, store.waitCount)
}
