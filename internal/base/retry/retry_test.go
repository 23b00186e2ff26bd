package retry

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitUntilReportsTheFailureBeforeAnInterruptedCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		checkCount := 0
		err := WaitUntil(ctx, func() error {
			if checkCount++; checkCount < 3 {
				return io.EOF
			}
			return Sleep(ctx, time.Hour)
		})
		require.ErrorIs(t, err, io.EOF)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, 3, checkCount)
	})
}
