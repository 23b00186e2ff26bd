package workload

import (
	"context"

	"leasekv/internal/admin"
	"leasekv/internal/config"
	"leasekv/internal/devcluster"
	"leasekv/internal/status"
	"leasekv/internal/topology"
	"leasekv/internal/wan"
)

// NewOptions returns the options that run profile against cluster. network, which may be nil, tells the freeze
// probe which site is farthest.
func NewOptions(cluster *topology.Cluster, network *wan.Topology, profile Profile) Options {
	options := Options{Profile: profile, GetStatus: getNodeStatus}
	for _, clusterSite := range cluster.Sites {
		site := Site{Name: clusterSite.Name}
		for _, id := range cluster.GetSiteNodes(site.Name) {
			node := cluster.GetNode(id)
			site.Nodes = append(site.Nodes, Node{node.Name, node.ClientAddress, node.AdminAddress, clusterSite.IsVoter})
		}
		for _, other := range cluster.Sites {
			if network != nil && network.GetRoundTrip(site.Name, other.Name) > network.GetRoundTrip(site.Name, site.FarthestSite) {
				site.FarthestSite = other.Name
			}
		}
		options.Sites = append(options.Sites, site)
	}
	return options
}

// NewDevOptions returns the options that run profile against a dev cluster.
func NewDevOptions(manifest *devcluster.Manifest, profile Profile) (Options, error) {
	configuration, err := config.Load(manifest.GetConfigPath())
	if err != nil {
		return Options{}, err
	}
	network, err := wan.LoadTopology(manifest.GetTopologyPath())
	if err != nil {
		return Options{}, err
	}
	return NewOptions(configuration.Cluster, network, profile), nil
}

func getNodeStatus(ctx context.Context, node Node) (*status.Node, error) {
	document, err := admin.NewClient(node.AdminAddress).GetStatus(ctx)
	return &document.Node, err
}
