//go:build long

package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

func TestImportCheckpointIsRefusedAfterChangeOfSource(t *testing.T) {
	primaries, target, ctx := startValkeyCluster(t), startOneSite(t, false), t.Context()
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{primaries[0].Options().Addr}})
	defer client.Close()
	loadRedisLines(t, client, buildSampleLines(4000))
	moveSlots := func(from, to *redis.Client) {
		waitUntil(t, func() error {
			return from.Do(ctx, "CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", 0, 99, "NODE", to.ClusterMyID(ctx).Val()).Err()
		})
		waitUntil(t, func() error {
			for line := range strings.Lines(from.ClusterNodes(ctx).Val()) {
				if strings.Contains(line, " 0-") && !strings.Contains(line, "myself") {
					return nil
				}
			}
			return errors.New("slot 0 has not moved")
		})
	}
	for expectedCause, changeSource := range map[string]func(){
		"has been written": func() { loadRedisLines(t, client, []string{formatRecordLine("added", "1", 0)}) },
		"moved slots": func() {
			moveSlots(primaries[0], primaries[1])
			moveSlots(primaries[1], primaries[0])
		},
	} {
		source, path := "redis://"+primaries[0].Options().Addr, filepath.Join(t.TempDir(), "checkpoint")
		require.Positive(t, interruptImport(t, target, source, path, 2500))
		changeSource()
		startDataCommand(t, target, "", "import", source, "--checkpoint-file", path).requireFailure(t, expectedCause)
	}
}

// The named node's slot map has one address for both primaries, as it has after a resharding that the node has missed.
func TestImportRefusesSlotMapThatOmitsAPrimary(t *testing.T) {
	primaries, target, ctx := startValkeyCluster(t), startOneSite(t, false), t.Context()
	_, firstPort, _ := strings.Cut(primaries[0].Options().Addr, ":")
	require.NoError(t, primaries[1].ConfigSet(ctx, "cluster-announce-client-port", firstPort).Err())
	waitUntil(t, func() error {
		if slots := primaries[0].ClusterSlots(ctx).String(); strings.Contains(slots, primaries[1].Options().Addr) { //nolint:staticcheck // The importer uses it.
			return errors.New(slots)
		}
		return nil
	})
	startDataCommand(t, target, "", "import", "redis://"+primaries[0].Options().Addr).requireFailure(t, "belongs to none of the primaries")
}

func TestImportRefusesReplicaWithoutItsPrimary(t *testing.T) {
	target, port := startOneSite(t, false), findFreePorts(t, 2)
	var servers []*redis.Client
	for index := range 2 {
		startServer(t, "valkey-server", fmt.Sprint("--bind 127.0.0.1 --port ", port+index))
		client := redis.NewClient(&redis.Options{Addr: fmt.Sprint("127.0.0.1:", port+index)})
		defer client.Close()
		loadRedisLines(t, client, buildSampleLines(10))
		servers = append(servers, client)
	}
	require.NoError(t, servers[1].ConfigSet(t.Context(), "requirepass", "unknown-to-the-replica").Err())
	require.NoError(t, servers[0].Do(t.Context(), "REPLICAOF", "127.0.0.1", port+1).Err())
	startDataCommand(t, target, "", "import", "redis://"+servers[0].Options().Addr).requireFailure(t, "master_link_status")
	requireExport(t, target)
}
