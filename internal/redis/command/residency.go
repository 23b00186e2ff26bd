package command

import (
	"strings"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// ErrCrossKeyspace refuses an atomic request whose keys have no common range, though they may share a slot.
const ErrCrossKeyspace Error = "CROSSSLOT Keys in request are in different keyspaces"

// CheckResidency returns an error reply unless keys share a keyspace that site may serve. The reply has no key.
func CheckResidency(cluster *topology.Cluster, site string, keys [][]byte) error {
	id, isShared := cluster.LocateSharedKeyspace(keys)
	if !isShared {
		return ErrCrossKeyspace
	}
	if keyspace := cluster.GetKeyspace(id); !keyspace.IsServedAt(site) {
		return Error("WRONGSITE keyspace " + keyspace.Name + " is served only at " + strings.Join(keyspace.Sites, ", "))
	}
	return nil
}
