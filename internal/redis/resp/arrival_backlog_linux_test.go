package resp

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startBacklog sends size bytes, of which the socket holds at most 128 KiB. It returns once the socket is full.
func (s trackedSocket) startBacklog(size int) {
	require.NoError(s.t, s.socket.(*net.TCPConn).SetReadBuffer(64<<10))
	go func() { _, _ = s.client.Write(make([]byte, size)) }()
	s.waitUntilFull()
}

func (s trackedSocket) waitUntilFull() {
	waitUntil(s.t, func() bool { return !readSocketState(s.socket).hasOpenWindow })
}

func (s trackedSocket) readBytes(size int) {
	startedAt := time.Now()
	_, err := io.ReadFull(s.socket, make([]byte, size))
	require.NoError(s.t, err)
	s.RecordRead(size, startedAt)
}

// The socket empties between two windows of the pipeline, whose rest waits in the client.
func TestWriteThatFlowControlDelaysKeepsTheDeadlineOfItsPipeline(t *testing.T) {
	t.Parallel()
	const groupCount, waitTime = 16, 2 * sampleInterval
	site := startSite(t, Options{AnswerTimeout: time.Hour})
	site.holdRequests()
	client := site.dialServer(t, 0)
	client.sendText(strings.Repeat(encodeCommand("SET", "a", strings.Repeat("v", 40_000))+encodeCommand("DBSIZE"), groupCount) + encodeCommand("SET", "card", "1"))
	for range groupCount {
		earlier := site.takeRequests(t, 1)
		time.Sleep(waitTime)
		site.completeRequests(earlier...)
	}
	write := site.takeRequests(t, 1)[0]
	site.completeRequests(write)
	require.Less(t, write.request.Deadline.Sub(testElapsedTime), time.Hour-(groupCount-2)*waitTime)
}

func TestEmptySocketEndsABacklogOnlyIfTheClientSendsLittle(t *testing.T) {
	t.Parallel()
	const backlogSize = 256 << 10
	s := connectTracker(t)
	s.startBacklog(backlogSize)
	sentAt := time.Now()
	s.sampleSocket(sentAt.Add(time.Hour), false) // The reader is blocked, and maxRefillTime does not end during the test.
	s.readBytes(backlogSize)
	s.StartWait(time.Now())
	s.sendByte()
	require.Less(t, s.readByte(), sentAt)

	time.Sleep(sampleInterval)
	emptyAt := time.Now()
	s.StartWait(emptyAt)
	s.sendByte()
	require.GreaterOrEqual(t, s.readByte(), emptyAt)
}

func TestArrivalTimeOfASocketThatIsAlwaysFull(t *testing.T) {
	for name, test := range map[string]struct {
		recordCommand   func(*ArrivalTracker)
		duration        time.Duration
		isExpectedFresh bool
	}{
		"reads":                          {func(*ArrivalTracker) {}, 0, true},
		"writes":                         {func(tracker *ArrivalTracker) { tracker.RecordWrite() }, time.Hour, false},
		"late writes":                    {func(tracker *ArrivalTracker) { tracker.RecordWrite(); tracker.RecordExpiry() }, 0, false},
		"late writes beyond the timeout": {func(tracker *ArrivalTracker) { tracker.RecordWrite(); tracker.RecordExpiry() }, time.Hour, true},
		"late writes with deadlines": {func(tracker *ArrivalTracker) {
			tracker.SetClientDeadline(true)
			tracker.RecordWrite()
			tracker.RecordExpiry()
		}, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := connectTracker(t)
			s.startBacklog(3 * maxSendBufferSize)
			s.readBytes(minFullSocketSize)
			s.waitUntilFull()
			sampledAt := time.Now().Add(test.duration)
			test.recordCommand(s.ArrivalTracker)
			s.readStartedAt, s.backlog.refillsUntil = sampledAt, time.Time{} // The reader has never been delayed.
			s.sampleSocket(sampledAt, false)
			s.readBytes(2 * maxSendBufferSize)
			require.Equal(t, test.isExpectedFresh, !s.readByte().Before(sampledAt))
		})
	}
}
