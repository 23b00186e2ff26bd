package status

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExclusionOfOneShardIsNamedWithItsCause(t *testing.T) {
	node := Node{ClusterID: "1", Protocol: MergeShards([]Protocol{{IsReady: true}, {Exclusion: Exclusion{IsExcluded: true, ExclusionCause: "disk"}}})}
	const expected = "excluded because its disk stores the writes too slowly"
	require.EqualError(t, node.CheckReady(), "not ready: "+expected)
	require.Contains(t, node.Diagnose(), Problem{Kind: Excluded, Detail: expected})
}
