package resp

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// trackedSocket has a monitor that samples only when the test calls it.
type trackedSocket struct {
	*ArrivalTracker
	t      *testing.T
	client net.Conn
}

func connectTracker(t *testing.T) trackedSocket {
	detector, client := connectDetector(t)
	monitor := new(InputMonitor)
	monitor.runSampleRound()
	return trackedSocket{monitor.TrackSocket(detector.Socket), t, client}
}

// sendByte returns a time after the arrival of the byte.
func (s trackedSocket) sendByte() time.Time {
	previousSize := readSocketState(s.socket).receivedSize
	_, err := s.client.Write([]byte{0})
	require.NoError(s.t, err)
	waitUntil(s.t, func() bool { return readSocketState(s.socket).receivedSize > previousSize })
	return time.Now()
}

// readByte returns the tracker's arrival time of the byte.
func (s trackedSocket) readByte() time.Time {
	startedAt := time.Now()
	_, err := io.ReadFull(s.socket, make([]byte, 1))
	require.NoError(s.t, err)
	s.RecordRead(1, startedAt)
	return s.GetArrivalTime()
}

func (s trackedSocket) startWaitAndPause() {
	waitUntil(s.t, func() bool { return s.StartWait(time.Now()) })
	s.monitor.runSampleRound()
}

func TestInputOfABusyReaderCountsFromTheLastSampleBeforeIt(t *testing.T) {
	t.Parallel()
	s := connectTracker(t)
	firstSentAt := s.sendByte()
	time.Sleep(2 * sampleInterval)
	sampledAt := time.Now()
	s.monitor.runSampleRound()
	secondSentAt := s.sendByte()
	s.monitor.runSampleRound()
	require.Less(t, s.readByte(), firstSentAt)
	require.WithinRange(t, s.readByte(), sampledAt, secondSentAt)
}

func TestOnlyInputOfAPauseCountsFromItsStart(t *testing.T) {
	for name, test := range map[string]struct{ hasInput, isMonitorFirst bool }{
		"reader resumes first": {true, false}, "monitor resumes first": {true, true}, "idle connection": {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := connectTracker(t)
			s.startWaitAndPause()
			var sentAt time.Time
			if test.hasInput {
				sentAt = s.sendByte()
			}
			time.Sleep(2 * maxWakeDelay)
			resumedAt := time.Now()
			if test.isMonitorFirst {
				s.monitor.runSampleRound()
			}
			if test.hasInput {
				require.Less(t, s.readByte(), sentAt)
				s.startWaitAndPause()
			}
			s.sendByte()
			require.GreaterOrEqual(t, s.readByte(), resumedAt)
		})
	}
}

func TestInputBeforeTheAcceptCountsFromTheConnect(t *testing.T) {
	t.Parallel()
	s := connectTracker(t)
	sentAt := s.sendByte()
	time.Sleep(2 * maxWakeDelay)
	s.ArrivalTracker = s.monitor.TrackSocket(s.socket)
	require.Less(t, s.readByte(), sentAt.Add(sampleInterval)) // The kernel counts in ticks.
}

func TestReaderMustReadAgainAfterALongExecution(t *testing.T) {
	require.False(t, connectTracker(t).StartWait(time.Now().Add(-sampleInterval)))
}

func TestWriteThatFollowsASlowReplyHasItsWholeTimeout(t *testing.T) {
	t.Parallel()
	const waitTime = 2 * time.Second
	site := startTLSSite(t, Options{AnswerTimeout: testTimeout})
	site.update(func() { site.isHolding, site.hasNoLease = true, true })
	client := site.dialServer(t, 0)
	client.sendCommands("WATCH a")
	watch := site.takeRequests(t, 1)
	time.Sleep(waitTime)
	client.sendCommands("SET b 1")
	site.completeRequests(watch...)
	write := site.takeRequests(t, 1)[0]
	site.completeRequests(write)
	require.Greater(t, write.request.Deadline.Sub(testElapsedTime), testTimeout-waitTime)
}

// The client's timeout for a reply has been running while the input was unread.
func TestBulkWriteCountsFromTheLaterOfItsArrivalAndTheLastReply(t *testing.T) {
	t.Parallel()
	const waitTime = time.Second
	site := startSite(t, Options{AnswerTimeout: testTimeout})
	site.holdRequests()
	detector, client := connectDetector(t)
	socket, err := site.servers[0].poller.AdoptConnection(detector.Socket.(*net.TCPConn))
	require.NoError(t, err)
	defer socket.Close()
	c := newConnection(site.servers[0], socket, 1)
	c.resetAccess()
	c.acquireWorkspace()
	c.priority = LowClientPriority
	time.Sleep(2 * waitTime)
	for _, isFirst := range []bool{true, false} {
		c.receivedAt = time.Time{}
		c.executeCommand([][]byte{[]byte("PERSIST"), []byte("card")})
		c.pipeline.submitBatch()
		write := site.takeRequests(t, 1)[0]
		site.completeRequests(write)
		_, err := io.ReadFull(client, make([]byte, len(":0\r\n")))
		require.NoError(t, err)
		c.pipeline.waitUntilIdle()
		require.Equal(t, isFirst, write.request.Deadline.Sub(testElapsedTime) < protocol.BulkTimeoutFactor*testTimeout-waitTime)
	}
}
