package node

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/node/keyscan"
	"github.com/leasekv/leasekv/internal/redis/resp"
	"github.com/leasekv/leasekv/internal/storage/capacity"
)

const (
	rangeSizesPath        = "/store/sizes"
	deletionCheckInterval = 10 * time.Second
	// maxRemainingPercent keeps a node that still lacks capacity from copying its data again and again.
	maxRemainingPercent = 90
)

type dataSize struct{ keyCount, byteCount int64 }

func (s *server) newRangeSizesRoute() admin.Route {
	return admin.NewJSONRoute("GET "+rangeSizesPath, func(context.Context, struct{}) ([]int64, error) {
		return s.capacity.getRangeSizes(s.GetCluster().CountAllRanges()), nil
	})
}

// refetchAfterDeletes ends the pause of the store once the voters' byte or key count is below maxRemainingPercent of the local one.
func (s *server) refetchAfterDeletes(ctx context.Context) {
	var rangeIDs []topology.RangeID
	var stored, remaining dataSize
	cluster := s.GetCluster()
	storedSizes := s.capacity.getRangeSizes(cluster.CountAllRanges())
	isHeld := func(rangeID topology.RangeID) bool {
		return slices.Contains(cluster.GetHolders(s.self.Site, rangeID), s.self.ID)
	}
	if s.discardMovedRanges(ctx, cluster, isHeld) {
		return
	}
	for _, ranges := range groupRangesByVoters(cluster, isHeld) {
		keyCount, sizes := s.measureRangesAtVoter(ctx, cluster, ranges)
		if len(sizes) != cluster.CountAllRanges() {
			return
		}
		remaining.keyCount += keyCount
		for rangeID := ranges.Start; rangeID < ranges.End; rangeID++ {
			rangeIDs = append(rangeIDs, rangeID)
			stored.keyCount += s.store.CountKeys(rangeID)
			stored.byteCount += storedSizes[rangeID]
			remaining.byteCount += sizes[rangeID]
		}
	}
	rating := s.capacity.limits.RateUsage(s.capacity.measureUsage())
	hasShrunk := remaining.byteCount*100 < stored.byteCount*maxRemainingPercent
	if rating.Resource == capacity.IndexMemory {
		hasShrunk = remaining.keyCount*100 < stored.keyCount*maxRemainingPercent
	}
	if !hasShrunk || rating.Level < capacity.Critical {
		return
	}
	if discardedCount := s.discardOutdatedCopies(rangeIDs); discardedCount > 0 {
		s.logger.Warn("fetching outdated ranges again, because the paused store cannot reach their deletes",
			"range_count", discardedCount, "stored_key_count", stored.keyCount, "remaining_key_count", remaining.keyCount)
	}
}

// discardMovedRanges discards half of the ranges that the configuration has moved to other nodes. The paused store would never reach their Clear.
func (s *server) discardMovedRanges(ctx context.Context, cluster *topology.Cluster, isHeld func(topology.RangeID) bool) (hasDiscarded bool) {
	var rangeIDs []topology.RangeID
	isMoved := func(rangeID topology.RangeID) bool { return !isHeld(rangeID) && s.store.CountKeys(rangeID) > 0 }
	for _, ranges := range groupRangesByVoters(cluster, isMoved) {
		_, sizes := s.measureRangesAtVoter(ctx, cluster, ranges)
		for rangeID := ranges.Start; rangeID < ranges.End && sizes != nil; rangeID++ {
			rangeIDs = append(rangeIDs, rangeID)
		}
	}
	// A voter needs a current copy to learn of its removal, and so fetches a discarded range again. The larger half takes the free space first.
	storedSizes := s.capacity.getRangeSizes(cluster.CountAllRanges())
	slices.SortFunc(rangeIDs, func(left, right topology.RangeID) int { return cmp.Compare(storedSizes[left], storedSizes[right]) })
	for half := range slices.Chunk(rangeIDs, max((len(rangeIDs)+1)/2, 1)) {
		if discardedCount := s.discardOutdatedCopies(half); discardedCount > 0 {
			s.logger.Warn("discarding ranges that have moved away from the paused store", "range_count", discardedCount)
			return true
		}
	}
	return false
}

func (s *server) discardOutdatedCopies(rangeIDs []topology.RangeID) (discardedCount int) {
	s.callShards(func(engine *replica.Engine) { discardedCount += engine.DiscardOutdatedCopies(rangeIDs) })
	select {
	case s.capacity.interruptions <- struct{}{}:
	default:
	}
	return discardedCount
}

func groupRangesByVoters(cluster *topology.Cluster, isIncluded func(topology.RangeID) bool) (groups []resp.RangeInterval) {
	for rangeID := range topology.RangeID(cluster.CountAllRanges()) {
		if !isIncluded(rangeID) {
			continue
		}
		if len(groups) == 0 || groups[len(groups)-1].End != rangeID || !slices.Equal(cluster.GetVoters(rangeID), cluster.GetVoters(rangeID-1)) {
			groups = append(groups, resp.RangeInterval{Start: rangeID})
		}
		groups[len(groups)-1].End = rangeID + 1
	}
	return groups
}

// measureRangesAtVoter returns nil sizes unless another voter has a lease on each of the ranges, which keyscan.CountPath requires.
func (s *server) measureRangesAtVoter(ctx context.Context, cluster *topology.Cluster, ranges resp.RangeInterval) (keyCount int64, sizes []int64) {
	const timeout = deletionCheckInterval / 2
	for _, id := range cluster.GetVoters(ranges.Start) {
		if connector, voter := s.getConnector(), cluster.GetNode(id); id != s.self.ID &&
			connector.CallNode(ctx, voter, timeout, http.MethodPost, keyscan.CountPath, ranges, &keyCount) == nil &&
			connector.CallNode(ctx, voter, timeout, http.MethodGet, rangeSizesPath, nil, &sizes) == nil {
			return keyCount, sizes
		}
	}
	return 0, nil
}
