package command

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
)

func TestTransactionCompilesInvalidScriptOnce(t *testing.T) {
	countAllocations := func(callCount int) float64 {
		arguments := buildScriptCommand("EVAL_RO SOURCE 1 a", "local rates = {"+strings.Repeat("1,", 200)+"} return 1 +")
		request, err := ParseTransaction(2, nil, slices.Repeat([][][]byte{arguments}, callCount))
		require.NoError(t, err)
		return testing.AllocsPerRun(1, func() {
			require.Equal(t, callCount, strings.Count(string(request.EvaluateLongRead(make([]storage.Record, 1), testTime)), "Error compiling"))
		})
	}
	require.Less(t, countAllocations(10), 2*countAllocations(1))
}
