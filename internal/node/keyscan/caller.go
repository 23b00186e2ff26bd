package keyscan

import (
	"context"
	"fmt"
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/residency"
)

// caller describes the node whose client has asked. It may be partitioned, and have missed a change of the keyspaces.
// Release ef148fdb sends none.
type caller struct {
	Site string `json:"site"`
	// Keyspaces are those that Site serves in the configuration with Rank.
	Keyspaces []topology.KeyspaceID `json:"keyspaces"`
	Rank      uint64                `json:"rank"`
}

func describeCaller(cluster *topology.Cluster, site string) caller {
	return caller{Site: site, Keyspaces: residency.ListScannedKeyspaces(cluster, site, nil), Rank: cluster.GetID().Rank}
}

// checkRanges returns an error if the caller may not get the keys of the ranges from start up to end, or would omit a keyspace beside them.
func (c caller) checkRanges(cluster *topology.Cluster, start, end topology.RangeID) error {
	if c.Site == "" {
		return nil
	}
	current := describeCaller(cluster, c.Site)
	for id := range cluster.CountKeyspaces() {
		if first, last := cluster.GetKeyspaceRanges(id); start < last && first < end && !slices.Contains(current.Keyspaces, id) {
			return fmt.Errorf("site %s does not serve keyspace %s", c.Site, cluster.GetKeyspace(id).GetName())
		}
	}
	if int(start) < cluster.RangeCount && c.Rank < current.Rank && !slices.Equal(c.Keyspaces, current.Keyspaces) {
		return fmt.Errorf("the node at site %s has missed a change of the keyspaces", c.Site)
	}
	return nil
}

func (s *Scanner) serveCount(ctx context.Context, request countRequest) (int64, error) {
	if err := request.Caller.checkRanges(s.Node.GetCluster(), request.Start, request.End); err != nil {
		return 0, err
	}
	return s.countLocalKeys(ctx, request.RangeInterval)
}

func (s *Scanner) serveScan(ctx context.Context, request scanRequest) (scanPage, error) {
	if err := request.Caller.checkRanges(s.Node.GetCluster(), getRange(request.Position), request.End); err != nil {
		return scanPage{}, err
	}
	return s.scanLocalKeys(ctx, request)
}
