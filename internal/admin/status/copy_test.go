package status

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadinessNamesCopyProgress(t *testing.T) {
	node := Node{ClusterID: "1"}
	node.CopyProgress = CopyProgress{UncopiedRangeCount: 512, CopyBytesPerSecond: 2e8}
	require.EqualError(t, node.CheckReady(), "not ready: copied 0 of 512 ranges at 200 MB/s")
	node.CopiedRangeCount, node.UncopiedRangeCount, node.CopyRemainingSeconds = 12, 500, 89.5
	require.EqualError(t, node.CheckReady(), "not ready: copied 12 of 512 ranges at 200 MB/s, about 1m30s remaining")
}
