package resp

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/residency"
)

// getKeyspaceCluster returns nil unless the cluster has a regional keyspace, or is creating one.
func (s *Server) getKeyspaceCluster() *topology.Cluster {
	if cluster := s.backend.GetCluster(); cluster != nil && cluster.HasKeyspaceRules() {
		return cluster
	}
	return nil
}

// locateCommand returns the keyspace of a resolved command, or an error if it has several, or one that this site does not serve.
func (c *connection) locateCommand(spec *command.Spec, arguments [][]byte) (topology.KeyspaceID, error) {
	locator := residency.Locator{Cluster: c.server.getKeyspaceCluster()}
	if locator.Cluster == nil || c.needsAuthentication() {
		return topology.GlobalKeyspace, nil
	}
	if spec.LocateKeys(&locator, arguments); spec.Name == "scan" {
		locator.AddKey(residency.FindScanPrefix(arguments))
	}
	return locator.Keyspace, locator.CheckSite(c.server.options.Site)
}

// checkTransactionKeyspace refuses a transaction whose commands and watches are in several keyspaces, as a hash tag allows.
func (s *Server) checkTransactionKeyspace(request *command.Request) error {
	if cluster := s.getKeyspaceCluster(); cluster != nil {
		return residency.CheckRequest(cluster, s.options.Site, request.Keys)
	}
	return nil
}

func (s *Server) locateKeyspace(key []byte) topology.KeyspaceID {
	if cluster := s.getKeyspaceCluster(); cluster != nil {
		return cluster.LocateKeyspace(key)
	}
	return topology.GlobalKeyspace
}

// isForeignKey reports whether this site may only forward the commands on key, which its diagnostics must then omit.
func (s *Server) isForeignKey(key []byte) bool {
	cluster := s.getKeyspaceCluster()
	return cluster != nil && !cluster.GetKeyspace(cluster.LocateKeyspace(key)).HasSite(s.options.Site)
}

// listScannedKeyspaces returns the keyspaces that an enumeration of the keys with prefix covers.
func (s *Server) listScannedKeyspaces(prefix []byte) []topology.KeyspaceID {
	if cluster := s.getKeyspaceCluster(); cluster != nil {
		return residency.ListScannedKeyspaces(cluster, s.options.Site, prefix)
	}
	return []topology.KeyspaceID{topology.GlobalKeyspace}
}

const (
	errConfigurationUnconfirmed command.Error = "LOADING this node has not confirmed its configuration with the voters"
	configurationPollInterval                 = 10 * time.Millisecond
)

// awaitScannedKeyspaces is listScannedKeyspaces under a confirmed configuration. The one of the node's start may lack a keyspace.
func (c *connection) awaitScannedKeyspaces(prefix []byte) ([]topology.KeyspaceID, error) {
	for s := c.server; ; time.Sleep(configurationPollInterval) {
		unconfirmed := s.backend.GetSlotMap().UnconfirmedKeyspaces // It must precede the read of the configuration.
		keyspaces := s.listScannedKeyspaces(prefix)
		if cluster := s.getKeyspaceCluster(); cluster != nil {
			if err := residency.CheckRequest(cluster, s.options.Site, [][]byte{prefix}); err != nil {
				return nil, err
			}
		}
		if !slices.ContainsFunc(keyspaces, func(id topology.KeyspaceID) bool { return slices.Contains(unconfirmed, id) }) {
			return keyspaces, nil
		}
		if !s.backend.IsReady() || time.Since(c.getReceiveTime()) > keyScanTimeout/2 {
			return nil, cmp.Or[error](s.checkServing(), errConfigurationUnconfirmed)
		}
		c.sendOutput()
	}
}

// checkScannedKeyspaces follows an enumeration of keyspaces, whose holders may have answered under a later configuration.
func (s *Server) checkScannedKeyspaces(prefix []byte, keyspaces []topology.KeyspaceID) error {
	if !slices.Equal(keyspaces, s.listScannedKeyspaces(prefix)) {
		return errors.New("the keyspaces of this site have changed")
	}
	return nil
}

// expandIntervals returns the ranges of keyspaces that have the slots of intervals, which are of the global keyspace.
func (s *Server) expandIntervals(intervals []RangeInterval, keyspaces []topology.KeyspaceID) (expanded []RangeInterval) {
	for _, id := range keyspaces {
		var first topology.RangeID
		if id != topology.GlobalKeyspace {
			first, _ = s.backend.GetCluster().GetKeyspaceRanges(id)
		}
		for _, interval := range intervals {
			expanded = append(expanded, RangeInterval{Start: first + interval.Start, End: first + interval.End})
		}
	}
	return expanded
}
