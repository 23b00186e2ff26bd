package policy

import (
	"math"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

const (
	// MinDeliveryWindow is the size in bytes of a DeliveryWindow that has delivered nothing.
	MinDeliveryWindow = 128 << 10
	// maxDeliveryCharge keeps a single write from filling a window.
	maxDeliveryCharge = MinDeliveryWindow / 2
	// deliveryRatePeriod is the time constant of the delivery rate.
	deliveryRatePeriod = time.Second
	// deliveryTimeout is the age at which unconfirmed bytes count as lost.
	deliveryTimeout = 4 * time.Second
)

// DeliveryOffset counts the bytes up to the end of one write.
type DeliveryOffset uint64

// DeliveryWindow relates the writes in flight to the rate at which they are delivered, which bounds the queue of a link of
// any bandwidth. A confirmation covers all earlier writes, so a range that has stopped does not fill the window.
type DeliveryWindow struct {
	sentOffset, confirmedOffset DeliveryOffset
	unconfirmed                 []sentWrite
	bytesPerSecond              float64
	updatedAt                   clock.Instant
}

type sentWrite struct {
	offset DeliveryOffset
	sentAt clock.Instant
}

// AddWrite records that a write of size bytes is sent.
func (w *DeliveryWindow) AddWrite(now clock.Instant, size int) DeliveryOffset {
	return w.addBytes(now, min(size, maxDeliveryCharge))
}

func (w *DeliveryWindow) addBytes(now clock.Instant, size int) DeliveryOffset {
	w.sentOffset += DeliveryOffset(size)
	w.unconfirmed = append(w.unconfirmed, sentWrite{w.sentOffset, now})
	return w.sentOffset
}

// ConfirmWrites records the delivery of the writes up to offset.
func (w *DeliveryWindow) ConfirmWrites(now clock.Instant, offset DeliveryOffset) {
	if w.advanceTime(now); offset > w.confirmedOffset {
		w.bytesPerSecond += float64(offset-w.confirmedOffset) / deliveryRatePeriod.Seconds()
		w.DiscardWrites(offset)
	}
}

// DiscardWrites forgets the writes up to offset.
func (w *DeliveryWindow) DiscardWrites(offset DeliveryOffset) {
	for len(w.unconfirmed) > 0 && w.unconfirmed[0].offset <= offset {
		w.confirmedOffset, w.unconfirmed = w.unconfirmed[0].offset, w.unconfirmed[1:]
	}
}

func (w *DeliveryWindow) advanceTime(now clock.Instant) {
	if now > w.updatedAt {
		w.bytesPerSecond, w.updatedAt = w.bytesPerSecond*math.Exp(-float64(now.Sub(w.updatedAt))/float64(deliveryRatePeriod)), now
	}
	for w.getOldestAge(now) > deliveryTimeout {
		w.DiscardWrites(w.unconfirmed[0].offset)
	}
}

func (w *DeliveryWindow) getOldestAge(now clock.Instant) time.Duration {
	if len(w.unconfirmed) == 0 {
		return 0
	}
	return now.Sub(w.unconfirmed[0].sentAt)
}

func (w *DeliveryWindow) getSize(delay time.Duration) float64 {
	return max(w.bytesPerSecond*delay.Seconds(), MinDeliveryWindow)
}

// GetUsage returns the unconfirmed bytes, as a multiple of those that are delivered within delay.
func (w *DeliveryWindow) GetUsage(now clock.Instant, delay time.Duration) float64 {
	w.advanceTime(now)
	return float64(w.sentOffset-w.confirmedOffset) / w.getSize(delay)
}
