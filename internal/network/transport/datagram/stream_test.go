package datagram

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	testDelay = 150 * time.Millisecond
	testStep  = time.Millisecond
)

// testEnd is one node of a simulated path. It sends one stream and receives one.
type testEnd struct {
	Peer
	sender         *Sender
	sent, received []byte
	readOffset     int
	messages       []testMessage // Not yet delivered.
	delays         []time.Duration
}

type testMessage struct {
	endOffset int
	sentAt    time.Duration
}

func (e *testEnd) HasBytes() bool { return e.readOffset < len(e.sent) }

func (e *testEnd) ReadBytes(buffer []byte) int {
	byteCount := copy(buffer, e.sent[e.readOffset:])
	e.readOffset += byteCount
	return byteCount
}

func (e *testEnd) GetDeadline() time.Duration {
	return min(e.sender.GetDeadline(), e.GetAcknowledgementDeadline())
}

// testSink passes the bytes to a function.
type testSink struct {
	deliver       func(data []byte)
	receiveWindow int
}

func (s *testSink) WriteBytes(data []byte) { s.deliver(data) }
func (s *testSink) GetReceiveWindow() int  { return s.receiveWindow }

type testPacket struct {
	arrivalAt time.Duration
	target    int
	content   []byte
}

// testPath simulates two nodes in virtual time.
type testPath struct {
	testing.TB
	now     time.Duration
	source  *rand.ChaCha8
	random  *rand.Rand
	ends    [2]testEnd
	packets []testPacket

	packetSize int
	mtu        int         // Unless it is zero, larger packets are dropped.
	byteCount  int         // Of the packets sent to the second node.
	isDropped  func() bool // Optionally selects among those packets.

	// Before pausedUntil, the second node does nothing, and its socket holds bufferedPackets.
	pausedUntil     time.Duration
	freeBufferBytes int
	bufferedPackets []testPacket

	lossRate, duplicateRate float64
	delay, jitter           time.Duration
	// The bottleneck forwards one packet in serviceTime, and drops those that would wait longer than maxQueueDelay.
	serviceTime, maxQueueDelay, busyUntil time.Duration
}

func newTestPath(t testing.TB, seed byte) *testPath { return newSizedTestPath(t, seed, MinPacketSize) }

func newSizedTestPath(t testing.TB, seed byte, packetSize int) *testPath {
	p := &testPath{TB: t, packetSize: packetSize, delay: testDelay, source: rand.NewChaCha8([32]byte{seed})}
	p.random = rand.New(p.source)
	for index := range p.ends {
		from, to := &p.ends[index], &p.ends[1-index]
		options := SessionOptions{LocalID: 1, RemoteID: 2, Secret: [32]byte{byte(index)}}
		options.Output = func(packet []byte) { p.transmitPacket(1-index, packet) }
		from.sender = from.OpenSender(0, options, packetSize, from)
		options.LocalID, options.RemoteID = 2, 1
		options.Output = func(packet []byte) { p.transmitPacket(index, packet) }
		to.OpenReceiver(options, &testSink{receiveWindow: MaxWindow, deliver: func(data []byte) {
			to.received = append(to.received, data...)
			for ; len(from.messages) > 0 && from.messages[0].endOffset <= len(to.received); from.messages = from.messages[1:] {
				from.delays = append(from.delays, p.now-from.messages[0].sentAt)
			}
		}})
	}
	return p
}

func (p *testPath) transmitPacket(target int, packet []byte) {
	if len(packet) > p.packetSize {
		p.Fatalf("packet has %d bytes, expected at most %d", len(packet), p.packetSize)
	}
	if p.mtu > 0 && len(packet) > p.mtu {
		return
	}
	departureAt := p.now
	if target == 1 {
		if p.byteCount += len(packet); p.isDropped != nil && p.isDropped() {
			return
		}
		if departureAt = max(p.busyUntil, p.now); departureAt-p.now > p.maxQueueDelay {
			return
		}
		p.busyUntil = departureAt + p.serviceTime
	}
	for isSent := p.random.Float64() >= p.lossRate; isSent; isSent = p.random.Float64() < p.duplicateRate {
		arrivalAt := departureAt + p.delay + time.Duration(p.random.Float64()*float64(p.jitter))
		index, _ := slices.BinarySearchFunc(p.packets, arrivalAt+1, func(queued testPacket, at time.Duration) int {
			return cmp.Compare(queued.arrivalAt, at)
		})
		p.packets = slices.Insert(p.packets, index, testPacket{arrivalAt, target, bytes.Clone(packet)})
	}
}

func (p *testPath) sendMessage(index, size int) {
	end := &p.ends[index]
	end.sent = append(end.sent, make([]byte, size)...)
	_, _ = p.source.Read(end.sent[len(end.sent)-size:]) // It never fails.
	end.messages = append(end.messages, testMessage{len(end.sent), p.now})
	end.sender.SendPackets(p.now)
}

func (p *testPath) advanceTime(duration time.Duration) {
	for range duration / testStep {
		p.now += testStep
		isPaused := p.now < p.pausedUntil
		if !isPaused && len(p.bufferedPackets) > 0 {
			p.packets, p.bufferedPackets = append(p.bufferedPackets, p.packets...), nil
		}
		for len(p.packets) > 0 && p.packets[0].arrivalAt <= p.now {
			packet := p.packets[0]
			p.packets = p.packets[1:]
			if isPaused && packet.target == 1 {
				if len(packet.content) <= p.freeBufferBytes {
					p.freeBufferBytes -= len(packet.content)
					p.bufferedPackets = append(p.bufferedPackets, packet)
				}
			} else if _, err := p.ends[packet.target].ReceivePacket(p.now, packet.content); err != nil {
				p.Fatal(err)
			}
		}
		for index := range p.ends {
			for end := &p.ends[index]; end.GetDeadline() <= p.now && (index == 0 || !isPaused); {
				end.sender.SendPackets(p.now)
				end.SendAcknowledgements(p.now)
			}
		}
	}
}

// exchangeMessages sends count messages each way.
func (p *testPath) exchangeMessages(count, size int, interval time.Duration) {
	for range count {
		p.sendMessage(0, size)
		p.sendMessage(1, size)
		p.advanceTime(interval)
	}
}

// requireDelivery runs until both nodes are idle, and compares the streams.
func (p *testPath) requireDelivery(timeout time.Duration) {
	p.Helper()
	for deadline := p.now + timeout; p.ends[0].GetDeadline() != Never || p.ends[1].GetDeadline() != Never; p.advanceTime(testStep) {
		if p.now > deadline {
			p.Fatalf("streams are active after %v", timeout)
		}
	}
	for index := range p.ends {
		if sent, received := p.ends[index].sent, p.ends[1-index].received; !bytes.Equal(sent, received) {
			p.Fatalf("the %d bytes received differ from the %d bytes sent", len(received), len(sent))
		}
	}
}

func TestStreamSurvivesLossReorderingAndDuplication(t *testing.T) {
	for seed := range byte(20) {
		path := newSizedTestPath(t, seed, []int{MinPacketSize, 1448, MaxPacketSize}[seed%3])
		for range 200 {
			if path.random.IntN(400) == 0 {
				path.ends[0].ReducePacketSize()
			}
			if path.random.IntN(20) == 0 {
				path.lossRate = []float64{0, 0.01, 0.1, 0.4, 1}[path.random.IntN(5)]
				path.mtu = []int{0, 0, 1372, MinPacketSize}[path.random.IntN(4)]
				path.duplicateRate, path.jitter = path.random.Float64()/4, time.Millisecond<<path.random.IntN(10)
			}
			path.sendMessage(path.random.IntN(2), 1+path.random.IntN(1<<path.random.IntN(18)))
			path.advanceTime(time.Duration(path.random.IntN(60)) * time.Millisecond)
		}
		path.lossRate = 0.02
		path.requireDelivery(time.Minute)
		if cost := path.ends[0].sender.inFlightCost; cost != 0 {
			t.Fatalf("seed %d: inFlightCost is %d after delivery, expected 0", seed, cost)
		}
	}
}

func TestParityHidesLoss(t *testing.T) {
	for _, lossRate := range []float64{0.01, 0.05} {
		for _, traffic := range []struct {
			size     int
			interval time.Duration
		}{{40, 50 * time.Millisecond}, {300, 10 * time.Millisecond}, {2100, 70 * time.Millisecond}, {12000, 10 * time.Millisecond}} {
			path := newTestPath(t, 1)
			path.lossRate = lossRate
			path.exchangeMessages(1000, traffic.size, traffic.interval)
			path.requireDelivery(time.Minute)
			delays := path.ends[0].delays[200:]
			slices.Sort(delays)
			lateness := delays[len(delays)*99/100] - testDelay
			t.Logf("loss %v, traffic %v: p99 %v late, maximum %v, %+v", lossRate, traffic, lateness,
				delays[len(delays)-1]-testDelay, path.ends[0].GetStatistics())
			if lateness > testDelay/2 {
				t.Errorf("p99 is %v late, expected at most %v", lateness, testDelay/2)
			}
		}
	}
}

// requireMaxDelay checks the messages of the first node from firstIndex on.
func (p *testPath) requireMaxDelay(firstIndex int, limit time.Duration) {
	p.Helper()
	p.requireDelivery(time.Minute)
	delay := slices.Max(p.ends[0].delays[firstIndex:])
	p.Logf("maximum delay %v, %+v", delay, p.ends[0].GetStatistics())
	if delay > limit {
		p.Errorf("a message took %v, expected at most %v", delay, limit)
	}
}

func TestFirstLossNeedsNoRetransmission(t *testing.T) {
	for _, traffic := range []struct {
		size     int
		interval time.Duration
	}{{40, 50 * time.Millisecond}, {300, 10 * time.Millisecond}, {12000, 10 * time.Millisecond}} {
		for lostIndex := range 20 {
			path := newTestPath(t, 1)
			packetCount := 0
			path.isDropped = func() bool {
				packetCount++
				return packetCount == 50+lostIndex
			}
			path.exchangeMessages(100, traffic.size, traffic.interval)
			path.requireMaxDelay(0, testDelay+70*time.Millisecond)
		}
	}
}

func TestOverheadWithoutLoss(t *testing.T) {
	path := newTestPath(t, 1)
	path.exchangeMessages(500, 12000, 10*time.Millisecond)
	if ratio := float64(path.byteCount) / float64(len(path.ends[0].sent)); ratio > 1.1 {
		t.Errorf("the packets have %v times the bytes of the messages, expected at most 1.1", ratio)
	}
}

// The path forwards 500 packets a second of any size, as a tunnel in user space does.
func TestLargePacketsFitPacketRateLimit(t *testing.T) {
	path := newSizedTestPath(t, 1, MaxPacketSize)
	path.serviceTime, path.maxQueueDelay = 2*time.Millisecond, 2*time.Second
	path.exchangeMessages(1, 40, 3*testDelay) // A link sends its probe first.
	path.exchangeMessages(500, 12000, 10*time.Millisecond)
	path.requireMaxDelay(100, testDelay+20*time.Millisecond)
}

func TestRiseOfLoadIsNotDelayed(t *testing.T) {
	path := newTestPath(t, 1)
	path.exchangeMessages(40, 40, 50*time.Millisecond)
	path.exchangeMessages(300, 30000, 10*time.Millisecond)
	path.requireMaxDelay(0, testDelay+20*time.Millisecond)
}

func TestWindowFollowsLongerRoute(t *testing.T) {
	path := newTestPath(t, 1)
	path.delay = 10 * time.Millisecond
	path.exchangeMessages(100, 20000, 10*time.Millisecond)
	path.delay = testDelay
	path.exchangeMessages(600, 20000, 10*time.Millisecond)
	path.requireMaxDelay(0, testDelay+100*time.Millisecond)
	path.requireMaxDelay(500, testDelay+20*time.Millisecond)
}

func TestBacklogRecoversOnLongerRoute(t *testing.T) {
	path := newTestPath(t, 1)
	path.delay = 10 * time.Millisecond
	path.sendMessage(0, 4<<20)
	path.advanceTime(50 * time.Millisecond)
	path.delay = testDelay
	path.exchangeMessages(800, 20000, 10*time.Millisecond)
	path.requireMaxDelay(700, testDelay+20*time.Millisecond)
}

// The other streams of a path wait in the same queue.
func TestBulkTransferKeepsQueueShort(t *testing.T) {
	path := newTestPath(t, 1)
	path.serviceTime, path.maxQueueDelay = 2*time.Millisecond, time.Minute
	path.sendMessage(0, 25000*baseSegmentSize)
	path.advanceTime(10 * time.Second)
	for range 400 {
		path.advanceTime(100 * time.Millisecond)
		if queueDelay := path.busyUntil - path.now; queueDelay > 5*testDelay {
			t.Fatalf("the queue holds %v at %v, expected at most %v", queueDelay, path.now, 5*testDelay)
		}
	}
}

func TestRenewalsNeedNoExtraPacketsAfterLossEnds(t *testing.T) {
	path := newTestPath(t, 1)
	path.lossRate = 0.05
	path.exchangeMessages(200, 40, 50*time.Millisecond)
	path.lossRate = 0
	path.exchangeMessages(1500, 40, 50*time.Millisecond)
	before := path.ends[0].GetStatistics()
	path.exchangeMessages(100, 40, 50*time.Millisecond)
	if packetCount := path.ends[0].GetStatistics().SentCount - before.SentCount; packetCount != 100 || before.ParityCount == 0 {
		t.Fatalf("100 messages took %d packets, after %d parity packets", packetCount, before.ParityCount)
	}
}

func TestStreamResumesAfterOutage(t *testing.T) {
	path := newTestPath(t, 1)
	path.exchangeMessages(20, 40, 50*time.Millisecond)
	path.lossRate = 1
	path.exchangeMessages(60, 40, 50*time.Millisecond)
	if stall := path.ends[0].sender.GetStallDuration(path.now); stall < 2*time.Second {
		t.Fatalf("stall is %v after an outage of 3s", stall)
	}
	path.lossRate = 0
	path.requireDelivery(6 * testDelay)
}

func TestBulkTransferAdaptsToBottleneck(t *testing.T) {
	const segmentCount = 12000
	for _, serviceTime := range []time.Duration{500 * time.Microsecond, 5 * time.Millisecond} {
		for _, maxQueueDelay := range []time.Duration{50 * time.Millisecond, 2 * time.Second} {
			path := newTestPath(t, 1)
			path.serviceTime, path.maxQueueDelay = serviceTime, maxQueueDelay
			path.sendMessage(0, segmentCount*baseSegmentSize)
			path.requireDelivery(2*segmentCount*serviceTime + 2*time.Second)
			statistics := path.ends[0].GetStatistics()
			t.Logf("service time %v, queue %v: %v, %+v", serviceTime, maxQueueDelay, path.now, statistics)
			if statistics.LostCount > statistics.SentCount/5 {
				t.Errorf("the bottleneck dropped %d of %d packets", statistics.LostCount, statistics.SentCount)
			}
		}
	}
}
