package config

import (
	"cmp"
	"net"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// GetClusterClientAddress returns the address of node in the slot map. Behind a port mapping, the offset says nothing
// about the outer port, so without cluster_client_addr only the client address is known to be reachable.
func (c *Config) GetClusterClientAddress(node *topology.Node) string {
	for _, entry := range c.file.Nodes {
		if entry.ID == node.ID && (entry.ClusterClientAddress != "" || entry.isClientPortMapped()) {
			return cmp.Or(entry.ClusterClientAddress, node.ClientAddress)
		}
	}
	address, _ := topology.AddPortOffset(node.ClientAddress, c.ClusterClientPortOffset) // CheckNewNode has validated the sum.
	return address
}

func (e *NodeEntry) isClientPortMapped() bool {
	_, advertisedPort, _ := net.SplitHostPort(e.ClientAddress)
	_, listenPort, err := net.SplitHostPort(e.ClientListenAddress)
	return err == nil && listenPort != advertisedPort
}
