package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// secureConfigFlag is the flag of the commands that edit the credentials directory.
type secureConfigFlag struct {
	ConfigPath string `name:"config" default:"cluster.toml" help:"Configuration of the cluster."`
}

func (f secureConfigFlag) loadConfig() (*config.Config, error) {
	configuration, err := config.Load(f.ConfigPath)
	if err == nil && configuration.CredentialsDirectory == "" {
		return nil, fmt.Errorf("%s: credentials_dir is empty, so the cluster has no certificates or users", f.ConfigPath)
	}
	return configuration, err
}

type certificateCommand struct {
	secureConfigFlag

	List     certificateListCommand   `cmd:"" help:"Show the issuer and expiry of each node certificate."`
	Issue    certificateIssueCommand  `cmd:"" help:"Issue or renew node certificates."`
	Revoke   certificateRevokeCommand `cmd:"" help:"Revoke every certificate of a node, and issue a new one if it is a member."`
	RotateCA certificateRotateCommand `cmd:"" name:"rotate-ca" help:"Create a new issuing CA, and add it to ca.crt."`
	RetireCA certificateRetireCommand `cmd:"" name:"retire-ca" help:"Remove all but the issuing CA from ca.crt."`
}

type certificateKindFlag struct {
	IsClientPort bool `name:"client-port" help:"Act on the short-lived certificates of the client ports, or on their CA."`
}

func (f certificateKindFlag) getKind() security.CertificateKind {
	if f.IsClientPort {
		return security.ClientPortCertificate
	}
	return security.NodeCertificate
}

// describeBundleCopies names the destinations of the bundles that a change of the CAs writes.
func (f certificateKindFlag) describeBundleCopies(directory string) string {
	if f.IsClientPort {
		return fmt.Sprintf("%s to every node, proxy and Go client, and %s to the other clients", security.GetBundlePath(directory), security.GetClientPortBundlePath(directory))
	}
	return security.GetBundlePath(directory) + " to every node and client"
}

type certificateListCommand struct {
	certificateKindFlag
	IsJSON bool `name:"json" help:"Print JSON."`
}

func (c *certificateListCommand) Run(parent *certificateCommand, output io.Writer) error {
	configuration, err := parent.loadConfig()
	if err != nil {
		return err
	}
	type summary struct {
		Node   string    `json:"node"`
		Issuer string    `json:"issuer"`
		Expiry time.Time `json:"expiry"`
	}
	var summaries []summary
	var errs []error
	rows := [][]any{{"NODE", "ISSUER", "EXPIRY"}}
	for _, node := range configuration.Cluster.Nodes {
		certificate, err := c.getKind().ReadCertificate(configuration.CredentialsDirectory, node.Name)
		if errs = append(errs, err); err == nil {
			summaries = append(summaries, summary{node.Name, certificate.Issuer.CommonName, certificate.NotAfter})
			rows = append(rows, []any{node.Name, certificate.Issuer.CommonName, certificate.NotAfter.Format(time.RFC3339)})
		}
	}
	return errors.Join(append(errs, printListing(output, c.IsJSON, summaries, rows))...)
}

// printListing prints document as JSON, or else rows as a table.
func printListing(output io.Writer, isJSON bool, document any, rows [][]any) error {
	if isJSON {
		return json.NewEncoder(output).Encode(document)
	}
	_, err := io.WriteString(output, formatTable(rows))
	return err
}

type certificateIssueCommand struct {
	certificateKindFlag
	Names         []string `arg:"" optional:"" name:"node" help:"Node names."`
	IsAll         bool     `name:"all" help:"Issue the certificates of all nodes."`
	DayCount      *uint16  `name:"days" placeholder:"N" help:"Validity in days (default: 730, or 3 with --client-port)."`
	ExtraHosts    []string `name:"extra-host" placeholder:"HOST" help:"A further DNS name or IP address, such as that of a load balancer."`
	DropsOldHosts bool     `name:"drop-old-hosts" help:"Do not keep the DNS names and IP addresses of the previous certificate."`
}

func (c *certificateIssueCommand) Run(parent *certificateCommand, output io.Writer) error {
	if c.IsAll == (len(c.Names) > 0) {
		return errors.New("expected either node names or --all")
	}
	options := security.CertificateOptions{Kind: c.getKind(), ExtraHosts: c.ExtraHosts, KeepsOldHosts: !c.DropsOldHosts}
	if c.DayCount != nil {
		if options.Validity = time.Duration(*c.DayCount) * 24 * time.Hour; options.Validity == 0 {
			return errors.New("--days is 0, expected at least 1")
		}
	}
	configuration, err := parent.loadConfig()
	if err != nil {
		return err
	}
	var nodes []topology.Node
	if c.IsAll {
		nodes = configuration.Cluster.Nodes
	}
	for _, name := range c.Names {
		node := configuration.Cluster.FindNode(name)
		if node == nil {
			return fmt.Errorf("node %q is not in %s", name, parent.ConfigPath)
		}
		nodes = append(nodes, *node)
	}
	if err := security.IssueNodeCertificates(configuration.CredentialsDirectory, nodes, options); err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "certificates issued: %d\nCopy %s to node NAME, which loads it without a restart.\n",
		len(nodes), c.getKind().GetPath(configuration.CredentialsDirectory, "NAME"))
	return err
}

type certificateRotateCommand struct{ certificateKindFlag }

func (c *certificateRotateCommand) Run(parent *certificateCommand, output io.Writer) error {
	configuration, err := parent.loadConfig()
	if err != nil {
		return err
	}
	if err := c.getKind().RotateAuthority(configuration.CredentialsDirectory); err != nil {
		return err
	}
	nextCommand := "leasekv cert issue --all"
	if c.IsClientPort {
		nextCommand += " --client-port"
	}
	_, err = fmt.Fprintf(output, "created a new CA\nCopy %s, and only then run: %s\n", c.describeBundleCopies(configuration.CredentialsDirectory), nextCommand)
	return err
}

type certificateRetireCommand struct{ certificateKindFlag }

func (c *certificateRetireCommand) Run(parent *certificateCommand, output io.Writer) error {
	configuration, err := parent.loadConfig()
	if err != nil {
		return err
	}
	if err := c.getKind().RetireAuthorities(configuration.CredentialsDirectory, configuration.Cluster.Nodes); err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "removed the earlier CAs\nOnce every node has its new certificate, copy %s. If there is a ca.crl, copy that first.\n",
		c.describeBundleCopies(configuration.CredentialsDirectory))
	return err
}
