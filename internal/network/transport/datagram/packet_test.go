package datagram

import (
	"bytes"
	"reflect"
	"testing"
	"time"
)

func sealPlaintext(s *session, plaintext []byte) []byte {
	return s.sealPacket(append(make([]byte, headerSize, MaxPacketSize), plaintext...))
}

func TestSessionRejectsChangedAndReplayedPackets(t *testing.T) {
	options := SessionOptions{Secret: [32]byte{1}}
	sender, receiver, wrongKeySession := newSession(options, 0), newSession(options, 1), newSession(SessionOptions{}, 1)
	plaintext := []byte("confidential")
	// The packets cross both a key change and the overflow of the transmitted packet number.
	sender.sentCount, receiver.receivedLimit = 1<<32-2, 1<<32-2
	wrongKeySession.receivedLimit = receiver.receivedLimit
	var packets [][]byte
	for range replayWindow + 2 {
		packets = append(packets, sealPlaintext(&sender, plaintext))
	}
	if bytes.Contains(packets[0], plaintext) || wrongKeySession.openPacket(bytes.Clone(packets[0])) != nil {
		t.Fatal("the packet is readable without the secret")
	}
	for index := range packets[0] {
		changed := bytes.Clone(packets[0])
		changed[index] ^= 1
		if receiver.openPacket(changed) != nil {
			t.Fatalf("a packet with a changed byte %d was accepted", index)
		}
	}
	for step, test := range []struct {
		index      int
		isAccepted bool
	}{{3, true}, {1, true}, {3, false}, {1, false}, {replayWindow + 1, true}, {0, false}, {1, false}, {2, true}, {3, false}} {
		if isAccepted := bytes.Equal(receiver.openPacket(bytes.Clone(packets[test.index])), plaintext); isAccepted != test.isAccepted {
			t.Fatalf("step %d: acceptance of packet %d is %v", step, test.index, isAccepted)
		}
	}
}

func FuzzDecodeAcknowledgement(f *testing.F) {
	f.Add(appendAcknowledgement(nil, &acknowledgement{1, 2, time.Second, 3, []segmentRange{{4, 6}, {9, 300}}, 0, 3, sizeProbe{1, 1452}}))
	f.Fuzz(func(t *testing.T, input []byte) {
		var first, second acknowledgement
		if _, err := decodeAcknowledgement(input, &first); err != nil {
			return
		}
		rest, err := decodeAcknowledgement(appendAcknowledgement(nil, &first), &second)
		if err != nil || len(rest) != 0 || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v became %+v with error %v", first, second, err)
		}
	})
}

// FuzzReceivePacket passes authentic packets with arbitrary content to a node that has segments in flight.
func FuzzReceivePacket(f *testing.F) {
	segment := appendBody([]byte{byte(segmentBody)}, &body{kind: segmentBody, sequence: 1, data: []byte("data")})
	parity := appendBody([]byte{byte(parityBody)}, &body{kind: parityBody, sequence: 1, mask: 3, length: 1, data: []byte("other")})
	f.Add(segment, parity, appendAcknowledgement([]byte{1 << 2}, &acknowledgement{1, 1, 0, 1, []segmentRange{{2, 4}}, 0, 1, sizeProbe{1, 1452}}))
	pair := appendBodies([]byte{byte(pairBody)}, &body{kind: parityBody, mask: 1, length: 1, data: []byte("a")},
		&body{kind: segmentBody, sequence: 1, data: []byte("data")})
	fragment := appendBody([]byte{0}, &body{kind: fragmentBody, mask: 2, length: fragmentSize + 1, data: []byte("a")})
	f.Add(fragment, appendBody([]byte{0}, &body{kind: sizeProbeBody, sequence: 1, length: 1452, data: []byte{0}}), fragment[:9])
	f.Add(pair, pair[:20], pair[:2])
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		path := newTestPath(t, 1)
		path.sendMessage(1, 8*baseSegmentSize)
		target := &path.ends[1]
		for _, plaintext := range [][]byte{first, second, third} {
			path.now += time.Second
			packet := sealPlaintext(&path.ends[0].sender.session, plaintext)
			_, isValid := GetSessionID(packet)
			isAuthentic, err := target.ReceivePacket(path.now, packet)
			if isAuthentic != isValid {
				t.Fatalf("authenticity of plaintext %x is %v", plaintext, isAuthentic)
			}
			target.sender.SendPackets(path.now)
			target.SendAcknowledgements(path.now)
			if deadline := target.GetDeadline(); deadline <= path.now {
				t.Fatalf("deadline is %v after SendPackets at %v", deadline, path.now)
			}
			if err != nil {
				return
			}
		}
	})
}
