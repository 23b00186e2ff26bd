package node

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/disaster"
	"github.com/leasekv/leasekv/internal/cluster/membership"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// copiesCallTimeout bounds the request for one node's copies.
const copiesCallTimeout = 2 * time.Second

// checkLostChanges returns an error if a successor of current could replace a change that leasekv recover has lost from the
// membership record, and that a member still has. Before cluster version 8 the newer settings win whole, so the first
// change after a recovery needs every member. The caller has just read the record.
func (s *server) checkLostChanges(ctx context.Context, current *settings.Settings) error {
	cluster := s.GetCluster()
	if cluster.ClusterVersion != topology.ClusterVersion7 {
		return nil
	}
	if recoveredAt, err := s.fetchRecoveryTime(ctx, cluster); err != nil || current.Timestamp >= uint64(recoveredAt.UnixMicro()) {
		return err
	}
	var silentNames []string
	statuses := membership.QueryStatuses(ctx, cluster.Nodes, s.getConnector())
	for _, node := range cluster.Nodes {
		if state := statuses[node.ID]; state == nil {
			silentNames = append(silentNames, node.Name)
		} else if uint64(state.StoredSettingsTimestamp) > current.Timestamp {
			return fmt.Errorf("%w: node %s has newer settings than node %s", admin.ErrUnavailable, node.Name, s.self.Name)
		}
	}
	if len(silentNames) > 0 {
		return fmt.Errorf("before cluster version 8, the first change after leasekv recover could undo changes that %s may have; start, replace or remove those nodes", status.FormatNames(silentNames))
	}
	return nil
}

// fetchRecoveryTime returns when leasekv recover last resumed the range of the membership record, or the Unix epoch if no
// copy reports that. It asks this node and the range's voters, and stops at the first voter that serves and knows the time.
func (s *server) fetchRecoveryTime(ctx context.Context, cluster *topology.Cluster) (time.Time, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	rangeID := locateMembershipRecord(cluster)
	reports := make([]*disaster.Copy, len(cluster.Nodes))
	failure := admin.CallEach(cluster.Nodes, func(index int, node topology.Node) error {
		if node.ID != s.self.ID && !slices.Contains(cluster.GetVoters(rangeID), node.ID) {
			return nil
		}
		copies, err := s.fetchCopies(ctx, &node)
		for _, report := range copies {
			if report.Range != rangeID {
				continue
			}
			if reports[index] = &report; report.IsServing && (report.Epoch == 0 || report.AcceptorGeneration != 0) {
				cancel()
			}
		}
		return err
	})
	if reports = slices.DeleteFunc(reports, func(report *disaster.Copy) bool { return report == nil }); len(reports) == 0 {
		return time.Time{}, fmt.Errorf("%w: no voter reports its copy of range %d: %w", admin.ErrUnavailable, rangeID, failure)
	}
	var milliseconds int64
	for _, report := range reports {
		milliseconds = max(milliseconds, int64(report.AcceptorGeneration)) // It is at least the system time of every node that took part.
	}
	return time.UnixMilli(milliseconds), nil
}

func (s *server) fetchCopies(ctx context.Context, node *topology.Node) (_ []disaster.Copy, err error) {
	var encoded admin.EncodedCopies
	if node.ID == s.self.ID {
		encoded, err = s.listCopies(ctx)
	} else {
		err = s.getConnector().CallNode(ctx, node, copiesCallTimeout, http.MethodGet, admin.CopiesPath, nil, &encoded)
	}
	if err != nil {
		return nil, err
	}
	return encoded.DecodeCopies()
}
