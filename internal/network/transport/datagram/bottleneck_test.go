package datagram

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const (
	feedRate        = 22e6
	feedInterval    = 32 * time.Millisecond
	leaseInterval   = 50 * time.Millisecond
	leaseSize       = 100
	linkBufferCount = 170 // 1.5 MB of full packets.
)

// limitedPath simulates a feed and a lease stream that share a drop-tail bottleneck at the end of a long path.
type limitedPath struct {
	*testing.T
	random      *rand.Rand
	now, delay  time.Duration
	peers       [2]Peer
	feed, lease countedStream
	inFlight    [2][]testPacket // By target.
	// A paused sender also holds its packets in flight, as the WAN emulation does.
	pausedUntil [2]time.Duration

	capacity, creditBytes  float64 // capacity is in bytes a second.
	linkQueue, socketQueue [][]byte
	leaseDelays            []time.Duration
}

func newLimitedPath(t *testing.T, delay time.Duration) *limitedPath {
	p := &limitedPath{T: t, delay: delay, capacity: 30e6, random: rand.New(rand.NewPCG(2, 0))}
	p.peers[0].StreamRate, p.peers[0].ParityBudget = new(StreamRate), new(ParityBudget)
	newOutput := func(target int) func([]byte) {
		return func(packet []byte) {
			p.inFlight[target] = append(p.inFlight[target], testPacket{arrivalAt: p.now + delay, content: bytes.Clone(packet)})
		}
	}
	for index, stream := range []*countedStream{&p.feed, &p.lease} {
		options := SessionOptions{LocalID: SessionID(index), RemoteID: SessionID(index), Output: newOutput(1)}
		p.peers[0].OpenSender(0, options, MaxPacketSize, stream).IsUrgent = stream == &p.lease
		options.Output = newOutput(0)
		p.peers[1].OpenReceiver(options, stream)
	}
	return p
}

func (p *limitedPath) takeArrivals(target int) (packets [][]byte) {
	for queue := &p.inFlight[target]; len(*queue) > 0 && (*queue)[0].arrivalAt <= p.now; *queue = (*queue)[1:] {
		packets = append(packets, (*queue)[0].content)
	}
	return packets
}

func (p *limitedPath) receivePackets(target int, packets [][]byte) {
	for _, packet := range packets {
		if _, err := p.peers[target].ReceivePacket(p.now, packet); err != nil {
			p.Fatal(err)
		}
	}
}

func (p *limitedPath) runStep() {
	if p.now += testStep; p.now%feedInterval == 0 {
		p.feed.offeredBytes += int(feedRate * feedInterval.Seconds())
	}
	if p.now%leaseInterval == 0 {
		p.lease.offeredBytes += leaseSize
	}
	if p.now >= p.pausedUntil[0] {
		p.receivePackets(0, p.takeArrivals(0))
		for _, sender := range p.peers[0].senders {
			for sender.GetDeadline() <= p.now {
				sender.SendPackets(p.now)
			}
		}
		firstIndex := len(p.linkQueue)
		for _, packet := range p.takeArrivals(1) {
			index := len(p.linkQueue)
			if id, _ := GetSessionID(packet); id == 1 { // A lease packet arrives at any time within the step.
				index = firstIndex + p.random.IntN(index-firstIndex+1)
			}
			p.linkQueue = slices.Insert(p.linkQueue, index, packet)
		}
		p.linkQueue = p.linkQueue[:min(len(p.linkQueue), linkBufferCount)]
	}
	for p.creditBytes = min(p.creditBytes, 0) + p.capacity*testStep.Seconds(); p.creditBytes > 0 && len(p.linkQueue) > 0; p.linkQueue = p.linkQueue[1:] {
		if p.creditBytes -= float64(len(p.linkQueue[0])); len(p.socketQueue) < 4*linkBufferCount {
			p.socketQueue = append(p.socketQueue, p.linkQueue[0])
		}
	}
	if p.now >= p.pausedUntil[1] {
		p.receivePackets(1, p.socketQueue)
		p.socketQueue = nil
		p.peers[1].SendAcknowledgements(p.now)
	}
	for len(p.leaseDelays) < p.lease.deliveredBytes/leaseSize {
		p.leaseDelays = append(p.leaseDelays, p.now-time.Duration(len(p.leaseDelays)+1)*leaseInterval-p.delay)
	}
}

func (p *limitedPath) getFeedLag() time.Duration {
	return time.Duration(float64(p.feed.offeredBytes-p.feed.deliveredBytes)/feedRate*float64(time.Second)) - p.delay
}

func TestBacklogDrainsAtCapacityOfBottleneck(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{10 * time.Millisecond, 100 * time.Millisecond} {
		for _, isVarying := range []bool{false, true} {
			t.Run(fmt.Sprintf("delay=%v,varying=%v", delay, isVarying), func(t *testing.T) {
				t.Parallel()
				path, random := newLimitedPath(t, delay), rand.New(rand.NewPCG(1, uint64(delay)))
				var capacityBytes float64
				runStep := func() {
					if isVarying && path.now%(500*time.Millisecond) == 0 {
						path.capacity = 22e6 + 23e6*random.Float64()
					}
					capacityBytes += path.capacity * testStep.Seconds()
					path.runStep()
				}
				for path.now < 8*time.Second {
					runStep()
				}
				for node, pause := range []time.Duration{250 * time.Millisecond, 2 * time.Second} {
					for path.pausedUntil[node] = path.now + pause; path.now < path.pausedUntil[node]-testStep; {
						runStep()
					}
					resumedAt, previousBytes, before := path.now, path.feed.deliveredBytes, path.peers[0].GetStatistics()
					for capacityBytes = 0; path.getFeedLag() > 3*feedInterval && path.now-resumedAt < 20*time.Second; {
						runStep()
					}
					after := path.peers[0].GetStatistics()
					// The link is idle until the sender learns what the pause has lost.
					utilization := float64(path.feed.deliveredBytes-previousBytes) / (capacityBytes - 30e6*(2*delay).Seconds())
					lossRate := float64(after.LostCount-before.LostCount) / float64(after.SentCount-before.SentCount)
					leaseDelay := slices.Max(path.leaseDelays[min(int((resumedAt+4*delay+probeInterval)/leaseInterval), len(path.leaseDelays)-1):])
					t.Logf("pause %v: drained after %v, utilization %.2f, loss rate %.2f, leases up to %v late", pause, path.now-resumedAt, utilization, lossRate, leaseDelay)
					assert.Greater(t, utilization, 0.9)
					assert.Less(t, path.now-resumedAt, 7*pause/2)
					assert.Less(t, leaseDelay, 150*time.Millisecond)
				}
			})
		}
	}
}

func TestLateTimersDoNotLowerPacingRate(t *testing.T) {
	t.Parallel()
	path := newLimitedPath(t, 30*time.Millisecond)
	path.capacity = 10e6
	runUntil := func(end time.Duration) (deliveredBytes int) {
		for ; path.now < end; path.runStep() {
			if path.now%(20*time.Millisecond) == 0 {
				path.pausedUntil[0] = path.now + 12*time.Millisecond
			}
		}
		return path.feed.deliveredBytes
	}
	previousBytes := runUntil(5 * time.Second)
	assert.Greater(t, float64(runUntil(10*time.Second)-previousBytes)/5, 0.9*path.capacity)
}
