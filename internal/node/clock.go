package node

import (
	"time"

	"leasekv/internal/clock"
	"leasekv/internal/config"
	"leasekv/internal/wan"
)

func (s *server) openClock() (func() error, error) {
	options := clock.Options{Offset: s.getClockOffset(s.options.Faults), Logger: s.logger}
	if settings := s.options.Config.Clock; settings.Source == config.ClockSourceStated {
		options.Bound = clock.StatedBound(settings.Bound)
	}
	s.clock = clock.New(options)
	return func() error { s.clock.Close(); return nil }, nil
}

func (s *server) getClockOffset(faults wan.Faults) time.Duration {
	if offset, isSet := faults.GetClockOffset(s.self.Name); isSet {
		return offset
	}
	return s.options.ClockOffset
}
