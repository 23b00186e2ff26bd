package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasekv/internal/wan"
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
