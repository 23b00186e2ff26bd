package resp

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// A watch has a log index of the key's former range, which no write in the new keyspace may exceed.
func TestExecReportsConflictIfWatchedKeyHasChangedItsKeyspace(t *testing.T) {
	site := startSite(t, Options{Site: "london"})
	regional, global := site.dialServer(t, 0), site.dialServer(t, 0)
	regional.runScript("WATCH uk:{card}:limit => +OK")
	global.runScript("WATCH {card}:limit => +OK")
	extended, err := site.cluster.WithKeyspaces([]topology.Keyspace{{Name: "britain", Prefix: "uk:", Sites: []string{"london"}}})
	require.NoError(t, err)
	site.laterCluster.Store(extended)
	regional.runScript(`WATCH uk:{card}:status => +OK
		MULTI => +OK
		SET uk:{card}:limit 1 => +QUEUED
		EXEC => nil
		WATCH uk:{card}:limit => +OK
		MULTI => +OK
		SET uk:{card}:limit 1 => +QUEUED
		EXEC => [+OK]`)
	global.runScript(`MULTI => +OK
		SET {card}:limit 1 => +QUEUED
		EXEC => [+OK]`)
}

func TestEnumerationWaitsForConfirmedConfiguration(t *testing.T) {
	site := startSite(t, Options{Site: "london"})
	confirmed := site.slotMap.Load()
	unconfirmed := *confirmed
	unconfirmed.UnconfirmedKeyspaces = []topology.KeyspaceID{topology.GlobalKeyspace}
	site.slotMap.Store(&unconfirmed)
	client := site.dialServer(t, 0)
	client.runScript(`DBSIZE => -LOADING this node has not confirmed its configuration with the voters
		SCAN 0 MATCH in:* => -LOADING this node has not confirmed its configuration with the voters`)
	site.slotMap.Store(confirmed)
	client.runScript("DBSIZE => :0")
}

func TestSiteScanTagDistinguishesKeyspaces(t *testing.T) {
	require.Zero(t, computeSiteScanTag([]topology.KeyspaceID{topology.GlobalKeyspace}))
	require.EqualValues(t, 1<<15|1<<3, computeSiteScanTag([]topology.KeyspaceID{topology.GlobalKeyspace, 3, 15}), "the tag of release ef148fdb")
	var setsByTag [1 << cursorTagBitCount][]topology.KeyspaceID
	addSet := func(ids ...topology.KeyspaceID) {
		tag := computeSiteScanTag(ids)
		require.Nil(t, setsByTag[tag], "keyspaces %v have the same tag", ids)
		setsByTag[tag] = ids
	}
	for first := range topology.KeyspaceID(topology.MaxKeyspaceCount + 1) {
		addSet(first)
		for second := topology.KeyspaceID(1); second < first; second++ {
			addSet(topology.GlobalKeyspace, second, first)
		}
		if first != topology.GlobalKeyspace {
			addSet(topology.GlobalKeyspace, first)
		}
	}
}
