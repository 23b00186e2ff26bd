package replica

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage/memory"
)

func TestCommandsBorrowTheMemoryOfIdleEngines(t *testing.T) {
	const engineCount, nodeBytes, valueSize = 8, 512 << 20, 256 << 10
	// countAdmittedWrites fills the first of engineCount engines, while the second has otherBytes in progress.
	countAdmittedWrites := func(otherBytes int64) (admittedCount int64) {
		options := newTestCluster(t).nodes[testVoterCount].engine.options
		options.MemoryBytes, options.Log = nodeBytes, memory.NewLog()
		engines, err := NewEngineSet(options, engineCount, func(*Options) {})
		require.NoError(t, err)
		engines[1].origin.operationBytes = otherBytes
		engines[1].Advance()
		for isRefused := false; !isRefused; admittedCount++ {
			write, err := command.Parse(2, [][]byte{[]byte("SET"), []byte("card"), make([]byte, valueSize)})
			require.NoError(t, err)
			engines[0].Submit(write, func(reply []byte, _ bool) {
				require.True(t, bytes.Contains(reply, []byte("too many commands")), "%s", reply)
				isRefused = true
			})
			engines[0].Advance()
		}
		return admittedCount - 1
	}
	floorCount := countAdmittedWrites(nodeBytes)
	require.Positive(t, floorCount)
	require.LessOrEqual(t, floorCount*2*valueSize, int64(nodeBytes/engineCount/8))
	borrowingCount := countAdmittedWrites(0)
	require.Greater(t, borrowingCount, 3*floorCount)
	require.LessOrEqual(t, borrowingCount*2*valueSize, int64(nodeBytes/8))
}
