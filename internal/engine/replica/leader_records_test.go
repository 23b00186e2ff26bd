package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// A search of a packed entry allocates, so allocations count the entries that an evaluation reads.
func TestEvaluationDoesNotSearchTheEntriesInFlight(t *testing.T) {
	const entryCount = 500
	c := newTestCluster(t)
	leader := c.findNode(consensus.Leader)
	v := leader.getVoter()
	require.Equal(t, "+OK\r\n", c.awaitReply(leader.submitCommand([]byte("SET"), []byte("{t}counter"), []byte("1"), []byte("EX"), []byte("100"))))
	v.leader.pausedUntil = c.now.Add(time.Second)
	leader.submitCommand([]byte("INCR"), []byte("{t}counter"))
	c.runUntil("the loaded records", func() bool { return len(v.proposals) == 1 && v.hasLoadedRecords(v.proposals[0]) })
	p := v.proposals[0]
	countAllocations := func() float64 {
		return testing.AllocsPerRun(10, func() {
			v.applySeals(p, v.getLatestRecords(p, nil), v.replica.engine.scheduleWrite(v.leader, p, 0))
			v.findProtectedExpiration(p, noProtectedExpiration-1)
		})
	}
	idleCount := countAllocations()
	for index := range entryCount {
		v.proposeData(encodeTestWrite(fmt.Append(nil, "{t}", index)))
	}
	v.log.PackPrefix(v.log.GetLastIndex())
	require.Equal(t, idleCount, countAllocations())
}

func TestWriteIndexOfAnIdleRangeIsEmpty(t *testing.T) {
	c := newTestCluster(t)
	var reply *string
	for range 100 {
		reply = c.nodes[testVoterCount].submitCommand([]byte("INCR"), []byte("visits"))
		c.runStep()
	}
	require.Equal(t, ":100\r\n", c.awaitReply(reply))
	c.runFor(2 * time.Second)
	v := c.findNode(consensus.Leader).getVoter()
	require.Empty(t, v.leader.loadGroups)
	require.Equal(t, v.log.GetLastIndex(), v.leader.writeIndex.GetBaseIndex())
}

func encodeTestWrite(key []byte) []byte {
	return rangelog.EncodeCommand(rangelog.RequestID{}, rangelog.Schedule{}, nil, []storage.Write{{Key: key, Record: storage.Record{Exists: true}}})
}
