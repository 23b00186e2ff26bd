package node

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

func (s *server) openClock() (func() error, error) {
	options := clock.Options{Offset: s.getClockOffset(s.options.Faults), StopsInPauses: s.options.Faults.PausingClocks[s.self.Name], Logger: s.logger}
	var err error
	if options.DisruptionMarker, err = clock.MapDisruptionMarker(clock.VMClockPath); err == nil {
		s.logger.Info("the hypervisor reports live migrations", "device", clock.VMClockPath)
	} else if !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("the vmclock device is unusable, so reads just after a live migration may be stale", "error", err)
	}
	if options.ReadHostTime, err = clock.OpenHostClock(clock.HostClockPath); err == nil {
		s.logger.Info("the host's clock reveals pauses of this machine", "device", clock.HostClockPath)
	} else if !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("the host's clock is unusable, so reads just after a pause of this machine may be stale", "error", err)
	}
	var monitor *clock.Monitor
	switch settings := s.options.Config.Clock; settings.Source {
	case config.ClockSourceStated:
		options.Bound = clock.StatedBound(settings.Bound)
	case config.ClockSourceChrony:
		monitor = clock.NewChronyMonitor(clock.ChronyOptions{Address: settings.ChronyAddress, AllowLocal: settings.ChronyAllowLocal}, s.logger)
	case config.ClockSourceKernel:
		monitor = clock.NewKernelMonitor(s.logger)
	}
	ctx, cancel := context.WithCancel(context.Background())
	if monitor != nil {
		options.Bound = monitor
		go monitor.Run(ctx)
	}
	s.clock = clock.New(options)
	return func() error { cancel(); s.clock.Close(); return nil }, nil
}

func (s *server) getClockOffset(faults wan.Faults) time.Duration {
	if offset, isSet := faults.GetClockOffset(s.self.Name); isSet {
		return offset
	}
	return s.options.ClockOffset
}

// SampleClock implements resp.Backend.
func (s *server) SampleClock() clock.Sample {
	earliest, latest := s.getEngines().GetPauseDetectionTimes()
	sample := s.clock.ReadSample()
	sample.ResumedAt, sample.PauseDetectedAt = max(sample.ResumedAt, earliest), max(sample.ResumedAt, latest)
	return sample
}
