package workload

import (
	"context"
	"fmt"
	"net/netip"
	"slices"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

// NewOptions returns the options that run profile against a cluster. network, which may be nil, tells the freeze
// probe which site is farthest.
func NewOptions(configuration *config.Config, network *wan.Topology, profile Profile) (Options, error) {
	access, err := security.LoadClientAccess(configuration.CredentialsDirectory, security.ApplicationUserName)
	if err != nil {
		return Options{}, err
	}
	adminAccess, err := security.LoadClientAccess(configuration.CredentialsDirectory, security.MonitorUserName)
	if err != nil {
		return Options{}, err
	}
	cluster, options := configuration.Cluster, Options{Profile: profile, Access: access}
	options.OmitsOnce = configuration.Clock.Source == config.ClockSourceNone
	options.GetStatus = func(ctx context.Context, node Node) (*status.Node, error) {
		document, err := admin.NewUserClient(adminAccess, node.AdminAddress).GetStatus(ctx)
		return &document.Node, err
	}
	for _, clusterSite := range cluster.Sites {
		nodeIDs := cluster.GetSiteNodes(clusterSite.Name)
		site := Site{Name: clusterSite.Name, GetHolderIndexes: func(slot topology.Slot) (indexes []int) {
			for _, id := range cluster.GetHolders(clusterSite.Name, slot.GetRange(cluster.RangeCount)) {
				indexes = append(indexes, slices.Index(nodeIDs, id))
			}
			return indexes
		}}
		for _, id := range nodeIDs {
			node := cluster.GetNode(id)
			clusterClientAddress, err := topology.AddPortOffset(node.ClientAddress, configuration.ClusterClientPortOffset)
			if err != nil {
				return Options{}, err
			}
			site.Nodes = append(site.Nodes, Node{
				Name: node.Name, ClientAddress: node.ClientAddress, AdminAddress: node.AdminAddress, IsVoter: clusterSite.IsVoter,
				ClusterClientAddress: clusterClientAddress,
			})
		}
		for _, other := range cluster.Sites {
			if network != nil && network.GetRoundTrip(site.Name, other.Name) > network.GetRoundTrip(site.Name, site.FarthestSite) {
				site.FarthestSite = other.Name
			}
		}
		options.Sites = append(options.Sites, site)
	}
	return options, nil
}

// NewDevOptions returns the options that run profile against a dev cluster.
func NewDevOptions(manifest *devcluster.Manifest, profile Profile) (Options, error) {
	configuration, err := config.LoadKnownKeys(manifest.GetConfigPath())
	if err != nil {
		return Options{}, err
	}
	network, err := wan.LoadTopology(manifest.GetTopologyPath())
	if err != nil {
		return Options{}, err
	}
	return NewOptions(configuration, network, profile)
}

// SetProbePorts sets each ProbeAddress and HeartbeatAddress to the node's client port plus offset.
func (o *Options) SetProbePorts(offset int) error {
	for siteIndex, site := range o.Sites {
		for index, node := range site.Nodes {
			address, err := topology.AddPortOffset(node.ClientAddress, offset)
			if err != nil {
				return fmt.Errorf("probe port offset: %w", err)
			}
			site.Nodes[index].HeartbeatAddress = address
		}
		o.Sites[siteIndex].ProbeAddress = site.Nodes[0].HeartbeatAddress
	}
	return nil
}

// SetProxies sets the ProxyAddress of the sites that are keys of addresses.
func (o *Options) SetProxies(addresses map[string]string) error {
	for name, address := range addresses {
		index := slices.IndexFunc(o.Sites, func(site Site) bool { return site.Name == name })
		if index < 0 {
			return fmt.Errorf("site %q of proxy %q is not in the cluster", name, address)
		}
		if parsed, _ := netip.ParseAddrPort(address); o.Access.Password != "" && !parsed.Addr().IsLoopback() {
			return fmt.Errorf("proxy address is %q, expected a loopback IP address and a port, because the password is sent without TLS", address)
		}
		o.Sites[index].ProxyAddress = address
	}
	return nil
}
