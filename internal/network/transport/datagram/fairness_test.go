//go:build long

package datagram

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// The shared link has a drop-tail queue.
const (
	sharedLinkRate      = 5e6 // Bytes a second.
	sharedLinkRoundTrip = 100 * time.Millisecond
	sharedPacketSize    = 1448
)

// tcpFlow is the congestion control of a TCP sender with unlimited data.
type tcpFlow interface {
	admitPacket(now time.Duration, inFlightCount int) bool
	recordResult(now, sentAt time.Duration, isDelivered bool)
}

// unresponsiveFlow sends at 80% of the link's rate whatever the loss, as BBR nearly does.
type unresponsiveFlow struct{ pacedUntil time.Duration }

func (f *unresponsiveFlow) admitPacket(now time.Duration, _ int) bool {
	if f.pacedUntil > now {
		return false
	}
	f.pacedUntil += sharedPacketSize * time.Second / (0.8 * sharedLinkRate)
	return true
}

func (*unresponsiveFlow) recordResult(_, _ time.Duration, _ bool) {}

// cubicFlow follows RFC 9438.
type cubicFlow struct {
	window, maxWindow, renoWindow float64 // In packets. maxWindow is zero during slow start.
	reducedAt                     time.Duration
}

func (f *cubicFlow) admitPacket(_ time.Duration, inFlightCount int) bool {
	return inFlightCount < int(f.window)
}

func (f *cubicFlow) recordResult(now, sentAt time.Duration, isDelivered bool) {
	if !isDelivered {
		if sentAt >= f.reducedAt {
			f.maxWindow, f.window, f.renoWindow, f.reducedAt = f.window, max(0.7*f.window, 2), 0.7*f.window, now
		}
		return
	}
	if f.maxWindow == 0 {
		f.window++
		return
	}
	f.renoWindow += 0.53 / f.window
	target := 0.4*math.Pow((now-f.reducedAt).Seconds()-math.Cbrt(0.75*f.maxWindow), 3) + f.maxWindow
	f.window += min(max(target-f.window, f.renoWindow-f.window, 0)/f.window, 0.5)
}

// sharedLink simulates streams between different node pairs, and one TCP flow.
type sharedLink struct {
	now, busyUntil, maxQueueDelay time.Duration
	events                        map[time.Duration][]func() // By step.
	arrivals                      []func()                   // At the queue, in the current step.
}

func (l *sharedLink) scheduleEvent(at time.Duration, event func()) {
	l.events[at/testStep] = append(l.events[at/testStep], event)
}

// transmitPacket calls finish at the time when the packet arrives, or would have.
func (l *sharedLink) transmitPacket(size int, finish func(isDelivered bool)) {
	l.arrivals = append(l.arrivals, func() {
		l.busyUntil = max(l.busyUntil, l.now)
		isDelivered := l.busyUntil-l.now <= l.maxQueueDelay
		if isDelivered {
			l.busyUntil += time.Duration(size) * time.Second / sharedLinkRate
		}
		l.scheduleEvent(l.busyUntil+sharedLinkRoundTrip/2, func() { finish(isDelivered) })
	})
}

func (l *sharedLink) openStream(t *testing.T, peers *[2]Peer, stream *countedStream) {
	receivePacket := func(target int, packet []byte) {
		_, err := peers[target].ReceivePacket(l.now, packet)
		assert.NoError(t, err)
	}
	options := SessionOptions{Output: func(packet []byte) {
		packet = bytes.Clone(packet)
		l.transmitPacket(len(packet), func(isDelivered bool) {
			if isDelivered {
				receivePacket(1, packet)
			}
		})
	}}
	peers[0].OpenSender(0, options, sharedPacketSize, stream)
	options.Output = func(packet []byte) {
		packet = bytes.Clone(packet)
		l.scheduleEvent(l.now+sharedLinkRoundTrip/2, func() { receivePacket(0, packet) })
	}
	peers[1].OpenReceiver(options, stream)
}

// measureLinkShares starts the streams a second apart. load is their total rate over that of the link.
func measureLinkShares(t *testing.T, flow tcpFlow, streamCount int, load float64, maxQueueDelay time.Duration) (datagramShare, tcpShare float64) {
	const startAt, duration = overloadAge + 20*time.Second, 30 * time.Second
	var inFlightCount, tcpBytes int
	link := &sharedLink{maxQueueDelay: maxQueueDelay, events: map[time.Duration][]func(){}}
	peers, streams, random := make([][2]Peer, streamCount), make([]countedStream, streamCount), rand.New(rand.NewPCG(1, 2))
	for index := range streams {
		link.openStream(t, &peers[index], &streams[index])
	}
	for ; link.now < startAt+duration; link.now += testStep {
		for _, event := range link.events[link.now/testStep] {
			event()
		}
		delete(link.events, link.now/testStep)
		for index := range streams {
			if link.now >= time.Duration(index)*time.Second {
				streams[index].offeredBytes += int(load * sharedLinkRate * testStep.Seconds() / float64(streamCount))
			}
			if link.now == startAt {
				streams[index].deliveredBytes, tcpBytes = 0, 0
			}
			for sender := peers[index][0].senders[0]; sender.GetDeadline() <= link.now; {
				sender.SendPackets(link.now)
			}
			peers[index][1].SendAcknowledgements(link.now)
		}
		for sentAt := link.now; flow.admitPacket(link.now, inFlightCount); inFlightCount++ {
			link.transmitPacket(sharedPacketSize, func(isDelivered bool) {
				link.scheduleEvent(link.now+sharedLinkRoundTrip/2, func() {
					if inFlightCount--; isDelivered {
						tcpBytes += sharedPacketSize
					}
					flow.recordResult(link.now, sentAt, isDelivered)
				})
			})
		}
		for _, index := range random.Perm(len(link.arrivals)) {
			link.arrivals[index]()
		}
		link.arrivals = link.arrivals[:0]
	}
	for index := range streams {
		datagramShare += float64(streams[index].deliveredBytes) / sharedLinkRate / duration.Seconds()
	}
	return datagramShare, float64(tcpBytes) / sharedLinkRate / duration.Seconds()
}

func TestNeitherStreamsNorCubicStarve(t *testing.T) {
	t.Parallel()
	for _, traffic := range []struct {
		streamCount int
		load        float64
	}{{1, 0.3}, {1, 2}, {4, 2}, {8, 4}} {
		for _, maxQueueDelay := range []time.Duration{25 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond} {
			t.Run(fmt.Sprintf("%+v,queue=%v", traffic, maxQueueDelay), func(t *testing.T) {
				t.Parallel()
				datagramShare, tcpShare := measureLinkShares(t, &cubicFlow{window: 10}, traffic.streamCount, traffic.load, maxQueueDelay)
				t.Logf("%+v, queue %v: datagrams %.2f, TCP %.2f", traffic, maxQueueDelay, datagramShare, tcpShare)
				assert.Greater(t, datagramShare, 0.2)
				assert.Greater(t, tcpShare, 0.2)
			})
		}
	}
}

func TestOverloadedStreamsKeepShareBesideUnresponsiveFlow(t *testing.T) {
	t.Parallel()
	for _, streamCount := range []int{1, 4} {
		datagramShare, tcpShare := measureLinkShares(t, &unresponsiveFlow{}, streamCount, 2, 100*time.Millisecond)
		t.Logf("%d streams: datagrams %.2f, TCP %.2f", streamCount, datagramShare, tcpShare)
		assert.Greater(t, min(datagramShare, tcpShare), 0.15)
	}
}
