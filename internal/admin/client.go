package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/admin/adminhttp"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

const (
	requestTimeout      = adminhttp.RequestTimeout
	maxParallelRequests = 64
)

// userVariable names the environment variable that selects the user of NewClusterClient.
const userVariable = "LEASEKV_ADMIN_USER"

// nodeUserPrefix and a node's name stand for the holder of that node's certificate.
const nodeUserPrefix = "node:"

const certificateHint = "or run the command at a node, with " + userVariable + "=" + nodeUserPrefix + "NAME"

// Client calls the admin port of one node.
type Client struct {
	address string
	access  security.ClientAccess
	// target, unless nil, is the only node that may serve the requests.
	target *Target
	// credentialsDirectory is set if a refused action may be repeated with the certificate of target.
	credentialsDirectory string
}

// ResponseError is a reply with a status code other than 200.
type ResponseError = adminhttp.ResponseError

// NewClient returns a client for the admin port at address (host:port) of a cluster without TLS.
func NewClient(address string) *Client { return &Client{address: address} }

// NewClusterClient returns a client for a tool. With TLS it needs the CA bundle and the password file of the user
// that LEASEKV_ADMIN_USER names, by default admin. A node has no password file, and uses NewNodeClient.
func NewClusterClient(configuration *config.Config, address string) (*Client, error) {
	loadAccess := security.LoadClientAccess
	name, isNode := strings.CutPrefix(cmp.Or(os.Getenv(userVariable), security.AdminUserName), nodeUserPrefix)
	if isNode {
		loadAccess = security.LoadNodeAccess
	}
	access, err := loadAccess(configuration.CredentialsDirectory, name)
	if err != nil {
		return nil, err
	}
	return &Client{address: address, access: access, target: &Target{DeploymentID: configuration.DeploymentID}, credentialsDirectory: configuration.CredentialsDirectory}, nil
}

// NewNodeClient returns a client with which one node calls the node peer. credentials is nil without TLS.
func NewNodeClient(credentials *security.Credentials, deploymentID uint64, peer *topology.Node) *Client {
	client := &Client{address: peer.AdminAddress, target: &Target{DeploymentID: deploymentID, NodeName: peer.Name}}
	if credentials != nil {
		client.access.TLSConfig = credentials.GetPeerClientConfig(peer.Name)
	}
	return client
}

// NewUserClient returns a client that presents access.
func NewUserClient(access security.ClientAccess, address string) *Client {
	return &Client{address: address, access: access}
}

// Call sends request as JSON unless it is nil, and decodes the JSON reply into response unless that is nil.
// The error for a status code other than 200 wraps a *ResponseError.
func (c *Client) Call(ctx context.Context, method, path string, request, response any) error {
	content, err := c.sendRequest(ctx, method, path, request)
	if err != nil || response == nil {
		return err
	}
	if err := json.Unmarshal(content, response); err != nil {
		return fmt.Errorf("decode the reply of %s to %s %s: %w", c.address, method, path, err)
	}
	return nil
}

// GetStatus returns the node's /status.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	var result Status
	err := c.Call(ctx, http.MethodGet, "/status", nil, &result)
	return result, err
}

// Bootstrap calls Node.Bootstrap.
func (c *Client) Bootstrap(ctx context.Context, request BootstrapRequest) error {
	return c.postBootstrapRequest(ctx, "/bootstrap", request)
}

// postBootstrapRequest presents the node's certificate in the first attempt, because no majority exists yet.
func (c *Client) postBootstrapRequest(ctx context.Context, path string, request BootstrapRequest) error {
	if certified, err := c.addCertificate(); err == nil { // Call reports the error if the node needs the certificate.
		c = certified
	}
	return c.Call(ctx, http.MethodPost, path, request, nil)
}

// checkCertificate returns an error unless the node would take an action from c without a majority.
func (c *Client) checkCertificate(ctx context.Context) error {
	certified, err := c.addCertificate()
	if err == nil {
		certified.access.UserName = "" // Only the certificate authenticates the query.
		_, err = certified.GetStatus(ctx)
	} else if c.access.TLSConfig == nil || c.access.UserName == "" { // Without a user, c has a member's certificate.
		return nil
	}
	return err
}

// SetFaults calls Node.SetFaults.
func (c *Client) SetFaults(ctx context.Context, faults wan.Faults) error {
	return c.Call(ctx, http.MethodPut, "/faults", faults, nil)
}

func (c *Client) sendRequest(ctx context.Context, method, path string, body any) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := c.OpenResponse(ctx, method, path, body)
	if refusal, isRefusal := errors.AsType[*ResponseError](err); isRefusal && strings.HasSuffix(refusal.Message, certificateRequirement) {
		response, err = c.repeatWithCertificate(ctx, refusal, method, path, body)
	}
	if err != nil {
		return nil, err
	}
	defer response.Close()
	content, err := io.ReadAll(io.LimitReader(response, adminhttp.MaxResponseBytes))
	if err != nil {
		return nil, fmt.Errorf("%s %s%s: %w", method, c.address, path, err)
	}
	return content, nil
}

// addCertificate returns a copy of c that also presents the certificate of its target.
func (c *Client) addCertificate() (*Client, error) {
	if c.credentialsDirectory == "" {
		return nil, errors.New("the client has no credentials directory")
	}
	nodeAccess, err := security.LoadNodeAccess(c.credentialsDirectory, c.target.NodeName)
	certified := *c
	certified.access.TLSConfig = nodeAccess.TLSConfig
	return &certified, err
}

// repeatWithCertificate keeps the password, which names the user in the audit log. The first attempt has no certificate,
// because an earlier release would then ignore the password.
func (c *Client) repeatWithCertificate(ctx context.Context, refusal *ResponseError, method, path string, body any) (io.ReadCloser, error) {
	certified, err := c.addCertificate()
	if err != nil {
		return nil, &ResponseError{StatusCode: refusal.StatusCode, Message: fmt.Sprintf("%s: %v; %s", refusal.Message, err, certificateHint)}
	}
	return certified.OpenResponse(ctx, method, path, body)
}

// OpenResponse returns the body of a response with status code 200. It has no timeout but that of ctx.
func (c *Client) OpenResponse(ctx context.Context, method, path string, body any) (io.ReadCloser, error) {
	return adminhttp.Endpoint{Address: c.address, Access: c.access, Target: (*adminhttp.Target)(c.target)}.OpenResponse(ctx, method, path, body)
}

// CallEach calls call with every element of nodes and its index, with bounded parallelism, and returns the
// first error. An error does not cancel the other calls.
func CallEach[Element any](nodes []Element, call func(index int, node Element) error) error {
	var group errgroup.Group
	group.SetLimit(maxParallelRequests)
	for index, node := range nodes {
		group.Go(func() error { return call(index, node) })
	}
	return group.Wait()
}
