package node

import (
	"context"
	"fmt"
	"net"
	"time"

	"leasekv/internal/resp"
	"leasekv/internal/storage/logstore"
	"leasekv/internal/topology"
)

// memoryPerConnection is the share of memory_limit for each connection. One with TLS and a partial command takes
// about half of it.
const memoryPerConnection = 128 << 10

func (s *server) createClientServer() (func() error, error) {
	options := resp.Options{
		NodeID: s.self.ID, Version: s.options.Version, Keyspace: s.keyspace, RecordLocalRead: s.latencies.reads.Record,
		MaxTotalMemory: int(s.options.Config.MemoryLimit / 8), MaxConnections: int(s.options.Config.MemoryLimit / memoryPerConnection),
	}
	if s.credentials != nil {
		options.TLSConfig, options.Users = s.credentials.GetClientListenerConfig(), s.credentials.GetUsers()
	}
	if store, isLog := s.store.(*logstore.Store); isLog {
		options.PrefetchKeys = func(keys [][]byte) { s.prefetchKeys(store, keys) }
	}
	s.clients = resp.NewServer(s, options)
	return nil, nil
}

func (s *server) prefetchKeys(store *logstore.Store, keys [][]byte) {
	rangeIDs, rangeCount := make([]topology.RangeID, 0, resp.MaxPrefetchCount), s.GetCluster().RangeCount
	for _, key := range keys {
		rangeIDs = append(rangeIDs, topology.HashSlot(key).GetRange(rangeCount))
	}
	s.engine.PrefetchViews(rangeIDs)
	store.PrefetchKeys(rangeIDs, keys)
}

func (s *server) serveClients() (func() error, error) {
	listener, err := net.Listen("tcp", s.options.Config.GetListenAddresses(s.self.Name).Client)
	if err != nil {
		return nil, fmt.Errorf("client port: %w", err)
	}
	go func() {
		if err := s.clients.Serve(listener); err != nil {
			s.Fail(fmt.Errorf("client port: %w", err))
		}
	}()
	return s.drain, nil
}

// drain answers the commands in progress, and then waits until no other node depends on this one.
func (s *server) drain() error {
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	if err := s.clients.Shutdown(ctx); err != nil {
		s.logger.Warn("stopping before every client was answered", "error", err)
	}
	isDrained := false
	for deadline := time.Now().Add(drainTimeout); !isDrained && time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		s.callEngine(func() { isDrained = s.engine.Drain() })
	}
	return nil
}
