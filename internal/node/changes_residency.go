package node

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/changestream/changelog"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// Rule R13: a site that has left a keyspace serves none of its change history, and erases it.

const erasureRetryInterval = time.Minute

// CheckResidency implements changeserver.Node. The history of moved ranges needs no lease, so nothing else shows that the configuration is current.
func (c changeSource) CheckResidency(id topology.KeyspaceID) error {
	s := c.server
	isConfirmed := s.IsConfigurationConfirmed(id)
	switch keyspace := s.GetCluster().GetKeyspace(id); {
	case !keyspace.HasSite(s.self.Site):
		return fmt.Errorf("site %s does not hold keyspace %s", s.self.Site, keyspace.Name)
	case !isConfirmed:
		return fmt.Errorf("node %s has not confirmed its configuration with the voters of keyspace %s", s.self.Name, keyspace.Name)
	default:
		return nil
	}
}

// startHistoryErasure precedes openShards.
func (s *server) startHistoryErasure() (func() error, error) {
	s.changes.log.SetRangeFilter(func(rangeID topology.RangeID) bool {
		cluster := s.GetCluster()
		id := cluster.GetRangeKeyspace(rangeID) // A new keyspace's engine exists shortly before the node has its configuration.
		return id >= cluster.CountKeyspaces() || cluster.GetKeyspace(id).HasSite(s.self.Site)
	})
	ctx, cancel := context.WithCancel(context.Background())
	var eraser sync.WaitGroup
	eraser.Go(func() {
		isHeld := map[topology.KeyspaceID]bool{}
		for interval := time.Duration(0); retry.Sleep(ctx, interval) == nil; {
			interval = capacityCheckInterval
			if err := s.eraseForeignHistory(ctx, isHeld); err != nil && ctx.Err() == nil {
				s.logger.Warn("erasing the change history of a keyspace that this site has left failed", "error", err)
				interval = erasureRetryInterval
			}
		}
	})
	return func() error { cancel(); eraser.Wait(); return nil }, nil
}

// eraseForeignHistory updates wasHeld, which has the keyspaces as of its earlier calls.
func (s *server) eraseForeignHistory(ctx context.Context, wasHeld map[topology.KeyspaceID]bool) (err error) {
	cluster := s.GetCluster()
	for _, id := range cluster.ListKeyspaceIDs()[1:] {
		start, end := cluster.GetKeyspaceRanges(id)
		isHeld := cluster.GetKeyspace(id).HasSite(s.self.Site)
		switch previous, isKnown := wasHeld[id]; {
		case isKnown && previous == isHeld:
		case isHeld:
			err = s.changes.log.ResetErasure(start)
		default:
			err = s.changes.log.EraseRanges(ctx, changelog.Erasure{Start: start, End: end, MayHaveDictionaries: previous})
		}
		if err != nil {
			return err
		}
		wasHeld[id] = isHeld
	}
	return nil
}
