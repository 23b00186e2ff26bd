package admin

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"time"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// The routes of leasekv recover.
const (
	StoreClusterPath = ClusterPath + "?" + earlierRecoveryParameters + "&" + currentRecoveryParameter
	CopiesPath       = "/recovery/copies"
	FencesPath       = "/recovery/fences"
	ResumptionsPath  = "/recovery/resumptions"
)

// The first request that changes a node names the wire versions whose checks the command has. A node requires its own.
const (
	earlierRecoveryParameters = "version8&version9"
	currentRecoveryParameter  = "version10"
)

// RefuseOlderRecovery wraps the route of DistributeCluster. An older leasekv recover cannot read this node's copies, or
// lacks the checks against lost writes and a second serving epoch, and stops only if this request is refused.
func RefuseOlderRecovery(route Route) Route {
	handler := route.Handler
	route.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Values(deploymentHeader) != nil && !request.URL.Query().Has(currentRecoveryParameter) {
			writeResult(writer, errors.New("this node runs a newer release; run the leasekv command of that release"), http.StatusConflict)
			return
		}
		handler.ServeHTTP(writer, request)
	})
	return route
}

// EncodedCopies is a list of copies in gob encoding. It is a fraction of the size of JSON.
type EncodedCopies []byte

// EncodeCopies returns the reply of CopiesPath and FencesPath.
func EncodeCopies(copies []forcedrecovery.Copy) (EncodedCopies, error) {
	var buffer bytes.Buffer
	err := gob.NewEncoder(&buffer).Encode(copies)
	return buffer.Bytes(), err
}

// DecodeCopies reverses EncodeCopies.
func (e EncodedCopies) DecodeCopies() (copies []forcedrecovery.Copy, err error) {
	err = gob.NewDecoder(bytes.NewReader(e)).Decode(&copies)
	return copies, err
}

// RecoveryClient implements forcedrecovery.Nodes on the admin ports. One goroutine uses it at a time.
type RecoveryClient struct {
	// Context ends every call, since the methods of forcedrecovery.Nodes have none.
	Context   context.Context
	Connector Connector
	Cluster   *topology.Cluster
	// Timeout bounds each request.
	Timeout time.Duration
	// Errors has the failure of each node in the last request to all of them.
	Errors map[topology.NodeID]error
}

// getTimeout is shorter for a node whose last request timed out, so that it does not delay every step by Timeout.
func (c *RecoveryClient) getTimeout(id topology.NodeID) time.Duration {
	if errors.Is(c.Errors[id], context.DeadlineExceeded) {
		return c.Timeout / 5
	}
	return c.Timeout
}

// CollectStatuses returns the status of each node that answers.
func (c *RecoveryClient) CollectStatuses() map[topology.NodeID]Status {
	return callAllNodes(c, c.fetchStatus)
}

func (c *RecoveryClient) fetchStatus(node *topology.Node) (state Status, err error) {
	err = c.Connector.CallNode(c.Context, node, c.getTimeout(node.ID), http.MethodGet, "/status", nil, &state)
	return state, err
}

// MeasureClockOffsets omits the nodes that do not answer, and those of a release that does not report its time.
func (c *RecoveryClient) MeasureClockOffsets() map[topology.NodeID]forcedrecovery.ClockOffset {
	offsets := callAllNodes(c, func(node *topology.Node) (offset forcedrecovery.ClockOffset, _ error) {
		sentAt := time.Now()
		state, err := c.fetchStatus(node)
		if nodeTime := time.UnixMilli(int64(state.ClockTimeSeconds * 1000)); state.ClockTimeSeconds != 0 {
			offset = forcedrecovery.ClockOffset{Min: time.Until(nodeTime), Max: nodeTime.Sub(sentAt)}
		}
		return offset, err
	})
	maps.DeleteFunc(offsets, func(_ topology.NodeID, offset forcedrecovery.ClockOffset) bool {
		return offset == forcedrecovery.ClockOffset{}
	})
	return offsets
}

// callAllNodes returns the results of the nodes for which call succeeds.
func callAllNodes[Result any](c *RecoveryClient, call func(*topology.Node) (Result, error)) map[topology.NodeID]Result {
	results, failures := make([]Result, len(c.Cluster.Nodes)), make([]error, len(c.Cluster.Nodes))
	_ = CallEach(c.Cluster.Nodes, func(index int, node topology.Node) error { // failures has the errors.
		results[index], failures[index] = call(&node)
		return nil
	})
	resultsByNode := map[topology.NodeID]Result{}
	c.Errors = map[topology.NodeID]error{}
	for index, node := range c.Cluster.Nodes {
		if failures[index] == nil {
			resultsByNode[node.ID] = results[index]
		} else {
			c.Errors[node.ID] = fmt.Errorf("node %s: %w", node.Name, failures[index])
		}
	}
	return resultsByNode
}

// IsRunning reports whether the node itself replied to the last request to all nodes, even with a refusal.
func (c *RecoveryClient) IsRunning(id topology.NodeID) bool {
	response, isResponse := errors.AsType[*ResponseError](c.Errors[id])
	return c.Errors[id] == nil || isResponse && response.StatusCode != http.StatusMisdirectedRequest
}

// FetchNewestCluster sets Cluster to the newest configuration that it or any node has. It fails if no node answers.
func (c *RecoveryClient) FetchNewestCluster() error {
	for {
		queried := c.Cluster
		clusters := callAllNodes(c, func(node *topology.Node) (*topology.Cluster, error) {
			cluster := new(topology.Cluster)
			return cluster, c.Connector.CallNode(c.Context, node, c.getTimeout(node.ID), http.MethodGet, ClusterPath, nil, cluster)
		})
		if len(clusters) == 0 {
			return fmt.Errorf("none of the %d nodes answers: %w", len(queried.Nodes), c.Errors[queried.Nodes[0].ID])
		}
		for _, node := range queried.Nodes {
			// At the same rank, the table of a node replaces that of a file, which may have been edited.
			if cluster := clusters[node.ID]; cluster != nil && !c.Cluster.IsNewerThan(cluster) {
				c.Cluster = cluster
			}
		}
		if !c.Cluster.IsNewerThan(queried) {
			return nil
		}
	}
}

// DistributeCluster makes Cluster durable at every node that answers. It fails if one of them refuses, or none answers.
func (c *RecoveryClient) DistributeCluster() error {
	stored := callAllNodes(c, func(node *topology.Node) (struct{}, error) {
		return struct{}{}, c.Connector.CallNode(c.Context, node, c.getTimeout(node.ID), http.MethodPut, StoreClusterPath, c.Cluster, nil)
	})
	for _, node := range c.Cluster.Nodes {
		if err := c.Errors[node.ID]; err != nil && (len(stored) == 0 || c.IsRunning(node.ID)) {
			return fmt.Errorf("store membership version %d: %w", c.Cluster.Version, err)
		}
	}
	return nil
}

func (c *RecoveryClient) collectCopies(method, path string, request any) map[topology.NodeID][]forcedrecovery.Copy {
	return callAllNodes(c, func(node *topology.Node) (copies []forcedrecovery.Copy, err error) {
		var encoded EncodedCopies
		err = c.Connector.CallNode(c.Context, node, c.getTimeout(node.ID), method, path, request, &encoded)
		if err == nil {
			copies, err = encoded.DecodeCopies()
		}
		return copies, err
	})
}

// ListCopies implements forcedrecovery.Nodes.
func (c *RecoveryClient) ListCopies() map[topology.NodeID][]forcedrecovery.Copy {
	return c.collectCopies(http.MethodGet, CopiesPath, nil)
}

// StopVoters implements forcedrecovery.Nodes.
func (c *RecoveryClient) StopVoters(fences []forcedrecovery.Fence) map[topology.NodeID][]forcedrecovery.Copy {
	return c.collectCopies(http.MethodPost, FencesPath, fences)
}

// ResumeRanges implements forcedrecovery.Nodes.
func (c *RecoveryClient) ResumeRanges(id topology.NodeID, resumptions []forcedrecovery.Resumption) error {
	node := c.Cluster.GetNode(id)
	if node == nil {
		return fmt.Errorf("no node that answers can resume range %d", resumptions[0].Range)
	}
	err := c.Connector.CallNode(c.Context, node, c.getTimeout(node.ID), http.MethodPost, ResumptionsPath, resumptions, nil)
	if err != nil {
		return fmt.Errorf("node %s: %w", node.Name, err)
	}
	return nil
}

// Sleep implements forcedrecovery.Nodes.
func (c *RecoveryClient) Sleep(duration time.Duration) error {
	return retry.Sleep(c.Context, duration)
}

// ReadClock implements forcedrecovery.Nodes.
func (c *RecoveryClient) ReadClock() time.Time { return time.Now() }
