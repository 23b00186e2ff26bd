package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore"
)

const (
	// repairedReadTimeout bounds a read that waits for any number of fetches.
	repairedReadTimeout = protocol.AnswerTimeout - 200*time.Millisecond
	// copyListTimeout bounds the delay of a start by a voter that does not answer.
	copyListTimeout = 5 * time.Second
)

// recordRepairer lets a read wait for repairs outside the engine, whose queue for reads other requests share.
type recordRepairer interface {
	HasPendingRepair(rangeID topology.RangeID, keys [][]byte) bool
	AwaitRepairs(rangeID topology.RangeID, keys [][]byte)
}

// openCorruptStore salvages or empties the store at path, which Open has refused with cause.
// A single other copy may have damage that nobody has read yet, so the store is then kept if possible.
func (s *server) openCorruptStore(path string, options logstore.Options, cause error) (*logstore.Store, error) {
	if rangeID, isSoleVoter := findSoleVoterRange(s.GetCluster(), s.self.ID); isSoleVoter {
		return nil, fmt.Errorf("%w; it is left as it is, because this node is the only voter of range %d", cause, rangeID)
	}
	rangesByCopyCount := s.groupRangesByOtherCopyCount(context.Background())
	missing, hasSingleCopy := rangesByCopyCount[0], len(rangesByCopyCount[1]) > 0
	if len(missing) > 0 || hasSingleCopy {
		store, err := logstore.Salvage(path, options)
		if err == nil {
			s.logger.Error("the store is damaged, but is kept because fewer than two other voters have its writes; check the disk", "error", cause)
		}
		if !errors.Is(err, storage.ErrCorrupt) {
			return store, err
		}
	}
	if len(missing) > 0 {
		return nil, fmt.Errorf("%w; it is left as it is, because no other voter that answers has the writes of %d ranges, such as range %d: start those voters first",
			cause, len(missing), slices.Min(missing))
	}
	if err := s.discardCorruptStore(path, cause, hasSingleCopy); err != nil {
		return nil, err
	}
	return logstore.Open(path, options)
}

func (s *server) discardCorruptStore(path string, cause error, hasSingleCopy bool) error {
	retainedPath, retainedBytes, err := logstore.MoveAside(path)
	if err != nil {
		return fmt.Errorf("rename the corrupt store: %w", err)
	}
	s.logger.Error("the store is corrupt: starting with an empty one and fetching the data again; delete retained_path to free its space",
		"retained_path", retainedPath, "error", cause)
	if hasSingleCopy {
		s.logger.Warn("only one other voter has some ranges, and may need records of retained_path; it is deleted once two have them, if the disk is full", "retained_path", retainedPath)
		return nil
	}
	return s.freeSpaceForStore(retainedPath, retainedBytes)
}

func (s *server) freeSpaceForStore(retainedPath string, retainedBytes int64) error {
	space, err := s.capacity.reserve.WrapFileSystem(s.getFileSystem()).GetSpace(retainedPath)
	// The new store may reach 1.5 times its data before it collects garbage.
	if requiredBytes := retainedBytes*3/2 + s.capacity.limits.GetDiskReserveBytes(); err == nil && space.AvailableBytes < requiredBytes {
		s.logger.Warn("deleting the corrupt store, because the data does not fit beside it",
			"retained_path", retainedPath, "available_bytes", space.AvailableBytes, "required_bytes", requiredBytes)
		err = os.RemoveAll(retainedPath)
	}
	return err
}

// deleteRedundantCorruptStore is called while the store is paused for disk space.
func (s *server) deleteRedundantCorruptStore(ctx context.Context, storePath string) {
	for _, retainedPath := range logstore.ListRetainedPaths(storePath) {
		if groups := s.groupRangesByOtherCopyCount(ctx); len(groups[0])+len(groups[1]) == 0 {
			s.logger.Warn("deleting the corrupt store, because the disk is full", "retained_path", retainedPath, "error", os.RemoveAll(retainedPath))
		}
	}
}

// groupRangesByOtherCopyCount groups the ranges that have writes before their Raft log by the number of other voters that have those.
func (s *server) groupRangesByOtherCopyCount(ctx context.Context) map[int][]topology.RangeID {
	cluster, bases, isAsked := s.GetCluster(), maps.Clone(s.capacity.initialLogBases), map[topology.NodeID]bool{}
	for rangeID, base := range bases {
		if base.Index <= 1 || int(rangeID) >= cluster.CountAllRanges() { // The log starts at the empty range.
			delete(bases, rangeID)
			continue
		}
		for _, voter := range slices.Concat(base.Voters, cluster.GetVoters(rangeID)) {
			isAsked[voter] = voter != s.self.ID
		}
	}
	voters := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node topology.Node) bool { return !isAsked[node.ID] })
	client := admin.RecoveryClient{Context: ctx, Connector: s.getConnector(), Cluster: &topology.Cluster{Nodes: voters}, Timeout: copyListTimeout}
	copyCounts, groups := map[topology.RangeID]int{}, map[int][]topology.RangeID{}
	for _, copies := range client.ListCopies() {
		for _, other := range copies {
			if !other.IsOrphaned && !other.Resumable.IsBefore(bases[other.Range].Position) {
				copyCounts[other.Range]++
			}
		}
	}
	for rangeID := range bases {
		groups[copyCounts[rangeID]] = append(groups[copyCounts[rangeID]], rangeID)
	}
	return groups
}
