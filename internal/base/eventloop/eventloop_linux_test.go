package eventloop

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// testTimeout only ends a test that has already failed.
const testTimeout = time.Minute

func startPoller(t *testing.T) *Poller {
	p, err := NewPoller()
	require.NoError(t, err)
	t.Cleanup(p.Close)
	return p
}

func connectSocket(t *testing.T, p *Poller) (*Socket, net.Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, client.SetDeadline(time.Now().Add(testTimeout)))
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	s, err := p.AdoptConnection(accepted)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), s.Close() })
	return s, client
}

// startEcho calls onInput before each reply. The channel closes when HandleInput has returned.
func startEcho(s *Socket, onInput func()) <-chan struct{} {
	ended, buffer := make(chan struct{}), make([]byte, 64)
	go func() {
		defer close(ended)
		s.HandleInput(func(descriptor int, hasEvent bool) bool {
			if !hasEvent {
				return false
			}
			for {
				size, err := unix.Read(descriptor, buffer)
				if size <= 0 {
					s.YieldLoop()
					return !os.IsTimeout(err)
				}
				onInput()
				_, _ = unix.Write(descriptor, buffer[:size])
			}
		})
	}()
	return ended
}

func exchangeByte(t *testing.T, client net.Conn, value byte) bool {
	reply := []byte{0}
	_, writeError := client.Write([]byte{value})
	_, readError := client.Read(reply)
	return assert.NoError(t, writeError) && assert.NoError(t, readError) && assert.Equal(t, value, reply[0])
}

// The clients are in the runtime's poller, so they also fail if loops starve it. The race detector finds overlapping handlers.
func TestNoEventIsLostWhileHandlersLeaveTheirLoops(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for runIndex, processorCount := range []int{1, 2, 8, 2, 8} {
		runtime.GOMAXPROCS(processorCount)
		p := startPoller(t)
		if runIndex >= 3 {
			forceBlocking(p)
		}
		var clients sync.WaitGroup
		for index := range 2 * len(eventBuffer{}) {
			s, client := connectSocket(t, p)
			random := rand.New(rand.NewPCG(1, uint64(index)))
			startEcho(s, func() {
				switch choice := random.IntN(16); {
				case choice == 0 && s.IsOnLoop():
					s.ScheduleHandler(time.Duration(random.IntN(500)) * time.Microsecond)
				case choice <= 2:
					s.LeaveLoop()
					time.Sleep(time.Duration(choice-1) * 100 * time.Microsecond)
				}
			})
			clients.Go(func() {
				for count := 0; count < 20+1000/(index+1) && exchangeByte(t, client, byte(count)); count++ {
					if count%500 == 499 {
						runtime.GC()
					}
				}
			})
		}
		clients.Wait()
	}
}

// startBlockedHandler returns once a handler is blocked, which lasts until release is called.
func startBlockedHandler(t *testing.T, p *Poller, leavesLoop bool) (s *Socket, ended <-chan struct{}, release func()) {
	s, client := connectSocket(t, p)
	steps := make(chan struct{})
	ended = startEcho(s, func() {
		if leavesLoop {
			s.LeaveLoop()
		}
		steps <- struct{}{}
		steps <- struct{}{}
	})
	_, err := client.Write([]byte{1})
	require.NoError(t, err)
	<-steps
	return s, ended, func() { <-steps }
}

func TestBlockedHandlersThatHaveLeftDelayNoOther(t *testing.T) {
	p := startPoller(t)
	s, client := connectSocket(t, p)
	startEcho(s, func() {})
	for range maxSpareCount + 2 {
		_, _, release := startBlockedHandler(t, p, true)
		defer release()
		require.True(t, exchangeByte(t, client, 1))
	}
}

func TestAwaitDispatchRunsTheHandlersBehindABlockedLoop(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // One further loop then runs the handlers in order.
	p := startPoller(t)
	s, client := connectSocket(t, p)
	var inputCount atomic.Int32
	startEcho(s, func() { inputCount.Add(1) })
	require.True(t, exchangeByte(t, client, 1))
	_, _, release := startBlockedHandler(t, p, false)
	defer release()
	_, err := client.Write([]byte{2})
	require.NoError(t, err)
	for readyCount := 0; readyCount <= 0; {
		readyCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(s.descriptor), Events: unix.POLLIN}}, -1)
	}
	p.AwaitDispatch()
	require.EqualValues(t, 2, inputCount.Load())
}

// Each loop is a runnable goroutine, so the engine's wait for a processor is proportional to their number.
func TestLoopsDoNotAccumulateWhileEveryPollFindsEvents(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	p := startPoller(t)
	var clients []net.Conn
	var isStopped atomic.Bool
	defer isStopped.Store(true)
	for range 2 * len(eventBuffer{}) {
		s, client := connectSocket(t, p)
		clients = append(clients, client)
		buffer := []byte{0}
		go s.HandleInput(func(int, bool) bool {
			if size, _, _ := s.ReceiveBytes(buffer); size > 0 {
				_, _ = client.Write(buffer)
			}
			return isStopped.Load()
		})
	}
	for _, client := range clients {
		_, err := client.Write([]byte{1})
		require.NoError(t, err)
	}
	const dispatchCount = 40
	for range dispatchCount {
		p.AwaitDispatch()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	require.Less(t, p.busyCount, dispatchCount/4)
}

func TestDeadlineAndCloseEndHandleInputAfterItsHandler(t *testing.T) {
	p := startPoller(t)
	for _, stop := range []func(*Socket) error{(*Socket).Close, func(s *Socket) error { return s.SetReadDeadline(time.Now().Add(time.Millisecond)) }} {
		idle, client := connectSocket(t, p)
		idleEnded := startEcho(idle, func() {})
		require.True(t, exchangeByte(t, client, 1))
		running, ended, release := startBlockedHandler(t, p, true)
		require.NoError(t, stop(running))
		require.NoError(t, stop(idle))
		<-idleEnded
		select {
		case <-ended:
			t.Fatal("HandleInput returned during its handler")
		case <-time.After(10 * time.Millisecond):
		}
		_, err := unix.Getpeername(running.descriptor)
		require.NoError(t, err, "the descriptor was closed during the handler")
		release()
		<-ended
	}
}

func TestScheduledHandlersRunWithoutInputAndNotEarly(t *testing.T) {
	p := startPoller(t)
	checkScheduledHandlers(t, p)
	forceBlocking(p)
	checkScheduledHandlers(t, p)
}

func checkScheduledHandlers(t *testing.T, p *Poller) {
	var handlers sync.WaitGroup
	for _, delay := range []time.Duration{20 * time.Millisecond, 0, 300 * time.Microsecond, 30 * time.Millisecond} {
		s, _ := connectSocket(t, p)
		var scheduledAt time.Time
		handlers.Go(func() {
			s.HandleInput(func(int, bool) bool {
				if !scheduledAt.IsZero() {
					assert.GreaterOrEqual(t, time.Since(scheduledAt), delay)
					return true
				}
				scheduledAt = time.Now()
				s.ScheduleHandler(delay)
				return false
			})
		})
	}
	handlers.Wait()
}

// The timer expires timerLatency before the due time, and its event is reported to only one poll.
func TestScheduledHandlerRunsAfterAnotherPollHasConsumedTheTimerEvent(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // The waiting loop then cannot poll first.
	p := startPoller(t)
	for range 20 {
		s, _ := connectSocket(t, p)
		require.NoError(t, s.SetReadDeadline(time.Now().Add(testTimeout)))
		dueTimes, isScheduled := make(chan time.Duration, 1), false
		go func() {
			for dueAt := <-dueTimes; getTime() < dueAt-timerLatency/4; {
				p.AwaitDispatch()
			}
		}()
		s.HandleInput(func(int, bool) bool {
			if isScheduled = !isScheduled; isScheduled {
				dueTimes <- getTime() + time.Millisecond
				s.ScheduleHandler(time.Millisecond)
			}
			return !isScheduled
		})
		require.False(t, isScheduled, "the scheduled handler did not run")
	}
}

func TestBlockingCallsWaitForThePeerUntilTheirDeadline(t *testing.T) {
	s, client := connectSocket(t, startPoller(t))
	var buffers net.Buffers
	for index := range 3 * maxVectorCount {
		buffers = append(buffers, bytes.Repeat([]byte{byte(index)}, index%7*1000))
	}
	expected := bytes.Join(buffers, nil)
	var writer sync.WaitGroup
	writer.Go(func() {
		assert.NoError(t, s.WriteBuffers(buffers))
		assert.NoError(t, s.CloseWrite())
	})
	received, err := io.ReadAll(client)
	writer.Wait()
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, received))

	s, client = connectSocket(t, s.poller)
	require.NoError(t, s.SetDeadline(time.Now().Add(10*time.Millisecond)))
	for err == nil {
		_, err = s.Write(expected)
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, s.SetDeadline(time.Now().Add(10*time.Millisecond)))
	_, err = s.Read(received)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, s.SetDeadline(time.Time{}))
	time.AfterFunc(time.Millisecond, func() { _ = client.Close() })
	_, err = s.Read(received)
	require.ErrorIs(t, err, unix.ECONNRESET)
}
