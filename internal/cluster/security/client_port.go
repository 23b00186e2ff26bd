package security

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/leasekv/leasekv/internal/base/textfile"
)

// reloadClientPortCertificate accepts an expired certificate, so that an outage of the renewal job cannot prevent a start.
func (c *Credentials) reloadClientPortCertificate() (isChanged bool, err error) {
	path := ClientPortCertificate.GetPath(c.directory, c.nodeName)
	content, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return c.clientPortCertificate.Swap(nil) != nil, nil
	}
	if err != nil || c.clientPortCertificate.Load() != nil && bytes.Equal(content, c.clientPortContent) {
		return false, err
	}
	certificate, chain, err := parseKeyPair(path, content)
	if err != nil {
		return false, err
	}
	options := x509.VerifyOptions{Roots: c.identity.Load().clientPortRoots, Intermediates: newPool(chain[1:])}
	if time.Now().Before(chain[0].NotAfter) {
		if _, err := chain[0].Verify(options); err != nil {
			return false, fmt.Errorf("verify %s against %s: %w", path, GetBundlePath(c.directory), err)
		}
	}
	c.clientPortContent = content
	c.clientPortCertificate.Store(&certificate)
	return true, nil
}

// getClientPortCertificate returns the node certificate unless there is a valid one for the client port. After that
// one's expiry, the clients that trust ca.crt can therefore still connect.
func (c *Credentials) getClientPortCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	if certificate := c.clientPortCertificate.Load(); certificate != nil &&
		time.Now().Before(certificate.Leaf.NotAfter) && c.revocations.CheckCertificates(certificate.Leaf) == nil {
		return certificate, nil
	}
	return c.getServerCertificate(hello)
}

// GetClientPortExpirySeconds returns the Unix time at which the client-port certificate expires, or zero if there is none.
func (c *Credentials) GetClientPortExpirySeconds() int64 {
	if certificate := c.clientPortCertificate.Load(); certificate != nil {
		return certificate.Leaf.NotAfter.Unix()
	}
	return 0
}
