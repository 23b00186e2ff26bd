package replica

import (
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/engine/message"
)

// A renewal carries minSettingsChunkBytes of the settings, so that they delay no grant. A long transfer means that the
// snapshot channel has failed. Its chunks grow, so that it ends well within settings.ConfirmationLifetime.
const (
	minSettingsChunkBytes = 2 << 10
	maxSettingsChunkBytes = 32 << 10
)

// settingsExchange is one end's state for the settings on a lease stream. Each end announces its timestamp, and sends its
// settings to an end that has older ones. They therefore reach every node that leases reach.
type settingsExchange struct {
	sentTimestamp, peerTimestamp message.SettingsTimestamp

	transferredTimestamp        message.SettingsTimestamp
	transferred, receivedChunks []byte
	transferOffset              int
}

// appendTimestamp appends nothing while the settings are unchanged, because a stream has no gaps.
func (x *settingsExchange) appendTimestamp(payload []byte, own *settings.Settings) []byte {
	if x.sentTimestamp == message.SettingsTimestamp(own.Timestamp) {
		return payload
	}
	x.sentTimestamp = message.SettingsTimestamp(own.Timestamp)
	return x.sentTimestamp.AppendTo(payload)
}

// appendChunk follows appendTimestamp, and needs a message of the other end.
func (x *settingsExchange) appendChunk(payload []byte, own *settings.Settings) []byte {
	if x.peerTimestamp >= x.sentTimestamp {
		x.transferred = nil
	} else if x.transferredTimestamp != x.sentTimestamp {
		x.transferredTimestamp, x.transferred, x.transferOffset = x.sentTimestamp, own.Encode(), 0
	}
	if x.transferOffset >= len(x.transferred) {
		return payload
	}
	start := x.transferOffset
	x.transferOffset = min(start+max(minSettingsChunkBytes, start/6), start+maxSettingsChunkBytes, len(x.transferred))
	return message.SettingsChunk{IsFirst: start == 0, IsLast: x.transferOffset == len(x.transferred), Data: x.transferred[start:x.transferOffset]}.AppendTo(payload)
}

func (e *Engine) receiveSettingsChunk(x *settingsExchange, d *message.Decoder) {
	chunk := d.ReadSettingsChunk()
	if chunk.IsFirst {
		x.receivedChunks = nil
	}
	if x.receivedChunks = append(x.receivedChunks, chunk.Data...); len(x.receivedChunks) > settings.MaxDecodedBytes {
		d.RejectRecord()
	}
	if chunk.IsLast {
		e.adoptEncodedSettings(x.receivedChunks, d)
		x.receivedChunks = nil
	}
}
