package faultsuite

import (
	"context"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/history"
)

func TestStopDuringDialDoesNotFailTheCommand(t *testing.T) {
	ctx, stopWorkers := context.WithCancel(t.Context())
	defer stopWorkers()
	client, server := net.Pipe()
	defer func() { require.NoError(t, server.Close()) }()
	go func() { _, _ = io.Copy(io.Discard, server) }()
	go func() { _, _ = io.WriteString(server, "+PONG\r\n") }()
	c := connection{dial: func(ctx context.Context, _ string) (net.Conn, error) {
		stopWorkers()
		return client, ctx.Err()
	}}
	defer c.closeSocket()

	result := c.sendCommands(ctx, "PING")[0]

	require.Equal(t, history.Succeeded, result.outcome)
	require.Equal(t, []string{"PONG"}, result.values)
}
