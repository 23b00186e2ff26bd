package node

import (
	"context"
	"fmt"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/engine/replica"
)

// startRecoveryRoutes adds the routes of leasekv recover, and the check that precedes a bootstrap.
func (s *server) startRecoveryRoutes() (func() error, error) {
	s.adminRoutes = append(s.adminRoutes,
		admin.NewJSONRoute("GET "+admin.CopiesPath, func(ctx context.Context, _ struct{}) (admin.EncodedCopies, error) { return s.listCopies(ctx) }),
		admin.NewJSONRoute("GET "+admin.BootstrapCheckPath, func(context.Context, struct{}) (struct{}, error) { return struct{}{}, s.checkNoOtherMembers() }),
		admin.NewJSONRoute("POST "+admin.FencesPath, s.stopVoters),
		admin.NewJSONRoute("POST "+admin.ResumptionsPath, s.resumeRanges),
		admin.RefuseOlderRecovery(admin.NewJSONRoute("PUT "+admin.ClusterPath, func(ctx context.Context, cluster *topology.Cluster) (struct{}, error) {
			return struct{}{}, s.storeCluster(ctx, cluster)
		})))
	return nil, nil
}

func (s *server) listCopies(ctx context.Context) (admin.EncodedCopies, error) {
	var copies []forcedrecovery.Copy
	err := s.awaitShards(ctx, func(engine *replica.Engine, done func()) { copies = append(copies, engine.ListCopies()...); done() })
	if err != nil {
		return nil, err
	}
	s.joinMutex.Lock()
	isLogCopied := s.log.IsCopy()
	s.joinMutex.Unlock()
	for index := range copies {
		if isLogCopied && copies[index].State == recovery.Unproven {
			copies[index].State = recovery.Lost // Only rule R6, which asks every voter, can confirm a log of unknown age.
		}
	}
	return admin.EncodeCopies(copies)
}

func (s *server) stopVoters(ctx context.Context, fences []forcedrecovery.Fence) (admin.EncodedCopies, error) {
	for _, fence := range fences {
		if err := fence.Validate(s.GetCluster().CountAllRanges()); err != nil {
			return nil, err
		}
	}
	err := s.awaitShards(ctx, func(engine *replica.Engine, done func()) { engine.StopVoters(fences, done) })
	if err != nil {
		return nil, err
	}
	return s.listCopies(ctx)
}

func (s *server) resumeRanges(ctx context.Context, resumptions []forcedrecovery.Resumption) (struct{}, error) {
	for _, order := range resumptions {
		if err := order.Validate(s.GetCluster().CountAllRanges()); err != nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, s.awaitShards(ctx, func(engine *replica.Engine, done func()) { engine.ResumeRanges(resumptions); done() })
}

// storeCluster returns once the node durably has cluster, or a configuration of at least that rank.
func (s *server) storeCluster(ctx context.Context, cluster *topology.Cluster) error {
	if rangeCount := s.GetCluster().RangeCount; cluster == nil || cluster.RangeCount != rangeCount || !cluster.ExtendsKeyspaces(s.GetCluster()) || cluster.GetNode(s.self.ID) == nil {
		return fmt.Errorf("expected a configuration with range_count %d, this node's keyspaces and node ID %d", rangeCount, s.self.ID)
	}
	return s.awaitShards(ctx, func(engine *replica.Engine, done func()) {
		engine.SetCluster(cluster)
		s.work.QueueSync(func() error { done(); return nil }) // The queue is serial, so this follows the write of SaveCluster.
	})
}
