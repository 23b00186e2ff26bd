package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
)

func TestRaisedMaxAgeDoesNotOverstateAgeOfPrunedGrantee(t *testing.T) {
	const grantedAt = clock.Instant(time.Hour)
	grantor, now := NewGrantor(1, time.Second), &clock.Reading{Elapsed: grantedAt.Add(2 * time.Second)}
	stream := grantor.OpenStream(1, 2, 3, grantedAt)
	stream.AnswerRequest(1, true, grantedAt)
	stream.CloseStream()
	grantor.PruneGrantees(now, 0, func(topology.NodeID, rangelog.ProcessID) bool { return true })
	require.Empty(t, grantor.ListGrantAges(now, 0))
	grantor.RaiseMaxAge(now.Elapsed, time.Minute)
	grantor.TrackGrantee(2, 3, now.Elapsed)
	require.LessOrEqual(t, grantor.ListGrantAges(now, 0)[0].Age, 2*time.Second)
}
