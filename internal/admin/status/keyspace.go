package status

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// Keyspace is a node's state in one keyspace that its site holds. The fields of Protocol with these names are the sums.
type Keyspace struct {
	Name          string `json:"name"`
	IsReady       bool   `json:"is_ready"`
	IsUnconfirmed bool   `json:"is_unconfirmed"`

	RangeCount            int `json:"range_count"`
	LeasedRangeCount      int `json:"leased_range_count"`
	LeaderRangeCount      int `json:"leader_range_count"`
	LeaderlessRangeCount  int `json:"leaderless_range_count"`
	UnavailableRangeCount int `json:"unavailable_range_count"`
	AtRiskRangeCount      int `json:"at_risk_range_count"`
	MovingRangeCount      int `json:"moving_range_count"`
	RecoveringRangeCount  int `json:"recovering_range_count"`

	LeadMs              float64 `json:"lead_ms"`
	StoredKeyCount      int64   `json:"stored_key_count"`
	WriteCount          uint64  `json:"write_count"`
	RefusedWriteCount   uint64  `json:"refused_write_count"`
	UncertainWriteCount uint64  `json:"uncertain_write_count"`
	RefusedReadCount    uint64  `json:"refused_read_count"`
}

// NewKeyspace takes the merged state of the keyspace's engines.
func NewKeyspace(name string, state *Protocol, isUnconfirmed bool) Keyspace {
	return Keyspace{
		Name: name, IsReady: state.IsReady && !isUnconfirmed, IsUnconfirmed: isUnconfirmed,
		RangeCount: state.RangeCount, LeasedRangeCount: state.LeasedRangeCount, LeaderRangeCount: state.LeaderRangeCount,
		LeaderlessRangeCount: state.LeaderlessRangeCount, UnavailableRangeCount: state.UnavailableRangeCount, AtRiskRangeCount: state.AtRiskRangeCount,
		MovingRangeCount: state.MovingRangeCount, RecoveringRangeCount: state.RecoveringRangeCount,
		LeadMs: state.LeadMs, WriteCount: state.WriteCount, RefusedWriteCount: state.RefusedWriteCount,
		UncertainWriteCount: state.UncertainWriteCount, RefusedReadCount: state.RefusedReadCount,
	}
}

// IsRefusing reports whether the node refuses the commands of some of the keyspace's ranges.
func (k Keyspace) IsRefusing() bool { return k.IsUnconfirmed || k.UnavailableRangeCount > 0 }

// FindKeyspace returns nil unless keyspaces has name.
func FindKeyspace(keyspaces []Keyspace, name string) *Keyspace {
	if index := slices.IndexFunc(keyspaces, func(k Keyspace) bool { return k.Name == name }); index >= 0 {
		return &keyspaces[index]
	}
	return nil
}

// GetGlobalProtocol returns the state of the global keyspace alone.
func (n *Node) GetGlobalProtocol() *Protocol { return cmp.Or(n.GlobalProtocol, &n.Protocol) }

// CheckKeyspaceReady is CheckReady for the clients of one keyspace.
func (n *Node) CheckKeyspaceReady(name string) error {
	switch keyspace := FindKeyspace(n.Keyspaces, name); {
	case keyspace == nil && (name != topology.GlobalKeyspaceName || len(n.Keyspaces) > 0):
		return fmt.Errorf("site %s does not hold keyspace %.80q", n.Site, name)
	case keyspace == nil || !keyspace.IsReady || n.IsRemoved || n.IsDraining || n.ClusterID == "":
		return n.CheckReady()
	}
	return nil
}
