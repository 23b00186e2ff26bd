package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/engine/runner"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage/datadir"
)

type slowRepairer struct{ duration time.Duration }

func (slowRepairer) HasPendingRepair(topology.RangeID, [][]byte) bool { return true }
func (r slowRepairer) AwaitRepairs(topology.RangeID, [][]byte)        { time.Sleep(r.duration) }

func TestReadThatWaitsForRepairsIsAnsweredOnceWithinAnswerTime(t *testing.T) {
	directory, err := datadir.Open(t.TempDir(), datadir.Options{NodeID: 1, NodeName: "a-0", DeploymentID: 1, RuntimeDirectory: t.TempDir()})
	require.NoError(t, err)
	defer directory.Close()
	require.NoError(t, directory.SetClusterID(1))
	self := topology.Node{ID: 1, Name: "a-0", Site: "a", PeerAddress: "a:1", ClientAddress: "a:2", AdminAddress: "a:3"}
	cluster, err := topology.NewCluster(1, 1, []topology.Site{{Name: "a", Region: "a", IsVoter: true}}, []topology.Node{self})
	require.NoError(t, err)
	request, err := command.Parse(2, [][]byte{[]byte("GET"), []byte("card")})
	require.NoError(t, err)
	for name, test := range map[string]struct {
		repairDuration time.Duration
		// A stopped driver answers at once. One that has not started never does.
		isDriverStopped bool
		expectedReply   string
	}{
		"fast repair":                 {3 * time.Second, true, "this node is stopping"},
		"slow repair":                 {5 * time.Second, true, "-TRYAGAIN this node is repairing"},
		"fast repair and slow engine": {3 * time.Second, false, "-TRYAGAIN this node is repairing"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, d := &server{directory: directory, repairer: slowRepairer{test.repairDuration}}, runner.NewDriver(&replica.Options{MemoryBytes: 1 << 30})
				if test.isDriverStopped {
					d.AbortStart()
				}
				s.cluster.Store(cluster)
				s.shards.Store(&shardSet{engines: replica.EngineSet{{}}, drivers: []*runner.Driver{d}})
				replies := make(chan string, 2)
				s.Submit(request, func(reply []byte, _ bool) { replies <- string(reply) })
				time.Sleep(4 * time.Second)
				require.Len(t, replies, 1)
				time.Sleep(time.Minute)
				require.Len(t, replies, 1)
				require.Contains(t, <-replies, test.expectedReply)
			})
		})
	}
}
