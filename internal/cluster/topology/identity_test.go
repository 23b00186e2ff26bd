package topology

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConfigurationIDSurvivesEncodingAndOrdersBranches(t *testing.T) {
	initial, err := NewCluster(8, 1, []Site{{Name: "a", IsVoter: true}}, []Node{{ID: 1, Name: "a-0", Site: "a"}})
	require.NoError(t, err)
	now := time.Unix(1_800_000_000, 0)
	lost := initial.Supersede(initial, now).Supersede(initial, now.Add(time.Second))
	later := initial.Supersede(initial, now.Add(time.Minute))
	require.Less(t, later.Version, lost.Version)
	require.True(t, later.IsNewerThan(lost))
	require.True(t, later.Supersede(later, now.Add(-time.Hour)).IsNewerThan(later), "with a clock that is behind")
	for _, cluster := range []*Cluster{initial, lost, later} {
		decoded, err := Decode(cluster.Encode())
		require.NoError(t, err)
		require.Equal(t, cluster.GetID(), decoded.GetID())
	}
}
