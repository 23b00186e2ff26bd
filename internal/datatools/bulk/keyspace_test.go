package bulk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriteContinuesAtAnotherSiteAfterItsKeyspaceHasMoved(t *testing.T) {
	var refusingSite string
	options, _ := startFakeSites(t, func(site, _, _ string) string {
		if refusingSite == "" || site == refusingSite {
			refusingSite = site
			return "-WRONGSITE keyspace 'india' is served only at other sites\r\n"
		}
		return "+OK\r\n"
	})
	err := runOperations(t, options, time.Minute, &testOperation{key: "in:card"})
	require.ErrorIs(t, err, ErrOtherKeyspace)

	operation := &testOperation{key: "in:card"}
	options.Site = ""
	require.NoError(t, runOperations(t, options, time.Minute, operation))
	require.Equal(t, "OK", operation.reply)
	require.False(t, operation.mayHaveRun)
}
