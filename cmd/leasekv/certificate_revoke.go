package main

import (
	"errors"
	"fmt"
	"io"
	"slices"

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

// revokeRemovedNodes returns an event for each distinct node of previous that cluster lacks, with the operator's remaining step.
// It must precede the update of the configuration file, because only the old file makes a repeated command find those nodes.
func revokeRemovedNodes(directory string, previous []topology.Node, cluster *topology.Cluster) (events []changeEvent, err error) {
	for _, node := range previous {
		if cluster.GetNode(node.ID) != nil || slices.ContainsFunc(events, func(event changeEvent) bool { return event.RemovedNode.ID == node.ID }) {
			continue
		}
		event := changeEvent{RemovedNode: &node}
		if directory != "" {
			if successor := cluster.FindNode(node.Name); successor != nil {
				err = security.RevokePredecessors(directory, *successor)
			} else {
				err = security.RevokeCertificates(directory, node.Name, false)
			}
			switch {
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

// revokeFormerNodes precedes the issue of a certificate for node. A certificate identifies a node by its name, so if cluster lacks the name, that of a
// former node would become valid again, unless its removal has revoked it. The result is the operator's remaining step, if any.
func revokeFormerNodes(directory string, node topology.Node, cluster *topology.Cluster) (revocationStep string, _ error) {
	name := node.Name
	if directory == "" {
		return "", nil
	}
	// A cluster that has returned to a copy assigns IDs again.
	if err := security.DeleteSuccessorRecord(directory, node); err != nil || cluster.FindNode(name) != nil {
		return "", err
	}
	switch err := security.RevokeCertificates(directory, name, false); {
	case err == nil:
		return fmt.Sprintf("the earlier certificates of the name %s are revoked: copy %s to every node, proxy and client, unless they have it",
			name, security.GetRevocationListPath(directory)), security.RecordSuccessor(directory, node)
	case errors.Is(err, security.ErrCannotRevoke): // The name is new, or another CA issues the certificates.
		return "", nil
	default:
		return "", err
	}
}
