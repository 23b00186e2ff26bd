package security

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/base/textfile"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage/disk"
)

const (
	// DefaultValidity is the lifetime of a node certificate. macOS refuses more than 825 days.
	DefaultValidity   = 730 * 24 * time.Hour
	authorityValidity = 10 * 365 * 24 * time.Hour
	// backdating makes a new certificate valid on a machine whose clock is behind.
	backdating = 24 * time.Hour
	// nodeUnit is the organizational unit of node certificates. Without it, another certificate of a shared
	// CA is not a node, whatever its common name.
	nodeUnit = "leasekv node"
	// maxParallelWrites overlaps the fsync calls of many certificates.
	maxParallelWrites = 32
)

// CertificateOptions holds the optional settings of node certificates.
type CertificateOptions struct {
	Validity   time.Duration // The default is DefaultValidity.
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
	_, err := loadTrustedAuthority(directory)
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

// loadTrustedAuthority refuses a CA whose certificates no node would accept.
func loadTrustedAuthority(directory string) (*tls.Certificate, error) {
	authority, err := loadAuthority(directory)
	if err != nil {
		return nil, err
	}
	trust, err := LoadClientTLSConfig(directory)
	if err != nil {
		return nil, err
	}
	if _, err := authority.Leaf.Verify(x509.VerifyOptions{Roots: trust.RootCAs}); err != nil {
		return nil, fmt.Errorf("verify %s against %s: %w", getAuthorityPath(directory), GetBundlePath(directory), err)
	}
	return authority, nil
}

// IssueNodeCertificates writes a new key and certificate for each of nodes.
func IssueNodeCertificates(directory string, nodes []topology.Node, options CertificateOptions) error {
	authority, err := loadTrustedAuthority(directory)
	if err != nil {
		return err
	}
	if err := disk.CreateDirectory(fileSystem, filepath.Join(directory, nodesDirectoryName), privateDirectoryMode); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(maxParallelWrites)
	for _, node := range nodes {
		group.Go(func() error {
			template, err := buildNodeTemplate(node, options.addOldHosts(directory, node.Name))
			if err == nil {
				_, err = writeKeyPair(GetNodeCertificatePath(directory, node.Name), template, authority)
			}
			if err != nil {
				return fmt.Errorf("certificate of node %q: %w", node.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (o CertificateOptions) addOldHosts(directory, nodeName string) CertificateOptions {
	if previous, err := ReadNodeCertificate(directory, nodeName); err == nil && o.KeepsOldHosts {
		o.ExtraHosts = slices.Concat(o.ExtraHosts, previous.DNSNames)
		for _, address := range previous.IPAddresses {
			o.ExtraHosts = append(o.ExtraHosts, address.String())
		}
	}
	return o
}

func buildNodeTemplate(node topology.Node, options CertificateOptions) (*x509.Certificate, error) {
	if !filepath.IsLocal(node.Name) || filepath.Base(node.Name) != node.Name {
		return nil, fmt.Errorf("%q is not a valid file name", node.Name)
	}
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

// RotateAuthority replaces the issuing CA, and adds the new one to the trusted bundle.
func RotateAuthority(directory string) error {
	bundle, err := textfile.Read(GetBundlePath(directory))
	if err != nil {
		return err
	}
	if _, err := loadAuthority(directory); err != nil {
		return err
	}
	return createAuthority(directory, bundle)
}

// RetireAuthorities reduces the trusted bundle to the issuing CA. It refuses if that CA has not issued the
// certificate of one of nodes.
func RetireAuthorities(directory string, nodes []topology.Node) error {
	authority, err := loadAuthority(directory)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		certificate, err := ReadNodeCertificate(directory, node.Name)
		if err != nil {
			return err
		}
		if err := certificate.CheckSignatureFrom(authority.Leaf); err != nil {
			return fmt.Errorf("the certificate of node %q is from an earlier CA; renew it first: %w", node.Name, err)
		}
	}
	return disk.ReplaceFile(fileSystem, GetBundlePath(directory), encodeCertificate(authority.Leaf.Raw), publicFileMode)
}

// ReadNodeCertificate returns the certificate of a node, without verifying it.
func ReadNodeCertificate(directory, nodeName string) (*x509.Certificate, error) {
	path := GetNodeCertificatePath(directory, nodeName)
	pair, err := readKeyPair(path)
	if err != nil {
		return nil, fmt.Errorf("certificate of node %q: %w", nodeName, err)
	}
	return pair.Leaf, nil
}

func createAuthority(directory string, previousBundle []byte) error {
	if err := disk.CreateDirectory(fileSystem, filepath.Join(directory, privateDirectoryName), privateDirectoryMode); err != nil {
		return err
	}
	certificate, err := writeKeyPair(getAuthorityPath(directory), &x509.Certificate{
		Subject:  pkix.Name{CommonName: "leasekv CA " + rand.Text()[:8]},
		NotAfter: time.Now().Add(authorityValidity),
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, MaxPathLenZero: true,
	}, nil)
	if err != nil {
		return err
	}
	return disk.ReplaceFile(fileSystem, GetBundlePath(directory), append(certificate, previousBundle...), publicFileMode)
}

func loadAuthority(directory string) (*tls.Certificate, error) {
	path := getAuthorityPath(directory)
	authority, err := readKeyPair(path)
	if err != nil {
		return nil, fmt.Errorf("load the CA key from %s, which only the operator's machine has: %w", path, err)
	}
	return &authority, nil
}

// writeKeyPair generates a key, and stores it with its certificate in one file so that both change atomically.
// A nil issuer means a self-signed certificate. It returns the certificate as PEM.
func writeKeyPair(path string, template *x509.Certificate, issuer *tls.Certificate) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.BasicConstraintsValid = time.Now().Add(-backdating), true
	if template.NotAfter.After(issuer.Leaf.NotAfter) {
		return nil, fmt.Errorf("it would expire on %s, after its CA on %s; rotate the CA or shorten the validity",
			template.NotAfter.Format(time.DateOnly), issuer.Leaf.NotAfter.Format(time.DateOnly))
	}
	certificateBytes, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, err
	}
	keyBytes, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	certificate := encodeCertificate(certificateBytes)
	content := slices.Concat(certificate, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyBytes}))
	return certificate, disk.ReplaceFile(fileSystem, path, content, privateFileMode)
}

func encodeCertificate(certificateBytes []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateBytes})
}
