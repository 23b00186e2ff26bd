// Package settingssync spreads the cluster-wide settings along the lease streams, and tracks when a quorum last
// confirmed that a node has the current ones. The engine chooses the quorums and sends the messages.
package settingssync

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/engine/message"
)

// A renewal carries minChunkBytes of the settings, so that they delay no grant. A long transfer means that the
// snapshot channel has failed. Its chunks grow, so that it ends well within settings.ConfirmationLifetime.
const (
	minChunkBytes = 2 << 10
	maxChunkBytes = 32 << 10
)

// offerInterval is the time after which a voter repeats an offer.
const offerInterval = time.Second

// Exchange is one end's state for the settings on a lease stream. Each end announces its timestamp, and sends its
// settings to an end that has older ones. They therefore reach every node that leases reach.
type Exchange struct {
	sentTimestamp, peerTimestamp message.SettingsTimestamp

	transferredTimestamp        message.SettingsTimestamp
	transferred, receivedChunks []byte
	transferOffset              int

	offeredTimestamp message.SettingsTimestamp
	offeredAt        clock.Instant
}

// AppendTimestamp appends nothing while the settings are unchanged, because a stream has no gaps.
func (x *Exchange) AppendTimestamp(payload []byte, own *settings.Settings) []byte {
	if x.sentTimestamp == message.SettingsTimestamp(own.Timestamp) {
		return payload
	}
	x.sentTimestamp = message.SettingsTimestamp(own.Timestamp)
	return x.sentTimestamp.AppendTo(payload)
}

// AppendChunk follows AppendTimestamp, and needs a message of the other end.
func (x *Exchange) AppendChunk(payload []byte, own *settings.Settings) []byte {
	if x.peerTimestamp >= x.sentTimestamp {
		x.transferred = nil
	} else if x.transferredTimestamp != x.sentTimestamp {
		x.transferredTimestamp, x.transferred, x.transferOffset = x.sentTimestamp, own.Encode(), 0
	}
	if x.transferOffset >= len(x.transferred) {
		return payload
	}
	start := x.transferOffset
	x.transferOffset = min(start+max(minChunkBytes, start/6), start+maxChunkBytes, len(x.transferred))
	return message.SettingsChunk{IsFirst: start == 0, IsLast: x.transferOffset == len(x.transferred), Data: x.transferred[start:x.transferOffset]}.AppendTo(payload)
}

// ReceiveTimestamp reads a record of message.SettingsTimestampKind.
func (x *Exchange) ReceiveTimestamp(d *message.Decoder) { x.peerTimestamp = d.ReadSettingsTimestamp() }

// IsPeerEqual reports whether the other end has announced the timestamp of own.
func (x *Exchange) IsPeerEqual(own *settings.Settings) bool {
	return uint64(x.peerTimestamp) == own.Timestamp
}

// ReceiveChunk reads a record of message.SettingsChunkKind, and returns the encoded settings after the last one.
func (x *Exchange) ReceiveChunk(d *message.Decoder) (encoded []byte, isComplete bool) {
	chunk := d.ReadSettingsChunk()
	if chunk.IsFirst {
		x.receivedChunks = nil
	}
	if x.receivedChunks = append(x.receivedChunks, chunk.Data...); len(x.receivedChunks) > settings.MaxDecodedBytes {
		d.RejectRecord()
	}
	if chunk.IsLast {
		encoded, x.receivedChunks = x.receivedChunks, nil
	}
	return encoded, chunk.IsLast
}

// StartOffer reports whether a voter must now send own on the snapshot channel, which is faster than chunks for large settings.
func (x *Exchange) StartOffer(own *settings.Settings, now clock.Instant) bool {
	timestamp := message.SettingsTimestamp(own.Timestamp)
	if x.IsPeerEqual(own) || x.offeredTimestamp == timestamp && x.offeredAt != 0 && now.Sub(x.offeredAt) <= offerInterval {
		return false
	}
	x.offeredTimestamp, x.offeredAt = timestamp, now
	return true
}
