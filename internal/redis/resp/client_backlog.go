package resp

import (
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const (
	// maxSendBufferSize is Linux's default limit on the bytes that a client's kernel holds.
	maxSendBufferSize = 4 << 20
	// maxRefillTime exceeds the time in which a reader that is not blocked receives those bytes.
	maxRefillTime = 500 * time.Millisecond
	// A kernel with unsent bytes sends minFullSocketSize of them within probeRoundTripCount round trips and probeMargin.
	probeRoundTripCount = 4
	probeMargin         = 2 * time.Millisecond
	// The rest of an expired pipeline may still be in the client's process. It is assumed to have ended once the reader has
	// waited maxRefillWait in total, or after maxExpiredDuration, when a client that still sends it has timed out.
	maxRefillWait      = 200 * time.Millisecond
	maxExpiredDuration = protocol.AnswerTimeout / 2
)

// clientBacklog records whether flow control may be holding bytes at the client, where they have no visible age. An empty
// socket does not rule that out, because it also empties between two windows.
type clientBacklog struct {
	// refillsUntil follows the last time at which the socket was full.
	refillsUntil time.Time
	// probe is the last time since then from which the client has sent little, or zero.
	probe arrivalSample
	// expiredAt is the first refusal of an expired pipeline, and remainingWait the rest of its maxRefillWait.
	expiredAt     time.Time
	remainingWait time.Duration
}

func (b *clientBacklog) mayExist(now time.Time) bool {
	return b.remainingWait > 0 || now.Before(b.refillsUntil)
}

func (b *clientBacklog) recordFullSocket(now time.Time) {
	b.refillsUntil, b.probe = now.Add(maxRefillTime), arrivalSample{}
}

// recordOpenWindow takes a state that was read after sampledAt.
func (b *clientBacklog) recordOpenWindow(receivedSize uint64, sampledAt time.Time, roundTrip time.Duration) {
	switch {
	case !sampledAt.Before(b.refillsUntil):
	case b.probe.time.IsZero() || receivedSize >= b.probe.offset+minFullSocketSize:
		b.probe = arrivalSample{receivedSize, time.Now()}
	case sampledAt.Sub(b.probe.time) > probeRoundTripCount*roundTrip+probeMargin:
		b.refillsUntil = time.Time{}
	}
}

func (b *clientBacklog) recordExpiry(now time.Time) {
	if b.remainingWait <= 0 {
		b.expiredAt, b.remainingWait = now, maxRefillWait
	}
}

func (b *clientBacklog) recordWait(waitTime time.Duration) {
	b.remainingWait = max(b.remainingWait-waitTime, 0)
}

// hasOutlastedClient reports whether input continues beyond the timeout of an expired pipeline, as that of a multiplexer does.
func (b *clientBacklog) hasOutlastedClient(now time.Time) bool {
	return b.remainingWait > 0 && now.Sub(b.expiredAt) > maxExpiredDuration
}
