package node

import (
	"context"
	"net/http"
	"slices"
	"time"

	"leasekv/internal/replica"
	"leasekv/internal/resp"
	"leasekv/internal/topology"
)

const (
	deletionCheckInterval = 10 * time.Second
	// maxRemainingKeyPercent keeps a node that still has no room from copying its data again and again.
	maxRemainingKeyPercent = 90
)

// refetchAfterDeletes ends the pause of the store once the voters have clearly fewer keys than it has.
func (s *server) refetchAfterDeletes(ctx context.Context) {
	var rangeIDs []topology.RangeID
	var storedCount, remainingCount int64
	cluster := s.GetCluster()
	for _, ranges := range groupHeldRangesByVoters(cluster, s.self) {
		keyCount, isCounted := s.countKeysAtVoter(ctx, cluster, ranges)
		if !isCounted {
			return
		}
		remainingCount += keyCount
		for rangeID := ranges.Start; rangeID < ranges.End; rangeID++ {
			rangeIDs, storedCount = append(rangeIDs, rangeID), storedCount+s.store.CountKeys(rangeID)
		}
	}
	if remainingCount*100 >= storedCount*maxRemainingKeyPercent || !s.capacity.isPaused() {
		return
	}
	discardedCount := 0
	s.callShards(func(engine *replica.Engine) { discardedCount += engine.DiscardOutdatedCopies(rangeIDs) })
	if discardedCount > 0 {
		s.logger.Warn("fetching outdated ranges again, because the paused store cannot reach their deletes",
			"range_count", discardedCount, "stored_key_count", storedCount, "remaining_key_count", remainingCount)
	}
	select {
	case s.capacity.interruptions <- struct{}{}:
	default:
	}
}

func groupHeldRangesByVoters(cluster *topology.Cluster, holder topology.Node) (groups []resp.RangeInterval) {
	for rangeID := range topology.RangeID(cluster.RangeCount) {
		if !slices.Contains(cluster.GetHolders(holder.Site, rangeID), holder.ID) {
			continue
		}
		if len(groups) == 0 || groups[len(groups)-1].End != rangeID || !slices.Equal(cluster.GetVoters(rangeID), cluster.GetVoters(rangeID-1)) {
			groups = append(groups, resp.RangeInterval{Start: rangeID})
		}
		groups[len(groups)-1].End = rangeID + 1
	}
	return groups
}

// countKeysAtVoter succeeds only at another voter that has a lease on each of the ranges.
func (s *server) countKeysAtVoter(ctx context.Context, cluster *topology.Cluster, ranges resp.RangeInterval) (keyCount int64, isCounted bool) {
	for _, id := range cluster.GetVoters(ranges.Start) {
		if id != s.self.ID && s.getConnector().CallNode(ctx, cluster.GetNode(id), deletionCheckInterval/2, http.MethodPost, countPath, ranges, &keyCount) == nil {
			return keyCount, true
		}
	}
	return 0, false
}
