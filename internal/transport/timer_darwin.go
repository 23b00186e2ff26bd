package transport

import "time"

type delayTimer struct {
	timer   *time.Timer
	stopped chan struct{}
}

func newDelayTimer() (*delayTimer, error) {
	return &delayTimer{timer: time.NewTimer(0), stopped: make(chan struct{})}, nil
}

func (t *delayTimer) setDelay(delay time.Duration) { t.timer.Reset(delay) }

func (t *delayTimer) runUntilStopped(onExpiry func()) {
	for {
		select {
		case <-t.stopped:
			return
		case <-t.timer.C:
			onExpiry()
		}
	}
}

func (t *delayTimer) stopTimer() { close(t.stopped) }
