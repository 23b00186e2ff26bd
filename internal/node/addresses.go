package node

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/peersocket"
)

// addressesFileName is the file in the data directory that has the last addresses of each host name. It is a cache.
const addressesFileName = "addresses"

// resolveAddresses creates the resolver, and replaces the host names in the node's listen addresses.
func (s *server) resolveAddresses() (func() error, error) {
	s.resolver = s.newResolver()
	s.listenAddresses = s.options.Config.GetListenAddresses(s.self.Name)
	listen, listenHosts := &s.listenAddresses, map[string]string{"": ""}
	for _, address := range []*string{&listen.Peer, &listen.Client, &listen.ClusterClient, &listen.Admin} {
		host, port, err := net.SplitHostPort(*address)
		if err != nil {
			continue // The port is turned off.
		}
		if _, isResolved := listenHosts[host]; !isResolved {
			if listenHosts[host], err = selectListenHost(s.resolver, host, s.GetCluster().Nodes); err != nil {
				return nil, fmt.Errorf("listen address %s: %w", *address, err)
			} else if listenHosts[host] == "" {
				s.logger.Warn("listening on all interfaces, because this machine resolves its host name to a loopback address", "host", host)
			}
		}
		*address = net.JoinHostPort(listenHosts[host], port)
	}
	return nil, nil
}

func (s *server) newResolver() *peersocket.Resolver {
	path, saved := s.directory.GetPath(addressesFileName), map[string][]netip.Addr{}
	resolver := &peersocket.Resolver{Logger: s.logger}
	if content, err := os.ReadFile(path); err != nil || json.Unmarshal(content, &resolver.InitialAddresses) != nil {
		resolver.InitialAddresses = nil
	}
	maps.Copy(saved, resolver.InitialAddresses)
	var mutex sync.Mutex
	resolver.SaveAddresses = func(host string, addresses []netip.Addr) {
		mutex.Lock()
		defer mutex.Unlock()
		saved[host] = addresses
		content, err := json.Marshal(saved)
		if err == nil {
			err = disk.ReplaceFile(s.capacity.reserve.WrapFileSystem(disk.OS{}), path, content, disk.PrivateFileMode)
		}
		if err != nil {
			s.logger.Warn("cannot save the addresses of a host", "host", host, "error", err)
		}
	}
	return resolver
}

// selectListenHost returns the IP address of host. It returns the empty string, for all interfaces, if host is a name
// for loopback that nodes on other machines must reach: Debian's /etc/hosts maps a machine's name to 127.0.1.1.
func selectListenHost(resolver *peersocket.Resolver, host string, nodes []topology.Node) (string, error) {
	addresses, err := resolver.ResolveHost(context.Background(), host, peersocket.SlowLookupTime)
	if err != nil {
		return "", err
	}
	isRemote := func(node topology.Node) bool {
		peerHost, _, _ := net.SplitHostPort(node.PeerAddress)
		peerAddresses, err := resolver.ResolveHost(context.Background(), peerHost, 0)
		return err == nil && !peerAddresses[0].IsLoopback()
	}
	if addresses[0].IsLoopback() && host != "localhost" && net.ParseIP(host) == nil && slices.ContainsFunc(nodes, isRemote) {
		return "", nil
	}
	return addresses[0].String(), nil
}
