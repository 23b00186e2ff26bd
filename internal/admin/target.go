package admin

import (
	"fmt"
	"net/http"
	"net/url"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const (
	deploymentHeader = "Leasekv-Deployment"
	nodeHeader       = "Leasekv-Node"
)

// Target is the node for which a request is intended. An address may have passed to a node of another cluster.
type Target struct {
	DeploymentID uint64 // Zero if the configuration has no deployment_id.
	NodeName     string // Empty in a request for any node.
}

func (t Target) setHeaders(header http.Header) {
	header.Set(deploymentHeader, topology.FormatID(t.DeploymentID))
	header.Set(nodeHeader, url.QueryEscape(t.NodeName))
}

// WrapHandler returns a handler that refuses the requests that name another target than t.
func (t Target) WrapHandler(handler http.Handler, getClusterID func() uint64) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := t.checkHeaders(request.Header, getClusterID()); err != nil {
			writeResult(writer, err, http.StatusMisdirectedRequest)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

func (t Target) checkHeaders(header http.Header, clusterID uint64) error {
	if header.Values(deploymentHeader) == nil { // A client without a cluster.toml, such as Prometheus.
		return nil
	}
	deploymentID, err := topology.ParseID(header.Get(deploymentHeader))
	if err != nil {
		return fmt.Errorf("header %s: %w", deploymentHeader, err)
	}
	if name := header.Get(nodeHeader); name != "" && name != url.QueryEscape(t.NodeName) {
		return fmt.Errorf("this is node %q, not %.100q", t.NodeName, name)
	}
	return topology.CheckDeployment(deploymentID, t.DeploymentID, clusterID)
}
