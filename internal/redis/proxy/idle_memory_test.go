package proxy

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/testing/stalltest"
)

func measureLiveMemory() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties each sync.Pool.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc + statistics.StackInuse)
}

func TestMemoryOfAnIdleConnectionIsBounded(t *testing.T) {
	const connectionCount, maxIdleSize = 32, 24 << 10
	var reads []string
	for index := range 2000 {
		reads = append(reads, fmt.Sprint("GET ", index))
	}
	largeWrite := "SET bar " + strings.Repeat("v", 1<<20)
	for name, input := range map[string]struct {
		commands          []string
		incompleteCommand string
	}{
		"pipeline":           {commands: reads},
		"many arguments":     {commands: []string{"EXISTS" + strings.Repeat(" k", 5000)}},
		"large value":        {commands: []string{largeWrite}},
		"incomplete command": {[]string{largeWrite}, "*2\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			stalltest.Run(t, func(t testing.TB) { // After a stall of seconds, a write may count as abandoned.
				c := startProxy(t, withoutHedging)
				c.serveCommands(func(string) []byte { return encodeLines("+" + strings.Repeat("v", 100)) })
				var clients []*testClient
				for range connectionCount {
					client := c.connectClient()
					_, err := client.connection.Write(append(protocol.EncodePipeline(input.commands...), input.incompleteCommand...))
					require.NoError(t, err)
					for range input.commands {
						client.expectReplies("+v")
					}
					client.reader, clients = nil, append(clients, client)
				}
				openSize := measureLiveMemory()
				for _, client := range clients {
					require.NoError(t, client.connection.Close())
				}
				require.Eventually(t, func() bool { return c.proxy.sessionCount.Load() == 0 }, testTimeout, time.Millisecond)
				idleSize := (openSize - measureLiveMemory()) / connectionCount
				if input.incompleteCommand != "" {
					idleSize -= readBufferSize
				}
				require.Less(t, idleSize, int64(maxIdleSize))
			})
		})
	}
}
