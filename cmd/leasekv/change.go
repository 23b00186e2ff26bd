package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/membership"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const (
	changePollInterval = 500 * time.Millisecond
	// maxReasonCount bounds the reasons in one line of progress.
	maxReasonCount    = 3
	defaultClientPort = 7000
)

// changeFlags are the flags of every command that changes the membership.
type changeFlags struct {
	ConfigPath string `name:"config" default:"cluster.toml" help:"Configuration of the cluster. A change rewrites it."`
	IsJSON     bool   `name:"json" help:"Print one JSON object per line."`
}

// changeEvent is one line of output. It has Progress, Search, NewNode, RemovedNode or RevocationStep.
type changeEvent struct {
	*membership.Progress
	Search      string         `json:"search,omitempty"`
	NewNode     *topology.Node `json:"new_node,omitempty"`
	RemovedNode *topology.Node `json:"removed_node,omitempty"`
	// RevocationStep accompanies RemovedNode in a cluster with TLS, and is alone if a new node has the name of a former one.
	RevocationStep string `json:"revocation_step,omitempty"`
}

// runChange requests the placement that getTarget returns. command identifies the change, so that repeating an
// interrupted command resumes it.
func (f *changeFlags) runChange(ctx context.Context, output io.Writer, getTarget func(*topology.Cluster) (*topology.Cluster, error), command ...string) error {
	configuration, err := config.Load(f.ConfigPath)
	if err != nil {
		return err
	}
	getCheckedTarget := func(current *topology.Cluster) (*topology.Cluster, error) {
		target, err := getTarget(current)
		if err != nil {
			return nil, err
		}
		return target, configuration.CheckAddedNodes(current, target)
	}
	return f.runRequest(ctx, output, membership.NewChange(strings.Join(command, " "), getCheckedTarget))
}

func (f *changeFlags) runRequest(ctx context.Context, output io.Writer, request membership.Request) error {
	configuration, err := config.Load(f.ConfigPath)
	if err != nil {
		return err
	}
	previousLine, written := "", configuration.Cluster
	printEvent := func(event changeEvent) {
		if line := f.formatEvent(event, configuration); line != previousLine {
			previousLine = line
			fmt.Fprintln(output, line)
		}
	}
	coordinator := membership.Coordinator{
		Nodes: membership.NewClient(configuration), PollInterval: changePollInterval, FileCluster: configuration.Cluster,
		PrepareNode: func(node topology.Node, current *topology.Cluster) error {
			if err := configuration.CheckNewNode(node); err != nil {
				return err
			}
			if step, err := revokeFormerNodes(configuration.CredentialsDirectory, node, current); err != nil {
				return err
			} else if step != "" {
				printEvent(changeEvent{RevocationStep: step})
			}
			return security.IssueNodeCertificate(configuration.CredentialsDirectory, node)
		},
		ReportProgress: func(progress membership.Progress) { printEvent(changeEvent{Progress: &progress}) },
		AdoptCluster: func(cluster *topology.Cluster) error {
			if !cluster.IsNewerThan(written) {
				return nil
			}
			removals, err := revokeRemovedNodes(configuration.CredentialsDirectory, written.Nodes, cluster)
			if err != nil {
				return wrapConfigUpdateError(err, security.GetRevocationListPath(configuration.CredentialsDirectory), cluster, "run leasekv node resume")
			}
			if err := updateConfigFile(f.ConfigPath, cluster); err != nil {
				return wrapConfigUpdateError(err, f.ConfigPath, cluster, "run leasekv node resume")
			}
			for _, removal := range removals {
				printEvent(removal)
			}
			for _, node := range cluster.Nodes {
				if written.GetNode(node.ID) == nil {
					printEvent(changeEvent{NewNode: &node})
				}
			}
			written = cluster
			return nil
		},
	}
	return coordinator.Run(ctx, request)
}

// updateConfigFile reads the file again, because a setting may have been edited, or another command may have written a
// newer configuration, while this one waited.
func updateConfigFile(path string, cluster *topology.Cluster) error {
	current, err := config.Load(path)
	if err != nil || !cluster.IsNewerThan(current.Cluster) {
		return err
	}
	return config.WriteForCluster(path, current, cluster)
}

// wrapConfigUpdateError reports that the nodes have cluster, although the update of the file at path failed with err.
func wrapConfigUpdateError(err error, path string, cluster *topology.Cluster, nextStep string) error {
	return fmt.Errorf("the cluster has membership version %d, but the update of %s failed: %w\n"+
		"the change is not undone; make the directory of that file writable, and %s", cluster.Version, path, err, nextStep)
}

func (f *changeFlags) formatEvent(event changeEvent, configuration *config.Config) string {
	switch {
	case f.IsJSON:
		encoded, _ := json.Marshal(event) // Every field is encodable.
		return string(encoded)
	case event.Search != "":
		return event.Search
	case event.NewNode != nil:
		files, name := f.ConfigPath, event.NewNode.Name
		if directory := configuration.CredentialsDirectory; directory != "" {
			files += ", " + security.GetBundlePath(directory)
			if _, err := os.Stat(security.GetRevocationListPath(directory)); err == nil {
				files += ", " + security.GetRevocationListPath(directory)
			}
			files += ", " + security.GetUsersPath(directory) + " and " + security.GetNodeCertificatePath(directory, name)
		}
		return fmt.Sprintf("node %s has ID %d: copy %s to its host, and start it with an empty data directory", name, event.NewNode.ID, files)
	case event.RemovedNode != nil:
		return event.describeRemoval()
	case event.RevocationStep != "":
		return event.RevocationStep
	case event.IsDone:
		return fmt.Sprintf("version %d: done", event.Version)
	}
	line := fmt.Sprintf("version %d", event.Version)
	if event.Step != "" {
		line += ": " + string(event.Step)
	}
	if reasons := event.WaitingFor; len(reasons) > maxReasonCount {
		line += fmt.Sprintf(": %s; and %d more", strings.Join(reasons[:maxReasonCount], "; "), len(reasons)-maxReasonCount)
	} else if len(reasons) > 0 {
		line += ": " + strings.Join(reasons, "; ")
	}
	return line
}

func (e changeEvent) describeRemoval() string {
	return strings.TrimSpace(fmt.Sprintf("node %s with ID %d is removed: stop it and delete its data directory\n%s", e.RemovedNode.Name, e.RemovedNode.ID, e.RevocationStep))
}

// nodeHost is the argument HOST[:CLIENT_PORT].
type nodeHost struct {
	host       string
	clientPort int
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *nodeHost) UnmarshalText(text []byte) error {
	const maxClientPort = 65535 - 2*config.PortSpacing
	*h = nodeHost{host: trimIPv6Brackets(string(text)), clientPort: defaultClientPort}
	if host, port, err := net.SplitHostPort(h.host); err == nil {
		h.host = host
		h.clientPort, _ = strconv.Atoi(port) // An error leaves the port out of range.
	}
	if !config.IsValidHost(h.host) || h.clientPort < 1 || h.clientPort > maxClientPort {
		return fmt.Errorf("host is %q, expected HOST or HOST:CLIENT_PORT with a port from 1 to %d", text, maxClientPort)
	}
	return nil
}

// trimIPv6Brackets returns ::1 for [::1], and any other host unchanged.
func trimIPv6Brackets(host string) string {
	if trimmed, _, err := net.SplitHostPort(host + ":0"); err == nil && net.ParseIP(trimmed) != nil {
		return trimmed
	}
	return host
}

func (h nodeHost) String() string { return h.formatAddress(h.clientPort) }

func (h nodeHost) formatAddress(port int) string { return net.JoinHostPort(h.host, strconv.Itoa(port)) }

func (h nodeHost) buildNode(name string) topology.Node {
	ports := config.NewPorts(h.clientPort)
	return topology.Node{
		Name: name, ClientAddress: h.formatAddress(ports.Client), AdminAddress: h.formatAddress(ports.Admin), PeerAddress: h.formatAddress(ports.Peer),
	}
}
