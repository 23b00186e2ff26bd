package security

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strings"

	"github.com/leasekv/leasekv/internal/base/revocation"
	"github.com/leasekv/leasekv/internal/base/tcpdial"
	"github.com/leasekv/leasekv/internal/base/textfile"
)

// ClientAccess is what a program needs to connect to a client or admin port. The zero value means a cluster
// without TLS and users.
type ClientAccess struct {
	// TLSConfig has no ServerName: tls.Dial takes it from the address, and tls.Client needs it set on a clone.
	TLSConfig *tls.Config
	UserName  string
	Password  string
	// passwordPath is empty unless Password is from that file.
	passwordPath string
}

// RefreshPassword returns a with the present content of its password file, if that is valid.
func (a ClientAccess) RefreshPassword() ClientAccess {
	if password, err := readPassword(a.passwordPath); err == nil {
		a.Password = password
	}
	return a
}

// DialContext connects to a client or admin port. The connection closes once the node's certificate is revoked.
func (a ClientAccess) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if a.TLSConfig == nil {
		return tcpdial.NewDialer(0).DialContext(ctx, network, address)
	}
	connection, err := (&tls.Dialer{NetDialer: tcpdial.NewDialer(0), Config: RefreshTLSConfig(a.TLSConfig)}).DialContext(ctx, network, address)
	if err == nil {
		revocation.CloseWhenRevoked(connection.(*tls.Conn), a.TLSConfig.VerifyConnection)
	}
	return connection, err
}

// LoadClientAccess reads the CA bundle and the password file of userName from a credentials directory.
// It returns the zero value if directory is empty.
func LoadClientAccess(directory, userName string) (ClientAccess, error) {
	if directory == "" {
		return ClientAccess{}, nil
	}
	tlsConfig, err := LoadClientTLSConfig(directory)
	if err != nil {
		return ClientAccess{}, err
	}
	password, err := readPassword(GetPasswordPath(directory, userName))
	if err != nil {
		return ClientAccess{}, fmt.Errorf("read the password of user %q: %w", userName, err)
	}
	return ClientAccess{TLSConfig: tlsConfig, UserName: userName, Password: password, passwordPath: GetPasswordPath(directory, userName)}, nil
}

// LoadNodeAccess returns the access that a node's certificate gives to the admin ports.
func LoadNodeAccess(directory, nodeName string) (ClientAccess, error) {
	tlsConfig, err := LoadClientTLSConfig(directory)
	if err != nil {
		return ClientAccess{}, err
	}
	path := GetNodeCertificatePath(directory, nodeName)
	content, err := textfile.Read(path)
	if err != nil {
		return ClientAccess{}, err
	}
	certificate, err := tls.X509KeyPair(content, content)
	tlsConfig.Certificates = []tls.Certificate{certificate}
	return ClientAccess{TLSConfig: tlsConfig}, err
}

// readPassword returns the only non-blank line of the file at path. Its errors omit the content.
func readPassword(path string) (string, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return "", err
	}
	var password string
	for index, line := range strings.Split(string(content), "\n") {
		line = strings.TrimSpace(line)
		if line != "" && password != "" {
			return "", fmt.Errorf("%s: line %d is a second line of text, expected only the password", path, index+1)
		}
		password += line
	}
	if password == "" {
		return "", fmt.Errorf("%s is empty", path)
	}
	return password, nil
}
