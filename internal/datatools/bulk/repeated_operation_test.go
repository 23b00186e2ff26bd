package bulk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/testing/stalltest"
)

// repeatedOperation is repeated until finishTime, like a restore's write whose fence still reads a backlog.
type repeatedOperation struct {
	testOperation
	finishTime time.Time
}

func (o *repeatedOperation) HandleReply(*protocol.Reply, bool) bool {
	return time.Now().After(o.finishTime)
}

func TestOperationThatTheClusterAnswersDoesNotTimeOut(t *testing.T) {
	stalltest.Run(t, func(t testing.TB) {
		options, _ := startFakeSites(t, func(_, _, _ string) string { return "+OK\r\n" })
		options.UnavailableTimeout = 2 * time.Second
		writer, err := Connect(t.Context(), options, 0)
		require.NoError(t, err)
		defer writer.Close()
		operation := &repeatedOperation{testOperation{key: "k"}, time.Now().Add(2 * options.UnavailableTimeout)}
		require.NoError(t, writer.Submit(changestream.Record{Key: []byte(operation.key)}, operation))
		require.NoError(t, writer.Flush())
	})
}
