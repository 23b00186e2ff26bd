package node

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/membership"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/node/keyscan"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// addKeyspaceEngines requires settings.mutex. It makes cluster the node's configuration after each of its ranges has an
// engine, and before those engines run.
func (s *server) addKeyspaceEngines(cluster *topology.Cluster) (err error) {
	previous := s.shards.Load()
	shards := &shardSet{drivers: slices.Clip(previous.drivers)}
	addition := replica.KeyspaceAddition{Cluster: cluster, Settings: s.settings.getSettings(), ProcessID: s.processID, Random: newRandom()}
	shards.engines, err = previous.engines.AddKeyspaces(addition, func(options *replica.Options) { s.connectShard(shards, options) })
	if err := shards.attachEngines(len(previous.drivers), err); err != nil {
		return fmt.Errorf("start the engine of a new keyspace: %w", err)
	}
	s.shards.Store(shards)
	s.cluster.Store(cluster)
	for _, d := range shards.drivers[len(previous.drivers):] {
		go d.Start() // Its first calls may need the mutex.
	}
	return nil
}

// prefixSearchDuration ends one request of a search.
const prefixSearchDuration = 2 * time.Second

func (s *server) newPrefixSearchRoute(scanner *keyscan.Scanner) admin.Route {
	return admin.NewJSONRoute("POST "+membership.PrefixSearchPath, func(ctx context.Context, search membership.PrefixSearch) (membership.PrefixSearch, error) {
		if rangeCount := s.GetCluster().RangeCount; search.Start >= search.End || int(search.End) > rangeCount {
			return search, fmt.Errorf("the ranges are %d to %d, expected an interval within 0 to %d", search.Start, search.End, rangeCount)
		}
		// Searches of growing prefixes would spell out a key.
		if reservation := s.GetCluster().Reservation; reservation == nil || reservation.Prefix != search.Prefix {
			if err := admin.RequireMemberCertificate(ctx, "the prefix is not reserved"); err != nil {
				return search, err
			}
		}
		if search.Position == 0 {
			if err := s.awaitEarlierWrites(ctx, search.Start, search.End); err != nil {
				return search, fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
			}
			search.Position = uint64(search.Start) << storage.ScanPositionBitCount
		}
		for deadline := time.Now().Add(prefixSearchDuration); !search.IsDone && time.Now().Before(deadline); {
			keys, next, err := scanner.ScanStoredKeys(ctx, search.Position, search.End)
			if err != nil {
				return search, fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
			}
			search.Position, search.HasKey = next, slices.ContainsFunc(keys, func(key []byte) bool { return bytes.HasPrefix(key, []byte(search.Prefix)) })
			search.IsDone = search.HasKey || next>>storage.ScanPositionBitCount >= uint64(search.End)
		}
		return search, nil
	})
}

// maxBarrierCount bounds the concurrent entries of awaitEarlierWrites.
const maxBarrierCount = 256

// awaitEarlierWrites commits an entry in each range, after which every entry that was proposed earlier is visible or lost.
func (s *server) awaitEarlierWrites(ctx context.Context, start, end topology.RangeID) error {
	cluster, keys := s.GetCluster(), make([][]byte, end-start)
	for number, missingCount := 0, len(keys); missingCount > 0; number++ {
		key := fmt.Appendf(nil, "\x00leasekv:barrier:%d", number) // No keyspace has that prefix.
		if rangeID := cluster.LocateKey(key); rangeID >= start && rangeID < end && keys[rangeID-start] == nil {
			keys[rangeID-start], missingCount = key, missingCount-1
		}
	}
	for batch := range slices.Chunk(keys, maxBarrierCount) {
		if err := admin.CallEach(batch, func(_ int, key []byte) error { return s.commitBarrier(ctx, key) }); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) commitBarrier(ctx context.Context, key []byte) error {
	read, err := command.Parse(2, [][]byte{[]byte("EXISTS"), key})
	if err != nil {
		return err
	}
	request, err := command.NewLoggedRead(read)
	if err != nil {
		return err
	}
	_, err = s.executeRequest(ctx, request)
	return err
}
