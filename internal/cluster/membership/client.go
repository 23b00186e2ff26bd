package membership

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const (
	// recordTimeout covers a read and a write at the node, each of which is answered within 4 s.
	recordTimeout = 10 * time.Second
	statusTimeout = 3 * time.Second
)

// Client implements Nodes on the admin ports. One goroutine uses it at a time.
type Client struct {
	connector admin.Connector
	cluster   *topology.Cluster // The latest that is known.
	nodeIndex int               // Of the node that answered last.
}

// NewClient returns a client that first contacts the nodes of configuration.
func NewClient(configuration *config.Config) *Client {
	return &Client{connector: admin.NewToolConnector(configuration), cluster: configuration.Cluster}
}

func (c *Client) callNode(ctx context.Context, method string, request, response any) error {
	return c.connector.CallNode(ctx, &c.cluster.Nodes[c.nodeIndex%len(c.cluster.Nodes)], recordTimeout, method, Path, request, response)
}

// ReadRecord implements Nodes. It tries one node after another.
func (c *Client) ReadRecord(ctx context.Context) (*Record, error) {
	var err error
	for range c.cluster.Nodes {
		record := new(Record)
		if err = c.callNode(ctx, http.MethodGet, nil, record); err == nil {
			if err = record.validate(); err == nil {
				c.cluster = record.Cluster
				return record, nil
			}
		}
		c.nodeIndex++
	}
	return nil, fmt.Errorf("none of the %d nodes can read the membership: %w", len(c.cluster.Nodes), err)
}

// WriteRecord implements Nodes.
func (c *Client) WriteRecord(ctx context.Context, record *Record) error {
	return c.callNode(ctx, http.MethodPut, record, nil)
}

// ReadCluster implements Nodes.
func (c *Client) ReadCluster(ctx context.Context, node *topology.Node) (*topology.Cluster, error) {
	return QueryCluster(ctx, node, c.connector)
}

// QueryCluster returns the configuration that node uses.
func QueryCluster(ctx context.Context, node *topology.Node, connector admin.Connector) (*topology.Cluster, error) {
	cluster := new(topology.Cluster)
	return cluster, connector.CallNode(ctx, node, recordTimeout, http.MethodGet, admin.ClusterPath, nil, cluster)
}

// CollectStatuses implements Nodes.
func (c *Client) CollectStatuses(ctx context.Context, nodes []topology.Node) Statuses {
	return QueryStatuses(ctx, nodes, c.connector)
}

// ListCopies implements Nodes.
func (c *Client) ListCopies(ctx context.Context, cluster *topology.Cluster) map[topology.NodeID][]forcedrecovery.Copy {
	return QueryCopies(ctx, cluster, c.connector)
}

// QueryCopies asks each node of cluster once.
func QueryCopies(ctx context.Context, cluster *topology.Cluster, connector admin.Connector) map[topology.NodeID][]forcedrecovery.Copy {
	return (&admin.RecoveryClient{Context: ctx, Connector: connector, Cluster: cluster, Timeout: statusTimeout}).ListCopies()
}

// QueryStatuses asks each of nodes once.
func QueryStatuses(ctx context.Context, nodes []topology.Node, connector admin.Connector) Statuses {
	statuses := make(Statuses)
	for index, node := range admin.QueryNodes(ctx, nodes, connector, statusTimeout) {
		if node.Status != nil {
			statuses[nodes[index].ID] = &node.Status.Node
		}
	}
	return statuses
}
