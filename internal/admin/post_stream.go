package admin

import (
	"context"
	"io"
	"net/http"

	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// NewDataClient returns a client that presents access, and that only node of that deployment serves.
func NewDataClient(access security.ClientAccess, deploymentID uint64, node *topology.Node) *Client {
	return &Client{address: node.AdminAddress, access: access, target: &Target{DeploymentID: deploymentID, NodeName: node.Name}}
}

// OpenStream posts request as JSON and returns the body of the response, which has no timeout. Its errors are those of Call.
func (c *Client) OpenStream(ctx context.Context, path string, request any) (io.ReadCloser, error) {
	return c.openResponse(ctx, http.MethodPost, path, request)
}
