package objectstore

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUpdateDoesNotWaitForeverForTheLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := directory(t.TempDir())
		require.NoError(t, store.UpdateObject(t.Context(), "manifest", func([]byte) ([]byte, error) {
			require.ErrorContains(t, store.UpdateObject(t.Context(), "manifest", nil), "another process has held the lock for 30s")
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			require.ErrorIs(t, store.UpdateObject(ctx, "manifest", nil), context.DeadlineExceeded)
			return nil, nil
		}))
	})
}
