package workload

import (
	"context"
	"fmt"
	"math"
	"net"
	"strconv"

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

// SetProbePorts gives each site the ProbeAddress of its first node's client port plus offset.
func (o *Options) SetProbePorts(offset int) error {
	for index := range o.Sites {
		site := &o.Sites[index]
		host, portText, err := net.SplitHostPort(site.Nodes[0].ClientAddress)
		if err != nil {
			return err
		}
		port, err := strconv.Atoi(portText)
		if port += offset; err != nil || port < 1 || port > math.MaxUint16 {
			return fmt.Errorf("client port %s plus probe port offset %d is not a port", portText, offset)
		}
		site.ProbeAddress = net.JoinHostPort(host, strconv.Itoa(port))
	}
	return nil
}

func getNodeStatus(ctx context.Context, node Node) (*status.Node, error) {
	document, err := admin.NewClient(node.AdminAddress).GetStatus(ctx)
	return &document.Node, err
}
