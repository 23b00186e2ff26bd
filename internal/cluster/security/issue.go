package security

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// CertificateKind selects one of the two certificates of a node. Each has its own CA.
type CertificateKind int

const (
	// NodeCertificate identifies a node on every port.
	NodeCertificate CertificateKind = iota
	// ClientPortCertificate is optional, short-lived, and replaces NodeCertificate on the client ports. A client that
	// checks no revocation list trusts only its CA, and so accepts a stolen key only until the expiry.
	ClientPortCertificate
)

// GetPath returns the path of a node's certificate and key.
func (k CertificateKind) GetPath(directory, nodeName string) string {
	if k == ClientPortCertificate {
		return filepath.Join(directory, clientPortDirectoryName, nodeName+".pem")
	}
	return GetNodeCertificatePath(directory, nodeName)
}

// ReadCertificate returns the certificate of a node, without verifying it.
func (k CertificateKind) ReadCertificate(directory, nodeName string) (*x509.Certificate, error) {
	pair, err := readKeyPair(k.GetPath(directory, nodeName))
	if err != nil {
		return nil, fmt.Errorf("certificate of node %q: %w", nodeName, err)
	}
	return pair.Leaf, nil
}

// CertificateOptions holds the optional settings of node certificates.
type CertificateOptions struct {
	Kind       CertificateKind
	Validity   time.Duration // The default is DefaultValidity or clientPortValidity.
	ExtraHosts []string      // Further DNS names and IP addresses, such as that of a load balancer.
	// KeepsOldHosts adds the DNS names and IP addresses of the certificate that is replaced, if that is readable.
	KeepsOldHosts bool
}

// IssueNodeCertificate issues or renews the certificate of node, at GetNodeCertificatePath, with the CA key in
// directory. It does nothing if directory is empty, which means a cluster without TLS.
// If another CA issues the certificates, it only checks the node's.
func IssueNodeCertificate(directory string, node topology.Node) error {
	if directory == "" {
		return nil
	}
	_, err := NodeCertificate.loadTrustedAuthority(directory)
	if err == nil {
		return IssueNodeCertificates(directory, []topology.Node{node}, CertificateOptions{})
	}
	if externalErr := checkNodeCertificate(directory, node); externalErr != nil {
		return fmt.Errorf("%w; with your own CA, first write the certificate of node %q (%w)", err, node.Name, externalErr)
	}
	return nil
}

// checkNodeCertificate returns an error unless the stored certificate is trusted, and valid for the node's hosts.
func checkNodeCertificate(directory string, node topology.Node) error {
	credentials, err := LoadIdentity(directory, node.Name)
	for _, address := range []string{node.ClientAddress, node.AdminAddress} {
		if err == nil {
			err = credentials.identity.Load().certificate.Leaf.VerifyHostname((&url.URL{Host: address}).Hostname())
		}
	}
	return err
}

// IssueNodeCertificates writes a new key and certificate for each of nodes.
func IssueNodeCertificates(directory string, nodes []topology.Node, options CertificateOptions) error {
	lock, err := lockDirectory(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	authority, err := options.Kind.loadTrustedAuthority(directory)
	if err != nil {
		return err
	}
	for _, path := range []string{options.Kind.GetPath(directory, "NAME"), getIssuedPath(directory, "NAME")} {
		if err := disk.CreateDirectory(fileSystem, filepath.Dir(path), privateDirectoryMode); err != nil {
			return err
		}
	}
	var group errgroup.Group
	group.SetLimit(maxParallelWrites)
	for _, node := range nodes {
		group.Go(func() error {
			if err := issueCertificate(directory, node, options, authority); err != nil {
				return fmt.Errorf("certificate of node %q: %w", node.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// issueCertificate records the certificate before its key exists on disk, so that RevokeCertificates can miss none.
func issueCertificate(directory string, node topology.Node, options CertificateOptions, authority *tls.Certificate) error {
	issued, err := listIssuedCertificates(directory, node.Name)
	if err != nil {
		return err
	}
	template, err := buildNodeTemplate(node, options.addOldHosts(directory, node.Name))
	if err != nil {
		return err
	}
	certificate, content, err := generateKeyPair(template, authority)
	if err != nil {
		return err
	}
	if err := writeCertificates(getIssuedPath(directory, node.Name), append(issued, certificate), privateFileMode); err != nil {
		return err
	}
	return disk.ReplaceFile(fileSystem, options.Kind.GetPath(directory, node.Name), content, privateFileMode)
}

// addOldHosts gives a node's first client-port certificate the hosts of its node certificate.
func (o CertificateOptions) addOldHosts(directory, nodeName string) CertificateOptions {
	previous, err := o.Kind.ReadCertificate(directory, nodeName)
	if err != nil {
		previous, err = NodeCertificate.ReadCertificate(directory, nodeName)
	}
	if err == nil && o.KeepsOldHosts {
		o.ExtraHosts = slices.Concat(o.ExtraHosts, previous.DNSNames)
		for _, address := range previous.IPAddresses {
			o.ExtraHosts = append(o.ExtraHosts, address.String())
		}
	}
	return o
}

func buildNodeTemplate(node topology.Node, options CertificateOptions) (*x509.Certificate, error) {
	hosts := append([]string{node.Name}, options.ExtraHosts...)
	for _, address := range []string{node.PeerAddress, node.ClientAddress, node.AdminAddress} {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		if hosts = append(hosts, host); net.ParseIP(host).IsLoopback() {
			hosts = append(hosts, "localhost")
		}
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: node.Name, OrganizationalUnit: []string{nodeUnit}},
		NotAfter:    time.Now().Add(cmp.Or(options.Validity, DefaultValidity)),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	if options.Kind == ClientPortCertificate {
		template.Subject.OrganizationalUnit, template.ExtKeyUsage = []string{clientPortUnit}, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
		template.NotAfter = time.Now().Add(cmp.Or(options.Validity, clientPortValidity))
	}
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template, nil
}
