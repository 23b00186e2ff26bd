//go:build long

package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/revocation"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

func TestOperatorRemovesUserAndRecoversWithoutMajority(t *testing.T) {
	t.Parallel()
	d := newSecureDeployment(t).startCluster(t)
	access, removedAccess := d.loadAccess(t, security.ApplicationUserName), d.loadAccess(t, "edge-reader")
	application := d.connectWithAccess(t, "tokyo-0", access)
	setValue(t, application, "card", "frozen")
	waitUntil(t, func() error { return application.Get(t.Context(), "card").Err() })
	d.signalNodes(t, syscall.SIGKILL, "london-0", "sydney-0")

	removal := exec.CommandContext(t.Context(), executable, "user", "remove", "edge-reader", "--without-quorum")
	removal.Dir, removal.Env = d.operatorDirectory, append(os.Environ(), "LEASEKV_ADMIN_USER=node:tokyo-0")
	output, err := removal.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "NOT in force: it has not reached london-0, sydney-0")

	require.Contains(t, d.runTool(t, "recover --accept-data-loss --assume-powered-off --destroyed london-0,sydney-0"), "its certificates are revoked")
	for _, name := range []string{"london-0", "sydney-0"} {
		_, err := security.LoadCredentials(d.operatorDirectory, name)
		require.ErrorIs(t, err, revocation.ErrRevoked, name)
	}
	waitUntil(t, func() error { return application.Get(t.Context(), "card").Err() })
	require.ErrorContains(t, d.connectWithAccess(t, "tokyo-0", removedAccess).Get(t.Context(), "card").Err(), "WRONGPASS")
}

// An earlier release, or a machine without the CA key, may have removed the node without a revocation.
func TestReusedNameRevokesTheCertificateOfTheFormerNode(t *testing.T) {
	t.Parallel()
	d := newSecureDeployment(t).startCluster(t)
	former := topology.Node{Name: "tokyo-1", PeerAddress: "127.0.0.1:1", ClientAddress: "127.0.0.1:2", AdminAddress: "127.0.0.1:3"}
	require.NoError(t, security.IssueNodeCertificate(d.operatorDirectory, former))
	for _, path := range []string{"ca.crt", "users.toml", "nodes/tokyo-1.pem"} {
		d.copyFile(t, path, former.Name, path)
	}
	basePort, err := devcluster.FindFreeBasePort(1)
	require.NoError(t, err)
	addition := d.newCommand(t, fmt.Sprint("node add tokyo-1 --site tokyo --host 127.0.0.1:", basePort))
	require.NoError(t, addition.Start())
	t.Cleanup(func() { _ = addition.Wait() }) // The end of t.Context has killed it.
	waitUntil(t, func() error {
		configuration, err := config.Load(filepath.Join(d.operatorDirectory, "cluster.toml"))
		if err == nil && configuration.Cluster.FindNode(former.Name) == nil {
			return errors.New("cluster.toml lacks the new node")
		}
		return err
	})
	_, err = security.LoadCredentials(d.operatorDirectory, former.Name)
	require.NoError(t, err)
	d.copyFile(t, "ca.crl", former.Name, "ca.crl")
	_, err = security.LoadCredentials(filepath.Join(d.hostsDirectory, former.Name), former.Name)
	require.ErrorIs(t, err, revocation.ErrRevoked)
}
