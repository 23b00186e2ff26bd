package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

// startClockCluster starts the voter sites a, b and c, and the distant non-voter site d.
func startClockCluster(t *testing.T, settings ...string) *devcluster.Cluster {
	t.Helper()
	topologyPath := filepath.Join(t.TempDir(), "topology.json")
	require.NoError(t, os.WriteFile(topologyPath, []byte(`{"sites": [
		{"name": "a", "region": "a", "voter": true}, {"name": "b", "region": "b", "voter": true},
		{"name": "c", "region": "c", "voter": true}, {"name": "d", "region": "d"}],
		"rtt_ms": [[0, 20, 20, 200], [20, 0, 20, 200], [20, 20, 0, 200], [200, 200, 200, 0]]}`), 0o600))
	return startCluster(t, devcluster.Options{Topology: topologyPath, RangeCount: 4, Settings: settings})
}

func waitForStatusText(t *testing.T, cluster *devcluster.Cluster, pattern string) {
	t.Helper()
	waitUntil(t, func() error {
		output, err := exec.CommandContext(t.Context(), executable, "status", "--config", cluster.GetConfigPath()).CombinedOutput()
		if !regexp.MustCompile(pattern).Match(output) {
			return errors.Join(err, fmt.Errorf("status printed %s, expected a match of %q", output, pattern))
		}
		return nil
	})
}

func TestSourcesThatAreWrongFromTheStart(t *testing.T) {
	t.Parallel()
	cluster, ctx := startClockCluster(t), t.Context()
	correct := connectToNode(t, cluster, "b-0")
	tokens := []string{"token:0", "token:1", "token:2", "token:3"} // One in each range.
	for _, token := range tokens {
		waitUntil(t, func() error { return correct.Set(ctx, token, "revoked", 30*time.Minute).Err() })
	}
	require.NoError(t, cluster.KillNode(ctx, "c-0")) // No majority contradicts a-0 now, so it leads ranges.
	for name, milliseconds := range map[string]float64{"a-0": 3_600_000, "d-0": 85} {
		require.NoError(t, cluster.KillNode(ctx, name))
		require.NoError(t, cluster.SetClockOffset(ctx, name, milliseconds))
		require.NoError(t, cluster.StartNode(ctx, name))
	}
	waitForStatusText(t, cluster, `(?m)^a +a +voter +1/1 +4/4 +[1-4] `)
	wrong := connectToNode(t, cluster, "a-0")
	for _, token := range tokens {
		requireValue(t, wrong, token, "revoked")
	}
	require.NoError(t, cluster.StartNode(ctx, "c-0"))
	waitUntil(t, func() error { return cluster.WaitUntilReady(ctx) })

	fast := connectToNode(t, cluster, "d-0")
	for round := range 5 {
		setValue(t, fast, "freeze", strconv.Itoa(round))
		requireValue(t, correct, "freeze", strconv.Itoa(round))
	}
	waitForStatusText(t, cluster, `disagree with the voters: a-0 is (1h0m0|59m59)[.\d]*s ahead, d-0 is 8[.\d]+ms ahead\.`)
	waitForStatusText(t, cluster, `(?m)^b .* ms +\S+ ms +\S+ ms`) // A correct voter keeps its clock bound.
	for _, token := range tokens {
		require.InDelta(t, 28*time.Minute, getTimeToLive(t, wrong, token), float64(2*time.Minute+5*time.Second))
	}
}

func getTimeToLive(t *testing.T, client *redis.Client, key string) (remaining time.Duration) {
	t.Helper()
	waitUntil(t, func() (err error) {
		remaining, err = client.TTL(t.Context(), key).Result()
		return err
	})
	return remaining
}

func TestExpiryWithoutAClockSource(t *testing.T) {
	cluster, ctx := startClockCluster(t, "clock.source=none"), t.Context()
	client := connectToNode(t, cluster, "d-0")
	waitUntil(t, func() error { return client.Set(ctx, "relative", "value", time.Hour).Err() })
	require.InDelta(t, time.Hour, getTimeToLive(t, client, "relative"), float64(time.Minute))

	deadline := time.Now().Add(2 * time.Second).Truncate(time.Second)
	waitUntil(t, func() error { return client.Do(ctx, "SET", "absolute", "value", "EXAT", deadline.Unix()).Err() })
	waitUntil(t, func() error {
		err := client.Get(ctx, "absolute").Err()
		if errors.Is(err, redis.Nil) {
			return nil
		}
		return errors.Join(err, errors.New("the key has not expired"))
	})
	require.False(t, time.Now().Before(deadline), "the key expired before its deadline")
	waitForStatusText(t, cluster, `gives no error bound: a-0, b-0, c-0, d-0\.\n.*Run chronyd`)
}
