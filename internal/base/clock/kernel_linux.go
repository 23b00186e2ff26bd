package clock

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// kernelDriftRate is the rate at which Linux increases maxerror, once per second.
const kernelDriftRate = 500e-6

func measureKernel() (measurement, error) {
	var state unix.Timex // No mode is set, so the call changes nothing and needs no privilege.
	result, err := unix.Adjtimex(&state)
	if err != nil {
		return measurement{}, fmt.Errorf("adjtimex: %w", err)
	}
	return buildKernelMeasurement(result, &state)
}

func buildKernelMeasurement(result int, state *unix.Timex) (measurement, error) {
	if result == unix.TIME_ERROR || state.Status&unix.STA_UNSYNC != 0 {
		return measurement{}, errors.New("adjtimex reports an unsynchronized clock")
	}
	// systemd-timesyncd measures no error, and writes zero to both fields. Only maxerror grows afterwards, in fixed steps.
	// Another maxerror was measured, by a daemon whose estimate is below a microsecond, as with PTP.
	if state.Maxerror == 0 || state.Esterror == 0 && state.Maxerror%(kernelDriftRate*1e6) == 0 {
		return measurement{}, fmt.Errorf("adjtimex reports maxerror %d and esterror %d, so the time daemon measures no error, "+
			"as with systemd-timesyncd; run chronyd and set clock.source to chrony", state.Maxerror, state.Esterror)
	}
	offset := time.Duration(state.Offset).Abs()
	if state.Status&unix.STA_NANO == 0 {
		offset *= time.Microsecond
	}
	// A step makes the kernel unsynchronized until the daemon has measured again, so every answer is an update.
	return measurement{
		bound:     time.Duration(state.Maxerror)*time.Microsecond + offset + kernelDriftRate*1e9,
		driftRate: kernelDriftRate,
		updateID:  time.Now().UnixNano(),
	}, nil
}
