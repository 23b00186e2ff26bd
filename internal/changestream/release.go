package changestream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// deadlinesWireVersion is the first whose leaders record ChangeDeadlines and compare expired keys in SETIFUNCHANGED, and
// whose nodes settle their proofs.
const deadlinesWireVersion = 8

// ErrEarlierRelease means that a node may have a wire version before deadlinesWireVersion.
var ErrEarlierRelease = errors.New("the cluster is not fully upgraded")

// CheckReleases returns ErrEarlierRelease if a voter, or a node that has served this client, may run an earlier release.
// Another error means that no connected node answers. From cluster version 8 it sends no request.
func (c *Client) CheckReleases(ctx context.Context) error {
	cluster := c.getCluster()
	if cluster.HasClusterVersion(topology.ClusterVersion8) {
		return nil
	}
	nodes := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node topology.Node) bool {
		_, isSource := c.sourceNodes.Load(node.ID)
		return !isSource && !cluster.FindSite(node.Site).IsVoter
	})
	results := make([]probeResult, len(nodes))
	var probes sync.WaitGroup
	for index := range nodes {
		probes.Go(func() { results[index] = c.probeNode(ctx, &nodes[index], Request{}) })
	}
	if probes.Wait(); ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return checkWireVersions(results)
}

// checkWireVersions accepts a silent node if the others are connected to no earlier release, so that a failed voter prevents no restore.
func checkWireVersions(results []probeResult) error {
	var silent *probeResult
	hasAnswer, hasEarlierPeer := false, false
	for _, result := range results {
		switch {
		case result.err != nil:
			silent = &result
		case result.reply.Cluster.HasClusterVersion(topology.ClusterVersion8):
			return nil
		case result.reply.WireVersion < deadlinesWireVersion:
			return fmt.Errorf("%w: node %s runs an earlier release", ErrEarlierRelease, result.node.Name)
		case result.reply.LowestPeerWireVersion != 0:
			hasAnswer, hasEarlierPeer = true, hasEarlierPeer || result.reply.LowestPeerWireVersion < deadlinesWireVersion
		}
	}
	if silent == nil || hasAnswer && !hasEarlierPeer {
		return nil
	}
	err := fmt.Errorf("the release of node %s is unknown: %w", silent.node.Name, silent.err)
	if hasEarlierPeer {
		return fmt.Errorf("%w: %w", ErrEarlierRelease, err)
	}
	return err
}
