package clock

import (
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// mockVMClockHeader has the magic number, a size of 4,096 and version 1.
const mockVMClockHeader = "VCLK\x00\x10\x00\x00\x01\x00"

func createMockVMClock(t *testing.T, header string, size int64) *os.File {
	file, err := os.Create(filepath.Join(t.TempDir(), "vmclock0"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	_, err = file.WriteString(header)
	require.NoError(t, err)
	require.NoError(t, file.Truncate(size))
	return file
}

func TestChangedDisruptionMarkerCountsAsSuspend(t *testing.T) {
	const markerOffset, maxLeaseDuration = 16, 30 * time.Second
	device, system := createMockVMClock(t, mockVMClockHeader, 4096), newFakeSystem()
	marker, err := MapDisruptionMarker(device.Name())
	require.NoError(t, err)
	clock := newClock(Options{
		Bound: StatedBound(testBound), DisruptionMarker: marker, Logger: slog.New(slog.DiscardHandler),
	}, system)
	clock.SetMaxLeaseDuration(maxLeaseDuration)
	for value := range byte(2) {
		before := clock.Read()
		_, err = device.WriteAt([]byte{value + 1}, markerOffset) // No clock advances during the pause.
		require.NoError(t, err)

		fast, after := clock.ReadFast(), clock.Read()
		require.False(t, fast.Wall.IsBounded())
		require.GreaterOrEqual(t, fast.Elapsed, after.Elapsed)
		require.GreaterOrEqual(t, after.Elapsed.Sub(before.Elapsed), maxLeaseDuration, "age of a lease")
		require.Zero(t, after.GetMinAge(before.Elapsed), "age of a grant")

		system.advanceTime(time.Second)
		require.Equal(t, time.Second, clock.Read().Elapsed.Sub(after.Elapsed))
		require.True(t, clock.ReadFast().Wall.IsBounded())
	}
}

func TestMapDisruptionMarkerRejectsOtherFiles(t *testing.T) {
	_, err := MapDisruptionMarker(filepath.Join(t.TempDir(), "missing"))
	require.ErrorIs(t, err, fs.ErrNotExist)
	for expected, device := range map[string]*os.File{
		"unexpected EOF":   createMockVMClock(t, mockVMClockHeader, 20),
		"magic number 0x0": createMockVMClock(t, "", 4096),
		"version 2":        createMockVMClock(t, "VCLK\x00\x10\x00\x00\x02", 4096),
	} {
		_, err := MapDisruptionMarker(device.Name())
		require.ErrorContains(t, err, expected)
	}
}

func TestPauseDetectorSeparatesPauseFromDelayAndDrift(t *testing.T) {
	const minDelay = 10 * time.Millisecond
	random := rand.New(rand.NewPCG(5, 6))
	for _, drift := range []float64{-MaxDrift / 2, 0, MaxDrift / 2} {
		var detector PauseDetector
		var now, pausedTime time.Duration
		roundDown := func(instant Instant) Instant { return instant / 1e6 * 1e6 }
		getLocalTime := func() Instant { return Instant(time.Second) + Instant(float64(now-pausedTime)*(1-drift)) }
		runExchange := func(requestDelay, replyDelay time.Duration) bool {
			echoAt, sentAt := getLocalTime(), Instant(time.Hour)+Instant(float64(now+requestDelay)*(1+drift))
			now += requestDelay + replyDelay
			return detector.CheckReply(&Reading{Elapsed: getLocalTime()}, roundDown(echoAt), roundDown(sentAt))
		}
		drawDelay := func() time.Duration { return time.Duration(random.Int64N(1 << random.IntN(34))) }
		for range 20_000 {
			require.False(t, runExchange(drawDelay(), drawDelay()))
		}
		require.False(t, runExchange(minDelay, minDelay))
		pausedTime = 2*minDelay + 2*timestampError
		now += pausedTime
		require.True(t, runExchange(minDelay, minDelay))
	}
}
