package client_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/client"
	"github.com/leasekv/leasekv/internal/cluster/security"
)

func TestConnectedClientStopsUsingRevokedNodes(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for _, name := range []string{"ca.crt", "nodes", "private"} { // The shared nodes must not see the list.
		require.NoError(t, os.Symlink(filepath.Join(sharedCluster.TLS.CredentialsDirectory, name), filepath.Join(directory, name)))
	}
	options := client.Options{
		Addresses: []string{sharedCluster.Nodes[0].ClientAddress}, TLSConfig: getValue(client.LoadTLSConfig(directory)),
		Password: getValue(sharedCluster.LoadClientAccess("app")).Password,
	}
	connected, key := connectClient(t, options), createPrefix()
	require.NoError(t, connected.Set(t.Context(), key, nil, 0))
	for _, node := range sharedCluster.Nodes {
		require.NoError(t, security.RevokeCertificates(directory, node.Name, false))
	}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		assert.ErrorContains(collect, connected.Set(ctx, key, nil, 0), "is revoked")
	}, time.Minute, 100*time.Millisecond)
	_, err := client.Connect(t.Context(), options)
	require.ErrorContains(t, err, "is revoked")
}
