package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"
)

// GetPeerServerConfig returns the configuration of the peer port, which accepts any node certificate of a
// trusted CA. The caller compares GetPeerName with the node that the peer claims to be.
func (c *Credentials) GetPeerServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		GetCertificate:         c.getServerCertificate,
		SessionTicketsDisabled: true,
		ClientAuth:             tls.RequireAnyClientCert,
		VerifyConnection:       c.newPeerVerifier(x509.ExtKeyUsageClientAuth, ""),
	}
}

// GetPeerClientConfig returns the configuration of a connection that only the node peerName can accept.
// An empty peerName means any node.
func (c *Credentials) GetPeerClientConfig(peerName string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return c.getServerCertificate(nil)
		},
		// VerifyConnection replaces the standard verification, whose RootCAs cannot follow a reload.
		InsecureSkipVerify: true,
		VerifyConnection:   c.newPeerVerifier(x509.ExtKeyUsageServerAuth, peerName),
	}
}

// GetClientListenerConfig returns the configuration of the client port. Clients authenticate with a password.
func (c *Credentials) GetClientListenerConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: c.getClientPortCertificate}
}

// GetAdminListenerConfig returns the configuration of the admin port, where a client certificate is optional.
func (c *Credentials) GetAdminListenerConfig() *tls.Config {
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		return &tls.Config{
			MinVersion: tls.VersionTLS12, GetCertificate: c.getServerCertificate,
			ClientAuth: tls.VerifyClientCertIfGiven, ClientCAs: c.identity.Load().roots, VerifyConnection: c.CheckRevocation,
		}, nil
	}}
}

// GetPeerName returns the node at the other end of a connection that was established with a configuration from
// Credentials, or "" if the other end is not a node.
func GetPeerName(state tls.ConnectionState) string {
	if len(state.PeerCertificates) == 0 {
		return ""
	}
	return getNodeName(state.PeerCertificates[0])
}

// getNodeName uses the common name, not the SANs: a host of one node may be spelled like the name of another.
func getNodeName(certificate *x509.Certificate) string {
	if !slices.Contains(certificate.Subject.OrganizationalUnit, nodeUnit) {
		return ""
	}
	return certificate.Subject.CommonName
}

func (c *Credentials) getServerCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return &c.identity.Load().certificate, nil
}

func (c *Credentials) newPeerVerifier(usage x509.ExtKeyUsage, expectedName string) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		if _, err := verifyNode(state.PeerCertificates, c.identity.Load().roots, usage, expectedName); err != nil {
			return err
		}
		return c.CheckRevocation(state)
	}
}

// verifyNode verifies that chain is that of the node expectedName, or of any node if expectedName is empty.
// It returns the earliest expiry in the verified chain.
func verifyNode(chain []*x509.Certificate, roots *x509.CertPool, usage x509.ExtKeyUsage, expectedName string) (time.Time, error) {
	if len(chain) == 0 {
		return time.Time{}, errors.New("the peer sent no certificate")
	}
	options := x509.VerifyOptions{Roots: roots, Intermediates: newPool(chain[1:]), KeyUsages: []x509.ExtKeyUsage{usage}}
	verifiedChains, err := chain[0].Verify(options)
	if invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err); isInvalid && invalid.Reason == x509.Expired {
		// The standard message has the current time, so repeated errors could not be logged only once.
		return time.Time{}, fmt.Errorf("certificate %q is valid only from %v to %v", invalid.Cert.Subject, invalid.Cert.NotBefore, invalid.Cert.NotAfter)
	} else if err != nil {
		return time.Time{}, err
	}
	if name := getNodeName(chain[0]); name == "" {
		return time.Time{}, fmt.Errorf("certificate subject is %q, expected a node name as CN and %q as OU", chain[0].Subject, nodeUnit)
	} else if expectedName != "" && name != expectedName {
		return time.Time{}, fmt.Errorf("the certificate is that of node %q, expected %q", name, expectedName)
	}
	return slices.MinFunc(verifiedChains[0], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter, nil
}
