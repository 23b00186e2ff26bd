package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport/datagram"
)

const (
	handshakeMagic = "LKVP"
	// firstNegotiatedVersion introduced the version range. Earlier handshakes share only the magic and one version.
	firstNegotiatedVersion = 6
	maxHandshakeBodySize   = math.MaxUint16
)

// handshakeHeader is the start of a handshake's body, in wire order. It cannot change: a new field follows the settings.
type handshakeHeader struct {
	Sender, Receiver        topology.NodeID
	DeploymentID, ClusterID uint64
	// EndpointDigest is the result of getEndpointDigest for Sender and Receiver.
	EndpointDigest uint64
	// NameDigest is the result of getNameDigest for Sender.
	NameDigest uint64
	// Incarnation identifies the sender's Transport, and Sequence orders a dialler's connections.
	Incarnation, Sequence uint64
	// Session is zero if the frames follow on the connection, and otherwise the sender's end of a datagram stream.
	Session    datagram.SessionID
	Nonce      [16]byte
	RangeCount uint32
	Channel    Channel
	// IsAccepted is 1 in a reply that permits the dialler to send frames.
	IsAccepted uint8
}

// handshake is the dialler's first message and the acceptor's only one. A refusal is a complete handshake too,
// so that both nodes can log the mismatch.
type handshake struct {
	versions VersionRange
	handshakeHeader
	settings map[string]string
	handshakeExtension
}

// handshakeExtension has the fields that follow the settings.
type handshakeExtension struct {
	// rank is that of the sender's configuration.
	rank uint64
	// refusal is zero except in a reply that does not accept.
	refusal refusal
	// stalledSequence, unless zero, is the Sequence of a connection to which the dialler has written stalledByteCount
	// bytes. The request replaces that connection only if it no longer delivers.
	stalledSequence, stalledByteCount uint64
	// lastShardIndex is final once the sender has a cluster ID.
	lastShardIndex uint64
}

func (e handshakeExtension) getShardCount() int { return int(e.lastShardIndex) + 1 }

func writeHandshake(writer io.Writer, message handshake) error {
	body, err := binary.Append(nil, binary.LittleEndian, message.handshakeHeader)
	if err != nil {
		return err
	}
	body = wire.AppendUvarints(body, uint64(len(message.settings)))
	for _, name := range slices.Sorted(maps.Keys(message.settings)) {
		body = wire.AppendBytes(wire.AppendBytes(body, []byte(name)), []byte(message.settings[name]))
	}
	body = wire.AppendUvarints(body, message.rank, message.stalledSequence, message.stalledByteCount, uint64(message.refusal.code))
	body = wire.AppendUvarints(wire.AppendBytes(body, []byte(message.refusal.reason)), message.lastShardIndex)
	if len(body) > maxHandshakeBodySize {
		return fmt.Errorf("handshake body has %d bytes, expected at most %d", len(body), maxHandshakeBodySize)
	}
	encoded := []byte(handshakeMagic)
	for _, field := range []uint16{uint16(message.versions.Min), uint16(message.versions.Max), uint16(len(body))} {
		encoded = binary.LittleEndian.AppendUint16(encoded, field)
	}
	_, err = writer.Write(append(encoded, body...))
	return err
}

// readHandshake also returns the version of the connection. It decodes the body only if there is a common version.
func readHandshake(reader io.Reader, local VersionRange) (handshake, WireVersion, error) {
	remote, body, err := readHandshakeEnvelope(reader)
	if err != nil {
		return handshake{}, 0, err
	}
	version, err := negotiateVersion(local, remote)
	if err != nil {
		return handshake{}, 0, err
	}
	message := handshake{versions: remote}
	if err := message.decodeBody(body); err != nil {
		return handshake{}, 0, fmt.Errorf("handshake body of %d bytes: %w", len(body), err)
	}
	return message, version, nil
}

// readHandshakeEnvelope reads the layout that all versions share. The body is nil before firstNegotiatedVersion.
func readHandshakeEnvelope(reader io.Reader) (versions VersionRange, body []byte, err error) {
	var prefix struct {
		Magic      [len(handshakeMagic)]byte
		MinVersion WireVersion
	}
	if err := binary.Read(reader, binary.LittleEndian, &prefix); err != nil {
		return versions, nil, err
	}
	if string(prefix.Magic[:]) != handshakeMagic {
		return versions, nil, fmt.Errorf("handshake does not start with %q; either all nodes or none must use TLS", handshakeMagic)
	}
	if prefix.MinVersion < firstNegotiatedVersion {
		return VersionRange{prefix.MinVersion, prefix.MinVersion}, nil, nil
	}
	var suffix struct {
		MaxVersion WireVersion
		BodySize   uint16
	}
	if err := binary.Read(reader, binary.LittleEndian, &suffix); err != nil {
		return versions, nil, err
	}
	body = make([]byte, suffix.BodySize)
	_, err = io.ReadFull(reader, body)
	return VersionRange{prefix.MinVersion, suffix.MaxVersion}, body, err
}

// decodeBody ignores the bytes after the known fields, which are the fields of later versions.
func (h *handshake) decodeBody(body []byte) error {
	headerSize, err := binary.Decode(body, binary.LittleEndian, &h.handshakeHeader)
	if err != nil {
		return err
	}
	if h.Channel >= ChannelCount {
		return fmt.Errorf("channel is %d, expected less than %d", h.Channel, ChannelCount)
	}
	reader := wire.NewReader(body[headerSize:])
	h.settings = map[string]string{}
	for range reader.ReadCount() {
		name := string(reader.ReadBytes())
		h.settings[name] = string(reader.ReadBytes())
	}
	h.rank, h.stalledSequence, h.stalledByteCount = reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
	h.refusal = refusal{refusalCode(reader.ReadUvarint()), string(reader.ReadBytes())}
	if h.lastShardIndex = reader.ReadUvarint(); h.lastShardIndex >= topology.MaxShardCount {
		return fmt.Errorf("last shard index is %d, expected less than %d", h.lastShardIndex, topology.MaxShardCount)
	}
	return reader.GetError()
}
