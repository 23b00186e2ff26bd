package transport

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestTryHandlerAndHandlerShareOneOrder(t *testing.T) {
	t.Parallel()
	runInDatagramModes(t, func(t *testing.T, mode testMode) {
		sender, receiver := mode.newPair(t, nil)
		var offeredCount atomic.Int64
		receiver.options.TryHandler = func(peer topology.NodeID, channel Channel, payload []byte) bool {
			isTaken := offeredCount.Add(1)%3 != 0
			if isTaken {
				receiver.recordMessage(peer, channel, payload)
			}
			return isTaken
		}
		receiver.Start(receiver.recordMessage)
		random := rand.New(rand.NewPCG(7, 8))
		var sent []uint64
		waitUntil(t, "TryHandler has 100 calls and the link has switched 10 times", func() bool {
			if sender.GetQueuedBytes(2, FeedChannel) < 1<<20 {
				sender.setTCPPreference(random.IntN(20) == 0)
				sender.sendNext(&sent, 1+random.IntN(1<<random.IntN(12)))
			}
			return offeredCount.Load() >= 100 && sender.GetStatistics().SwitchCount >= 10
		})
		receiver.requireSequences(t, sent...)
	})
}
