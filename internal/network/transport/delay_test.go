package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/wan"
)

func TestEmulatedDelayAppliesToOneDirection(t *testing.T) {
	t.Parallel()
	runInAllModes(t, func(t *testing.T, mode testMode) {
		var faults wan.Faults
		faults.SetDelay(wan.Link{From: "a", To: "b"}, 50)
		faults.SetDelay(wan.Link{From: "b", To: "a"}, float64(testTimeout.Milliseconds()))
		emulator := newTestEmulator(t, "a", 0)
		require.NoError(t, emulator.SetFaults(faults))
		sender, receiver := mode.newPair(t, emulator)
		receiver.Start(receiver.recordMessage)
		sender.Send(2, LeaseChannel, buildPayload(1, 1))
		receiver.requireSequences(t, 1)
		start := time.Now()
		sender.Send(2, LeaseChannel, buildPayload(2, 1))
		receiver.requireSequences(t, 1, 2)
		require.GreaterOrEqual(t, time.Since(start), 50*time.Millisecond)
	})
}

func TestReceiverAppliesEmulatedDelayToDatagrams(t *testing.T) {
	t.Parallel()
	mode := testMode{datagramChannels: allChannels}
	sender, receiver := mode.newNode(t, 1, nil), mode.newNode(t, 2, newTestEmulator(t, "b", 40))
	sender.timeouts.fallback = testTimeout
	linkNodes(sender, receiver)
	receiver.Start(receiver.recordMessage)
	sent := sendUntilDatagrams(t, sender)
	receiver.requireSequences(t, sent...)
	start := time.Now()
	sender.sendNext(&sent, 1)
	receiver.requireSequences(t, sent...)
	require.GreaterOrEqual(t, time.Since(start), 20*time.Millisecond)
}
