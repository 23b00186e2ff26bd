package sim

import (
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

type epochID struct {
	rangeID topology.RangeID
	ballot  lineage.Ballot
}

// recordUpdate passes the writes of update to recordAppliedWrite. The source of an epoch also stores uncommitted entries, which
// take effect only if a majority installs that epoch (rule R8). proposed has those of the preceding updates of the batch.
func (s *simulation) recordUpdate(p *process, update storage.Update, proposed []storage.Write) []storage.Write {
	var ancestry lineage.Ancestry
	if metadata, err := rangelog.DecodeMetadata(update.Metadata); err == nil && update.Applied.Index != 0 {
		ancestry = metadata.Membership.Origin.Ancestry
	}
	if id := (epochID{update.Range, ancestry.GetBallot()}); uint64(id.ballot) != update.Applied.Term {
		for _, id.ballot = range ancestry {
			for _, write := range s.proposedWrites[id] {
				s.recordAppliedWrite(p, write)
			}
			delete(s.proposedWrites, id)
		}
	} else if id.ballot != 0 && s.proposedWrites[id] == nil {
		s.proposedWrites[id] = slices.DeleteFunc(slices.Clone(proposed), func(write storage.Write) bool {
			return s.cluster.LocateKey(write.Key) != update.Range
		})
	}
	for _, write := range update.Writes {
		if key := s.keysByName[string(write.Key)]; s.hasOperatorActed && write.Version != update.Applied.Index && key != nil && key.writes[write.Version].version == 0 {
			proposed = append(proposed, write)
		} else {
			s.recordAppliedWrite(p, write)
		}
	}
	return proposed
}
