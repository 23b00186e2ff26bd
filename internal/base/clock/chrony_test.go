package clock

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func encodeFloat(value float64) chronyFloat {
	fraction, exponent := math.Frexp(value)
	return chronyFloat(int32(exponent+1)<<25 | int32(fraction*(1<<24))&(1<<25-1))
}

// buildReply returns tracking data with an error of 200 + 300 + 1000/2 microseconds.
func buildReply() trackingReply {
	return trackingReply{
		Version: chronyVersion, PacketType: chronyReplyType, Command: chronyTrackingCommand, ReplyType: chronyTrackingReply,
		ReferenceID: 1, ReferenceSeconds: time.Now().Unix(), UpdatePeriod: encodeFloat(16),
		Offset: encodeFloat(-200e-6), RootDispersion: encodeFloat(300e-6), RootDelay: encodeFloat(1000e-6),
	}
}

// fakeChrony answers each request with the stored reply.
type fakeChrony struct {
	reply   atomic.Pointer[trackingReply]
	socket  net.PacketConn
	monitor *Monitor
	log     bytes.Buffer
}

func startFakeChrony(t *testing.T, allowLocal bool) *fakeChrony {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	fake := &fakeChrony{socket: socket}
	fake.monitor = NewChronyMonitor(ChronyOptions{Address: socket.LocalAddr().String(), AllowLocal: allowLocal}, slog.New(slog.NewTextHandler(&fake.log, nil)))
	go func() {
		for packet := make([]byte, 256); ; {
			_, sender, err := socket.ReadFrom(packet)
			if err != nil {
				return
			}
			reply := *fake.reply.Load()
			reply.Sequence = binary.BigEndian.Uint32(packet[8:])
			encoded, _ := binary.Append(nil, binary.BigEndian, reply)
			_, _ = socket.WriteTo(encoded, sender)
		}
	}()
	return fake
}

func (f *fakeChrony) pollReply(reply trackingReply) {
	f.reply.Store(&reply)
	f.monitor.pollSource()
}

func TestChronyBound(t *testing.T) {
	for name, test := range map[string]struct {
		change          func(*trackingReply)
		allowLocal      bool
		expectedWarning string
	}{
		"synchronized":         {change: func(*trackingReply) {}},
		"unsynchronized":       {change: func(r *trackingReply) { r.LeapStatus = chronyUnsynchronized }, expectedWarning: "not synchronized"},
		"local":                {change: func(r *trackingReply) { r.ReferenceID = chronyLocalReference }, expectedWarning: "chrony_allow_local"},
		"allowed local":        {change: func(r *trackingReply) { r.ReferenceID, r.ReferenceSeconds = chronyLocalReference, 0 }, allowLocal: true},
		"local server":         {change: func(r *trackingReply) { r.Stratum = 11 }, expectedWarning: "stratum 11"},
		"allowed local server": {change: func(r *trackingReply) { r.Stratum = 11 }, allowLocal: true},
		"stale":                {change: func(r *trackingReply) { r.ReferenceSeconds -= 200 }, expectedWarning: "old"},
		"large offset":         {change: func(r *trackingReply) { r.Offset = encodeFloat(-3600) }, expectedWarning: "limit"},
	} {
		t.Run(name, func(t *testing.T) {
			fake, reply := startFakeChrony(t, test.allowLocal), buildReply()
			fake.pollReply(reply)
			test.change(&reply)
			fake.pollReply(reply)
			bound, isKnown := fake.monitor.GetErrorBound()
			if isKnown != (test.expectedWarning == "") || !strings.Contains(fake.log.String(), test.expectedWarning) {
				t.Fatalf("isKnown is %t, expected the warning %q; log: %s", isKnown, test.expectedWarning, &fake.log)
			}
			if isKnown && (bound < 1014*time.Microsecond || bound > 1100*time.Microsecond) {
				t.Fatalf("bound is %v, expected 1ms plus drift", bound)
			}
		})
	}
}

func TestBoundExpiresWithoutChrony(t *testing.T) {
	fake := startFakeChrony(t, false)
	fake.pollReply(buildReply())
	_ = fake.socket.Close()
	fake.monitor.pollSource()
	if _, isKnown := fake.monitor.GetErrorBound(); !isKnown {
		t.Fatal("one failed poll made the bound unknown")
	}
	fake.monitor.measuredAt = fake.monitor.measuredAt.Add(-maxMeasurementAge)
	if _, isKnown := fake.monitor.GetErrorBound(); isKnown {
		t.Fatal("the bound is known after maxMeasurementAge")
	}
}

func TestMeasuredClockRecoversAfterStep(t *testing.T) {
	for _, step := range []time.Duration{50 * time.Millisecond, -50 * time.Millisecond, time.Hour, -time.Hour} {
		fake, reply := startFakeChrony(t, false), buildReply()
		fake.pollReply(reply)
		system := newFakeSystem()
		clock := newClock(Options{Bound: fake.monitor, Logger: fake.monitor.logger}, system)
		isBounded := func() bool {
			system.advanceTime(time.Second)
			return checkReadings(t, clock, system).Wall.IsBounded()
		}
		if !isBounded() {
			t.Fatal("interval is unbounded before the step")
		}
		system.wall += int64(step)
		// The first update may precede the step, and a repeated one proves nothing.
		for range 1 + updatesAfterStep {
			if clock.Read().Wall.IsBounded() || isBounded() {
				t.Fatalf("interval is bounded too early after a step of %v", step)
			}
			reply.ReferenceNanoseconds++
			fake.pollReply(reply)
			fake.pollReply(reply)
		}
		if !isBounded() || clock.GetStepCount() != 1 || !strings.Contains(fake.log.String(), "within its error bound again") {
			t.Fatalf("no recovery after a step of %v; step count %d; log: %s", step, clock.GetStepCount(), &fake.log)
		}
	}
}

// runUpdates lets the daemon measure the clock after a step. The first update may precede the step.
func (f *fakeChrony) runUpdates(reply trackingReply, afterUpdate func(isLast bool)) {
	for index := range 1 + updatesAfterStep {
		reply.ReferenceNanoseconds++
		f.pollReply(reply)
		afterUpdate(index == updatesAfterStep)
	}
}

func TestSmallStepWidensMeasuredBoundUntilItIsMeasured(t *testing.T) {
	for _, step := range []time.Duration{600 * time.Microsecond, 1200 * time.Microsecond, 5 * time.Millisecond, -5 * time.Millisecond} {
		fake, reply := startFakeChrony(t, false), buildReply()
		fake.pollReply(reply)
		system := newFakeSystem()
		clock := newClock(Options{Bound: fake.monitor, Logger: fake.monitor.logger}, system)
		system.wall += int64(step)
		checkInterval := func(isMeasured bool) {
			system.advanceTime(time.Second)
			wall := clock.Read().Wall
			require.True(t, wall.IsBounded(), "step %v", step)
			checkReadings(t, clock, system)
			if sourceBound, _ := fake.monitor.GetErrorBound(); isMeasured {
				require.LessOrEqual(t, wall.Latest-wall.Earliest, 2*int64(sourceBound), "step %v", step)
			} else { // Either the time before the step or that after it may be right.
				oldTime, bound := system.wall-int64(step), int64(time.Millisecond)
				require.LessOrEqual(t, wall.Earliest, min(oldTime, system.wall)-bound, "step %v", step)
				require.GreaterOrEqual(t, wall.Latest, max(oldTime, system.wall)+bound, "step %v", step)
			}
		}
		checkInterval(false)
		fake.runUpdates(reply, checkInterval)

		// A measured step is forgotten, so a later bound may be smaller than it.
		stepCount := clock.GetStepCount()
		reply.Offset, reply.RootDispersion, reply.RootDelay = 0, encodeFloat(10e-6), 0
		fake.pollReply(reply)
		checkInterval(true)
		require.Equal(t, stepCount, clock.GetStepCount())
	}
}

func TestRepeatedStepsDoNotAddUp(t *testing.T) {
	fake, reply := startFakeChrony(t, false), buildReply()
	fake.pollReply(reply)
	system := newFakeSystem()
	clock := newClock(Options{Bound: fake.monitor, Logger: fake.monitor.logger}, system)
	for range 60 {
		system.wall += int64(time.Millisecond)
		system.advanceTime(time.Second)
		require.True(t, clock.Read().Wall.IsBounded())
		reply.ReferenceNanoseconds++
		fake.pollReply(reply)
	}
}

func FuzzParseTracking(f *testing.F) {
	seed, _ := binary.Append(nil, binary.BigEndian, buildReply())
	f.Add(seed)
	f.Fuzz(func(t *testing.T, packet []byte) {
		reply, err := parseTracking(packet, 0)
		if err != nil {
			return
		}
		result, err := reply.buildMeasurement(time.Now(), true)
		if bound := result.getBound(maxMeasurementAge); err == nil && (bound <= 0 || bound > time.Second) {
			t.Fatalf("bound is %v", bound)
		}
	})
}
