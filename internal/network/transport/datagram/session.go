package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

const (
	// epochShift gives each key 2^24 packets, well below the usage limit of AES-GCM.
	epochShift = 24
	// replayWindow is the number of packets by which a packet may be late.
	replayWindow = 4096
)

// SessionOptions describes one end of a stream.
type SessionOptions struct {
	LocalID, RemoteID SessionID
	// Secret is the same at both ends, and must never be used for another stream.
	Secret [32]byte
	// Output receives each packet for the other end, and must not retain it.
	Output func(packet []byte)
}

// keySchedule derives the keys of one direction.
type keySchedule struct {
	secret    [32]byte
	direction byte
	epoch     uint64
	key       cipher.AEAD
	nonce     [12]byte
}

func (k *keySchedule) getKey(packetNumber uint64) (key cipher.AEAD, nonce []byte) {
	if epoch := packetNumber >> epochShift; k.key == nil || epoch != k.epoch {
		hash := hmac.New(sha256.New, k.secret[:])
		hash.Write(binary.LittleEndian.AppendUint64([]byte{k.direction}, epoch))
		// Neither call can fail with a key of 16 bytes.
		block, _ := aes.NewCipher(hash.Sum(nil)[:16])
		k.key, _ = cipher.NewGCM(block)
		k.epoch = epoch
	}
	binary.LittleEndian.PutUint64(k.nonce[:], packetNumber)
	return k.key, k.nonce[:]
}

// session encrypts and decrypts the packets of one end of a stream.
type session struct {
	SessionOptions
	packetSize       int // The limit for new packets.
	sealing, opening keySchedule
	sentCount        uint64
	receivedCount    uint64
	receivedLimit    uint64 // One more than the highest packet number received.
	receivedBits     [replayWindow / 64]uint64
}

// newSession takes direction 0 for a Sender and 1 for a Receiver.
func newSession(options SessionOptions, direction byte) session {
	return session{
		SessionOptions: options,
		packetSize:     MinPacketSize,
		sealing:        keySchedule{secret: options.Secret, direction: direction},
		opening:        keySchedule{secret: options.Secret, direction: 1 - direction},
	}
}

func (s *session) getSegmentSize() int { return s.packetSize - segmentOverhead }

// sealPacket encrypts in place the plaintext that follows headerSize unused bytes.
func (s *session) sealPacket(packet []byte) []byte {
	binary.LittleEndian.PutUint32(packet, uint32(s.RemoteID))
	binary.LittleEndian.PutUint32(packet[4:], uint32(s.sentCount))
	key, nonce := s.sealing.getKey(s.sentCount)
	s.sentCount++
	return key.Seal(packet[:headerSize], nonce, packet[headerSize:], packet[:headerSize])
}

// openPacket decrypts packet in place. It returns nil for a packet that is forged, replayed or too late.
func (s *session) openPacket(packet []byte) []byte {
	number := expandNumber(binary.LittleEndian.Uint32(packet[4:]), s.receivedLimit)
	word, bit := s.getReceivedBit(number)
	if number < s.receivedLimit && (s.receivedLimit-number > replayWindow || *word&bit != 0) {
		return nil
	}
	key, nonce := s.opening.getKey(number)
	plaintext, err := key.Open(packet[headerSize:headerSize], nonce, packet[headerSize:], packet[:headerSize])
	if err != nil {
		return nil
	}
	if number > s.receivedLimit+replayWindow {
		s.receivedLimit = number - replayWindow
	}
	for ; s.receivedLimit <= number; s.receivedLimit++ {
		expiredWord, expiredBit := s.getReceivedBit(s.receivedLimit)
		*expiredWord &^= expiredBit
	}
	*word |= bit
	s.receivedCount++
	return plaintext
}

func (s *session) getReceivedBit(number uint64) (word *uint64, bit uint64) {
	return &s.receivedBits[number%replayWindow/64], 1 << (number % 64)
}
