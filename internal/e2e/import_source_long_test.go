//go:build long

package e2e

import (
	"errors"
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
