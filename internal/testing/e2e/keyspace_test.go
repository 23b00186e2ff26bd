package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/client"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

const indiaRefusal = "WRONGSITE keyspace 'india' is served only at mumbai, chennai, delhi, and this is site london"

var indiaSites = []string{"mumbai", "chennai", "delhi"}

// startRegions starts the global voters london, paris and rome, and indiaSites. Each of the latter is nearer to every
// other site than to those, so a fallback by distance would leave the keyspace. Keyspace europe allows forwarding.
func startRegions(t *testing.T, options devcluster.Options) *devcluster.Cluster {
	t.Helper()
	options.Topology, options.RangeCount = filepath.Join(t.TempDir(), "topology.json"), 4
	require.NoError(t, os.WriteFile(options.Topology, []byte(`{"sites":[{"name":"london","region":"a","voter":true},{"name":"paris","region":"b","voter":true},
		{"name":"rome","region":"c","voter":true},{"name":"mumbai","region":"d"},{"name":"chennai","region":"d"},{"name":"delhi","region":"d"}],
		"rtt_ms":[[0,2,2,2,2,2],[2,0,2,2,2,2],[2,2,0,2,2,2],[2,2,2,0,4,4],[2,2,2,4,0,4],[2,2,2,4,4,0]]}`), 0o600))
	options.Keyspaces = []config.KeyspaceEntry{
		{Name: "india", Prefix: "in:", Sites: indiaSites},
		{Name: "europe", Prefix: "eu:", Sites: []string{"london", "paris", "rome"}, AllowsForwarding: true},
	}
	return startCluster(t, options)
}

func connectToProxy(t *testing.T, cluster *devcluster.Cluster, site string) *redis.Client {
	connection := redis.NewClient(&redis.Options{Addr: startProxy(t, cluster.GetConfigPath(), "--site", site), MaxRetries: -1, ReadTimeout: -1})
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	return connection
}

// connectGoClient gives the client one address, so it learns the keyspaces from the nodes.
func connectGoClient(t *testing.T, cluster *devcluster.Cluster, site string) *client.Client {
	node, err := cluster.FindNode(site + "-0")
	require.NoError(t, err)
	connected, err := client.Connect(t.Context(), client.Options{Addresses: []string{node.ClientAddress}, Site: site})
	require.NoError(t, err)
	t.Cleanup(connected.Close)
	return connected
}

func TestKeyspaces(t *testing.T) {
	t.Parallel()
	cluster := startRegions(t, devcluster.Options{})
	mumbai := connectToNode(t, cluster, "mumbai-0")
	for _, key := range []string{"{card}", "in:{card}", "eu:{card}"} {
		setValue(t, mumbai, key, key)
	}
	t.Run("node", func(t *testing.T) { checkResidency(t, mumbai, connectToNode(t, cluster, "london-0")) })
	t.Run("proxy", func(t *testing.T) {
		checkResidency(t, connectToProxy(t, cluster, "mumbai"), connectToProxy(t, cluster, "london"))
	})
	t.Run("diagnostics", func(t *testing.T) { checkDiagnosticsOmitForwardedKeys(t, mumbai) })
	t.Run("client", func(t *testing.T) { checkGoClientKeyspaces(t, cluster) })
	t.Run("tools", func(t *testing.T) { checkDataToolKeyspaces(t, cluster) })
	t.Run("partition", func(t *testing.T) { checkRegionServesAlone(t, cluster) })
}

func checkResidency(t *testing.T, mumbai, london *redis.Client) {
	ctx := t.Context()
	for _, line := range []string{"GET in:a", "SET in:a 1", "MGET in:a in:b", "ONCE in:{a}id 9 INCR in:{a}", "EVAL return(1) 1 in:a", "SCAN 0 MATCH in:*", "WATCH in:a"} {
		connection := london.Conn()
		require.EqualError(t, connection.Do(ctx, splitCommand(line)...).Err(), indiaRefusal, line)
		require.NoError(t, errors.Join(connection.Do(ctx, "UNWATCH").Err(), connection.Close()))
	}
	for _, line := range []string{"MGET {card} in:{card}", "DEL a in:b", "ONCE {card}id 9 INCR in:{card}", "EVAL_RO return(1) 2 {card} in:{card}"} {
		require.ErrorContains(t, mumbai.Do(ctx, splitCommand(line)...).Err(), "CROSSSLOT the keys are in the keyspaces 'global' and 'india'", line)
	}
	for _, line := range []string{"GET in:{card}", "DEL in:{card}"} {
		_, err := mumbai.TxPipelined(ctx, func(p redis.Pipeliner) error { p.Get(ctx, "{card}"); p.Do(ctx, splitCommand(line)...); return nil })
		require.ErrorContains(t, err, "CROSSSLOT the keys are in the keyspaces", line)
	}
	require.ErrorContains(t, mumbai.Watch(ctx, func(transaction *redis.Tx) error {
		_, err := transaction.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Del(ctx, "in:{card}").Err() })
		return err
	}, "{card}"), "CROSSSLOT the keys are in the keyspaces")

	waitUntil(t, func() error { // A node combines the pipelined commands of one slot, but not across keyspaces.
		_, err := mumbai.Pipelined(ctx, func(p redis.Pipeliner) error {
			for _, key := range slices.Repeat([]string{"{card}", "in:{card}", "eu:{card}"}, 3) {
				p.Set(ctx, key, key, 0)
				p.Get(ctx, key)
			}
			return nil
		})
		return err
	})
	for connection, expectedKeys := range map[*redis.Client][]string{mumbai: {"{card}", "in:{card}", "eu:{card}"}, london: {"{card}", "eu:{card}"}} {
		require.ElementsMatch(t, expectedKeys, finishScan(t, connection, 0))
		waitUntil(t, func() error {
			keyCount, err := connection.DBSize(ctx).Result()
			require.True(t, err != nil || int(keyCount) == len(expectedKeys), "DBSIZE is %d", keyCount)
			return err
		})
		for _, key := range expectedKeys {
			requireValue(t, connection, key, key)
		}
	}
	var cursor uint64
	waitUntil(t, func() (err error) { _, cursor, err = mumbai.Scan(ctx, 0, "", 1).Result(); return err })
	require.ErrorContains(t, london.Scan(ctx, cursor, "", 1).Err(), "other keyspaces")
}

func splitCommand(line string) (arguments []any) {
	for argument := range strings.FieldsSeq(line) {
		arguments = append(arguments, argument)
	}
	return arguments
}

func checkDiagnosticsOmitForwardedKeys(t *testing.T, mumbai *redis.Client) {
	waitUntil(t, func() error {
		for _, key := range []string{"eu:{card}", "in:{card}"} {
			mumbai.MGet(t.Context(), slices.Repeat([]string{key}, 1000)...)
		}
		hotKeys := mumbai.Do(t.Context(), "HOTKEYS", "GET").String()
		if require.NotContains(t, hotKeys, "eu:"); !strings.Contains(hotKeys, "in:{card}") {
			return errors.New(hotKeys)
		}
		return nil
	})
}

func checkGoClientKeyspaces(t *testing.T, cluster *devcluster.Cluster) {
	ctx, mumbai, london := t.Context(), connectGoClient(t, cluster, "mumbai"), connectGoClient(t, cluster, "london")
	_, err := london.GetMany(ctx, "in:{card}")
	require.ErrorIs(t, err, client.ErrRefused)
	require.ErrorContains(t, err, indiaRefusal)
	_, err = london.GetKeyspaceCursor(ctx, "india")
	require.Error(t, err)
	_, err = mumbai.RunTransaction(ctx, client.NewGet("{card}"), client.NewDelete("in:{card}"))
	require.ErrorContains(t, err, "CROSSSLOT")

	cursor, err := mumbai.GetKeyspaceCursor(ctx, "india")
	require.NoError(t, err)
	waitUntil(t, func() error {
		_, err := mumbai.RunPipeline(ctx, client.NewSet("{card}", []byte("{card}"), 0), client.NewSet("in:{card}", []byte("in:{card}"), 0))
		return err
	})
	require.EqualError(t, mumbai.FollowChanges(ctx, cursor, client.ChangeConsumer{
		HandleChanges: func(changes []client.Change) error { return errors.New(changes[0].Key) },
	}), "in:{card}")
}

func checkDataToolKeyspaces(t *testing.T, cluster *devcluster.Cluster) {
	for arguments, expected := range map[string][2]string{
		"export":                  {"{card}", `covers only keyspace global, and omits india (prefix \"in:\"), europe`},
		"export --keyspace india": {"in:{card}", "and omits global, europe"},
	} {
		export := startDataCommand(t, cluster, "", strings.Fields(arguments)...)
		var record struct{ Key string }
		require.NoError(t, json.Unmarshal([]byte(export.requireSuccess(t)), &record))
		require.Equal(t, expected[0], record.Key)
		require.Contains(t, export.errorOutput.String(), expected[1])
	}
	requireDataCommandError(t, cluster, `keyspace "mars" is not in the cluster`, "export", "--keyspace=mars")
	requireDataCommandError(t, cluster, `site "london" does not hold keyspace india`, "export", "--keyspace=india", "--site=london")
	requireDataCommandError(t, cluster, "matches only keys of keyspace india", "export", "--match=in:*")

	globalBackup, indiaBackup, checkpoint := t.TempDir(), t.TempDir(), "--checkpoint-file="+filepath.Join(t.TempDir(), "checkpoint")
	runDataCommand(t, cluster, "backup", "create", "--to", globalBackup)
	runDataCommand(t, cluster, "backup", "create", "--to", indiaBackup, "--keyspace=india")
	require.Contains(t, runDataCommand(t, cluster, "backup", "verify", "--from", globalBackup), "omits india")
	requireDataCommandError(t, cluster, "the backup is of keyspace india, not global", "backup", "create", "--to", indiaBackup)
	requireDataCommandError(t, cluster, "pass --keyspace", "restore", "--from", indiaBackup, "--overwrite", checkpoint)
	requireDataCommandError(t, cluster, "has no key of keyspace india", "restore", "--from", globalBackup, "--keyspace=india", "--overwrite", checkpoint)

	importLines(t, cluster, formatRecordLine("in:added", "1", 0), formatRecordLine("added", "1", 0))
	startDataCommand(t, cluster, formatRecordLine("other", "1", 0), "import", "-", "--keyspace=india").requireFailure(t, "a key is in keyspace global")
	delhi := connectToNode(t, cluster, "delhi-0")
	requireValue(t, delhi, "in:added", "1")
	setValue(t, delhi, "in:{card}", "changed")
	runDataCommand(t, cluster, "restore", "--from", indiaBackup, "--keyspace=india", "--overwrite", checkpoint)
	requireValue(t, delhi, "in:{card}", "in:{card}")
	require.ElementsMatch(t, []string{"{card}", "in:{card}", "eu:{card}", "added"}, finishScan(t, delhi, 0))
}

func checkRegionServesAlone(t *testing.T, cluster *devcluster.Cluster) {
	ctx, mumbai, proxy := t.Context(), connectToNode(t, cluster, "mumbai-0"), connectToProxy(t, cluster, "mumbai")
	require.NoError(t, cluster.PartitionSites(ctx, indiaSites...))
	node, err := cluster.FindNode("mumbai-0")
	require.NoError(t, err)
	admin, err := cluster.NewAdminClient(node)
	require.NoError(t, err)
	waitUntil(t, func() error {
		state, err := cluster.GetNodeStatus(ctx, node)
		if err == nil && state.CheckServing() == nil {
			err = errors.New("the node still serves the global keyspace")
		}
		return err
	})
	require.Error(t, admin.Call(ctx, http.MethodGet, "/readyz?keyspace=global", nil, nil))
	waitUntil(t, func() error { return admin.Call(ctx, http.MethodGet, "/readyz?keyspace=india", nil, nil) })
	for index, connection := range []*redis.Client{mumbai, proxy} {
		setValue(t, connection, "in:{card}", fmt.Sprint(index))
		requireValue(t, connection, "in:{card}", fmt.Sprint(index))
		waitUntil(t, func() error {
			return errors.Join(connection.Ping(ctx).Err(), connection.Scan(ctx, 0, "in:*", 100).Err())
		})
	}
	require.Contains(t, runDataCommand(t, cluster, "export", "--keyspace=india"), "in:{card}")
	waitUntil(t, func() error {
		if report := runDataCommand(t, cluster, "status"); !strings.Contains(strings.Join(strings.Fields(report), " "), "india in: 3/3 0") {
			return errors.New(report)
		}
		return nil
	})
}
