package security

import (
	"crypto/tls"
	"fmt"
	"strings"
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
	bundle, err := readTextFile(GetBundlePath(directory))
	if err != nil {
		return ClientAccess{}, fmt.Errorf("read the CA bundle: %w", err)
	}
	roots, err := parseBundle(GetBundlePath(directory), bundle)
	if err != nil {
		return ClientAccess{}, err
	}
	password, err := readTextFile(GetPasswordPath(directory, userName))
	if err != nil {
		return ClientAccess{}, fmt.Errorf("read the password of user %q: %w", userName, err)
	}
	return ClientAccess{
		TLSConfig: &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: roots},
		UserName:  userName, Password: strings.TrimSpace(string(password)),
	}, nil
}
