package rangelog

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/storage"
)

func TestStoredSealsCoverWhatTheLogCovers(t *testing.T) {
	random, voters := rand.New(rand.NewPCG(1, 1)), []topology.NodeID{1}
	for run := range 50 {
		membership := &Membership{Voters: voters}
		if run%2 == 0 {
			membership.Origin = EpochOrigin{Ancestry: lineage.Ancestry{7}, Acceptors: voters, Generation: 3}
		}
		var log []*Entry
		for index := uint64(1); index <= 12; index++ {
			data := [][]byte{EncodeSeal(random.Int64N(10)), EncodeRosterChange(nil), EncodeVoterChange(1, voters)}[random.IntN(3)]
			next, err := DecodeEntry(storage.Position{Term: 1, Index: index}, data)
			require.NoError(t, err)
			stored, err := DecodeMetadata(Metadata{Membership: membership.applyEntry(next)}.Encode())
			require.NoError(t, err)
			require.Equal(t, membership.Origin, stored.Membership.Origin)
			log, membership = append(log, next), stored.Membership
			for range 20 {
				record := storage.Record{Version: random.Uint64N(14), ExpiresAt: random.Int64N(11)}
				require.Equal(t, FindSeal(log, &record) != nil, membership.Seals.CoversRecord(&record), "%+v and %v", record, membership.Seals)
			}
		}
	}
}
