package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const (
	settingsQueryTimeout = 2 * time.Second
	// settingsCallTimeout covers a node's checks, its two updates of the record, and its wait for the other nodes.
	settingsCallTimeout = 25 * time.Second
)

// settingsChangeFlags are the flags of every command that changes the cluster-wide settings.
type settingsChangeFlags struct {
	Timeout     time.Duration `default:"15s" help:"How long to repeat a change that finds no majority of the voters."`
	SkipsQuorum bool          `name:"without-quorum" help:"Make the change even if the cluster accepts no writes. It can undo a concurrent change."`
}

// settingsClient reads and changes the cluster-wide settings.
type settingsClient struct {
	connector admin.Connector
	cluster   *topology.Cluster
	// members have answered, have joined the cluster and know cluster versions. The first has the newest settings, and the most common files.
	members []admin.NodeReport
	// failure says why members is empty.
	failure error
	// isClusterVersionKnown is set if a member of any release answers, or every node does.
	isClusterVersionKnown bool
	// areCredentialsRefused is set if they cannot be loaded, or if a node does not accept the password or has an unknown certificate.
	areCredentialsRefused bool
}

func connectToSettings(ctx context.Context, configuration *config.Config) *settingsClient {
	connector := admin.NewToolConnector(configuration)
	report := admin.CollectReport(ctx, configuration.Cluster, connector, settingsQueryTimeout)
	c := &settingsClient{connector: connector, cluster: report.Cluster, isClusterVersionKnown: report.ReachableNodeCount == len(report.Nodes)}
	if _, err := admin.NewClusterClient(configuration, ""); err != nil {
		c.failure, c.areCredentialsRefused = err, true
		return c
	}
	holderCounts := map[string]int{}
	for _, node := range report.Nodes {
		c.areCredentialsRefused = c.areCredentialsRefused || admin.IsCredentialError(node.CallError)
		isMember := node.Status != nil && node.Status.ClusterID != "" && !node.Status.IsRemoved
		if c.isClusterVersionKnown = c.isClusterVersionKnown || isMember; isMember && node.Status.ClusterVersion != 0 {
			c.members = append(c.members, node)
			holderCounts[fmt.Sprint(node.SettingDigests)]++
		}
	}
	if len(c.members) == 0 {
		c.failure = fmt.Errorf("no member of the cluster answers with this release (%s: %s)", report.Nodes[0].Name, cmp.Or(report.Nodes[0].Problem, report.Nodes[0].Release))
	}
	slices.SortStableFunc(c.members, func(left, right admin.NodeReport) int {
		return cmp.Or(cmp.Compare(right.Status.StoredSettingsTimestamp, left.Status.StoredSettingsTimestamp),
			holderCounts[fmt.Sprint(right.SettingDigests)]-holderCounts[fmt.Sprint(left.SettingDigests)], cmp.Compare(left.Problem, right.Problem))
	})
	return c
}

func (c *settingsClient) getClusterVersion() (version topology.ClusterVersion) {
	for _, member := range c.members {
		version = max(version, topology.ClusterVersion(member.Status.ClusterVersion))
	}
	return version
}

func (c *settingsClient) getView(ctx context.Context) (view settings.View, err error) {
	err = c.failure
	for _, member := range c.members {
		if err = c.connector.CallNode(ctx, c.cluster.FindNode(member.Name), settingsQueryTimeout, http.MethodGet, settings.Path, nil, &view); err == nil {
			break
		}
	}
	return view, err
}

// applyChange tries one member after another, until one stores or refuses the change.
func (c *settingsClient) applyChange(ctx context.Context, flags settingsChangeFlags, change settings.Change) (result settings.Result, err error) {
	if c.failure != nil {
		return result, c.failure
	}
	change.RequestID, change.SkipsQuorum = rand.Text(), flags.SkipsQuorum
	change.SeenTimestamp, change.UsersDigest = uint64(c.members[0].Status.StoredSettingsTimestamp), c.members[0].SettingDigests[settings.UsersKey]
	for attempt, deadline := 0, time.Now().Add(flags.Timeout); ; attempt++ {
		name := c.members[attempt%len(c.members)].Name
		err = c.connector.CallNode(ctx, c.cluster.FindNode(name), settingsCallTimeout, http.MethodPost, settings.Path, change, &result)
		response, isResponse := errors.AsType[*admin.ResponseError](err)
		if isResponse {
			err = errors.New(response.Message)
		}
		switch isRefused := isResponse && response.StatusCode != http.StatusServiceUnavailable; {
		case err == nil || isRefused && attempt == 0:
			return result, err
		case isRefused:
			return result, fmt.Errorf("%w: %w", security.ErrUnknownOutcome, err)
		case time.Now().After(deadline) && (isResponse || attempt > 0) || ctx.Err() != nil: // One silent node can use up the timeout.
			return result, fmt.Errorf("%w (%s: %w); see leasekv status, and if the cluster accepts no writes, add --without-quorum", security.ErrUnknownOutcome, name, err)
		}
		fmt.Fprintf(os.Stderr, "%s: %v; trying again\n", name, err)
		time.Sleep(changePollInterval)
	}
}

func (c *settingsClient) describeResult(change settings.Change, result settings.Result) string {
	nodeCount := len(c.cluster.Nodes)
	return fmt.Sprintf("%s: in force at %d of %d nodes\n", change.Describe(), nodeCount-len(result.UnreachedNodes), nodeCount)
}

// checkReached returns an error that names the nodes that a stored change has not reached, if there are any.
func checkReached(result settings.Result) error {
	if len(result.UnreachedNodes) == 0 {
		return nil
	}
	if result.UnreachedRangeCount > 0 {
		return fmt.Errorf("the change is stored, but is NOT in force: it has not reached %s, which are a majority of the voters of %d ranges "+
			"and may still serve the previous users; stop, firewall or reconnect them", strings.Join(result.UnreachedNodes, ", "), result.UnreachedRangeCount)
	}
	return fmt.Errorf("the change is stored, but has not reached %s; a node adopts it as soon as it reaches a voter", strings.Join(result.UnreachedNodes, ", "))
}
