package client

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/routing"
	"github.com/leasekv/leasekv/internal/redis/routing/routingtest"
)

func TestLostReplyIsFollowedOnlyByTheSameOnce(t *testing.T) {
	set, increment := NewSet("k", nil, 0), NewIncrement("k", 1)
	for name, test := range map[string]struct {
		commands                   []Command
		resendsAllWrites, isResent bool
	}{
		"plain write":             {[]Command{set}, false, false},
		"ResendsAllWrites":        {[]Command{set}, true, true},
		"increment":               {[]Command{increment}, false, true},
		"ID":                      {[]Command{set.WithID("{k}id", time.Hour)}, false, true},
		"ID that expires soon":    {[]Command{increment.WithID("{k}id", time.Second)}, false, false},
		"several slots":           {[]Command{NewDelete("a", "b")}, true, false},
		"transaction":             {[]Command{set, increment}, false, true},
		"transaction with a read": {[]Command{NewGet("k"), increment}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			attempts, pending := make(chan string, 100), make(chan string, 100)
			cluster := routingtest.StartCluster(t, func(request routingtest.Request) string {
				if pending <- strings.Join(request.Arguments, " "); len(test.commands) > 1 && request.Arguments[0] != "EXEC" {
					return "+OK\r\n"
				}
				var attempt string
				for len(pending) > 0 {
					attempt += <-pending + "\n"
				}
				if attempts <- attempt; len(attempts) == 1 {
					return routingtest.CloseConnection
				}
				return "*2\r\n+OK\r\n:1\r\n"
			}, "a-0")
			c, err := Connect(t.Context(), Options{Addresses: []string{cluster.Nodes["a-0"].GetAddress()}, ResendsAllWrites: test.resendsAllWrites})
			require.NoError(t, err)
			defer c.Close()
			c.writer.Close()
			c.writer = routing.NewWriter(c.router, routing.WriterOptions{AttemptLifetime: 200 * time.Millisecond})
			results, err := c.RunPipeline(t.Context(), test.commands...)
			if !test.isResent {
				require.ErrorIs(t, results[0].Err, ErrUncertain)
				require.Len(t, attempts, 1)
				return
			}
			require.NoError(t, err)
			first := <-attempts
			require.Equal(t, len(test.commands), strings.Count(first, "ONCE "), first)
			require.Equal(t, first, <-attempts)
		})
	}
}
