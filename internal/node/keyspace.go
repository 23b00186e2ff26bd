package node

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"leasekv/internal/admin"
	"leasekv/internal/command"
	"leasekv/internal/topology"
)

// These routes use POST because a user with the monitor role, who may GET anything, must not see keys.
const (
	countPath = "/keyspace/count"
	scanPath  = "/keyspace/scan"
)

const (
	// A cursor is a range, followed by a position of Store.ScanKeys.
	positionBitCount = 48
	// maxPageSize keeps a page of the largest keys within the size limit of the admin port.
	maxPageSize = 500
	// holderTimeout leaves time to ask a second holder.
	holderTimeout = 1400 * time.Millisecond
)

// keyspace implements resp.Keyspace on the nodes of this site.
type keyspace struct{ *server }

type scanRequest struct {
	Cursor uint64 `json:"cursor"`
	Limit  int    `json:"limit"`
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
		if reply, err = handle(ctx, body); err == nil {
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

// checkCopy returns an error unless this node has a lease on the range, which proves that its copy is complete.
func (k keyspace) checkCopy(rangeID topology.RangeID) error {
	if rangeCount := k.GetCluster().RangeCount; int(rangeID) < rangeCount {
		if _, isServed := k.engine.ReadLocal(topology.Slot(int(rangeID)*topology.SlotCount/rangeCount), nil, nil, nil); isServed {
			return nil
		}
	}
	return fmt.Errorf("node %s has no lease on range %d", k.self.Name, rangeID)
}

// CountKeys implements resp.Keyspace.
func (k keyspace) CountKeys(ctx context.Context) (int64, error) {
	cluster := k.GetCluster()
	var groups [][]topology.RangeID // The ranges of each group have the same holders.
	for index := range cluster.RangeCount {
		rangeID := topology.RangeID(index)
		if index == 0 || !slices.Equal(cluster.GetHolders(k.self.Site, rangeID), cluster.GetHolders(k.self.Site, rangeID-1)) {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], rangeID)
	}
	var total atomic.Int64
	err := admin.CallEach(groups, func(_ int, ranges []topology.RangeID) error {
		keyCount, err := callHolder(ctx, k, cluster, cluster.GetHolders(k.self.Site, ranges[0]), countPath, ranges, k.countLocalKeys)
		total.Add(keyCount)
		return err
	})
	return total.Load(), err
}

func (k keyspace) countLocalKeys(_ context.Context, ranges []topology.RangeID) (keyCount int64, _ error) {
	for _, rangeID := range ranges {
		if err := k.checkCopy(rangeID); err != nil {
			return 0, err
		}
		if rangeID == membershipSlot.GetRange(k.GetCluster().RangeCount) {
			record, _, err := k.store.Get(rangeID, []byte(command.MembershipKey), nil)
			if err != nil {
				return 0, err
			} else if record.Exists {
				keyCount--
			}
		}
		keyCount += k.store.CountKeys(rangeID)
	}
	return keyCount, nil
}

// ScanKeys implements resp.Keyspace. Positions are hashes of keys, so a cursor is valid at every node.
func (k keyspace) ScanKeys(ctx context.Context, cursor uint64, limit int) ([][]byte, uint64, error) {
	cluster, rangeID := k.GetCluster(), topology.RangeID(cursor>>positionBitCount)
	if int(rangeID) >= cluster.RangeCount {
		return nil, 0, nil
	}
	page, err := callHolder(ctx, k, cluster, cluster.GetHolders(k.self.Site, rangeID), scanPath, scanRequest{Cursor: cursor, Limit: limit}, k.scanLocalKeys)
	return page.Keys, page.Next, err
}

// scanLocalKeys continues through adjacent ranges until the page is full or a range is not here.
func (k keyspace) scanLocalKeys(_ context.Context, request scanRequest) (scanPage, error) {
	page, limit := scanPage{Next: request.Cursor}, min(request.Limit, maxPageSize)
	for len(page.Keys) < limit {
		rangeID := topology.RangeID(page.Next >> positionBitCount)
		keys, position, err := k.scanRange(rangeID, page.Next%(1<<positionBitCount), limit-len(page.Keys))
		if err != nil && page.Next == request.Cursor {
			return scanPage{}, err
		} else if err != nil {
			break
		}
		page.Keys = append(page.Keys, slices.DeleteFunc(keys, func(key []byte) bool { return string(key) == command.MembershipKey })...)
		if position == 0 {
			rangeID = (rangeID + 1) % topology.RangeID(k.GetCluster().RangeCount)
		}
		if page.Next = uint64(rangeID)<<positionBitCount | position; page.Next == 0 {
			break
		}
	}
	return page, nil
}

// scanRange checks the copy afterwards too, because a node may discard it during the scan.
func (k keyspace) scanRange(rangeID topology.RangeID, position uint64, limit int) (keys [][]byte, nextPosition uint64, err error) {
	if err = k.checkCopy(rangeID); err == nil {
		keys, nextPosition, err = k.store.ScanKeys(rangeID, position, limit)
	}
	if err == nil {
		err = k.checkCopy(rangeID)
	}
	return keys, nextPosition, err
}
