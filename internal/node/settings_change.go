package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/membership"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/policy"
)

// upgradeCallTimeout bounds the call that ends the downgrades of one node.
const upgradeCallTimeout = 5 * time.Second

// upgradeRequest is the body of settings.UpgradePath.
type upgradeRequest struct {
	ClusterVersion topology.ClusterVersion `json:"cluster_version"`
}

func (s *server) startSettingsRoutes() (func() error, error) {
	s.adminRoutes = append(s.adminRoutes,
		admin.NewJSONRoute("GET "+settings.Path, func(context.Context, struct{}) (settings.View, error) {
			return s.getSettings().BuildView(s.getDefaultSettings()), nil
		}),
		admin.NewJSONRoute("POST "+settings.Path, s.changeSettings),
		admin.NewJSONRoute("POST "+settings.UpgradePath, func(_ context.Context, request upgradeRequest) (struct{}, error) {
			return struct{}{}, s.directory.ForbidDowngrade(request.ClusterVersion)
		}))
	return nil, nil
}

func (s *server) changeSettings(ctx context.Context, change settings.Change) (result settings.Result, err error) {
	admin.AddAuditAttributes(ctx, "command", change.Describe())
	applyChange := func(current *settings.Settings) (*settings.Settings, error) {
		return current.ApplyChange(change, s.getDefaultSettings(), time.Now())
	}
	if err := s.prepareChange(ctx, change); err != nil {
		return result, err
	}
	next, err := s.updateSettings(ctx, change.SkipsQuorum, applyChange)
	if errors.Is(err, settings.ErrOtherUsersFile) {
		return result, fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
	} else if err != nil {
		return result, err
	}
	if change.User != nil {
		result.Users = next.Users
	}
	result.UnreachedNodes = s.waitForSettings(ctx, next)
	if len(result.UnreachedNodes) > 0 {
		if change.User != nil {
			result.UnreachedRangeCount = countServableRanges(s.GetCluster(), result.UnreachedNodes)
		}
		return result, nil
	}
	return result, s.confirmLeasePeriod(ctx, next, change.SkipsQuorum)
}

// prepareChange returns an error if the state of the cluster does not permit the change.
func (s *server) prepareChange(ctx context.Context, change settings.Change) error {
	switch {
	case s.directory.GetClusterID() == 0:
		return errors.New("the cluster is not bootstrapped; until then, edit cluster.toml")
	case change.User != nil && s.credentials == nil:
		return errors.New("the cluster has no users, because credentials_dir is empty")
	case change.User != nil && change.SkipsQuorum && !admin.IsNodeRequest(ctx):
		return fmt.Errorf("without a quorum the password may be outdated; to change users, use a node's certificate: LEASEKV_ADMIN_USER=node:%s", s.self.Name)
	case change.ClusterVersion > s.getClusterVersion():
		return s.prepareUpgrade(ctx, change.ClusterVersion)
	}
	current := s.getSettings()
	next, err := current.ApplyChange(settings.Change{Assignments: change.Assignments}, s.getDefaultSettings(), time.Now())
	if err != nil || next.LeasePeriods.Current == current.LeasePeriods.Current ||
		next.LeasePeriods.Current >= current.GetLeasePeriods(s.options.Config.LeasePeriod).Current {
		return err
	}
	return checkRoundTrips(membership.QueryStatuses(ctx, s.GetCluster().Nodes, s.getConnector()), next.LeasePeriods.Current)
}

// checkRoundTrips refuses a lease period with which a node would get no leases.
func checkRoundTrips(statuses membership.Statuses, period time.Duration) error {
	var farthest status.Peer
	var nodeName string
	for _, state := range statuses {
		for _, peer := range state.Peers {
			if peer.IsVoter && peer.IsLive && peer.RoundTripMs > farthest.RoundTripMs {
				farthest, nodeName = peer, state.Name
			}
		}
	}
	if allowed := (policy.Timing{Period: period}).GetMaxRoundTrip(); farthest.RoundTripMs > allowed.Seconds()*1000 {
		return fmt.Errorf("lease_period %v allows round trips of up to %v, but that from %s to %s takes %.0f ms", period, allowed, nodeName, farthest.Name, farthest.RoundTripMs)
	}
	return nil
}

// prepareUpgrade returns nil once every member supports version, and can no longer be downgraded.
func (s *server) prepareUpgrade(ctx context.Context, version topology.ClusterVersion) error {
	if version != topology.LatestClusterVersion {
		return fmt.Errorf("the command has cluster version %d, but node %s has %d; run the same release everywhere", version, s.self.Name, topology.LatestClusterVersion)
	}
	nodes := s.GetCluster().Nodes
	if err := checkWireVersions(nodes, membership.QueryStatuses(ctx, nodes, s.getConnector()), version); err != nil {
		return err
	}
	return admin.CallEach(nodes, func(_ int, node topology.Node) error {
		return s.getConnector().CallNode(ctx, &node, upgradeCallTimeout, http.MethodPost, settings.UpgradePath, upgradeRequest{version}, nil)
	})
}

func checkWireVersions(nodes []topology.Node, statuses membership.Statuses, version topology.ClusterVersion) error {
	var problems []error
	for _, node := range nodes {
		if state := statuses[node.ID]; state == nil {
			problems = append(problems, fmt.Errorf("node %s does not answer: start, replace or remove it first", node.Name))
		} else if state.MaxWireVersion < int(version) {
			problems = append(problems, fmt.Errorf("node %s runs release %s, with wire version %d: upgrade it first", node.Name, state.Version, state.MaxWireVersion))
		}
	}
	return errors.Join(problems...)
}

// updateSettings stores the result of update in the membership record, with a compare-and-set, and adopts it.
func (s *server) updateSettings(ctx context.Context, skipsQuorum bool, update func(*settings.Settings) (*settings.Settings, error)) (*settings.Settings, error) {
	var record *membership.Record
	var previous []byte
	var err error
	if !skipsQuorum {
		if record, previous, err = s.readMembership(ctx); err != nil { // This adopts the record's settings.
			return nil, fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
		}
	}
	if err := admin.CheckAuthorization(ctx); err != nil {
		return nil, err
	}
	next, err := update(s.getSettings())
	if err != nil {
		return nil, err
	}
	if !skipsQuorum {
		record.Settings = next
		if err := s.replaceMembership(ctx, previous, record); err != nil {
			return nil, fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
		}
	}
	s.adoptSettings(next)
	return next, nil
}

// waitForSettings returns the names of the members that have not stored expected within settings.SpreadTimeout. It returns
// any only after the confirmations have ended that the other members gave before they had expected.
func (s *server) waitForSettings(ctx context.Context, expected *settings.Settings) []string {
	pollContext, cancel := context.WithTimeout(ctx, settings.SpreadTimeout)
	defer cancel()
	nodes, names := s.GetCluster().Nodes, []string{}
	storedAt := make([]time.Time, len(nodes))
	if admin.WaitUntil(pollContext, func() error {
		return admin.CallEach(nodes, func(index int, node topology.Node) error {
			if !storedAt[index].IsZero() {
				return nil
			}
			state := membership.QueryStatuses(pollContext, []topology.Node{node}, s.getConnector())[node.ID]
			// Settings that are newer than this node's may be a fork without the change, until this node has merged them.
			if state == nil || uint64(state.StoredSettingsTimestamp) < expected.Timestamp || uint64(state.StoredSettingsTimestamp) > s.getSettings().Timestamp {
				return admin.ErrUnavailable
			}
			storedAt[index] = time.Now()
			return nil
		})
	}) == nil {
		return names
	}
	for index, node := range nodes {
		if storedAt[index].IsZero() {
			names = append(names, node.Name)
		}
	}
	select {
	case <-time.After(time.Until(slices.MaxFunc(storedAt, time.Time.Compare).Add(settings.ConfirmationLifetime))):
	case <-ctx.Done():
	}
	return names
}

// countServableRanges returns the number of ranges that the named nodes can serve, and confirm the users for, without any other node.
func countServableRanges(cluster *topology.Cluster, names []string) (rangeCount int) {
	hasMajority := func(rangeID topology.RangeID) bool {
		voters := cluster.GetVoters(rangeID)
		named := slices.DeleteFunc(slices.Clone(voters), func(id topology.NodeID) bool { return !slices.Contains(names, cluster.GetNode(id).Name) })
		return len(named) >= rangelog.GetMajority(len(voters))
	}
	if cluster.SupportsSettingsQuorums() && !hasMajority(locateMembershipRecord(cluster)) && len(names) < rangelog.GetMajority(len(cluster.Nodes)) {
		return 0
	}
	for rangeID := range topology.RangeID(cluster.RangeCount) {
		if hasMajority(rangeID) {
			rangeCount++
		}
	}
	return rangeCount
}

// confirmLeasePeriod is the second step of rule R11. The argument stored is durable at every member.
func (s *server) confirmLeasePeriod(ctx context.Context, stored *settings.Settings, skipsQuorum bool) error {
	if stored.LeasePeriods.IsConfirmed() {
		return nil
	}
	_, err := s.updateSettings(ctx, skipsQuorum, func(current *settings.Settings) (*settings.Settings, error) {
		return current.ConfirmLeasePeriod(stored.LeasePeriods.Max, time.Now()), nil
	})
	return err
}

// resumeLeasePeriodChange finishes a change of lease_period whose command did not reach every member.
func (s *server) resumeLeasePeriodChange(ctx context.Context) error {
	current := s.getSettings()
	if current.LeasePeriods.IsConfirmed() || !s.isFirstReadyVoter(ctx) || len(s.waitForSettings(ctx, current)) > 0 {
		return nil
	}
	return s.confirmLeasePeriod(ctx, current, false)
}
