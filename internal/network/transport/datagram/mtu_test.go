package datagram

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlackHoleIsRepairedAndReported(t *testing.T) {
	for mtu, expectedSize := range map[int]int{1472: 1452, 1372: 1352, 1252: MinPacketSize} {
		for _, messageSize := range []int{2100, 20000} {
			path := newSizedTestPath(t, 1, MaxPacketSize)
			sender := path.ends[0].sender
			path.exchangeMessages(40, messageSize, 50*time.Millisecond)
			require.Equal(t, MaxPacketSize, sender.GetPacketSize())

			path.mtu = mtu
			path.exchangeMessages(60, messageSize, 50*time.Millisecond)
			path.requireMaxDelay(0, 7*testDelay)
			_, isDetected := sender.GetBlackHole(path.now)
			require.True(t, isDetected)
			require.Equal(t, expectedSize, sender.GetPacketSize())

			path.mtu = 0
			path.advanceTime(sizeProbeInterval)
			path.exchangeMessages(10, messageSize, 50*time.Millisecond)
			_, isDetected = sender.GetBlackHole(path.now)
			require.False(t, isDetected)
			require.Equal(t, MaxPacketSize, sender.GetPacketSize())
		}
	}
}

func TestRandomLossIsNoBlackHole(t *testing.T) {
	path := newSizedTestPath(t, 1, 1448)
	path.lossRate = 0.1
	for range 2000 {
		path.exchangeMessages(1, 2100, 50*time.Millisecond)
		_, isDetected := path.ends[0].sender.GetBlackHole(path.now)
		require.False(t, isDetected)
	}
}
