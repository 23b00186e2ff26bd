package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/node/keyscan"
	"github.com/leasekv/leasekv/internal/node/slotmonitor"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/resp"
)

// memoryPerConnection is the share of the base memory for each connection. One with TLS and a partial command takes
// about half of it.
const memoryPerConnection = 128 << 10

// stopNoticePeriod is how long a stopping node keeps serving after it has given up its slots, so that clients follow them.
const stopNoticePeriod = 750 * time.Millisecond

func (s *server) createClientServer() (func() error, error) {
	history, err := s.takeSlotMapHistory()
	if err != nil {
		return nil, err
	}
	scanner := &keyscan.Scanner{Node: s, Self: s.self, Store: s.store, Connector: s.getConnector()}
	s.adminRoutes = append(s.adminRoutes, scanner.ListRoutes()...)
	s.adminRoutes = append(s.adminRoutes, s.newPrefixSearchRoute(scanner))
	options := resp.Options{
		NodeID: s.self.ID, Site: s.self.Site, Version: s.options.Version, KeyScanner: keyscan.NewLimitedScanner(scanner, s.getMaxUntrustedConnections()/2), RecordLocalRead: s.latencies.reads.Record,
		MaxTotalMemory: int(s.capacity.limits.GetScalableMemoryBytes() / 8), MaxConnections: int(s.capacity.limits.GetBaseMemoryBytes() / memoryPerConnection),
		GetClusterClientAddress: s.options.Config.GetClusterClientAddress, GetUsage: s.getUsage, CheckServing: s.checkServing, HasSeenAllSlotMaps: history.isComplete, FormerRanges: history.inherited.Ranges,
		CursorTags: s.loadCursorTags(), SaveCursorTags: s.saveCursorTags, RecordDelayedRead: s.recordDelayedRead, AreSettingsConfirmed: s.areSettingsConfirmed,
	}
	options.MaxConnections = min(options.MaxConnections, int(s.capacity.limits.GetClientFileCount()))
	if s.credentials != nil {
		options.TLSConfig, options.Users = s.credentials.GetClientListenerConfig(), s.credentials.GetUsers()
		options.CheckUsersConfirmed = s.checkUsersConfirmed
	}
	options.PrefetchKeys, options.GetUrgentKeys, options.AuditLog = s.prefetchKeys, s.getUrgentKeys, &s.auditLog
	options.CheckAdmission, options.GetStoredSize = s.checkAdmission, s.getStoredSize
	if s.clients, err = resp.NewServer(s, options); err != nil {
		return nil, err
	}
	s.readDelay.clients.Store(s.clients)
	s.adminRoutes = append(s.adminRoutes, s.slotMonitor.NewHeartbeatRoute(), s.newBootstrapNoticeRoute())
	stopMonitor := s.slotMonitor.Start(slotmonitor.Options{Node: s, Self: s.self, NewClient: s.newNodeClient, NotifyClients: func() {
		if s.clients.UpdateSlotMap(); s.IsConfigurationConfirmed(topology.GlobalKeyspace) {
			history.checkInheritance()
		}
	}})
	return func() error {
		err := stopMonitor()
		history.saveRecord(s.clients.ListOwnRanges())
		return err
	}, nil
}

func (s *server) recordDeniedScriptWrite(request *command.Request, origin topology.NodeID) {
	originName := fmt.Sprint(origin)
	if node := s.GetCluster().GetNode(origin); node != nil {
		originName = node.Name
	}
	s.auditLog.RecordDeniedScriptWrite(s.logger, request, originName)
}

func (s *server) getUrgentKeys() []string {
	return cmp.Or(s.settings.getSettings().Visibility, &s.options.Config.Visibility).UrgentKeys
}

func (s *server) getUsage(intervals []resp.RangeInterval) resp.Usage {
	usage := resp.Usage{ResidentSize: int64(getResidentSize()), MemoryLimit: s.options.Config.MemoryLimit}
	for _, interval := range intervals {
		for rangeID := interval.Start; rangeID < interval.End; rangeID++ {
			usage.KeyCount += s.store.CountOrdinaryKeys(rangeID)
			for _, key := range []string{command.MembershipKey, keyvalue.DictionaryKey} {
				if s.store.HasKey(rangeID, []byte(key)) {
					usage.KeyCount--
				}
			}
		}
	}
	return usage
}

func (s *server) prefetchKeys(slots []topology.Slot, keys, values [][]byte) {
	rangeIDs, cluster := make([]topology.RangeID, 0, resp.MaxPrefetchCount), s.GetCluster()
	for index, slot := range slots {
		rangeIDs = append(rangeIDs, cluster.LocateHashedKeys(slot, keys[index:index+1]))
	}
	engines := s.getEngines()
	engines.PrefetchViewPointers(rangeIDs)
	s.store.PrefetchKeys(rangeIDs, keys, values)
	engines.PrefetchViews(rangeIDs)
}

func (s *server) getStoredSize(keys [][]byte) (size int) {
	cluster := s.GetCluster()
	for _, key := range keys {
		size += s.store.GetRecordSize(cluster.LocateKey(key), key)
	}
	return size
}

func (s *server) serveClients() (func() error, error) {
	addresses := s.listenAddresses
	if addresses.ClusterClient != "" {
		if err := s.listenForClients("cluster client port", addresses.ClusterClient, resp.ClusterClient); err != nil {
			return nil, err
		}
	}
	if s.options.Config.GetClusterClientAddress(&s.self) == s.self.ClientAddress && len(s.GetCluster().GetSiteNodes(s.self.Site)) > 1 {
		s.logger.Warn("the slot map has this node's client port, so cluster clients get no MOVED, and list and count keys repeatedly; " +
			"set cluster_client_port_offset, and cluster_client_addr behind a port mapping")
	}
	if err := s.listenForClients("client port", addresses.Client, resp.StandaloneClient); err != nil {
		return nil, errors.Join(err, s.drain())
	}
	return s.drain, nil
}

func (s *server) listenForClients(portName, address string, kind resp.ClientKind) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("%s: %w", portName, err)
	}
	go func() {
		if err := s.clients.Serve(listener, kind); err != nil {
			s.Fail(fmt.Errorf("%s: %w", portName, err))
		}
	}()
	return nil
}

// drain answers the commands in progress, and then waits until no other node depends on this one.
func (s *server) drain() error {
	s.slotMonitor.AnnounceStop()
	if s.clients.GetStatistics().ClientConnections > 0 {
		time.Sleep(stopNoticePeriod)
	}
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	if err := s.clients.Shutdown(ctx); err != nil {
		s.logger.Warn("stopping before every client was answered", "error", err)
	}
	isDrained := false
	// The last grant lasts a tenth of the lease period, plus a round trip.
	timeout := drainTimeout + s.settings.getSettings().GetLeasePeriods(s.options.Config.LeasePeriod).Current/10
	for deadline := time.Now().Add(timeout); !isDrained && time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		isDrained = true
		s.callShards(func(engine *replica.Engine) { isDrained = engine.Drain() && isDrained })
	}
	return nil
}
