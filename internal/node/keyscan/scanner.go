// Package keyscan serves SCAN and DBSIZE from the stores of a site's nodes.
package keyscan

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/redis/resp"
	"github.com/leasekv/leasekv/internal/storage"
)

// These routes use POST because a user with the monitor role, who may GET anything, must not see keys.
const (
	CountPath = "/keyspace/count"
	ScanPath  = "/keyspace/scan"
)

// holderTimeout leaves time to ask a second holder.
const holderTimeout = 1400 * time.Millisecond

// Node is the changing state of the node on which a Scanner runs. Its methods are safe for concurrent use.
type Node interface {
	GetCluster() *topology.Cluster
	GetSlotMap() *resp.SlotMap
	CreateStoreBarrier(rangeID topology.RangeID) replica.StoreBarrier
}

// Scanner implements resp.KeyScanner on the nodes of this site, or else on the voters.
type Scanner struct {
	Node      Node
	Self      topology.Node
	Store     storage.Store
	Connector admin.Connector
}

// ListRoutes returns the admin routes on which the scanners of other nodes read this node's store.
func (s *Scanner) ListRoutes() []admin.Route {
	return []admin.Route{admin.NewJSONRoute("POST "+CountPath, s.serveCount), admin.NewJSONRoute("POST "+ScanPath, s.serveScan)}
}

type countRequest struct {
	resp.RangeInterval
	Caller caller `json:"caller"`
}

type scanRequest struct {
	Caller   caller           `json:"caller"`
	Position uint64           `json:"position"`
	End      topology.RangeID `json:"end"`
	Limit    int              `json:"limit"`
	// IncludesExpired also lists the expired keys that are not yet deleted.
	IncludesExpired bool `json:"includes_expired,omitempty"`
}

type scanPage struct {
	Keys [][]byte `json:"keys"`
	Next uint64   `json:"next"`
}

// callHolder runs handle at the first of holders where it succeeds.
func callHolder[Body, Reply any](ctx context.Context, s *Scanner, cluster *topology.Cluster, holders []topology.NodeID, path string, body Body,
	handle func(context.Context, Body) (Reply, error),
) (reply Reply, err error) {
	err = fmt.Errorf("site %s holds no data", s.Self.Site)
	if slices.Contains(holders, s.Self.ID) {
		localContext, cancel := context.WithTimeout(ctx, holderTimeout)
		defer cancel()
		reply, err = handle(localContext, body)
		if err == nil {
			return reply, nil
		}
	}
	for _, id := range holders {
		if id != s.Self.ID {
			if err = s.Connector.CallNode(ctx, cluster.GetNode(id), holderTimeout, http.MethodPost, path, body, &reply); err == nil {
				break
			}
		}
	}
	return reply, err
}

// CountKeys implements resp.KeyScanner.
func (s *Scanner) CountKeys(ctx context.Context, intervals []resp.RangeInterval) (int64, error) {
	cluster := s.Node.GetCluster()
	listHolders := func(rangeID topology.RangeID) []topology.NodeID { return s.listHolders(cluster, rangeID) }
	self := describeCaller(cluster, s.Self.Site)
	return sumGroups(intervals, listHolders, func(ranges resp.RangeInterval) (int64, error) {
		if keyCount, err := callHolder(ctx, s, cluster, listHolders(ranges.Start), CountPath, countRequest{ranges, self}, s.serveCount); err == nil || ctx.Err() != nil {
			return keyCount, err
		}
		return sumGroups([]resp.RangeInterval{ranges}, cluster.GetVoters, func(ranges resp.RangeInterval) (int64, error) {
			return callHolder(ctx, s, cluster, cluster.GetVoters(ranges.Start), CountPath, countRequest{ranges, self}, s.serveCount)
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

// ScanKeys implements resp.KeyScanner. Positions are hashes of keys, so a position is valid at every node.
func (s *Scanner) ScanKeys(ctx context.Context, position uint64, end topology.RangeID, limit int) ([][]byte, uint64, error) {
	return s.fetchPage(ctx, scanRequest{Position: position, End: end, Limit: limit})
}

// ScanStoredKeys is ScanKeys with the largest page, and with the expired keys that are not yet deleted.
func (s *Scanner) ScanStoredKeys(ctx context.Context, position uint64, end topology.RangeID) ([][]byte, uint64, error) {
	return s.fetchPage(ctx, scanRequest{Position: position, End: end, Limit: maxPageSize, IncludesExpired: true})
}

func (s *Scanner) fetchPage(ctx context.Context, request scanRequest) ([][]byte, uint64, error) {
	if ctx.Err() != nil {
		return nil, 0, ctx.Err()
	}
	cluster, rangeID := s.Node.GetCluster(), getRange(request.Position)
	request.Caller = describeCaller(cluster, s.Self.Site)
	page, err := callHolder(ctx, s, cluster, s.listHolders(cluster, rangeID), ScanPath, request, s.serveScan)
	if err != nil && ctx.Err() == nil {
		page, err = callHolder(ctx, s, cluster, cluster.GetVoters(rangeID), ScanPath, request, s.serveScan)
	}
	return page.Keys, page.Next, err
}

// listHolders returns the range's holders in this site, with those that precede the serving node, and so have failed, last.
// It returns none if another node serves the range, because all are down.
func (s *Scanner) listHolders(cluster *topology.Cluster, rangeID topology.RangeID) []topology.NodeID {
	holders := cluster.GetHolders(s.Self.Site, rangeID)
	index := slices.Index(holders, s.Node.GetSlotMap().ServingNodes[cluster.GetGlobalRange(rangeID)])
	if index < 0 {
		return nil
	}
	return slices.Concat(holders[index:], holders[:index])
}
