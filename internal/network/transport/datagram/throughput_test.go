package datagram

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// countedStream is a Source and a Sink that store no bytes.
type countedStream struct{ offeredBytes, readBytes, deliveredBytes int }

func (s *countedStream) HasBytes() bool         { return s.readBytes < s.offeredBytes }
func (s *countedStream) WriteBytes(data []byte) { s.deliveredBytes += len(data) }
func (s *countedStream) GetReceiveWindow() int  { return MaxWindow }

func (s *countedStream) ReadBytes(buffer []byte) int {
	byteCount := min(len(buffer), s.offeredBytes-s.readBytes)
	s.readBytes += byteCount
	return byteCount
}

// openCountedStream replaces the stream of the first node.
func (p *testPath) openCountedStream() *countedStream {
	stream := new(countedStream)
	p.ends[0].sender.source, p.ends[1].receivers[0].sink = stream, stream
	return stream
}

// offerLoad returns the bytes delivered in each second.
func (p *testPath) offerLoad(stream *countedStream, bytesPerSecond float64, duration time.Duration) float64 {
	previousBytes := stream.deliveredBytes
	for range duration / testStep {
		stream.offeredBytes += int(bytesPerSecond * testStep.Seconds())
		p.advanceTime(testStep)
	}
	return float64(stream.deliveredBytes-previousBytes) / duration.Seconds()
}

// pauseReceiver holds up to bufferBytes of the packets that arrive at the second node within duration, and drops the others.
func (p *testPath) pauseReceiver(duration time.Duration, bufferBytes int) {
	p.pausedUntil, p.freeBufferBytes = p.now+duration, bufferBytes
}

func TestStreamFillsLongPath(t *testing.T) {
	t.Parallel()
	for _, packetSize := range []int{1448, MaxPacketSize} {
		path := newSizedTestPath(t, 1, packetSize)
		stream := path.openCountedStream()
		path.offerLoad(stream, 120e6, 2*time.Second)
		rate := path.offerLoad(stream, 120e6, time.Second)
		t.Logf("packet size %d: %.0f MB/s, %d MB in total", packetSize, rate/1e6, stream.deliveredBytes/1e6)
		require.Greater(t, rate, 119e6)
	}
}

func TestPausedReceiverGetsFullRateAtOnce(t *testing.T) {
	t.Parallel()
	const rate = 20e6
	for _, delay := range []time.Duration{10 * time.Millisecond, testDelay} {
		for _, pause := range []time.Duration{300 * time.Millisecond, 2 * time.Second} {
			path := newSizedTestPath(t, 1, MaxPacketSize)
			path.delay = delay
			stream := path.openCountedStream()
			path.offerLoad(stream, rate, 3*time.Second)
			path.pauseReceiver(pause, 100*MaxPacketSize+3*MinPacketSize) // Only the small size probes fit in the rest.
			path.offerLoad(stream, rate, pause)
			resumedAt := path.now
			for float64(stream.offeredBytes-stream.deliveredBytes) > rate*(delay+5*testStep).Seconds() {
				path.offerLoad(stream, rate, testStep)
				require.Equal(t, MaxPacketSize, path.ends[0].sender.GetPacketSize())
				require.Less(t, path.now-resumedAt, 5*delay+pause/2, "delay %v, pause %v", delay, pause)
			}
			statistics := path.ends[0].GetStatistics()
			t.Logf("delay %v, pause %v: no backlog after %v, %+v", delay, pause, path.now-resumedAt, statistics)
			require.Less(t, statistics.RetransmittedCount, statistics.LostCount+50)
			require.Zero(t, path.ends[0].sender.congestion.bottleneckUntil)
		}
	}
}

func TestLargestValueIsNotDelayedByPacing(t *testing.T) {
	for _, delay := range []time.Duration{5 * time.Millisecond, testDelay} {
		path := newTestPath(t, 1)
		path.delay = delay
		path.exchangeMessages(40, 40, 50*time.Millisecond)
		path.sendMessage(0, 1<<20)
		path.requireMaxDelay(0, delay+20*time.Millisecond)
	}
}

func TestQuietStreamStartsAtRateOfOtherStreams(t *testing.T) {
	t.Parallel()
	const rate = 20e6
	busy, quiet, streamRate := newSizedTestPath(t, 1, MaxPacketSize), newSizedTestPath(t, 2, MaxPacketSize), new(StreamRate)
	busy.ends[0].sender.congestion.streamRate, quiet.ends[0].sender.congestion.streamRate = streamRate, streamRate
	busy.offerLoad(busy.openCountedStream(), rate, 4*time.Second)
	quiet.exchangeMessages(1, 40, 4*time.Second)
	quiet.exchangeMessages(100, rate/100, 10*time.Millisecond)
	quiet.requireMaxDelay(0, testDelay+20*time.Millisecond)
}

// Loss-based TCP gets a share of a link only if the loss rate stays low.
func TestLastingBacklogKeepsLossLow(t *testing.T) {
	t.Parallel()
	path := newTestPath(t, 1)
	path.delay, path.serviceTime, path.maxQueueDelay = 50*time.Millisecond, 500*time.Microsecond, 100*time.Millisecond
	linkRate, stream := baseSegmentSize/path.serviceTime.Seconds(), path.openCountedStream()
	path.offerLoad(stream, 2*linkRate, 10*time.Second)
	before := path.ends[0].GetStatistics()
	require.Greater(t, path.offerLoad(stream, 2*linkRate, 20*time.Second), 0.9*linkRate)
	after := path.ends[0].GetStatistics()
	require.Less(t, after.LostCount-before.LostCount, (after.SentCount-before.SentCount)/100)
}

// A BBR flow keeps a queue full and ignores this loss.
func TestUnresponsiveTrafficDoesNotStarveStream(t *testing.T) {
	t.Parallel()
	const rate = 1e6
	path := newTestPath(t, 1)
	path.delay, path.lossRate = 50*time.Millisecond, 0.18
	stream := path.openCountedStream()
	path.offerLoad(stream, rate, 5*time.Second)
	require.Greater(t, path.offerLoad(stream, rate, 15*time.Second), 0.9*rate)
}

func TestOverloadedStreamLeavesPartOfLinkUnused(t *testing.T) {
	t.Parallel()
	path := newTestPath(t, 1)
	path.delay, path.serviceTime, path.maxQueueDelay = 100*time.Millisecond, 500*time.Microsecond, 25*time.Millisecond
	linkRate, stream := baseSegmentSize/path.serviceTime.Seconds(), path.openCountedStream()
	require.Greater(t, path.offerLoad(stream, 2*linkRate, overloadAge)/linkRate, 0.93)
	require.InDelta(t, 0.85, path.offerLoad(stream, 2*linkRate, 20*time.Second)/linkRate, 0.07)
}

func TestMoreGapsThanOneAcknowledgementListsAreRepairedTogether(t *testing.T) {
	path := newTestPath(t, 1)
	path.exchangeMessages(1, 40, 3*testDelay)
	path.ends[0].sender.congestion.window = MaxWindow
	packetCount := 0
	path.isDropped = func() bool {
		packetCount++
		return packetCount%2 == 0 && packetCount < 12*maxRangeCount
	}
	path.ends[0].sender.congestion.startRound(time.Minute) // Keeps the pacing rate.
	path.sendMessage(0, 14*maxRangeCount*baseSegmentSize)
	path.requireMaxDelay(0, 10*testDelay)
}
