package sim

import (
	"cmp"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/config"
	clustersettings "github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
)

type leasePeriodState struct {
	// recordedSettings stands for the membership record.
	recordedSettings clustersettings.Settings
	// editedLeasePeriod, unless it is zero, is in the file of the nodes that start from now on.
	editedLeasePeriod time.Duration
}

// SaveSettings implements replica.Host.
func (p *process) SaveSettings(next *clustersettings.Settings) {
	p.simulation.tracef("node %d adopts the lease periods %v", p.node.id, next.LeasePeriods)
	p.settings = cmp.Or(p.settings, next).Merge(next)
	p.notifyShards(func() { p.engine.SetSettings(next) })
	p.Run(replica.SyncQueue, func() { p.node.disk.settings = cmp.Or(p.node.disk.settings, next).Merge(next) }, func() {})
}

// changeLeasePeriod sets another lease period for duration.
func (s *simulation) changeLeasePeriod(target *node, duration time.Duration) {
	s.setLeasePeriod(target, s.leasePeriod*drawElement[time.Duration](s.random, 1, 2, 8, 12)/4)
	s.schedule(duration, func() { s.setLeasePeriod(target, s.leasePeriod) })
}

// resetRestoredLeasePeriod ends a changeLeasePeriod fault again if restored disks have its lowered period and no disk
// has recordedSettings. That period can be below four round trips, which needs "config set --without-quorum".
func (s *simulation) resetRestoredLeasePeriod() {
	var origin *node
	for _, n := range s.selectNodes(func(n *node) bool { return n.disk.settings != nil }) {
		if n.disk.settings.Timestamp >= s.recordedSettings.Timestamp {
			return // The nodes must propagate these settings without the operator.
		}
		if n.disk.settings.GetLeasePeriods(s.leasePeriod).Current < s.leasePeriod {
			origin = n
		}
	}
	if origin != nil {
		s.tracef("no disk has the latest settings, so the operator resets the lease period at node %d", origin.id)
		s.setLeasePeriod(origin, s.leasePeriod)
	}
}

// setLeasePeriod takes both steps of rule R11, as the node origin would.
func (s *simulation) setLeasePeriod(origin *node, period time.Duration) {
	s.changeSettings(origin, clustersettings.Change{Assignments: []string{"lease_period=" + period.String()}})
}

// finishUpgrade raises the cluster version as "upgrade finish" at origin would. The nodes learn it one by one.
func (s *simulation) finishUpgrade(origin *node) {
	s.tracef("node %d finishes the upgrade", origin.id)
	s.changeSettings(origin, clustersettings.Change{ClusterVersion: topology.LatestClusterVersion})
}

func (s *simulation) changeSettings(origin *node, change clustersettings.Change) {
	defaults := clustersettings.Defaults{LeasePeriod: s.leasePeriod, Visibility: config.Visibility{Mode: config.VisibilityAll}}
	next, err := s.recordedSettings.ApplyChange(change, defaults, s.getSettingsTime())
	s.requireNoError(err)
	s.recordedSettings = *next
	s.announceSettings(origin, next)
}

// getSettingsTime exceeds the last timestamp, so that the next one has no random part.
func (s *simulation) getSettingsTime() time.Time {
	return time.UnixMicro(int64(s.recordedSettings.Timestamp)).Add(time.Second)
}

// announceSettings gives next to origin, or to another node if that fails, until every node has stored it.
func (s *simulation) announceSettings(origin *node, next *clustersettings.Settings) {
	if p := origin.process; p != nil {
		p.callEngine(localSource, func() { p.engine.SetSettings(next) })
	}
	s.schedule(s.leasePeriod/10, func() {
		isBehind := func(n *node) bool { return n.disk.settings == nil || n.disk.settings.Timestamp < next.Timestamp }
		switch {
		case s.recordedSettings.Timestamp != next.Timestamp:
		case len(s.selectNodes(isBehind)) > 0:
			if origin.process == nil || origin.isRetired {
				origin = s.getNode(drawElement(s.random, s.cluster.Nodes...).ID)
			}
			s.announceSettings(origin, next)
		case !next.LeasePeriods.IsConfirmed():
			next = next.ConfirmLeasePeriod(next.LeasePeriods.Max, s.getSettingsTime())
			s.recordedSettings = *next
			s.announceSettings(origin, next)
		}
	})
}
