package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/storage"
)

func TestBatchIsAnnouncedAsRunsFromVersion10(t *testing.T) {
	const single, run = message.KeyIntentKind, message.IntentRunKind
	for version, expectedKinds := range map[topology.ClusterVersion][]message.Kind{
		topology.ClusterVersion9:  {single, single, single, single, single, single},
		topology.ClusterVersion10: {run, single, run},
	} {
		c := newTestCluster(t)
		source, holder := c.findNode(consensus.Leader), c.nodes[testVoterCount]
		source.engine.cluster = source.engine.cluster.WithClusterVersion(version)
		position := holder.getReplica().state.Log.GetLast()
		var entries []*rangelog.Entry
		for _, keys := range []string{"a", "b", "c", "de", "f", "g"} {
			var writes []storage.Write
			for _, key := range []byte(keys) {
				writes = append(writes, storage.Write{Key: []byte{key}})
			}
			position.Index++
			entry, err := rangelog.DecodeEntry(position, rangelog.EncodeCommand(rangelog.RequestID{}, rangelog.Schedule{}, nil, writes))
			require.NoError(t, err)
			entries = append(entries, entry)
		}
		stream := &source.engine.getPeer(holder.id).voterStream.state
		stream.Records = nil
		source.getVoter().announceEntries(entries)

		var kinds []message.Kind
		for d := message.NewDecoder(stream.Records, 1); d.ReadNext(); {
			kinds = append(kinds, d.Kind)
			holder.engine.receiveVoterStreamRecord(holder.engine.getPeer(source.id), &d)
		}
		require.Equal(t, expectedKinds, kinds)
		intents := holder.getReplica().state.Intents.GetLastRun()
		require.Len(t, intents, len(entries))
		for index, announced := range entries {
			require.Equal(t, []any{announced.Position, announced.Keys}, []any{intents[index].Position, intents[index].Keys})
		}
	}
}
