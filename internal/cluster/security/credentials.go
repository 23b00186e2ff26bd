package security

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/revocation"
	"github.com/leasekv/leasekv/internal/base/textfile"
)

const (
	reloadInterval = time.Second
	// expiryWarningPeriod is how long before a certificate expires the node starts to log a daily warning.
	expiryWarningPeriod = 30 * 24 * time.Hour
)

// Credentials holds the certificate, the trusted CAs and the users of one node. It is safe for concurrent use.
// The tls.Config values that it returns follow reloads, and belong to the caller.
type Credentials struct {
	directory   string
	nodeName    string
	identity    atomic.Pointer[identity]
	users       *Users
	revocations *revocation.List
	// clientPortCertificate is nil without that file.
	clientPortCertificate atomic.Pointer[tls.Certificate]

	reloadMutex                     sync.Mutex
	usersContent, clientPortContent []byte
	// usersMutex serializes the changes of users. It is not held during a read of a file.
	usersMutex         sync.Mutex
	areUsersReplicated bool
}

// identity is an immutable certificate with the CAs that it has been verified against.
type identity struct {
	certificate               tls.Certificate
	roots, clientPortRoots    *x509.CertPool
	expiry                    time.Time // The earliest in the chain.
	bundleContent, keyContent []byte
}

// LoadCredentials reads the files of a node from a credentials directory.
func LoadCredentials(directory, nodeName string) (*Credentials, error) {
	credentials, err := LoadIdentity(directory, nodeName)
	if err == nil {
		_, err = credentials.Reload()
	}
	return credentials, err
}

// LoadIdentity is LoadCredentials without the users, which the caller adds with Reload or SetReplicatedUsers.
func LoadIdentity(directory, nodeName string) (*Credentials, error) {
	revocations, err := revocation.Load(getRevocationFiles(directory))
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{directory: directory, nodeName: nodeName, users: newEmptyUsers(), revocations: revocations}
	if _, err := credentials.reloadIdentity(); err != nil {
		return nil, err
	}
	return credentials, nil
}

// Reload reads the files again, and reports whether it applied a change. The certificate with the CA bundle, that
// of the client port, and the users each keep their previous state if their files are invalid.
func (c *Credentials) Reload() (isChanged bool, err error) {
	c.reloadMutex.Lock()
	defer c.reloadMutex.Unlock()
	isIdentityChanged, identityErr := c.reloadIdentity()
	areUsersChanged, usersErr := c.reloadUsers()
	isClientPortChanged, clientPortErr := c.reloadClientPortCertificate()
	return isIdentityChanged || areUsersChanged || isClientPortChanged, errors.Join(identityErr, usersErr, clientPortErr)
}

func (c *Credentials) checkOwnRevocation(own *identity) error {
	if err := c.revocations.CheckCertificates(own.certificate.Leaf); err != nil {
		return fmt.Errorf("%s: %w; a member gets a new one from leasekv cert issue", GetNodeCertificatePath(c.directory, c.nodeName), err)
	}
	return nil
}

func (c *Credentials) reloadIdentity() (isChanged bool, err error) {
	next, path, bundlePath := new(identity), GetNodeCertificatePath(c.directory, c.nodeName), GetBundlePath(c.directory)
	if next.bundleContent, err = textfile.Read(bundlePath); err != nil {
		return false, err
	}
	if next.keyContent, err = textfile.Read(path); err != nil {
		return false, err
	}
	if current := c.identity.Load(); current != nil &&
		bytes.Equal(current.bundleContent, next.bundleContent) && bytes.Equal(current.keyContent, next.keyContent) {
		return false, c.checkOwnRevocation(current)
	}
	bundle, err := revocation.ParsePEM(bundlePath, next.bundleContent, x509.ParseCertificate)
	if err != nil {
		return false, err
	}
	next.roots, next.clientPortRoots = newPool(NodeCertificate.selectAuthorities(bundle)), newPool(bundle)
	var chain []*x509.Certificate
	if next.certificate, chain, err = parseKeyPair(path, next.keyContent); err != nil {
		return false, err
	}
	if err := c.checkOwnRevocation(next); err != nil {
		return false, err
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		if next.expiry, err = verifyNode(chain, next.roots, usage, c.nodeName); err != nil {
			return false, fmt.Errorf("verify %s against %s: %w", path, bundlePath, err)
		}
	}
	c.identity.Store(next)
	return true, nil
}

func (c *Credentials) reloadUsers() (isChanged bool, err error) {
	content, err := textfile.Read(GetUsersPath(c.directory))
	c.usersMutex.Lock()
	defer c.usersMutex.Unlock()
	if c.areUsersReplicated && (err != nil || c.usersContent == nil) {
		c.usersContent = content
		return false, nil
	}
	if err != nil || c.usersContent != nil && bytes.Equal(content, c.usersContent) {
		return false, err
	}
	file, err := parseUsersFile(c.directory, content)
	if err != nil {
		return false, err
	}
	c.usersContent = content
	if !c.areUsersReplicated {
		return true, c.users.Replace(file.Entries)
	}
	if GetUsersDigest(file.Entries) != GetUsersDigest(c.users.GetEntries()) {
		return false, fmt.Errorf("%s has changed, but the cluster stores the users: change them with leasekv user", GetUsersPath(c.directory))
	}
	return false, nil
}

// SetReplicatedUsers replaces the users, and ends the reloads of the users file.
func (c *Credentials) SetReplicatedUsers(entries []UserEntry) error {
	c.usersMutex.Lock()
	defer c.usersMutex.Unlock()
	c.areUsersReplicated = true
	return c.users.Replace(entries)
}

// WatchFiles reloads every second until ctx ends. It logs each change, and each new error once.
func (c *Credentials) WatchFiles(ctx context.Context, logger *slog.Logger) {
	ticker := time.NewTicker(reloadInterval)
	defer ticker.Stop()
	var lastMessage string
	var lastWarningTime time.Time
	for {
		isChanged, err := c.Reload()
		if isChanged {
			logger.Info("reloaded the credentials", "certificate_expiry", c.GetExpiry())
		}
		if err == nil {
			lastMessage = ""
		} else if err.Error() != lastMessage {
			lastMessage = err.Error()
			logger.Error("keeping the previous credentials", "error", err)
		}
		if time.Until(c.GetExpiry()) < expiryWarningPeriod && time.Since(lastWarningTime) > 24*time.Hour {
			lastWarningTime = time.Now()
			logger.Warn("the node certificate needs renewal", "certificate_expiry", c.GetExpiry())
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// GetUsers returns the users. The result is the same for the life of c.
func (c *Credentials) GetUsers() *Users { return c.users }

// GetExpiry returns the time at which the node's certificate, or one of its issuers, expires.
func (c *Credentials) GetExpiry() time.Time { return c.identity.Load().expiry }
