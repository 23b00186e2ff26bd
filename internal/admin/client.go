package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"leasekv/internal/wan"
)

const (
	requestTimeout      = 30 * time.Second
	pollInterval        = 20 * time.Millisecond
	maxPollInterval     = 250 * time.Millisecond
	maxParallelRequests = 64
)

// httpClient ignores proxy variables, and keeps no idle connection that a node restart could invalidate.
var httpClient = &http.Client{Timeout: requestTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

// Client calls the admin port of one node.
type Client struct {
	address string
}

// NewClient returns a client for the admin port at address (host:port).
func NewClient(address string) *Client { return &Client{address: address} }

// GetStatus returns the node's /status.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	var result Status
	content, err := c.sendRequest(ctx, http.MethodGet, "/status", nil)
	if err != nil {
		return result, err
	}
	if err := json.Unmarshal(content, &result); err != nil {
		return result, fmt.Errorf("decode the status of %s: %w", c.address, err)
	}
	return result, nil
}

// Bootstrap calls Node.Bootstrap.
func (c *Client) Bootstrap(ctx context.Context, clusterID uint64, expectedProcessID string) error {
	_, err := c.sendRequest(ctx, http.MethodPost, "/bootstrap", bootstrapRequest{ClusterID: clusterID, ProcessID: expectedProcessID})
	return err
}

// SetFaults calls Node.SetFaults.
func (c *Client) SetFaults(ctx context.Context, faults wan.Faults) error {
	_, err := c.sendRequest(ctx, http.MethodPut, "/faults", faults)
	return err
}

func (c *Client) sendRequest(ctx context.Context, method, path string, body any) ([]byte, error) {
	var encoded bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&encoded).Encode(body); err != nil {
			return nil, fmt.Errorf("encode the body of %s %s: %w", method, path, err)
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://"+c.address+path, &encoded)
	if err != nil {
		return nil, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxBodyBytes))
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", method, request.URL, err)
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s: %s: %.500s", method, request.URL, response.Status, bytes.TrimSpace(content))
	}
	return content, nil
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

// WaitUntil polls check until it returns nil. If ctx ends first, the error has the cause and the last failure.
func WaitUntil(ctx context.Context, check func() error) error {
	var lastErr error
	for interval := pollInterval; ; interval = min(interval*3/2, maxPollInterval) {
		err := check()
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil { // A check that ctx interrupted says nothing about the node.
			lastErr = err
		}
		select {
		case <-ctx.Done():
			if cause := context.Cause(ctx); !errors.Is(lastErr, cause) {
				return fmt.Errorf("%w: %w", lastErr, cause)
			}
			return lastErr
		case <-time.After(interval):
		}
	}
}
