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
