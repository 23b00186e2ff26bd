package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const (
	// DefaultValidity is the lifetime of a node certificate. macOS refuses more than 825 days.
	DefaultValidity = 730 * 24 * time.Hour
	// clientPortValidity lets a daily renewal fail once.
	clientPortValidity = 3 * 24 * time.Hour
	authorityValidity  = 10 * 365 * 24 * time.Hour
	// backdating makes a new certificate valid on a machine whose clock is behind.
	backdating = 24 * time.Hour
	// nodeUnit is the organizational unit of node certificates. Without it, another certificate of a shared
	// CA is not a node, whatever its common name.
	nodeUnit = "leasekv node"
	// clientPortUnit marks client-port certificates and their CAs. No node trusts such a CA for its peers.
	clientPortUnit = "leasekv client port"
	// maxParallelWrites overlaps the fsync calls of many certificates.
	maxParallelWrites = 32
)

func (k CertificateKind) getAuthorityPath(directory string) string {
	if k == ClientPortCertificate {
		return filepath.Join(directory, privateDirectoryName, "client-port-ca.pem")
	}
	return filepath.Join(directory, privateDirectoryName, "ca.pem")
}

// selectAuthorities returns the CAs of a bundle that issue certificates of kind k.
func (k CertificateKind) selectAuthorities(bundle []*x509.Certificate) []*x509.Certificate {
	return slices.DeleteFunc(slices.Clone(bundle), func(authority *x509.Certificate) bool { return getKind(authority) != k })
}

func getKind(authority *x509.Certificate) CertificateKind {
	if slices.Contains(authority.Subject.OrganizationalUnit, clientPortUnit) {
		return ClientPortCertificate
	}
	return NodeCertificate
}

// RotateAuthority replaces the issuing CA, or creates the first one for the client port, and adds it to the trusted bundle.
func (k CertificateKind) RotateAuthority(directory string) error {
	bundle, err := readCertificates(GetBundlePath(directory))
	if err == nil && k == NodeCertificate {
		_, err = k.loadAuthority(directory)
	}
	if err != nil {
		return err
	}
	return k.createAuthority(directory, bundle)
}

// RetireAuthorities removes the earlier CAs of kind k from the trusted bundle. It refuses if the issuing CA has not issued
// the certificate of one of nodes.
func (k CertificateKind) RetireAuthorities(directory string, nodes []topology.Node) error {
	lock, err := lockDirectory(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	authority, err := k.loadTrustedAuthority(directory)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		certificate, err := k.ReadCertificate(directory, node.Name)
		if err != nil {
			return err
		}
		if err := certificate.CheckSignatureFrom(authority.Leaf); err != nil {
			return fmt.Errorf("the certificate of node %q is from an earlier CA; renew it first: %w", node.Name, err)
		}
	}
	entries, err := getRevocationFiles(directory).ReadEntries()
	if err == nil && k == NodeCertificate { // An earlier CA may have signed the list.
		err = writeRevocationList(directory, authority, entries)
	}
	if err != nil {
		return err
	}
	bundle, err := readCertificates(GetBundlePath(directory))
	if err != nil {
		return err
	}
	return k.writeBundles(directory, slices.DeleteFunc(bundle, func(other *x509.Certificate) bool { return getKind(other) == k && !other.Equal(authority.Leaf) }))
}

func (k CertificateKind) createAuthority(directory string, previousBundle []*x509.Certificate) error {
	if err := disk.CreateDirectory(fileSystem, filepath.Join(directory, privateDirectoryName), privateDirectoryMode); err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: "leasekv CA " + rand.Text()[:8]},
		NotAfter: time.Now().Add(authorityValidity),
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign, IsCA: true, MaxPathLenZero: true,
	}
	if k == ClientPortCertificate {
		template.Subject.OrganizationalUnit = []string{clientPortUnit}
	}
	certificate, content, err := generateKeyPair(template, nil)
	if err != nil {
		return err
	}
	if err := disk.ReplaceFile(fileSystem, k.getAuthorityPath(directory), content, privateFileMode); err != nil {
		return err
	}
	return k.writeBundles(directory, slices.Insert(previousBundle, 0, certificate))
}

func (k CertificateKind) writeBundles(directory string, bundle []*x509.Certificate) error {
	if err := writeCertificates(GetBundlePath(directory), bundle, publicFileMode); err != nil || k == NodeCertificate {
		return err
	}
	return writeCertificates(GetClientPortBundlePath(directory), k.selectAuthorities(bundle), publicFileMode)
}

func (k CertificateKind) loadAuthority(directory string) (*tls.Certificate, error) {
	path := k.getAuthorityPath(directory)
	switch authority, err := readKeyPair(path); {
	case err == nil:
		return &authority, nil
	case k == ClientPortCertificate:
		return nil, fmt.Errorf("load the CA key from %s, which leasekv cert rotate-ca --client-port creates: %w", path, err)
	default:
		return nil, fmt.Errorf("load the CA key from %s, which only the operator's machine has: %w", path, err)
	}
}

// loadTrustedAuthority refuses a CA whose certificates no node would accept.
func (k CertificateKind) loadTrustedAuthority(directory string) (*tls.Certificate, error) {
	authority, err := k.loadAuthority(directory)
	if err != nil {
		return nil, err
	}
	bundle, err := readCertificates(GetBundlePath(directory))
	if err != nil {
		return nil, err
	}
	if _, err := authority.Leaf.Verify(x509.VerifyOptions{Roots: newPool(bundle)}); err != nil {
		return nil, fmt.Errorf("verify %s against %s: %w", k.getAuthorityPath(directory), GetBundlePath(directory), err)
	}
	return authority, nil
}

// generateKeyPair returns a certificate, and the content of one file with it and its key, so that both change atomically.
// A nil issuer means a self-signed certificate.
func generateKeyPair(template *x509.Certificate, issuer *tls.Certificate) (*x509.Certificate, []byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.BasicConstraintsValid = time.Now().Add(-backdating), true
	if template.NotAfter.After(issuer.Leaf.NotAfter) {
		return nil, nil, fmt.Errorf("it would expire on %s, after its CA on %s; rotate the CA or shorten the validity",
			template.NotAfter.Format(time.DateOnly), issuer.Leaf.NotAfter.Format(time.DateOnly))
	}
	certificateBytes, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	keyBytes, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, nil, err
	}
	certificate, err := x509.ParseCertificate(certificateBytes)
	return certificate, slices.Concat(encodeCertificate(certificateBytes), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyBytes})), err
}
