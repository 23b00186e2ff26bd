package timer

import "time"

type Timer struct {
	timer   *time.Timer
	stopped chan struct{}
}

// New returns a timer that is not set.
func New() (*Timer, error) {
	return &Timer{timer: time.NewTimer(0), stopped: make(chan struct{})}, nil
}

func (t *Timer) SetDelay(delay time.Duration) { t.timer.Reset(delay) }

func (t *Timer) RunUntilStopped(onExpiry func()) {
	for {
		select {
		case <-t.stopped:
			return
		case <-t.timer.C:
			onExpiry()
		}
	}
}

// Stop ends RunUntilStopped.
func (t *Timer) Stop() { close(t.stopped) }

// Sleep is time.Sleep, which is precise on macOS.
func Sleep(delay time.Duration) { time.Sleep(delay) }
