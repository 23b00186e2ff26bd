package node

import (
	"fmt"
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// activateLog also sets earlierProcessIDs, as replica.Options.EarlierProcessIDs requires. The activation consumes the evidence of a
// restore, so the stored list is removed first: a crash in between must not leave it beside a restored log.
func (s *server) activateLog() error {
	ids, err := s.directory.TakeProcessIDs()
	if err != nil {
		return fmt.Errorf("process IDs in %s: %w", s.options.DataDirectory, err)
	}
	if err := s.log.Activate(); err != nil {
		return err
	}
	cluster := s.GetCluster()
	if !s.log.WasReplaced() && (cluster.Reservation != nil || slices.ContainsFunc(cluster.Keyspaces, func(keyspace topology.Keyspace) bool { return keyspace.HasFounder(ids...) })) {
		s.earlierProcessIDs = ids
	}
	if cluster.Reservation != nil || len(s.earlierProcessIDs) > 0 {
		s.saveProcessIDs()
	}
	return nil
}

// saveProcessIDs precedes the storing of a configuration with a reservation, after which this process can be named as a founder.
// Without the list, a restarted founder only counts as lost.
func (s *server) saveProcessIDs() {
	if err := s.directory.SaveProcessIDs(append(slices.Clip(s.earlierProcessIDs), s.processID)); err != nil {
		s.logger.Warn("cannot record the process ID in the data directory", "error", err)
	}
}
