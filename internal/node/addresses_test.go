package node

import (
	"context"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/peersocket"
)

func TestLoopbackNameListensOnAllInterfacesOnlyForRemotePeers(t *testing.T) {
	t.Parallel()
	hosts := map[string]string{"localhost": "127.0.0.1", "self.test": "127.0.1.1", "local.test": "127.0.1.2", "remote.test": "192.0.2.1"}
	resolver := &peersocket.Resolver{LookUpHost: func(_ context.Context, _, host string) ([]netip.Addr, error) {
		return []netip.Addr{netip.MustParseAddr(hosts[host])}, nil
	}}
	for _, test := range []struct{ host, peerHost, expected string }{
		{"self.test", "remote.test", ""},
		{"self.test", "192.0.2.1", ""},
		{"self.test", "local.test", "127.0.1.1"},
		{"localhost", "remote.test", "127.0.0.1"},
		{"127.0.1.1", "remote.test", "127.0.1.1"},
		{"remote.test", "remote.test", "192.0.2.1"},
	} {
		actual, err := selectListenHost(resolver, test.host, []topology.Node{{PeerAddress: test.host + ":1"}, {PeerAddress: test.peerHost + ":1"}})
		require.NoError(t, err)
		require.Equal(t, test.expected, actual, "%+v", test)
	}
}
