package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReportedFeedLoadHasHysteresis(t *testing.T) {
	var e Engine
	var reported []uint64
	for _, e.grants.feedLoad = range []float64{8.47, 8.53, 8.7, 8.47, 8.3, 0} {
		reported = append(reported, e.updateRoundedFeedLoad())
	}
	require.Equal(t, []uint64{8, 8, 9, 9, 8, 0}, reported)
}
