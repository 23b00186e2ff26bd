// Package adminhttp sends requests to an admin port. Unlike package admin, it imports no part of the server.
package adminhttp

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// The headers that name the node for which a request is intended.
const (
	DeploymentHeader = "Leasekv-Deployment"
	NodeHeader       = "Leasekv-Node"
)

// RequestTimeout bounds a request whose response is not a stream.
const RequestTimeout = 30 * time.Second

// MaxResponseBytes exceeds the size of the copies of topology.SlotCount ranges with their lineages.
const MaxResponseBytes = 32 << 20

// ResponseError is a reply with a status code other than 200.
type ResponseError struct {
	StatusCode int
	Message    string // The response body.
}

func (e *ResponseError) Error() string {
	return fmt.Sprintf("%d %s: %.500s", e.StatusCode, http.StatusText(e.StatusCode), e.Message)
}

// Target is the node for which a request is intended. An address may have passed to a node of another cluster.
type Target struct {
	DeploymentID uint64 // Zero if the configuration has no deployment_id.
	NodeName     string // Empty in a request for any node.
}

// SetHeaders names t in a request.
func (t Target) SetHeaders(header http.Header) {
	header.Set(DeploymentHeader, topology.FormatID(t.DeploymentID))
	header.Set(NodeHeader, url.QueryEscape(t.NodeName))
}

// Endpoint is the admin port of one node.
type Endpoint struct {
	Address string
	Access  security.ClientAccess
	// Target, unless nil, is the only node that may serve the requests.
	Target *Target
}

// OpenResponse sends body as JSON unless it is nil, and returns the body of a response with status code 200, which has no
// timeout. The error for another status code wraps a *ResponseError.
func (e Endpoint) OpenResponse(ctx context.Context, method, path string, body any) (io.ReadCloser, error) {
	var encoded bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&encoded).Encode(body); err != nil {
			return nil, fmt.Errorf("encode the body of %s %s: %w", method, path, err)
		}
	}
	scheme := "http://"
	if e.Access.TLSConfig != nil {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, method, scheme+e.Address+path, &encoded)
	if err != nil {
		return nil, err
	}
	if e.Target != nil {
		e.Target.SetHeaders(request.Header)
	}
	if e.Access.UserName != "" {
		request.SetBasicAuth(e.Access.UserName, e.Access.Password)
	}
	if body != nil { // A node that refuses the request closes the connection, and a write of the body would then hide the refusal.
		request.Header.Set("Expect", "100-continue")
	}
	// The context that a transport passes outlives the request, so each request to a silent node would leave a socket.
	dial := func(_ context.Context, network, address string) (net.Conn, error) {
		return e.Access.DialContext(ctx, network, address)
	}
	// The transport ignores proxy variables, and keeps no idle connection that a node restart could invalidate.
	httpClient := http.Client{Transport: &http.Transport{DisableKeepAlives: true, ExpectContinueTimeout: RequestTimeout, DialContext: dial, DialTLSContext: dial}}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(io.LimitReader(response.Body, MaxResponseBytes)) // The status code is the error even without its text.
	return nil, fmt.Errorf("%s %s: %w", method, request.URL, &ResponseError{StatusCode: response.StatusCode, Message: string(bytes.TrimSpace(content))})
}
