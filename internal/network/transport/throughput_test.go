package transport

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func getProcessCPUTime(t testing.TB) time.Duration {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkThroughput keeps 48 MiB unconfirmed on one encrypted stream. The CPU time is that of both nodes.
func BenchmarkThroughput(b *testing.B) {
	const messageSize, unconfirmedCount = 64 << 10, 768
	for _, channels := range [][]Channel{allChannels, nil} {
		for _, roundTrip := range []float64{0, 130, 300} {
			b.Run(fmt.Sprintf("datagram=%v,roundTrip=%v", channels != nil, roundTrip), func(b *testing.B) {
				mode := testMode{credentials: newTestCredentials(b), datagramChannels: channels}
				sender, receiver := mode.newNode(b, 1, newTestEmulator(b, "a", roundTrip)), mode.newNode(b, 2, newTestEmulator(b, "b", roundTrip))
				linkNodes(sender, receiver)
				unconfirmed := make(chan struct{}, unconfirmedCount)
				receiver.Start(func(topology.NodeID, Channel, []byte) { <-unconfirmed })
				payload, startCPUTime := make([]byte, messageSize), getProcessCPUTime(b)
				b.SetBytes(messageSize)
				for range b.N {
					unconfirmed <- struct{}{}
					sender.Send(2, FeedChannel, payload)
				}
				waitUntil(b, "all messages arrive", func() bool { return len(unconfirmed) == 0 })
				b.ReportMetric(float64(getProcessCPUTime(b)-startCPUTime)/float64(b.N*messageSize), "CPU-ns/B")
				b.ReportMetric(float64(sender.GetStatistics().Datagrams.RetransmittedCount), "retransmissions")
				b.ReportMetric(float64(sender.GetStatistics().SwitchCount), "switches")
			})
		}
	}
}
