package e2e

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

func TestChangeStreamTakesItsTimeFromItsOwnKeyspace(t *testing.T) {
	t.Parallel()
	cluster := startRegions(t, devcluster.Options{})
	for _, name := range []string{"london-0", "paris-0", "rome-0"} {
		require.NoError(t, cluster.SetClockOffset(t.Context(), name, float64(time.Hour.Milliseconds())))
	}
	mumbai := connectGoClient(t, cluster, "mumbai")
	getLead := func(keyspace string) time.Duration {
		var cursor changestream.Cursor
		waitUntil(t, func() error {
			encoded, err := mumbai.GetKeyspaceCursor(t.Context(), keyspace)
			if err != nil {
				return err
			}
			return json.Unmarshal(encoded, &cursor)
		})
		return time.Until(cursor.GetCompleteTime().ConvertToTime())
	}
	waitUntil(t, func() error {
		if lead := getLead("global"); lead < 30*time.Minute {
			return fmt.Errorf("the global time is %v ahead, expected an hour", lead)
		}
		return nil
	})
	require.Less(t, getLead("india"), time.Minute)
}
