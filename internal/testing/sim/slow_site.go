package sim

import (
	"time"

	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// delayFeed makes the entries reach target later than their releases, as the queue of a slow link does.
func (s *simulation) delayFeed(target *node, delay, duration time.Duration) {
	s.addLinkFault(duration, linkFault{delay: delay, isAffected: func(_, to *node, channel transport.Channel) bool {
		return to == target && channel == transport.FeedChannel
	}})
}

// addSiteRoundTrip adds roundTrip to the paths between site and the other sites.
func (s *simulation) addSiteRoundTrip(site string, roundTrip, duration time.Duration) {
	s.addLinkFault(duration, linkFault{delay: roundTrip / 2, isAffected: func(from, to *node, _ transport.Channel) bool {
		return (from.site == site) != (to.site == site)
	}})
}

// injectSlowSite slows every node at the site of target, for long enough that the voters may exclude them.
func (s *simulation) injectSlowSite(target *node, duration time.Duration) {
	duration += s.leasePeriod
	resource := drawElement(s.random, "path", "link", "CPU", "disk")
	if s.tracef("site %s has a slow %s", target.site, resource); resource == "path" || s.drawChance(0.3) {
		s.addSiteRoundTrip(target.site, s.drawDuration(s.leasePeriod/8, s.leasePeriod/3), duration)
	}
	for _, n := range s.selectNodes(func(n *node) bool { return n.site == target.site }) {
		switch resource {
		case "link":
			s.delayFeed(n, s.drawDuration(s.leasePeriod/8, s.leasePeriod), duration)
		case "CPU":
			s.repeatPauses(n, s.leasePeriod/6, s.leasePeriod/10, duration)
		case "disk":
			n.diskStalledUntil[replica.StateQueue] = max(n.diskStalledUntil[replica.StateQueue], s.now+duration)
		}
	}
}
