package topology

import (
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"
)

// ConfigurationID identifies a Cluster. Version alone does not: a rollback of the membership record can repeat it.
type ConfigurationID struct {
	// Rank orders configurations: a node replaces its own by any of a higher rank.
	Rank uint64 `json:"rank"`
	// Digest covers the members and the placement, but not Version, Timestamp, OperatorRank, ClusterVersion, DestroyedNodeIDs and FormerLayout.
	Digest uint64 `json:"digest,string"`
}

// GetID returns the identity of the configuration.
func (c *Cluster) GetID() ConfigurationID {
	return ConfigurationID{Rank: c.Timestamp + c.Version, Digest: c.digest}
}

// IsNewerThan reports whether c replaces other.
func (c *Cluster) IsNewerThan(other *Cluster) bool { return c.GetID().Rank > other.GetID().Rank }

// StampAfter returns a copy of c that is newer than previous, and than every configuration stamped before now.
func (c *Cluster) StampAfter(previous *Cluster, now time.Time) *Cluster {
	stamped := *c
	stamped.Timestamp, stamped.OperatorRank = NewTimestamp(previous.GetID().Rank, now), 0
	return &stamped
}

// NewTimestamp returns now in Unix microseconds, but at least minTimestamp.
func NewTimestamp(minTimestamp uint64, now time.Time) uint64 {
	// If the clock is behind, the random part keeps two successors of one version from being equal.
	const maxIncrement = 1 << 20
	if timestamp := uint64(max(now.UnixMicro(), 0)); timestamp >= minTimestamp {
		return timestamp
	}
	return minTimestamp + rand.Uint64N(maxIncrement)
}

// Supersede returns the placement of c, with a version and a next node ID that neither c nor other has used.
func (c *Cluster) Supersede(other *Cluster, now time.Time) *Cluster {
	next := *c
	next.Version, next.LastNodeID = max(c.Version, other.Version)+1, max(c.GetNextNodeID(), other.GetNextNodeID())-1
	next.digest = next.computeDigest()
	if c.IsNewerThan(other) {
		other = c
	}
	return next.StampAfter(other, now)
}

func (c *Cluster) computeDigest() uint64 {
	placement := *c
	placement.Version, placement.Timestamp, placement.OperatorRank, placement.ClusterVersion = 0, 0, 0, 0
	placement.DestroyedNodeIDs, placement.FormerLayout = nil, nil
	placement.Keyspaces = clearKeyspaceHistory(c.Keyspaces)
	return xxh3.Hash(placement.Encode())
}
