package e2e

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/security"
)

func TestRevocationEndsOpenConnectionsUntilNodeHasNewCertificate(t *testing.T) {
	t.Parallel()
	d, ctx := newSecureDeployment(t).startCluster(t), t.Context()
	access := d.loadAccess(t, security.ApplicationUserName)
	access.TLSConfig.VerifyConnection = nil // A stock client checks no list.
	direct := d.connectWithAccess(t, "tokyo-0", access)
	proxied := d.connectThroughProxy(t, "tokyo")
	waitUntil(t, func() error { return direct.Set(ctx, "key", "value", 0).Err() })
	waitUntil(t, func() error { return proxied.Get(ctx, "key").Err() })

	require.Contains(t, d.runTool(t, "cert revoke tokyo-0"), "nodes/tokyo-0.pem")
	waitUntil(t, func() error { return checkErrorText(proxied.Get(ctx, "key").Err(), "is revoked") })
	for _, name := range []string{"london-0", "sydney-0"} {
		d.copyFile(t, "ca.crl", name, "ca.crl")
	}
	waitUntil(t, func() error { return checkErrorText(direct.Get(ctx, "key").Err(), "CLUSTERDOWN") })

	d.distributeFiles(t)
	waitUntil(t, func() error { return errors.Join(direct.Get(ctx, "key").Err(), proxied.Get(ctx, "key").Err()) })
}
