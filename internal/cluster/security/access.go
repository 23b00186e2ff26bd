package security

import (
	"crypto/tls"
	"fmt"
	"strings"

	"github.com/leasekv/leasekv/internal/base/textfile"
)

// ClientAccess is what a program needs to connect to a client or admin port. The zero value means a cluster
// without TLS and users.
type ClientAccess struct {
	// TLSConfig has no ServerName: tls.Dial takes it from the address, and tls.Client needs it set on a clone.
	TLSConfig *tls.Config
	UserName  string
	Password  string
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
	return ClientAccess{TLSConfig: tlsConfig, UserName: userName, Password: password}, nil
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

// LoadClientTLSConfig returns a configuration that trusts the CA bundle of a credentials directory.
func LoadClientTLSConfig(directory string) (*tls.Config, error) {
	bundle, err := textfile.Read(GetBundlePath(directory))
	if err != nil {
		return nil, fmt.Errorf("read the CA bundle: %w", err)
	}
	roots, err := parseBundle(GetBundlePath(directory), bundle)
	if err != nil {
		return nil, err
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: roots}, nil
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
