package clock

import (
	"bytes"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHostClockSeparatesPauseFromPreemptionAndSlewing(t *testing.T) {
	const maxLeaseDuration = 30 * time.Second
	var pausedTime time.Duration
	system := newFakeSystem()
	clock := newClock(Options{Bound: StatedBound(testBound), Logger: slog.New(slog.DiscardHandler), ReadHostTime: func() (int64, error) {
		system.injectPreemption()
		return 1e18 + system.monotonic/10*11 + int64(pausedTime), nil
	}}, system)
	clock.SetMaxLeaseDuration(maxLeaseDuration)
	system.preemptionProbability = 0.2
	for range 10_000 {
		require.Less(t, clock.ReadFast().ElapsedError, maxLeaseDuration)
		require.Zero(t, clock.Read().ResumedAt)
	}
	system.preemptionProbability = 0
	for _, pause := range []time.Duration{2 * time.Millisecond, time.Minute} {
		system.advanceTime(time.Second)
		before := clock.Read()
		pausedTime += pause
		fast, after := clock.ReadFast(), clock.Read()
		require.False(t, fast.Wall.IsBounded())
		require.GreaterOrEqual(t, fast.Elapsed, after.Elapsed)
		require.GreaterOrEqual(t, after.Elapsed.Sub(before.Elapsed), maxLeaseDuration, "age of a lease")
		require.Equal(t, after.Elapsed, after.ResumedAt)
		require.Equal(t, after, clock.Read(), "a pause counts once")
	}
}

func TestFailingHostClockIsLoggedOnce(t *testing.T) {
	output, system := new(bytes.Buffer), newFakeSystem()
	clock := newClock(Options{Logger: slog.New(slog.NewTextHandler(output, nil)), ReadHostTime: func() (int64, error) { return 0, os.ErrClosed }}, system)
	system.advanceTime(time.Second)
	require.Zero(t, clock.Read().ResumedAt)
	require.Equal(t, 1, strings.Count(output.String(), "unreadable"))
}

func TestOpenHostClockRejectsOtherFiles(t *testing.T) {
	_, err := OpenHostClock(filepath.Join(t.TempDir(), "missing"))
	require.ErrorIs(t, err, fs.ErrNotExist)
	_, err = OpenHostClock(createMockVMClock(t, "", 0).Name())
	require.Error(t, err)
}

func TestPauseDetectionFollowsTheDevices(t *testing.T) {
	require.Equal(t, DetectsNoPause, newClock(Options{}, newFakeSystem()).GetPauseDetection())
	var hostError error
	clock := newClock(Options{
		DisruptionMarker: new(atomic.Uint64), ReadHostTime: func() (int64, error) { return 1e18, hostError }, Logger: slog.New(slog.DiscardHandler),
	}, newFakeSystem())
	require.Equal(t, DetectsAllPauses, clock.GetPauseDetection())
	hostError = os.ErrClosed
	require.Equal(t, DetectsMigrations, clock.GetPauseDetection())
}
