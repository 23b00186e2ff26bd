package transport

import (
	"fmt"
	"sync"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// The wire versions of this build. docs/network.md has the rules for changing them.
const (
	minWireVersion = WireVersion(topology.MinClusterVersion)
	maxWireVersion = 10
)

// upgradeHint ends the refusal of a peer that is too old.
const upgradeHint = "a rolling upgrade starts from release b1d367f after leasekv upgrade finish, or from a later one; " +
	"from an earlier state, stop every node and start all with the new release"

// WireVersion numbers the formats of everything that nodes send to each other.
type WireVersion uint16

// VersionRange is the closed interval of the wire versions that a node supports.
type VersionRange struct{ Min, Max WireVersion }

// String implements fmt.Stringer.
func (r VersionRange) String() string {
	if r.Min == r.Max {
		return fmt.Sprint(r.Min)
	}
	return fmt.Sprintf("%d to %d", r.Min, r.Max)
}

// getVersions returns the range of new connections. It excludes the nodes that would misread the cluster's data.
func (t *Transport) getVersions() VersionRange {
	return VersionRange{max(t.versions.Min, t.membership.Load().minVersion), t.versions.Max}
}

// negotiateVersion returns the highest version in both ranges, which is equal at both ends of a connection.
func negotiateVersion(local, remote VersionRange) (WireVersion, error) {
	version := min(local.Max, remote.Max)
	if version < max(local.Min, remote.Min) {
		hint := "CHANGELOG.md has the upgrade steps"
		if remote.Max < minWireVersion {
			hint = upgradeHint
		}
		return 0, fmt.Errorf("no common wire version: the peer supports %s and this node %s; %s", remote, local, hint)
	}
	return version, nil
}

// checkPeerClusterVersion refuses release b1d367f in a cluster that may not have finished its upgrade. That release states
// its cluster version as remote.Min. If this node knows a sufficient version, the peer only has an empty or restored disk.
func checkPeerClusterVersion(localClusterVersion WireVersion, remote VersionRange) error {
	if max(localClusterVersion, remote.Min) < minWireVersion {
		return fmt.Errorf("peer's cluster version is %d, expected at least %d; %s", remote.Min, minWireVersion, upgradeHint)
	}
	return nil
}

// connectionCounter counts the established connections by wire version.
type connectionCounter struct {
	mutex  sync.Mutex
	counts map[WireVersion]int
}

func (c *connectionCounter) addConnections(version WireVersion, delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts == nil {
		c.counts = map[WireVersion]int{}
	}
	c.counts[version] += delta
}

// getSummary returns a lowestVersion of zero if totalCount is zero.
func (c *connectionCounter) getSummary() (totalCount int, lowestVersion WireVersion) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for version, count := range c.counts {
		totalCount += count
		if count > 0 && (lowestVersion == 0 || version < lowestVersion) {
			lowestVersion = version
		}
	}
	return totalCount, lowestVersion
}
