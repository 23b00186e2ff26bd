package datadir

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessIDsAreReturnedOnceUnlessCorrupt(t *testing.T) {
	directory, err := Open(t.TempDir(), Options{NodeID: 1, NodeName: "tokyo-1"})
	require.NoError(t, err)
	defer directory.Close()
	requireProcessIDs := func(expected ...string) {
		t.Helper()
		ids, err := directory.TakeProcessIDs()
		require.NoError(t, err)
		require.ElementsMatch(t, expected, ids)
	}
	require.NoError(t, directory.SaveProcessIDs([]string{"a1", "b2"}))
	requireProcessIDs("a1", "b2")
	requireProcessIDs()

	require.NoError(t, directory.SaveProcessIDs([]string{"a1", "b2"}))
	require.NoError(t, os.Truncate(directory.GetPath(processIDsFileName), 10))
	requireProcessIDs()
}
