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
	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/cluster/membership"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// upgradeCallTimeout bounds the call that ends the downgrades of one node.
const upgradeCallTimeout = 5 * time.Second

// upgradeRequest is the body of settings.UpgradePath.
type upgradeRequest struct {
	ClusterVersion topology.ClusterVersion `json:"cluster_version"`
}

func (m *settingsManager) listRoutes() []admin.Route {
	return []admin.Route{
		admin.NewJSONRoute("GET "+settings.Path, func(context.Context, struct{}) (settings.View, error) {
			return m.getSettings().BuildView(m.getDefaultSettings()), nil
		}),
		admin.NewJSONRoute("POST "+settings.Path, m.changeSettings),
		admin.NewJSONRoute("POST "+settings.UpgradePath, func(_ context.Context, request upgradeRequest) (struct{}, error) {
			return struct{}{}, m.directory.ForbidDowngrade(request.ClusterVersion)
		}),
	}
}

func (m *settingsManager) changeSettings(ctx context.Context, change settings.Change) (result settings.Result, err error) {
	admin.AddAuditAttributes(ctx, "command", change.Describe())
	applyChange := func(current *settings.Settings) (*settings.Settings, error) {
		return current.ApplyChange(change, m.getDefaultSettings(), time.Now())
	}
	if err := m.prepareChange(ctx, change); err != nil {
		return result, err
	}
	next, err := m.updateSettings(ctx, change.SkipsQuorum, applyChange)
	if errors.Is(err, settings.ErrOtherUsersFile) {
		return result, fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
	} else if err != nil {
		return result, err
	}
	if change.User != nil {
		result.Users = next.Users
	}
	result.UnreachedNodes = m.waitForSettings(ctx, next)
	if len(result.UnreachedNodes) > 0 {
		if change.User != nil {
			result.UnreachedRangeCount = countServableRanges(m.node.GetCluster(), result.UnreachedNodes)
		}
		return result, nil
	}
	return result, m.confirmLeasePeriod(ctx, next, change.SkipsQuorum)
}

// prepareChange returns an error if the state of the cluster does not permit the change.
func (m *settingsManager) prepareChange(ctx context.Context, change settings.Change) error {
	switch {
	case m.directory.GetClusterID() == 0:
		return errors.New("the cluster is not bootstrapped; until then, edit cluster.toml")
	case change.User != nil && m.credentials == nil:
		return errors.New("the cluster has no users, because credentials_dir is empty")
	case change.User != nil && change.SkipsQuorum && !admin.IsNodeRequest(ctx):
		return fmt.Errorf("without a quorum the password may be outdated; to change users, use a node's certificate: LEASEKV_ADMIN_USER=node:%s", m.nodeName)
	case change.ClusterVersion > m.getClusterVersion():
		return m.prepareUpgrade(ctx, change.ClusterVersion)
	}
	current := m.getSettings()
	next, err := current.ApplyChange(settings.Change{Assignments: change.Assignments}, m.getDefaultSettings(), time.Now())
	if err == nil && next.LeaderSites != current.LeaderSites {
		err = m.node.GetCluster().CheckLeaderSites(*next.LeaderSites)
	}
	if err != nil || next.LeasePeriods.Current == current.LeasePeriods.Current ||
		next.LeasePeriods.Current >= current.GetLeasePeriods(m.config.LeasePeriod).Current {
		return err
	}
	return checkRoundTrips(membership.QueryStatuses(ctx, m.node.GetCluster().Nodes, m.node.getConnector()), next.LeasePeriods.Current)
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
func (m *settingsManager) prepareUpgrade(ctx context.Context, version topology.ClusterVersion) error {
	if version != topology.LatestClusterVersion {
		return fmt.Errorf("the command has cluster version %d, but node %s has %d; run the same release everywhere", version, m.nodeName, topology.LatestClusterVersion)
	}
	nodes := m.node.GetCluster().Nodes
	if err := checkWireVersions(nodes, membership.QueryStatuses(ctx, nodes, m.node.getConnector()), version); err != nil {
		return err
	}
	return admin.CallEach(nodes, func(_ int, node topology.Node) error {
		return m.node.getConnector().CallNode(ctx, &node, upgradeCallTimeout, http.MethodPost, settings.UpgradePath, upgradeRequest{version}, nil)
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
func (m *settingsManager) updateSettings(ctx context.Context, skipsQuorum bool, update func(*settings.Settings) (*settings.Settings, error)) (*settings.Settings, error) {
	var record *membership.Record
	var previous []byte
	var err error
	if !skipsQuorum {
		if record, previous, err = m.node.readMembership(ctx); err != nil { // This adopts the record's settings.
			return nil, fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
		}
	}
	if err := admin.CheckAuthorization(ctx); err != nil {
		return nil, err
	}
	next, err := update(m.getSettings())
	if err != nil {
		return nil, err
	}
	if !skipsQuorum {
		record.Settings = next
		if err := m.node.replaceMembership(ctx, previous, record); err != nil {
			return nil, fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
		}
	}
	m.adoptSettings(next)
	return next, nil
}

// waitForSettings returns the names of the members that have not stored expected within settings.SpreadTimeout. It returns
// any only after the confirmations have ended that the other members gave before they had expected.
func (m *settingsManager) waitForSettings(ctx context.Context, expected *settings.Settings) []string {
	pollContext, cancel := context.WithTimeout(ctx, settings.SpreadTimeout)
	defer cancel()
	nodes, names := m.node.GetCluster().Nodes, []string{}
	storedAt := make([]time.Time, len(nodes))
	if retry.WaitUntil(pollContext, func() error {
		return admin.CallEach(nodes, func(index int, node topology.Node) error {
			if !storedAt[index].IsZero() {
				return nil
			}
			state := membership.QueryStatuses(pollContext, []topology.Node{node}, m.node.getConnector())[node.ID]
			// Settings that are newer than this node's may be a fork without the change, until this node has merged them.
			if state == nil || uint64(state.StoredSettingsTimestamp) < expected.Timestamp || uint64(state.StoredSettingsTimestamp) > m.getSettings().Timestamp {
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
	_ = retry.Sleep(ctx, time.Until(slices.MaxFunc(storedAt, time.Time.Compare).Add(settings.ConfirmationLifetime)))
	return names
}

// countServableRanges returns the number of ranges that the named nodes can serve, and confirm the users for, without any other node.
func countServableRanges(cluster *topology.Cluster, names []string) (rangeCount int) {
	hasMajority := func(rangeID topology.RangeID) bool {
		voters := cluster.GetVoters(rangeID)
		named := slices.DeleteFunc(cluster.ListFormerAndCurrentVoters(rangeID), func(id topology.NodeID) bool { return !slices.Contains(names, cluster.GetNode(id).Name) })
		return len(named) >= rangelog.GetMajority(len(voters))
	}
	hasQuorum := !cluster.SupportsSettingsQuorums() || hasMajority(command.LocateMembershipKey(cluster)) || len(names) >= settings.GetNodeQuorumSize(len(cluster.Nodes))
	for rangeID := range topology.RangeID(cluster.CountAllRanges()) {
		if (hasQuorum || cluster.GetRangeKeyspace(rangeID) != topology.GlobalKeyspace) && hasMajority(rangeID) {
			rangeCount++
		}
	}
	return rangeCount
}

// confirmLeasePeriod is the second step of rule R11. The argument stored is durable at every member.
func (m *settingsManager) confirmLeasePeriod(ctx context.Context, stored *settings.Settings, skipsQuorum bool) error {
	if stored.LeasePeriods.IsConfirmed() {
		return nil
	}
	_, err := m.updateSettings(ctx, skipsQuorum, func(current *settings.Settings) (*settings.Settings, error) {
		return current.ConfirmLeasePeriod(stored.LeasePeriods.Max, time.Now()), nil
	})
	return err
}

// resumeLeasePeriodChange finishes a change of lease_period whose command did not reach every member.
func (m *settingsManager) resumeLeasePeriodChange(ctx context.Context) error {
	current := m.getSettings()
	if current.LeasePeriods.IsConfirmed() || !m.node.isFirstReadyVoter(ctx) || len(m.waitForSettings(ctx, current)) > 0 {
		return nil
	}
	return m.confirmLeasePeriod(ctx, current, false)
}
