package clock

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestKernelMeasurement(t *testing.T) {
	for _, state := range []unix.Timex{{Maxerror: 2000, Esterror: 5, Offset: -100}, {Maxerror: 2000, Esterror: 5, Offset: 100_000, Status: unix.STA_NANO}} {
		if result, err := buildKernelMeasurement(unix.TIME_OK, &state); err != nil || result.getBound(time.Second) != 3600*time.Microsecond {
			t.Errorf("result is %+v, %v for %+v; expected 3.6ms after one second", result, err, state)
		}
	}
	if _, err := buildKernelMeasurement(unix.TIME_ERROR, &unix.Timex{Status: unix.STA_UNSYNC}); err == nil {
		t.Error("an unsynchronized kernel gives a bound")
	}
}

func TestKernelStateOfTimesyncdGivesNoBound(t *testing.T) {
	for _, state := range []unix.Timex{{Maxerror: 0}, {Maxerror: 1500}} { // At its update, and three seconds later.
		state.Status = unix.STA_PLL | unix.STA_NANO
		if result, err := buildKernelMeasurement(unix.TIME_OK, &state); err == nil {
			t.Errorf("maxerror %d with esterror 0 gives the bound %v, expected none", state.Maxerror, result.bound)
		}
	}
}

func TestKernelStateWithSubmicrosecondEstimateGivesBound(t *testing.T) {
	for maxError, expected := range map[int64]time.Duration{12: 512 * time.Microsecond, 1512: 2012 * time.Microsecond} {
		if result, err := buildKernelMeasurement(unix.TIME_OK, &unix.Timex{Maxerror: maxError}); err != nil || result.bound != expected {
			t.Errorf("maxerror %d with esterror 0 gives the bound %v, %v; expected %v", maxError, result.bound, err, expected)
		}
	}
}
