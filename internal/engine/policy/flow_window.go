package policy

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

const (
	// MinFlowWindow is the size of a new window.
	MinFlowWindow = 4 << 20
	// minSlowFlowWindow lets the rate grow again after an idle time.
	minSlowFlowWindow = 32 << 10
	// flowWindowGain lets a receiver that has fallen behind get three times its usual rate at once.
	flowWindowGain = 3
)

// FlowWindow bounds the bytes that a receiver has not confirmed. It follows the bandwidth-delay product, because a
// smaller window limits the rate, and a larger one only adds to what the receiver reads twice after a change of source.
type FlowWindow struct {
	SentBytes                       uint64
	confirmedBytes, roundStartBytes uint64
	roundStartedAt                  clock.Instant
	size                            uint64
	bytesPerSecond                  float64 // Of the last round.
}

// GetUnconfirmedBytes returns the used part of the window.
func (w *FlowWindow) GetUnconfirmedBytes() uint64 { return w.SentBytes - w.confirmedBytes }

// GetSize returns the size of the window if memory does not limit it.
func (w *FlowWindow) GetSize() uint64 { return max(w.size, MinFlowWindow) }

// GetSharedSize is GetSize for one of windowCount windows on one path.
func (w *FlowWindow) GetSharedSize(windowCount int) uint64 {
	return max(w.size, MinFlowWindow/uint64(windowCount))
}

// GetSizeForDelay returns the bytes that the receiver confirms within delay, at the rate of the last round. Unlike GetSize,
// it falls at once with that rate.
func (w *FlowWindow) GetSizeForDelay(delay time.Duration) uint64 {
	return max(uint64(w.bytesPerSecond*delay.Seconds()), minSlowFlowWindow)
}

// HasCapacity reports whether more may be sent.
func (w *FlowWindow) HasCapacity(maxSize uint64) bool {
	return w.GetUnconfirmedBytes() < min(w.GetSize(), maxSize)
}

// ConfirmBytes takes the receiver's total, and reports whether that has grown. delay is the time from a send to its confirmation.
func (w *FlowWindow) ConfirmBytes(now clock.Instant, total uint64, delay time.Duration) bool {
	if total = min(total, w.SentBytes); total <= w.confirmedBytes {
		return false
	}
	w.confirmedBytes = total
	if elapsed := now.Sub(w.roundStartedAt); elapsed >= delay {
		product := float64(total-w.roundStartBytes) * float64(delay) / float64(elapsed)
		// A pause of any length is one round, so the window survives it.
		w.size = max(uint64(flowWindowGain*product), w.size-w.size/16)
		w.bytesPerSecond = float64(total-w.roundStartBytes) / elapsed.Seconds()
		w.roundStartedAt, w.roundStartBytes = now, total
	}
	return true
}
