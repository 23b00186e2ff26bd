package admin

import (
	"fmt"
	"net/http"
	"net/url"

	"github.com/leasekv/leasekv/internal/admin/adminhttp"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const (
	deploymentHeader = adminhttp.DeploymentHeader
	nodeHeader       = adminhttp.NodeHeader
)

// Target is the node for which a request is intended.
type Target adminhttp.Target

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
