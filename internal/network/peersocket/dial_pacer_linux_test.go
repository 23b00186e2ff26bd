package peersocket

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// listenSilently returns an address whose full backlog drops every SYN.
func listenSilently(t *testing.T) string {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = syscall.Close(socket) })
	require.NoError(t, syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	require.NoError(t, syscall.Listen(socket, 0))
	name, err := syscall.Getsockname(socket)
	require.NoError(t, err)
	address := fmt.Sprint("127.0.0.1:", name.(*syscall.SockaddrInet4).Port)
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return address
}

func countOpenFiles(t *testing.T) int {
	files, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	return len(files)
}

func TestDialsOfSilentAddressShareTheirAttempts(t *testing.T) {
	const dialCount, intervalCount = 8, 8
	request := DialRequest{Address: listenSilently(t), Timeout: time.Minute, Pacer: new(DialPacer)}
	ctx, cancel := context.WithCancel(t.Context())
	var dials sync.WaitGroup
	initialCount, startedAt := countOpenFiles(t), time.Now()
	for range dialCount {
		dials.Go(func() {
			_, err := SystemNetwork{}.DialStream(ctx, request)
			assert.ErrorIs(t, err, context.Canceled)
		})
	}
	time.Sleep(intervalCount * RedialInterval)
	socketCount := countOpenFiles(t) - initialCount
	assert.LessOrEqual(t, socketCount, dialCount+1+int(2*time.Since(startedAt)/RedialInterval))
	cancel()
	dials.Wait()
}

func TestAnswerGrantsEachDialOneAttempt(t *testing.T) {
	pacer, now := new(DialPacer), time.Now()
	admitFirst, admitSecond := pacer.newAdmission(), pacer.newAdmission()
	require.Equal(t, []bool{true, false}, []bool{admitFirst(now), admitSecond(now)})
	pacer.RecordAnswer()
	require.Equal(t, []bool{true, true, false, false}, []bool{admitFirst(now), admitSecond(now), admitFirst(now), admitSecond(now)})
	require.True(t, admitSecond(now.Add(RedialInterval)))
}

func TestAttemptsBackOffDuringALongOutage(t *testing.T) {
	pacer, now := new(DialPacer), time.Now()
	admitAttempt := pacer.newAdmission()
	countAttempts := func(tickCount int) (attemptCount int) {
		for range tickCount {
			if now = now.Add(RedialInterval); admitAttempt(now) {
				attemptCount++
			}
		}
		return attemptCount
	}
	require.Equal(t, 30, countAttempts(30))
	countAttempts(400)
	pacer.RecordAnswer() // A congested path lets some attempts through.
	require.InDelta(t, 10, countAttempts(100), 1)
	now = now.Add(2 * backoffResetDelay)
	require.Equal(t, 30, countAttempts(30))
}
