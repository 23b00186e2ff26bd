package node

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/resp"
)

// These routes use POST because a user with the monitor role, who may GET anything, must not see keys.
const (
	countPath = "/keyspace/count"
	scanPath  = "/keyspace/scan"
)

// holderTimeout leaves time to ask a second holder.
const holderTimeout = 1400 * time.Millisecond

// keyspace implements resp.Keyspace on the nodes of this site, or else on the voters.
type keyspace struct{ *server }

type scanRequest struct {
	Position uint64           `json:"position"`
	End      topology.RangeID `json:"end"`
	Limit    int              `json:"limit"`
}

type scanPage struct {
	Keys [][]byte `json:"keys"`
	Next uint64   `json:"next"`
}

func (s *server) startKeyspace() {
	k := keyspace{s}
	s.keyspace = k
	s.adminRoutes = append(s.adminRoutes, admin.NewJSONRoute("POST "+countPath, k.countLocalKeys), admin.NewJSONRoute("POST "+scanPath, k.scanLocalKeys))
}

// callHolder runs handle at the first of holders where it succeeds.
func callHolder[Body, Reply any](ctx context.Context, k keyspace, cluster *topology.Cluster, holders []topology.NodeID, path string, body Body,
	handle func(context.Context, Body) (Reply, error),
) (reply Reply, err error) {
	err = fmt.Errorf("site %s holds no data", k.self.Site)
	if slices.Contains(holders, k.self.ID) {
		localContext, cancel := context.WithTimeout(ctx, holderTimeout)
		defer cancel()
		reply, err = handle(localContext, body)
		if err == nil {
			return reply, nil
		}
	}
	for _, id := range holders {
		if id != k.self.ID {
			if err = k.getConnector().CallNode(ctx, cluster.GetNode(id), holderTimeout, http.MethodPost, path, body, &reply); err == nil {
				break
			}
		}
	}
	return reply, err
}

// CountKeys implements resp.Keyspace.
func (k keyspace) CountKeys(ctx context.Context, intervals []resp.RangeInterval) (int64, error) {
	cluster := k.GetCluster()
	listHolders := func(rangeID topology.RangeID) []topology.NodeID { return k.listHolders(cluster, rangeID) }
	return sumGroups(intervals, listHolders, func(ranges resp.RangeInterval) (int64, error) {
		if keyCount, err := callHolder(ctx, k, cluster, listHolders(ranges.Start), countPath, ranges, k.countLocalKeys); err == nil || ctx.Err() != nil {
			return keyCount, err
		}
		return sumGroups([]resp.RangeInterval{ranges}, cluster.GetVoters, func(ranges resp.RangeInterval) (int64, error) {
			return callHolder(ctx, k, cluster, cluster.GetVoters(ranges.Start), countPath, ranges, k.countLocalKeys)
		})
	})
}

// sumGroups calls countKeys concurrently for each run of ranges that have the same nodes.
func sumGroups(intervals []resp.RangeInterval, listNodes func(topology.RangeID) []topology.NodeID, countKeys func(resp.RangeInterval) (int64, error)) (int64, error) {
	var groups []resp.RangeInterval
	for _, interval := range intervals {
		for rangeID := interval.Start; rangeID < interval.End; rangeID++ {
			if rangeID == interval.Start || !slices.Equal(listNodes(rangeID), listNodes(rangeID-1)) {
				groups = append(groups, resp.RangeInterval{Start: rangeID})
			}
			groups[len(groups)-1].End = rangeID + 1
		}
	}
	var total atomic.Int64
	err := admin.CallEach(groups, func(_ int, ranges resp.RangeInterval) error {
		keyCount, err := countKeys(ranges)
		total.Add(keyCount)
		return err
	})
	return total.Load(), err
}

// ScanKeys implements resp.Keyspace. Positions are hashes of keys, so a position is valid at every node.
func (k keyspace) ScanKeys(ctx context.Context, position uint64, end topology.RangeID, limit int) ([][]byte, uint64, error) {
	if ctx.Err() != nil {
		return nil, 0, ctx.Err()
	}
	cluster, request := k.GetCluster(), scanRequest{Position: position, End: end, Limit: limit}
	page, err := callHolder(ctx, k, cluster, k.listHolders(cluster, getRange(position)), scanPath, request, k.scanLocalKeys)
	if err != nil && ctx.Err() == nil {
		page, err = callHolder(ctx, k, cluster, cluster.GetVoters(getRange(position)), scanPath, request, k.scanLocalKeys)
	}
	return page.Keys, page.Next, err
}

// listHolders returns the range's holders in this site, with those that precede the serving node, and so have failed, last.
// It returns none if another node serves the range, because all are down.
func (k keyspace) listHolders(cluster *topology.Cluster, rangeID topology.RangeID) []topology.NodeID {
	holders := cluster.GetHolders(k.self.Site, rangeID)
	index := slices.Index(holders, k.GetSlotMap().ServingNodes[rangeID])
	if index < 0 {
		return nil
	}
	return slices.Concat(holders[index:], holders[:index])
}
