//go:build long

package e2e

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/client"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

// BenchmarkKeyspaceWrites measures the writes of three sites of world8 whose round trips are set to 20 ms, with and without
// a keyspace at those sites. The keys with the keyspace's prefix and the others are written at the same time.
func BenchmarkKeyspaceWrites(b *testing.B) {
	network, err := wan.LoadTopology("world8")
	require.NoError(b, err)
	var sites []string
	for row := 5; row < len(network.Sites); row++ {
		sites = append(sites, network.Sites[row].Name)
		for column := 5; column < row; column++ {
			network.RoundTripMilliseconds[row][column], network.RoundTripMilliseconds[column][row] = 20, 20
		}
	}
	content, err := json.Marshal(network)
	require.NoError(b, err)
	topologyPath := filepath.Join(b.TempDir(), "topology.json")
	require.NoError(b, os.WriteFile(topologyPath, content, 0o600))
	for _, keyspaces := range [][]config.KeyspaceEntry{nil, {{Name: "region", Prefix: "region:", Sites: sites}}} {
		b.Run(fmt.Sprint("keyspaces=", len(keyspaces)), func(b *testing.B) {
			cluster, err := devcluster.Start(b.Context(), devcluster.Options{Executable: executable, Topology: topologyPath, Keyspaces: keyspaces, UsesTLS: true})
			require.NoError(b, err)
			defer func() { require.NoError(b, cluster.Remove()) }()
			var clients []*client.Client
			for _, site := range sites {
				connected, err := client.Connect(b.Context(), client.Options{ConfigPath: cluster.GetConfigPath(), Site: site})
				require.NoError(b, err)
				defer connected.Close()
				clients = append(clients, connected)
			}
			var loads sync.WaitGroup
			for _, prefix := range []string{"region", "other"} {
				loads.Go(func() {
					latencies := measureWrites(b, clients, prefix)
					b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, prefix+"-p50-ms")
					b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, prefix+"-p99-ms")
				})
			}
			loads.Wait()
		})
	}
}

// measureWrites sends writes of 2 KB at random times, and reads each back at another site. It returns the sorted latencies
// of those after the warm-up.
func measureWrites(b *testing.B, clients []*client.Client, prefix string) []time.Duration {
	const ratePerSecond, warmUpCount, measuredCount = 100, 1000, 2000
	latencies, random, dueAt := make([]time.Duration, warmUpCount+measuredCount), rand.New(rand.NewPCG(1, uint64(len(prefix)))), time.Now()
	var writes sync.WaitGroup
	for index := range latencies {
		dueAt = dueAt.Add(time.Duration(random.ExpFloat64() * float64(time.Second/ratePerSecond)))
		time.Sleep(time.Until(dueAt))
		startedAt, key, value := dueAt, fmt.Sprint(prefix, ":", index), fmt.Appendf(nil, "%2000d", index)
		writes.Go(func() {
			err := clients[index%len(clients)].Set(b.Context(), key, value, 0)
			if latencies[index] = time.Since(startedAt); assert.NoError(b, err) {
				actual, err := clients[(index+1)%len(clients)].Get(b.Context(), key)
				assert.NoError(b, err)
				assert.Equal(b, value, actual)
			}
		})
	}
	writes.Wait()
	return slices.Sorted(slices.Values(latencies[warmUpCount:]))
}
