package datagram

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	uplinkPeerCount       = 100
	uplinkMessageSize     = 1000
	uplinkMessageInterval = 50 * time.Millisecond
	uplinkQueueLength     = 200
)

// uplinkStream is a quiet stream from the node to one peer.
type uplinkStream struct {
	countedStream
	peers     [2]Peer
	sender    *Sender
	delay     time.Duration
	inFlight  [2][]testPacket // By target.
	sentTimes []time.Duration // Of the undelivered messages.
}

type uplinkPacket struct {
	stream  *uplinkStream
	content []byte
}

// sharedUplink simulates a node whose streams to many peers share a drop-tail queue.
type sharedUplink struct {
	*testing.T
	now                     time.Duration
	random                  *rand.Rand
	streams                 [uplinkPeerCount]uplinkStream
	queue                   []uplinkPacket
	packetsPerStep          int
	lossRate                float64
	jitter                  time.Duration // Of each direction.
	sentCount, droppedCount int
}

func newSharedUplink(t *testing.T, packetsPerStep int) *sharedUplink {
	u, budget := &sharedUplink{T: t, random: rand.New(rand.NewPCG(1, 0)), packetsPerStep: packetsPerStep}, new(ParityBudget)
	for index := range u.streams {
		s := &u.streams[index]
		s.delay, s.peers[0].ParityBudget = time.Duration(10+index)*time.Millisecond, budget
		s.sender = s.peers[0].OpenSender(0, SessionOptions{Output: func(packet []byte) {
			if u.sentCount++; len(u.queue) < uplinkQueueLength {
				u.queue = append(u.queue, uplinkPacket{s, bytes.Clone(packet)})
			} else {
				u.droppedCount++
			}
		}}, MinPacketSize, s)
		s.peers[1].OpenReceiver(SessionOptions{Output: func(packet []byte) {
			u.transmitPacket(s, 0, bytes.Clone(packet))
		}}, s)
	}
	return u
}

func (u *sharedUplink) transmitPacket(s *uplinkStream, target int, content []byte) {
	delay := s.delay + time.Duration(u.random.Float64()*float64(u.jitter))
	s.inFlight[target] = append(s.inFlight[target], testPacket{arrivalAt: u.now + delay, content: content})
	slices.SortStableFunc(s.inFlight[target], func(a, b testPacket) int { return cmp.Compare(a.arrivalAt, b.arrivalAt) })
}

// runFor returns the p99 of the delays that the messages of that time had beyond their path's.
func (u *sharedUplink) runFor(duration time.Duration) time.Duration {
	u.sentCount, u.droppedCount = 0, 0
	var delays []time.Duration
	for range duration / testStep {
		u.now += testStep
		for _, index := range u.random.Perm(uplinkPeerCount) {
			s := &u.streams[index]
			offset := time.Duration(index) * testStep % uplinkMessageInterval
			if u.now%uplinkMessageInterval == offset {
				s.offeredBytes += uplinkMessageSize
				s.sentTimes = append(s.sentTimes, u.now)
			}
			for target := range s.peers {
				for queue := &s.inFlight[target]; len(*queue) > 0 && (*queue)[0].arrivalAt <= u.now; *queue = (*queue)[1:] {
					if _, err := s.peers[target].ReceivePacket(u.now, (*queue)[0].content); err != nil {
						u.Fatal(err)
					}
				}
			}
			for ; len(s.sentTimes)*uplinkMessageSize >= s.offeredBytes-s.deliveredBytes+uplinkMessageSize; s.sentTimes = s.sentTimes[1:] {
				delays = append(delays, u.now-s.sentTimes[0]-s.delay)
			}
			for s.sender.GetDeadline() <= u.now {
				s.sender.SendPackets(u.now)
			}
			s.peers[1].SendAcknowledgements(u.now)
		}
		for count := 0; count < u.packetsPerStep && len(u.queue) > 0; count, u.queue = count+1, u.queue[1:] {
			if s := u.queue[0].stream; u.random.Float64() >= u.lossRate {
				u.transmitPacket(s, 1, u.queue[0].content)
			}
		}
	}
	slices.Sort(delays)
	lateness := delays[len(delays)*99/100]
	u.Logf("%v: %.0f packets a second, of which the queue dropped %d%%; p99 %v late",
		u.now, float64(u.sentCount)/duration.Seconds(), 100*u.droppedCount/u.sentCount, lateness)
	return lateness
}

// The messages need 2 packets in each step.
func TestCongestionOfUplinkEndsWithItsCause(t *testing.T) {
	for _, packetsPerStep := range []int{4, 6} {
		t.Run(fmt.Sprint(packetsPerStep), func(t *testing.T) {
			u := newSharedUplink(t, packetsPerStep)
			u.runFor(2 * time.Second)
			u.packetsPerStep = 1
			u.runFor(2 * time.Second)
			u.packetsPerStep = packetsPerStep
			u.runFor(5 * time.Second)
			require.Less(t, u.runFor(5*time.Second), 20*time.Millisecond)
			require.Zero(t, u.droppedCount)
		})
	}
}

func TestParityOfManyStreamsHidesRandomLoss(t *testing.T) {
	for _, jitter := range []time.Duration{0, 15 * time.Millisecond, 30 * time.Millisecond} {
		u := newSharedUplink(t, 50)
		u.lossRate, u.jitter = 0.05, jitter
		u.runFor(4 * time.Second)
		require.Less(t, u.runFor(4*time.Second), jitter+40*time.Millisecond)
	}
}
