package sim

import "time"

// repeatPauses pauses the node for pauseDuration after each meanInterval, which varies by half, until duration has passed.
func (s *simulation) repeatPauses(target *node, pauseDuration, meanInterval, duration time.Duration) {
	for start := s.drawDuration(0, meanInterval); start+pauseDuration <= duration; start += pauseDuration + s.drawDuration(meanInterval/2, meanInterval*3/2) {
		s.schedule(start, func() {
			if target.process != nil {
				s.pauseProcess(target.process, pauseDuration)
			}
		})
	}
}

// quotaPeriod is that of a Linux control group.
const quotaPeriod = 100 * time.Millisecond

// cpuQuota throttles a process until the end of a quotaPeriod in which it has used quota, unless that is zero.
type cpuQuota struct {
	quota, usedQuota, periodEndsAt time.Duration
	cpuTime                        time.Duration
}

// GetCPUTime implements replica.Host.
func (p *process) GetCPUTime() time.Duration { return p.cpuTime }

// limitCPU gives the process cpuShare of a CPU for duration.
func (s *simulation) limitCPU(p *process, cpuShare float64, duration time.Duration) {
	p.quota = time.Duration(cpuShare * float64(quotaPeriod))
	s.schedule(duration, func() { p.quota = 0 })
}

// consumeCPU returns the time after which the process has got cost of CPU time, and may run again.
func (p *process) consumeCPU(cost time.Duration) time.Duration {
	now := p.simulation.now
	if p.cpuTime += cost; p.quota == 0 {
		return cost
	}
	if now >= p.periodEndsAt {
		p.usedQuota, p.periodEndsAt = 0, now+quotaPeriod
	}
	resumesAt := now + cost
	for p.usedQuota += cost; p.usedQuota >= p.quota; p.usedQuota -= p.quota {
		resumesAt, p.periodEndsAt = max(resumesAt, p.periodEndsAt), p.periodEndsAt+quotaPeriod
	}
	return resumesAt - now
}

// stealCPUTime stalls the node for share of duration, as a busy hypervisor does. Most stalls are short.
func (s *simulation) stealCPUTime(target *node, share float64, duration time.Duration) {
	s.stealCPUTimeInBursts(target, share, 150*time.Millisecond, duration)
}

func (s *simulation) stealCPUTimeInBursts(target *node, share float64, maxStall, duration time.Duration) {
	target.stealShare, target.schedulingDelay = share, time.Duration(share*float64(20*time.Millisecond))
	s.scheduleStalls(share, maxStall, duration, func(stall time.Duration) {
		if target.process != nil {
			s.pauseProcess(target.process, stall)
			target.process.cpuTime += stall // That of its other threads.
		}
	})
	s.schedule(duration, func() { target.stealShare, target.schedulingDelay = 0, 0 })
}

// scheduleStalls calls startStall for stalls that take share of duration.
func (s *simulation) scheduleStalls(share float64, maxStall, duration time.Duration, startStall func(time.Duration)) {
	for start := time.Duration(0); start < duration; {
		stall := s.drawLogDuration(2*time.Millisecond, maxStall)
		s.schedule(start, func() { startStall(stall) })
		start += stall + s.drawDuration(0, time.Duration(2*float64(stall)*(1-share)/share))
	}
}

// packetStall delays the messages from and to a node whose process runs, because another CPU handles its packets.
type packetStall struct {
	packetsStalledUntil time.Duration
	stalledDeliveries   []func()
}

// stallPackets is stealCPUTimeInBursts for the CPU that handles the node's packets.
func (s *simulation) stallPackets(target *node, share float64, maxStall, duration time.Duration) {
	s.scheduleStalls(share, maxStall, duration, func(stall time.Duration) {
		target.packetsStalledUntil = s.now + stall
		s.schedule(stall, func() {
			deliveries := target.stalledDeliveries
			target.stalledDeliveries = nil
			for _, deliver := range deliveries {
				deliver()
			}
		})
	})
}

// scheduleDelivery calls deliver at deliveryAt, or at the end of the receiver's packetStall.
func (s *simulation) scheduleDelivery(to *node, deliveryAt time.Duration, deliver func()) {
	s.schedule(deliveryAt-s.now, func() {
		if s.now < to.packetsStalledUntil || len(to.stalledDeliveries) > 0 {
			to.stalledDeliveries = append(to.stalledDeliveries, deliver)
		} else {
			deliver()
		}
	})
}
