package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

type certificateRevokeCommand struct {
	Name string `arg:"" name:"node" help:"Name of a member or of a removed node."`
}

func (c *certificateRevokeCommand) Run(parent *certificateCommand, output io.Writer) error {
	configuration, err := parent.loadConfig()
	if err != nil {
		return err
	}
	directory := configuration.CredentialsDirectory
	if err := security.RevokeCertificates(directory, c.Name, false); err != nil {
		return err
	}
	fmt.Fprintf(output, "revoked the certificates of node %s\n", c.Name)
	node := configuration.Cluster.FindNode(c.Name)
	for _, kind := range []security.CertificateKind{security.NodeCertificate, security.ClientPortCertificate} {
		if _, err := kind.ReadCertificate(directory, c.Name); node == nil || err != nil && kind == security.ClientPortCertificate {
			continue
		}
		if err := security.IssueNodeCertificates(directory, []topology.Node{*node}, security.CertificateOptions{Kind: kind, KeepsOldHosts: true}); err != nil {
			return err
		}
		fmt.Fprintf(output, "First copy the new %s to that node.\n", kind.GetPath(directory, c.Name))
	}
	_, err = fmt.Fprintf(output, "Copy %s to every node, proxy and client.\n", security.GetRevocationListPath(directory))
	return err
}

// revokeRemovedNodes returns an event for each node of previous that cluster lacks, with the operator's remaining step.
func revokeRemovedNodes(directory string, previous, cluster *topology.Cluster) (events []changeEvent, err error) {
	for _, node := range previous.Nodes {
		if cluster.GetNode(node.ID) != nil {
			continue
		}
		event := changeEvent{RemovedNode: &node}
		if directory != "" {
			// The current certificate of a replaced node is already that of its successor.
			switch err := security.RevokeCertificates(directory, node.Name, cluster.FindNode(node.Name) != nil); {
			case err == nil:
				event.RevocationStep = fmt.Sprintf("its certificates are revoked: copy %s to every node, proxy and client", security.GetRevocationListPath(directory))
			case errors.Is(err, security.ErrCannotRevoke):
				event.RevocationStep = fmt.Sprintf("its certificates are NOT revoked (%v): use your own CA, or run leasekv cert revoke %s on the operator's machine", err, node.Name)
			default:
				return nil, err
			}
		}
		events = append(events, event)
	}
	return events, nil
}
